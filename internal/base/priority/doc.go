// Package priority makes bulk work leave the cores to foreground work, which is writes and small queries.
//
// Bulk work delays the foreground in two queues: the kernel's, where its threads compete with those of other
// processes, and Go's, which knows no priorities and looks at the network only every 10 ms while all its processors are
// busy. The package has one remedy for each kind of process.
//
// A worker does nothing but bulk work, so [Lower] lowers the whole process. To lower only some threads of a Go program
// is a trap, since every stop of the world waits for them.
//
// A storage node or a query server of the tree does both kinds of work. There the bulk work is cooperative: it yields
// a few thousand times a second, and so goes to the back of both queues. If another thread has taken the core, it also
// stays away for a millisecond. A [Slice] times that. It begins to yield only once
// its work has lasted longer than a small query does:
//
//	var slice priority.Slice
//	for record := range records {
//		process(record)
//		slice.Check()
//	}
//
// Two invariants hold. Bulk work always keeps a share of the cores, so it is slow and never stuck, and it ends soon
// after a cancellation. And nothing yields unless a [Foreground] has seen such work lately, so an export
// that runs alone pays nothing. journal/bulk-work-at-low-priority.md has the measurements.
package priority
