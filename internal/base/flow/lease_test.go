package flow_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
)

func TestALeaseTakesOnlyIdleMemoryAndLeavesEachPoolItsShare(t *testing.T) {
	const size = 1000 << 20
	l := flow.NewStorageLedger(size)
	lease, isRecalled := l.NewLease(), false
	l.NewLoan(func() { isRecalled = true }).Grow(size / 2)
	scans, err := l.Reserve(flow.Large, size/2)
	if err != nil {
		t.Fatal(err)
	}
	if got := lease.Resize(size); got != 0 {
		t.Errorf("the lease has %d bytes that scans hold", got)
	}
	scans.Release()
	isRecalled = false
	l.NewLoan(func() { isRecalled = true }).Grow(size / 2)
	if got := lease.Resize(size); got != lease.Max() || got < size/2 || !isRecalled || l.Reserved() != 0 {
		t.Errorf("the lease has %d bytes, %d are reserved, and the loan was recalled: %v", got, l.Reserved(), isRecalled)
	}
	smaller := flow.NewStorageLedger(size - lease.Max())
	for _, pool := range []flow.Pool{flow.Large, flow.Small, flow.Background, flow.Calls, flow.Elastic} {
		if l.Free(pool) != smaller.Free(pool) {
			t.Errorf("pool %d can take %d bytes, and %d of a ledger of that size", pool, l.Free(pool), smaller.Free(pool))
		}
	}
	if lease.Resize(0); l.Free(flow.Large) != flow.NewStorageLedger(size).Free(flow.Large) {
		t.Error("the ledger has not got its memory back")
	}
	if got := flow.NewStorageLedger(20 << 20).NewLease().Resize(size); got != 0 {
		t.Errorf("the smallest node leases %d bytes", got)
	}
}
