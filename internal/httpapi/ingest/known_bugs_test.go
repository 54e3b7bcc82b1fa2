package ingest

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/write"
)

// serveLines writes some lines of 76 bytes, without a socket.
func (f *fixture) serveLines(ctx context.Context, count int) int {
	var lines strings.Builder
	for i := range count {
		fmt.Fprintf(&lines, "grid,meter=m%07d,substation=north-0001 kw=1.5,kvar=1 1767225600000000000\n", i)
	}
	recorder := httptest.NewRecorder()
	f.mux.ServeHTTP(recorder, httptest.NewRequestWithContext(ctx, http.MethodPost, "/write", strings.NewReader(lines.String())))
	return recorder.Code
}

func TestReadersKeepNoOrdinaryWriteOfLinesOut(t *testing.T) {
	knownbug.Expect(t, "the lines get 503", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			defer f.fillWithReaders().Release()
			if status := f.serveLines(t.Context(), 7500); status != http.StatusNoContent {
				t.Errorf("the lines get %d", status)
			}
		})
	})
}

func TestLargeBodiesOfLinesKeepNoOrdinaryWriteOut(t *testing.T) {
	knownbug.Expect(t, "the ordinary write is held up", func(t *testing.T) {
		ordinary, _ := writeBody(3000, 10)
		synctest.Test(t, func(t *testing.T) {
			f := newIdleFixture(t)
			defer f.fillWithReaders().Release()
			var senders sync.WaitGroup
			defer senders.Wait()
			for range 3 {
				senders.Go(func() { f.serveLines(t.Context(), 25_000) })
			}
			synctest.Wait()
			answered := make(chan int, 1)
			senders.Go(func() { answered <- f.serve(ordinary) })
			if synctest.Wait(); len(answered) == 0 || <-answered != http.StatusNoContent {
				t.Error("the ordinary write is held up")
			}
		})
	})
}

// The manual of vmauth advises these, so that a client's own parameters are dropped.
func TestEmptyFiltersOfAProxyAreNoCondition(t *testing.T) {
	knownbug.Expect(t, "the write gets 400", func(t *testing.T) {
		f, recorder := newIdleFixture(t), httptest.NewRecorder()
		const target = "/write?extra_filters[]=&extra_filters=&extra_label=region=north"
		f.mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, target, strings.NewReader("m value=1 0")))
		if recorder.Code != http.StatusNoContent {
			t.Errorf("the write gets %d: %s", recorder.Code, recorder.Body)
		}
	})
}

func TestProbesOfInfluxClientsNeedNoToken(t *testing.T) {
	knownbug.Expect(t, "/ping needs a token", func(t *testing.T) {
		for _, path := range []string{"/ping", "/health"} {
			if _, rule := newIdleFixture(t).mux.Find(httptest.NewRequest(http.MethodGet, path, nil)); rule.Access != route.Public.Access {
				t.Errorf("%s needs a token", path)
			}
		}
	})
}

func TestOneExpiredPointIsReportedAsOne(t *testing.T) {
	knownbug.Expect(t, `"rejectedDataPoints":"3"`, func(t *testing.T) {
		const cutoff = 3_600_000
		f := newFixture(t)
		f.save = inBatches(func(_ context.Context, batch []write.Series, _ int64) (result write.Result, _ error) {
			for _, s := range batch {
				for _, at := range s.Times {
					if at >= cutoff {
						result.Saved++
					} else if result.Refused++; len(result.Refusals) == 0 {
						result.Refusals = []write.Refusal{{Key: s.Key, Time: at, Reason: "it has expired"}}
					}
				}
			}
			result.Expired, result.Cutoff = result.Refused, cutoff
			return result, nil
		})
		const (
			points = `{"timeUnixNano":"1000000","asInt":"1"},{"timeUnixNano":"7200000000000","asInt":"1"},{"timeUnixNano":"7260000000000","asInt":"1"}`
			host   = `"resource":{"attributes":[{"key":"host.name","value":{"stringValue":"gw"}},{"key":"service.name","value":{"stringValue":"s"}}]},`
		)
		request := strings.Replace(gaugeRequest(points), `"scopeMetrics"`, host+`"scopeMetrics"`, 1)
		reply := f.postTo(otlpPath, strings.NewReader(request), "Content-Type", "application/json")
		if !strings.Contains(string(reply.Body), `"rejectedDataPoints":"1"`) {
			t.Errorf("the answer is %s", reply.Body)
		}
	})
}
