package replica

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// editName returns the number by which query servers know an edit of the committed log.
func (v *view) editName(index uint64) uint64 { return v.eraName(raft.Era(v.Commit.Term)) | index }

// eraName is 0 until the shard is upgraded, since a leader of an earlier release would take it for part of an index.
func (v *view) eraName(era uint64) uint64 {
	if era == 0 || v.Version < version4 {
		return 0
	}
	var hash uint64
	if began := cmp.Or(v.leapInto(era).To, v.EraBegan); raft.Era(began) == era {
		hash = 1 + series.Mix(began)%(wire.LeapHashes-1)
	}
	return wire.EditName(era, hash, 0)
}

// leapInto returns the leap that began an era, or zero if that is forgotten.
func (v *view) leapInto(era uint64) raft.Leap {
	i := slices.IndexFunc(v.Leaps[:], func(l raft.Leap) bool { return l.IsOverride() && raft.Era(l.To) == era })
	if i < 0 {
		return raft.Leap{}
	}
	return v.Leaps[i]
}

// knownEdits returns the index through which a call's sender has known of this log's edits, and whether the call is
// from this era.
func (v *view) knownEdits(req *wire.WriteRequest) (through uint64, isOfThisEra bool) {
	index, era := wire.EditIndex(req.LastEdit), raft.Era(v.Commit.Term)
	switch leap := v.leapInto(era); {
	case wire.IsSameEra(req.LastEdit, v.eraName(era)):
		return index, true
	case leap.Index > 0 && req.LastEdit == v.eraName(raft.Era(leap.From))|index:
		return min(index, leap.Index-1), false
	default:
		return 0, false
	}
}
