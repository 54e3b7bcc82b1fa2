package replica

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// When an operator gives up damaged samples, each store drops them by itself: no command can name what nobody can read.
// A store that later caught up by the log would still have them, and refuse the writes that have taken their place.
// So the leader logs the loss, and a replica that meets that entry copies a peer's store instead, unless its own
// took part. All three stores are marked with that before a sample is dropped, so that any may lead, or be lost.

const lossFile = "LOSS"

// giveUpDamage is an operator's override of a mend that has failed, and reports whether there is one.
// It is not taken while a peer is away or behind, since that may have the samples, or get them from the log.
// During an adoption, each stalledPeer sees to that.
func (s *session) giveUpDamage(through *topology.Node) bool {
	failure, loss := s.mending.failure.Load(), s.unmendable()
	lacksPeer := slices.Contains(s.view.Load().sources[:], raft.None) && !s.holdsUpPeers()
	if failure == nil || loss == "" || !errors.Is(*failure, store.ErrLostEverywhere) || lacksPeer {
		return false
	}
	s.cfg.Log.Warn("an operator gives up samples that no replica can read", "through", through.Name, "damage", loss)
	s.mending.allowed.Store(&store.Losses{Count: s.store.Load().Losses().Count + 1, Last: s.cfg.now().UnixMilli()})
	s.mending.acceptLoss.Store(true)
	_ = s.post(s.ctx, func() { s.mending.job.notBefore = time.Time{} }) // fails only if the session has ended
	return true
}

// markLoss notes in the store's folder that it takes part in a loss, unless it says so already.
func (s *session) markLoss(loss store.Losses) error {
	s.mending.marking.Lock()
	defer s.mending.marking.Unlock()
	if loss.Count <= s.mending.own.Load().Count {
		return nil
	}
	text, _ := json.Marshal(loss) // it is plain data
	if err := disk.Replace(s.cfg.fs, s.path(storeDir), lossFile, disk.Seal(text)); err != nil {
		return err
	}
	s.mending.own.Store(&loss)
	s.wakeLoop()
	return nil
}

// witnessDamage returns the answer to a peer that wants samples which this store cannot read either.
func (s *session) witnessDamage(cause error) error {
	s.mending.witnessed.Store(true)
	answer := fault.New(fault.Unavailable, "%v", cause)
	answer.Damaged = true
	return answer
}

// peerDamage is such an answer, as the asking store sees it.
type peerDamage struct{ error }

func (peerDamage) Is(target error) bool { return target == store.ErrCorrupt }

// recallLoss reads the mark of a store that has just been opened.
func (s *session) recallLoss() {
	s.mending.own.Store(new(loadProgress[store.Losses](s, s.cfg.fs.PathJoin(storeDir, lossFile))))
}

// isAheadByALoss reports whether the store took part in a loss whose entry it has not applied.
func (s *session) isAheadByALoss() bool {
	return s.mending.own.Load().Count > s.store.Load().Losses().Count
}

// countLosses returns how many the store has passed, or takes part in.
func (s *session) countLosses() uint64 {
	return max(s.mending.own.Load().Count, s.store.Load().Losses().Count)
}

// logLoss makes a leader log the loss in which it took part.
func (s *session) logLoss() {
	if s.rounds.current && !s.decided.Pause && s.uses(version4) && s.isAheadByALoss() {
		s.proposeFirst(store.LossCommand(s.mending.own.Load().Last))
	}
}

// hasMissedLoss reports whether the store's next entry is a loss, and the store may still hold what was given up.
// One that has said that it cannot read some samples does not, and may meet the entry just before it is marked.
func (s *session) hasMissedLoss(e raft.Entry) bool {
	return store.IsLoss(e.Data) && !s.isAheadByALoss() && !s.mending.witnessed.Load()
}

// LastLoss returns when the shard last gave up damaged samples, in milliseconds, or 0.
func (r *Replica) LastLoss() int64 { return r.session.Load().store.Load().Losses().Last }
