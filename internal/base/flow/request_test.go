package flow_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestARequestKeepsItsLargestBuffersUntilItEnds(t *testing.T) {
	ledger := flow.NewLedger(32 << 20)
	expect := func(when string, bytes int64) {
		t.Helper()
		if got := ledger.Reserved(); got != bytes {
			t.Errorf("%s, %d bytes are reserved, and not %d", when, got, bytes)
		}
	}
	ctx, request := flow.WithRequest(t.Context())
	if err := ledger.Hold(ctx, 7); err != nil {
		t.Fatal(err)
	}
	for _, bytes := range []int64{2000, 5000, 1000} {
		flow.KeepBuffers(ctx, ledger.Charge(flow.Large, bytes))
	}
	expect("after three queries", 5007)
	if !flow.ReuseBuffers(ctx, 5000) || flow.ReuseBuffers(ctx, 5001) {
		t.Error("the next query may reuse other than 5000 bytes")
	}
	flow.ShrinkBuffers(ctx, 300)
	expect("while the rest is sent", 307)
	request.End()
	expect("at the end", 0)

	flow.KeepBuffers(ctx, ledger.Charge(flow.Large, 1000))
	if err := ledger.Hold(ctx, 7); !fault.Is(err, fault.Internal) {
		t.Errorf("a request that has ended could hold more: %v", err)
	}
	expect("after the end", 0)
}

func TestASlowReaderLeavesSmallMemoryIfItCan(t *testing.T) {
	for _, isLargeFull := range []bool{false, true} {
		ledger := flow.NewLedger(32 << 20)
		if isLargeFull {
			ledger.Charge(flow.Large, ledger.Limit(flow.Large))
		}
		ctx, _ := flow.WithRequest(t.Context())
		flow.KeepBuffers(ctx, ledger.Charge(flow.Small, 5000))
		if areSmall := flow.ShrinkBuffers(ctx, 300); areSmall != isLargeFull {
			t.Errorf("with Large full (%v), the buffers are in Small: %v", isLargeFull, areSmall)
		}
	}
}

func TestACrowdWithLongQueriesLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := flow.NewLedger(flow.Capacity(256 << 20))
		hold := func(bytes int64) error {
			ctx, _ := flow.WithRequest(t.Context())
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			return ledger.Hold(ctx, bytes)
		}
		ledger.Charge(flow.Readers, ledger.Limit(flow.Readers))
		for range 1000 {
			_ = hold(500 << 10) // most of the crowd is refused
		}
		if free, all := ledger.Free(flow.Large), ledger.Limit(flow.Large); free < all/4 {
			t.Errorf("the queries that run have %d of %d bytes", free, all)
		}
		ledger.Charge(flow.Large, ledger.Free(flow.Large))
		if free, own := ledger.Free(flow.Small), ledger.Own(flow.Small); free < own/2 {
			t.Errorf("small queries have %d of %d bytes", free, own)
		}
		for _, bytes := range []int64{200 << 10, 20 << 10} {
			if err := hold(bytes); err != nil {
				t.Errorf("a plan of %d bytes gets %v", bytes, err)
			}
		}
	})
}

func TestAnAdmittedRequestGivesSmallMemoryBack(t *testing.T) {
	ledger := flow.NewLedger(32 << 20)
	crowd := ledger.Charge(flow.Plans, ledger.Limit(flow.Plans))
	ctx, request := flow.WithRequest(t.Context())
	for _, bytes := range []int64{1000, 100_000} {
		if err := ledger.Hold(ctx, bytes); err != nil {
			t.Fatal(err)
		}
	}
	crowd.Release()
	flow.LeaveSmall(ctx, ledger.Charge(flow.Large, flow.HeldInSmall(ctx)))
	if small, large, all := flow.HeldInSmall(ctx), ledger.Borrowed(flow.Large), ledger.Reserved(); small != 0 || large != 101_000 || all != large {
		t.Errorf("the request holds %d bytes: %d in Small, and %d in Large", all, small, large)
	}
	if request.End(); ledger.Reserved() != 0 {
		t.Errorf("%d bytes outlive the request", ledger.Reserved())
	}
}

func TestACrowdWithOrdinaryPlansLeavesRoomForSmallQueries(t *testing.T) {
	knownbug.Expect(t, "the crowd has left no room", func(t *testing.T) {
		ledger := flow.NewLedger(flow.Capacity(2 << 30))
		ledger.Charge(flow.Large, ledger.Limit(flow.Large))
		ctx, _ := flow.WithRequest(t.Context())
		ctx, cancel := context.WithCancel(ctx)
		cancel() // so that a plan which does not fit is refused at once
		for range 2000 {
			_ = ledger.Hold(ctx, 30<<10)
		}
		if _, err := ledger.Reserve(flow.Small, 1<<20); err != nil {
			t.Errorf("the crowd has left no room: %v", err)
		}
	})
}
