package flow_test

import (
	"context"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestWaitersAreServedInOrderOrRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := flow.NewLedger(1000)
		held, _ := ledger.Reserve(flow.Large, 500)
		served := make(chan int64, 3)
		for _, bytes := range []int64{600, 50, 600} {
			go func() {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if _, err := ledger.Await(ctx, flow.Large, bytes); err != nil {
					bytes = -fault.From(err).NeededBytes
				}
				served <- bytes
			}()
			synctest.Wait()
		}
		if len(served) > 0 {
			t.Fatal("a small waiter passed a large one")
		}
		held.Release()
		if sum, last := <-served+<-served, <-served; sum != 650 || last != -600 || ledger.Reserved() != 650 {
			t.Errorf("served %d, then %d; reserved %d", sum, last, ledger.Reserved())
		}
	})
}

// Each grant wakes the sender, so a fast reader's large window must not send one for each frame.
func TestALargeWindowGrantsInBursts(t *testing.T) {
	const frames, frame = 1000, 128 << 10
	account, now := flow.NewAccount(flow.NewLedger(1<<30).Empty(flow.Large)), time.Unix(0, 0)
	limits := flow.WindowLimits{Floor: 4 * frame, Max: 4 << 20, MaxFrame: frame, Horizon: time.Second, Siblings: 1}
	window, _, err := flow.NewWindow(account, limits, now)
	if err != nil {
		t.Fatal(err)
	}
	grants := 0
	window.Grant = func(flow.Grant) { grants++ }
	for range frames {
		window.Consume(frame, false, now)
	}
	if grants > frames/4 {
		t.Errorf("%d grants for %d frames", grants, frames)
	}
}

// TestAWindowNeverOverdrawsOrDeadlocks plays a sender against a reader whose rate jumps about.
func TestAWindowNeverOverdrawsOrDeadlocks(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		ledger := flow.NewLedger(1 << (18 + r.IntN(12)))
		account, now := flow.NewAccount(ledger.Empty(flow.Large)), time.Unix(0, 0)
		window, grant, err := flow.NewWindow(account, flow.WindowLimits{Floor: 4 << 10 << r.IntN(3), Max: 16 << 20, MaxFrame: flow.MaxBuffer, Horizon: time.Second, Siblings: 2}, now)
		if err != nil {
			t.Fatal(err)
		}
		credit, frame, held := grant.Bytes, grant.Frame, 0
		window.Grant = func(g flow.Grant) { credit, frame = credit+g.Bytes, g.Frame }
		var frames []int
		for range 1000 {
			for credit >= frame && (len(frames) == 0 || r.IntN(8) > 0) {
				size := flow.BufferSize(frame >> r.IntN(3))
				credit, held, frames = credit-size, held+size, append(frames, size)
			}
			if len(frames) == 0 {
				t.Fatalf("seed %d: the reader is dry, and the sender has %d for a frame of %d", seed, credit, frame)
			}
			if int64(credit+held) > ledger.Reserved() {
				t.Fatalf("seed %d: %d granted, %d reserved", seed, credit+held, ledger.Reserved())
			}
			now = now.Add(time.Duration(r.IntN(50)/49) * 5 * time.Second)
			window.Consume(frames[0], r.IntN(2) == 0, now)
			held, frames = held-frames[0], frames[1:]
		}
		if window.Close(); ledger.Reserved() != 0 {
			t.Fatalf("seed %d: %d bytes left", seed, ledger.Reserved())
		}
	}
}
