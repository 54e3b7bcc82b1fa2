package replica

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Committed returns the committed entries that tell this shard's history from any other, the last of them last,
// and the index of the last edit. It returns none unless the replica is ready, as its disk may be an old one.
func (r *Replica) Committed() (entries []raft.Position, lastEdit uint64) {
	s := r.session.Load()
	v := s.view.Load()
	if !r.Ready() || v.Commit.IsAdopted() {
		return nil, 0
	}
	return slices.DeleteFunc(append(v.Leaps.Sides(), v.Commit), raft.Position.IsAdopted), s.store.Load().LastEdit()
}
