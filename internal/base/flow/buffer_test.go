package flow

import (
	"runtime"
	"testing"
)

func TestAPoolReusesOnlyItsSizeAndKeepsNothingAlive(t *testing.T) {
	var pool BufferPool
	small, large := pool.Get(5000), pool.Get(8000)
	small.Bytes = append(small.Bytes, 1)
	pool.Put(small)
	pool.Put(large)
	if again := pool.Get(5000); again != small || len(again.Bytes) != 0 {
		t.Errorf("it returns a new buffer, or one with %d of %d bytes", len(again.Bytes), cap(again.Bytes))
	}
	idle := small.self
	pool.Put(small)
	runtime.GC()
	if idle.Value() != nil {
		t.Error("an idle buffer has outlived a collection")
	}
	runtime.KeepAlive(&pool)
}
