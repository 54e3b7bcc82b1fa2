package replica

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An override gives indexes out again, so an index does not name an edit. The number that query servers are told,
// and repeat in their calls, also has the era, and a hash of the leap that began it: two overrides that did not
// know of each other begin the same era. Before any override, the number is the index.
const (
	editIndexBits = 44
	leapHashBits  = 12
)

// editName returns the number by which query servers know an edit of the committed log.
// A leader of an earlier release would take it for an index, so it is only that until the shard is upgraded.
func (v *view) editName(index uint64) uint64 {
	era := raft.Era(v.Commit.Term)
	if era == 0 || v.Version < version4 {
		return index
	}
	var hash uint64
	if i := slices.IndexFunc(v.leaps[:], func(l raft.Leap) bool { return raft.Era(l.From) < era && raft.Era(l.To) == era }); i >= 0 {
		hash = series.Mix(v.leaps[i].To) % (1 << leapHashBits)
	}
	return (era<<leapHashBits|hash)<<editIndexBits | index
}
