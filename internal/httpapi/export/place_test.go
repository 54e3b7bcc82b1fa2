package export_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
)

func TestARequestForOtherTimesTakesNobodysPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := flow.NewLedger(1 << 20)
		all := ledger.Limit(flow.Large)
		ask := func(parameters string) error {
			ctx, cancel := context.WithTimeout(ledger.Arrive(t.Context(), "host"), time.Second)
			defer cancel()
			ctx, request := flow.WithRequest(ctx)
			_, err := params.Read(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/?"+parameters, nil), ledger)
			if request.End(); err == nil {
				_, err = ledger.Await(ctx, flow.Large, all)
			}
			return err
		}
		holder, _ := ledger.Reserve(flow.Large, all)
		if ask("match[]=m&start=0&end=1") == nil {
			t.Fatal("a full ledger admitted a request")
		}
		time.Sleep(10 * time.Second)
		newcomer := make(chan error, 1)
		go func() { newcomer <- ask("match[]=m&start=0&end=2") }()
		time.Sleep(time.Millisecond)
		time.AfterFunc(time.Millisecond, holder.Release)
		if again, later := ask("end=1&start=0&match[]=m"), <-newcomer; again != nil || later == nil {
			t.Errorf("the refused request got %v, and the newcomer %v", again, later)
		}
		time.Sleep(time.Minute)
	})
}

// serveWithPlaces gives every request a place, and keeps it.
func serveWithPlaces(t *testing.T, data apitest.Data) *apitest.Server {
	var server *apitest.Server
	server = apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx := server.Ledger.Arrive(r.Context(), "host")
			next.ServeHTTP(w, r.WithContext(ctx))
			server.Ledger.TicketOf(ctx).KeepPlace()
		})
	}})
	return server
}

func TestARetryIsAdmittedOnlyWithTheLineThatItLacked(t *testing.T) {
	long.Only(t)
	t.Parallel() // it waits for the memory first
	data := apitest.Generate(10, result.MaxRun)
	server := serveWithPlaces(t, data)
	others, _ := server.Ledger.Reserve(flow.Large, server.Ledger.Limit(flow.Large)-250<<10)
	for range 2 {
		if got := get(t, server); got.StatusCode != http.StatusTooManyRequests || server.Opened.Load() != 1 {
			t.Errorf("got %s, and %d queries were admitted", got.Status, server.Opened.Load())
		}
	}
	others.Release()
	get(t, server).require(t, data)
}

func TestARetryThatLacksMemoryForALineQueuesForAllOfIt(t *testing.T) {
	long.Only(t)
	t.Parallel() // it waits for the memory first
	server := serveWithPlaces(t, apitest.Generate(10, result.MaxRun))
	others, _ := server.Ledger.Reserve(flow.Large, server.Ledger.Limit(flow.Large)-50<<10)
	defer others.Release()
	if got := get(t, server); got.StatusCode != http.StatusTooManyRequests || server.Opened.Load() != 0 {
		t.Fatalf("got %s, and %d queries were admitted", got.Status, server.Opened.Load())
	}
	_ = others.Resize(others.Bytes() - 200<<10)
	var refusal struct{ Error fault.Error }
	if err := json.Unmarshal(get(t, server).body, &refusal); err != nil || server.Opened.Load() != 1 || refusal.Error.NeededBytes < 2<<20 {
		t.Errorf("%d queries were admitted, and the refusal is %+v, %v", server.Opened.Load(), refusal, err)
	}
}
