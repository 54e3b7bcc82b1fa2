package topology

import "maps"

// Revisions order the layouts of one line only. When the map goes on from old disks, as after a return to copies, it
// begins a second line, and a node that was left out still has a layout of the first, perhaps with a higher revision.
//
// So the map draws a new epoch whenever it goes on from disks, and each layout records how far it continues each earlier
// epoch, like a version vector. For example, the disks are copied at revision 5 of epoch A, and the cluster goes on to
// revision 9. After the return, the map begins epoch B, which continues A up to 5. Then (A, 9) and (B, 6) exclude each
// other, and neither supersedes the other. Only the map can merge them: see package clustermap.
//
// Release cb4f9845 drops these fields. A layout without an epoch is ordered by its revision alone.

// A Stamp names a layout.
type Stamp struct {
	Epoch, Revision uint64 `json:",omitzero"`
}

// Stamp returns the layout's name.
func (l Layout) Stamp() Stamp { return Stamp{l.Epoch, l.Revision} }

// Excludes reports whether a layout is of an epoch that l does not continue, or not so far.
func (l Layout) Excludes(s Stamp) bool {
	return s.Epoch != 0 && l.Epoch != 0 && s.Epoch != l.Epoch && s.Revision > max(l.Continues[s.Epoch], l.Continues[0])
}

// MovesBeyond returns the shards that have moved in l's line since it parted from another layout's.
func (l Layout) MovesBeyond(other Layout) (shards []int) {
	for shard, at := range l.SeatedAt {
		if other.Excludes(at.Since) && l.Seats[shard] != other.Seats[shard] {
			shards = append(shards, shard)
		}
	}
	return shards
}

// MovedApart returns the shards that both lines have moved since they parted, each by a roster of its own.
// Their seats may have the same names, since each line picks the same spares and gives new machines the same names.
func (l Layout) MovedApart(other Layout) (shards []int) {
	for shard, at := range l.SeatedAt {
		theirs := other.SeatedAt[shard]
		isSameRoster := at.Founding == theirs.Founding && at.Term == theirs.Term && at.Index == theirs.Index
		if other.Excludes(at.Since) && l.Excludes(theirs.Since) && !isSameRoster {
			shards = append(shards, shard)
		}
	}
	return shards
}

// Continue records that l follows from another layout, and from all that this follows from.
func (l *Layout) Continue(earlier Layout) {
	continues := map[uint64]uint64{}
	maps.Copy(continues, l.Continues)
	for epoch, revision := range earlier.Continues {
		continues[epoch] = max(continues[epoch], revision)
	}
	continues[earlier.Epoch] = max(continues[earlier.Epoch], earlier.Revision)
	l.Continues, l.Revision = continues, max(l.Revision, earlier.Revision+1)
}
