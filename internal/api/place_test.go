package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/api"
	"kestrelgrid.example/sluice/internal/api/apitest"
	"kestrelgrid.example/sluice/internal/flow"
	"kestrelgrid.example/sluice/internal/result"
)

func TestARequestForOtherTimesTakesNobodysPlace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := flow.NewLedger(1 << 20)
		all := ledger.Limit(flow.Floor)
		ask := func(parameters string) error {
			ctx, cancel := context.WithTimeout(ledger.Arrive(t.Context(), "host"), time.Second)
			defer cancel()
			form, err := api.ReadForm(httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodGet, "/?"+parameters, nil), ledger)
			if err == nil {
				form.Release()
				_, err = ledger.Await(ctx, flow.Floor, all)
			}
			return err
		}
		holder, _ := ledger.Reserve(flow.Floor, all)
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

func TestARetryIsAdmittedOnlyWithTheLineThatItLacked(t *testing.T) {
	t.Parallel() // it waits for the memory first
	data := apitest.Generate(10, result.MaxRun)
	var server *apitest.Server
	server = apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx := server.Ledger.Arrive(r.Context(), "host")
			next.ServeHTTP(w, r.WithContext(ctx))
			server.Ledger.KeepPlace(ctx)
		})
	}})
	others, _ := server.Ledger.Reserve(flow.Floor, server.Ledger.Limit(flow.Floor)-250<<10)
	for range 2 {
		if got := get(t, server); got.StatusCode != http.StatusTooManyRequests || server.Opened.Load() != 1 {
			t.Errorf("got %s, and %d queries were admitted", got.Status, server.Opened.Load())
		}
	}
	others.Release()
	get(t, server).require(t, data)
}
