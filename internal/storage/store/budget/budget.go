// Package budget divides a store's memory among its memtables, indexes and jobs.
// The shares add up to no more than the whole, so a store that keeps to each keeps to its limit.
//
//	margin := budget.Budget(memory).DiskMargin()
package budget

import (
	"syscall"
)

// A Budget divides Options.Memory.
type Budget int64

// Job is what each seal or merge holds, apart from its cursors.
func (b Budget) Job() int64 { return min(int64(b)/20, max(int64(b)/40, 6<<20)) }

// Buffer is the size of each buffer of a file being written. A seal writes a few files at once.
func (b Budget) Buffer() int { return int(min(max(b.Job()/16, 4<<10), 256<<10)) }

// Reading is for the cursors of the jobs and of one comparison, which grow with the length of keys.
func (b Budget) Reading() int64 { return min(int64(b)/6, (1+MaxJobs)*ScanBytes) }

// Command is what one command may add to the memtables beyond their limit, or an index holds twice while it grows.
func (b Budget) Command() int64 { return min(int64(b)/5, 8<<20) }

// DiskMargin is the free space that is kept beyond what the memtables need, for the commands that are under way.
func (b Budget) DiskMargin() int64 { return b.Command() }

// Tombstones is what a leader lets the deletions take that wait to be purged. They
// take the first FreeTombstoneBytes from the process's slack, and the rest from the memtables.
func (b Budget) Tombstones() int64 { return max(int64(b)/8, FreeTombstoneBytes) }

// HoldsTombstone reports whether there is room for another, beside so many that hold so much. A store takes twice
// what a leader admits, so a follower whose purges merely trail the leader's does not have to wait.
func (b Budget) HoldsTombstone(waiting int, held, bytes int64) bool {
	return waiting == 0 || waiting < 2*MaxTombstones && held+bytes <= 2*b.Tombstones()
}

// FreeTombstoneBytes is what deletions may hold without taking room from the memtables.
const FreeTombstoneBytes = 4 << 20

// Cache limits the cache of series' numbers. Beyond it, more writes have to look at the disk.
func (b Budget) Cache() int64 { return max(int64(b)/7, int64(b)/5-4<<20) }

// FreshSeries is how many new series a memtable takes at most. A burst of them leaves
// about as many tables to merge in a large store as in a small one.
func (b Budget) FreshSeries() int { return int(max(b/3072, 1<<19)) }

// Newest limits the bounds on each series' newest sealed sample.
func (b Budget) Newest() int64 { return int64(b) / 8 }

// Filters limits the tables' Bloom filters.
func (b Budget) Filters() int64 { return int64(b) / 14 }

// Indexes is for all of them. A presence has what the others leave.
func (b Budget) Indexes() int64 { return b.Cache() + b.Newest() + b.Filters() }

// Spared limits the set of series that no waiting deletion picks.
func (b Budget) Spared() int64 { return int64(b) / 512 }

// MaxTombstones bounds the deletions that wait to be purged, since the manifest lists them.
const MaxTombstones = 4096

// ScanBytes is the most that one open scan holds, apart from what its request lets it borrow.
const ScanBytes = 2 << 20

// MaxJobs run at a time, beside one seal. Only one of them is a rewrite, so upkeep never waits for those.
// A seal waits for no job at all, and so neither does a write.
const MaxJobs = 2

// A store may have one stub for each bytesPerStub of its memory. A stub takes about a third of that from the process's
// slack, with its open file and its part of the manifest. So the smallest node has room for ten years.
const bytesPerStub = 4608

// Stubs also leaves a third of the files that the process may open to local days, links and the bucket. A large stub takes two.
func (b Budget) Stubs() int {
	most := uint64(b) / bytesPerStub
	if files := new(syscall.Rlimit); syscall.Getrlimit(syscall.RLIMIT_NOFILE, files) == nil {
		most = min(most, files.Cur/3)
	}
	return int(most)
}
