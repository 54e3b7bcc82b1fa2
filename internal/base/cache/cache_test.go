package cache

import (
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const valueBytes = 4<<10 - entryBytes

func TestValuesThatAreUsedOnceLeaveThoseInSteadyUse(t *testing.T) {
	ledger := flow.NewStorageLedger(16 << 20)
	c := New[int, int](ledger, 16) // of 256 values
	for key := range 10_000 {
		c.Put(key, -key, valueBytes)
		if value, found := c.Get(key % 100); !found || value != -key%100 {
			t.Fatalf("after %d values, got %d, %v", key, value, found)
		}
	}
	if _, found := c.Get(5000); found || ledger.Lent() != 1<<20 {
		t.Errorf("an old value is there: %v; the cache has %d bytes", found, ledger.Lent())
	}
	if c.Clear(); ledger.Lent() != 0 {
		t.Errorf("an empty cache has %d bytes", ledger.Lent())
	}
}

func TestACacheTakesNothingFromRequests(t *testing.T) {
	ledger := flow.NewStorageLedger(16 << 20)
	c, free := New[int, int](ledger, 8), ledger.Free(flow.Large)
	c.Put(1, 1, valueBytes)
	if ledger.Reserved() != 0 || ledger.Free(flow.Large) != free {
		t.Errorf("%d bytes are reserved, and %d of %d free", ledger.Reserved(), ledger.Free(flow.Large), free)
	}
	all, err := ledger.Reserve(flow.Large, free)
	c.Put(2, 2, valueBytes)
	for key := range 3 {
		if _, found := c.Get(key); found || err != nil || ledger.Lent() != 0 {
			t.Errorf("a full ledger has lent %d bytes, and key %d is there: %v; %v", ledger.Lent(), key, found, err)
		}
	}
	all.Release()
	c.Put(2, 2, valueBytes)
	if _, found := c.Get(2); !found {
		t.Error("the cache stays empty")
	}
}

func TestRecallsAmongPutsLoseNoBytes(t *testing.T) {
	ledger := flow.NewStorageLedger(16 << 20)
	c := New[int, int](ledger, 64)
	var users sync.WaitGroup
	for range 4 {
		users.Go(func() {
			for key := range 5000 {
				c.Put(key, key, valueBytes)
				if value, found := c.Get(key); found && value != key {
					t.Errorf("key %d has the value %d", key, value)
				}
				if key%100 == 0 {
					ledger.Charge(flow.Large, ledger.Size()).Release()
				}
			}
		})
	}
	users.Wait()
	if c.Clear(); ledger.Lent() != 0 {
		t.Errorf("an empty cache has %d bytes", ledger.Lent())
	}
}
