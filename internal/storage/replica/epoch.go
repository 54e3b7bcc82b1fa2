package replica

import (
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// An override may give up withdrawals, so from then on a leader refuses every attempt that was named before it.
// Clients share one epoch among all shards, so no count of this shard's would be sure to exceed theirs. The clock's
// seconds do. Refusing more is always safe, so replicas need not agree on the number, nor keep it.
type firstEpoch struct {
	mu         sync.Mutex
	era, epoch uint64
}

// of returns the earliest epoch that may be named in an era.
func (f *firstEpoch) of(era uint64) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.era != era {
		f.era, f.epoch = era, withdrawal.EpochAt(time.Now())
	}
	return f.epoch
}

// withdrawals returns the attempts that this replica refuses while it leads.
func (s *session) withdrawals() withdrawal.List {
	list := s.store.Load().Withdrawals()
	if era := raft.Era(s.view.Load().Term); era > 0 && s.uses(version4) {
		return list.From(s.firstEpoch.of(era))
	}
	return list
}
