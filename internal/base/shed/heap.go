package shed

import (
	"runtime/debug"
	"runtime/metrics"
)

// A Heap is the memory that a Guard watches: a Runtime, except in tests.
type Heap interface {
	Usage() Usage
	// Collect frees all garbage, and returns when that is done.
	Collect()
}

// Usage is a process's memory at one moment, in bytes.
type Usage struct {
	// Live is what the last collection could not free, with the stacks and the runtime's own tables.
	Live int64
	// Total adds garbage and gaps. It is what the kernel counts.
	Total int64
	// Limit is what the collector tries to keep Total below, and Cap is where the kernel kills the process.
	Limit, Cap int64
}

// isShort reports whether the collector has next to no room left, or has fallen behind by a third of the way to the cap.
// The rest of that way is for the memory that the runtime does not count, and for the time that shedding takes.
func (u Usage) isShort() bool { return u.Live > u.Limit/20*19 || u.Total > u.Limit+(u.Cap-u.Limit)/3 }

// isOver reports whether the process holds more than its limit, right after a collection.
func (u Usage) isOver() bool { return u.Total > u.Limit }

// A Runtime is this process's Heap. The function returns its present Limit and Cap.
type Runtime func() (limit, ceiling int64)

// Usage implements Heap.
func (r Runtime) Usage() Usage {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/unused:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	read := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	mapped, released, free, unused, objects, marked := read(0), read(1), read(2), read(3), read(4), read(5)
	u := Usage{Total: mapped - released}
	u.Live = u.Total - free - unused - objects + marked
	u.Limit, u.Cap = r()
	return u
}

// Collect implements Heap.
func (Runtime) Collect() { debug.FreeOSMemory() }
