package replica

import (
	"cmp"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
)

// An override may give up edits and withdrawals, and gives their indexes out again. So a leader takes no call's word
// for an edit from before it, and refuses every attempt that was named before it.

// LastLoss returns when the shard last gave up what it may have saved, in milliseconds.
// It returns 0 if it never has, or only by an override of an earlier release.
func (r *Replica) LastLoss() int64 {
	s := r.session.Load()
	return max(s.view.Load().History.LostAt, s.store.Load().Losses().Last)
}

// Era returns how many overrides the replica's last commit comes after.
func (r *Replica) Era() uint64 { return logid.Era(r.session.Load().view.Load().Commit.Term) }

func (s *session) hasHadLoss() bool {
	v := s.view.Load()
	return v.History.LostAt > 0 || v.Override.Term > 0 || s.countLosses() > 0
}

// countLosses returns how often the store has given up damaged samples.
func (s *session) countLosses() uint64 { return s.store.Load().Losses().Count }

// edit names one of the committed log. A reseed that loses nothing changes no name.
func (v *view) edit(index uint64) wire.Edit {
	var hash uint64
	if v.EraBegan > 0 {
		hash = series.Mix(v.EraBegan)
	}
	return wire.Edit{History: cmp.Or(uint64(v.History.LostBy), wire.OldHistory(logid.Era(v.Commit.Term), hash)), Index: index}
}

// knownEdits returns the index through which a call's sender has known of this log's edits, and whether the call is
// from after the last override.
func (v *view) knownEdits(req *wire.WriteRequest) (through uint64, isCurrent bool) {
	if req.LastEdit.History != v.edit(0).History {
		return 0, false
	}
	return req.LastEdit.Index, true
}

// withdrawals returns the attempts that this replica refuses while it leads. Clients share one epoch among all shards,
// so no count of this shard's would be sure to exceed theirs. The seconds of the override's time do.
func (s *session) withdrawals() withdrawal.List {
	list := s.store.Load().Withdrawals()
	switch v := s.view.Load(); {
	case v.History.LostAt > 0:
		return list.From(withdrawal.EpochAt(time.UnixMilli(v.History.LostAt)) + 1)
	case v.Override.Term > 0: // an earlier release has not recorded when
		return list.From(withdrawal.EpochAt(s.opened))
	default:
		return list
	}
}
