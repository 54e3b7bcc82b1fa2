package replica

import "kestrelgrid.example/sluice/internal/storage/replica/raft"

// Committed returns what tells this shard's history from any other: its leaps and its last committed entry.
// ok is false unless the replica counts for reads. Until then its disk may be an old one.
func (r *Replica) Committed() (_ raft.Leaps, commit raft.Position, ok bool) {
	s := r.session.Load()
	v := s.view.Load()
	return v.Leaps, v.Commit, v.readable && !v.isGuest && s.Ctx.Err() == nil && !v.Commit.IsAdopted()
}

// LastEdit returns the index of the last deletion or replacement that the store has applied.
func (r *Replica) LastEdit() uint64 { return r.session.Load().store.Load().LastEdit() }

// DeletedThrough returns an index after which the store has applied no deletion.
func (r *Replica) DeletedThrough() uint64 { return r.session.Load().store.Load().DeletedThrough() }
