package replica

import (
	"encoding/json"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// When an operator gives up damaged samples, each store drops them by itself: no command can name what nobody can read.
// A store that later caught up by the log would still have them, and refuse the writes that have taken their place.
// So the leader logs the loss, and a replica that meets that entry as it catches up copies a peer's store instead,
// unless its own took part. A file in the store's folder says so.

const lossFile = "LOSS"

// giveUpDamage is an operator's override of a mend that has failed, and reports whether there is one.
// It is not taken while a peer is away, since that may have the samples.
func (s *session) giveUpDamage(through *topology.Node) bool {
	loss := s.unmendable()
	if loss == "" || slices.Contains(s.view.Load().sources[:], raft.None) {
		return false
	}
	s.cfg.Log.Warn("an operator gives up samples that no replica can read", "through", through.Name, "damage", loss)
	own := store.Losses{Count: s.store.Load().Losses().Count + 1, Last: s.cfg.now().UnixMilli()}
	text, _ := json.Marshal(own) // it is plain data
	if err := disk.Replace(s.cfg.fs, s.path(storeDir), lossFile, disk.Seal(text)); err != nil {
		s.cfg.Log.Warn("the store is not marked with that, so a restart may cost a refill", "error", err)
	}
	s.mending.own.Store(&own)
	s.mending.acceptLoss.Store(true)
	_ = s.post(s.ctx, func() { s.mending.job.notBefore = time.Time{} }) // fails only if the session has ended
	return true
}

// recallLoss reads the mark of a store that has just been opened.
func (s *session) recallLoss() {
	s.mending.own.Store(new(loadProgress[store.Losses](s, s.cfg.fs.PathJoin(storeDir, lossFile))))
}

// isAheadByALoss reports whether the store took part in a loss whose entry it has not applied.
func (s *session) isAheadByALoss() bool {
	return s.mending.own.Load().Count > s.store.Load().Losses().Count
}

// logLoss makes a leader log the loss in which it took part.
func (s *session) logLoss() {
	if s.rounds.current && !s.decided.Pause && s.uses(version4) && s.isAheadByALoss() {
		s.proposeFirst(store.LossCommand(s.mending.own.Load().Last))
	}
}

// hasMissedLoss reports whether the store's next entry is a loss, and the store may still hold what was given up.
// That of a replica which has kept up does not, or it would have supplied its peers.
func (s *session) hasMissedLoss(e raft.Entry) bool {
	return store.IsLoss(e.Data) && !s.isAheadByALoss() && !s.view.Load().caughtUp
}

// LastLoss returns when the shard last gave up damaged samples, in milliseconds, or 0.
func (r *Replica) LastLoss() int64 { return r.session.Load().store.Load().Losses().Last }
