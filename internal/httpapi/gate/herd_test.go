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
		memory, err := ledger.Await(r.Context(), flow.Saving, 600)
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

// crowdedGate returns a gate of 64 MiB whose query memory and readers' slots are held by slow readers.
func crowdedGate() *Gate {
	capacity := flow.Capacity(64 << 20)
	g := New(nil, Config{Bytes: 64 << 20 * 15 / 100, Ledger: flow.NewLedger(capacity)})
	g.cfg.Ledger.Charge(flow.Large, g.cfg.Ledger.Limit(flow.Large))
	for g.occupy(readShare) {
	}
	return g
}

// hold has clients come whose requests last until the test ends, and returns how many are served.
func hold(t *testing.T, g *Gate, kind Kind, clients int) int {
	served := make(chan struct{}, clients)
	serve := http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		served <- struct{}{}
		<-t.Context().Done()
	})
	for range clients {
		ctx := context.WithValue(t.Context(), connKey{}, &conn{gate: g, since: time.Now(), capped: true})
		go func() {
			_ = g.Enter(kind, httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), serve)
		}()
	}
	synctest.Wait()
	return len(served)
}

func TestWritersLeaveSmallQueriesTheirSlotsOnAFullServer(t *testing.T) {
	for _, writers := range []int{0, 3, 100} {
		synctest.Test(t, func(t *testing.T) {
			g := crowdedGate()
			hold(t, g, Write, writers)
			if served := hold(t, g, Read, 10); served != 3 {
				t.Errorf("%d small queries run beside %d writers, want 3", served, writers)
			}
		})
	}
}

// writeAfterHerd requires that a write of so many bytes finds memory on a full server that a herd has just connected to.
func writeAfterHerd(t *testing.T, bytes int64) {
	synctest.Test(t, func(t *testing.T) {
		g := crowdedGate()
		hold(t, g, Write, 100)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := g.cfg.Ledger.Await(ctx, flow.Saving, bytes); err != nil {
			t.Errorf("%d connections leave no room for a write: %v", g.overflow.Load(), err)
		}
	})
}

func TestASuddenHerdLeavesRoomForALargeWriteOnAFullServer(t *testing.T) { writeAfterHerd(t, 4<<20) }

func TestALargeWriteThatHasEndedCostsSlowSendersNoConnections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := flow.NewLedger(flow.Capacity(64 << 20))
		g := New(nil, Config{Bytes: 64 << 20 * 15 / 100, Ledger: ledger})
		large := http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			memory, err := ledger.Await(r.Context(), flow.Saving, ledger.Limit(flow.Saving))
			if memory.Release(); err != nil {
				t.Error(err)
			}
		})
		ctx := context.WithValue(t.Context(), connKey{}, &conn{gate: g, since: time.Now()})
		if err := g.Enter(Write, httptest.NewRecorder(), httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil), large); err != nil {
			t.Fatal(err)
		}
		if served := hold(t, g, Write, 80); served != 80 {
			t.Errorf("%d of 80 slow senders are served", served)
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
