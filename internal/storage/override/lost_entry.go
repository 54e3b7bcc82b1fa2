package override

import "kestrelgrid.example/sluice/internal/storage/replica/raft"

// lostEntry returns a committed entry at which the shard is stuck, since no replica that answers has it in its log or
// its store, or 0. Replicas that are stuck at different entries first refill from the one that is furthest.
func (s *shardSurvey) lostEntry() uint64 {
	for _, stuck := range s.surveys {
		mayHelp := func(v Survey) bool {
			lacksIt := v.Unreadable == stuck.Unreadable || v.Unreadable == 0 && (v.NeedsRefill || v.Last.Index < stuck.Unreadable)
			return !lacksIt || v.History != stuck.History
		}
		if stuck.Unreadable > 0 && s.count(mayHelp) == 0 {
			return stuck.Unreadable
		}
	}
	return 0
}

// lacksStore reports whether each replica that answers waits for a copy of a store which none of them has.
func (s *shardSurvey) lacksStore() bool {
	var lendable uint64
	for _, v := range s.surveys {
		lendable = max(lendable, v.Lendable)
	}
	return s.count(func(v Survey) bool { return v.Needed <= lendable }) == 0
}

// keptThrough lowers a reseed's Through to before a lost entry, so that the disks which pass it are set aside.
// The seed gives up every entry that its own log has lost, and an absent replica may have that one, or any a later one.
func (s *shardSurvey) keptThrough(r raft.Reseed) uint64 {
	if lost := s.lostEntry(); lost > 0 {
		return min(r.Through, lost-1)
	}
	return r.Through
}
