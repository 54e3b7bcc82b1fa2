package gate

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

// writeAll has writers come at once to a gate whose ledger has no room for connections. Each needs most of the
// ledger for a while, and has been connected for age. It returns how many were refused, and when the last was answered.
func writeAll(t *testing.T, writers int, age, each time.Duration) (refused int, took time.Duration) {
	ledger := flow.NewLedger(1000)
	g := New(nil, Config{Bytes: testSlots*plainBytes*8/7 + 8, Ledger: ledger})
	began, failures := time.Now(), make(chan error, writers)
	save := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		memory, err := ledger.Await(r.Context(), flow.Work, 700)
		if err != nil {
			failures <- err
			return
		}
		time.Sleep(each)
		memory.Release()
	})
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			ctx := context.WithValue(t.Context(), connKey{}, &conn{gate: g, since: began.Add(-age)})
			r := httptest.NewRequestWithContext(ctx, http.MethodPost, "/write", nil)
			if err := g.Enter(Write, httptest.NewRecorder(), r, save); err != nil {
				failures <- err
			}
		})
	}
	all.Wait()
	return len(failures), time.Since(began)
}

func TestAHerdOfWritersWaitsForRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if refused, _ := writeAll(t, 4*testSlots, 0, time.Millisecond); refused > 0 {
			t.Errorf("%d writers were refused, though all are served in a moment", refused)
		}
	})
}

func TestWritersFromALongBacklogDoNotWaitAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused, took := writeAll(t, testSlots, writerWait, time.Millisecond)
		if refused != testSlots-writeShare || took != writeShare*time.Millisecond {
			t.Errorf("%d writers were refused, and the last was answered after %v", refused, took)
		}
	})
}
