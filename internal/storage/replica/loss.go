package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/mend"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// When an operator gives up damaged samples, each store drops them by itself: no command can name what nobody can read.
// A store that later caught up by the log would still have them, and refuse the writes that have taken their place.
// So the leader logs the loss, and a replica that meets that entry copies a peer's store instead, unless its own
// took part. All three stores are marked with that before a sample is dropped, so that any may lead, or be lost.

const lossFile = "LOSS"

// losses is a replica's part in them.
type losses struct {
	allowed atomic.Pointer[store.Losses] // the store's Losses as they would be after the next attempt
	// witnessed says that the replica has told a peer that it cannot read some samples.
	witnessed atomic.Bool
	// own is the store's Losses as they are with the last in which this replica took part.
	own     atomic.Pointer[store.Losses]
	marking sync.Mutex
}

// A peerStore is a peer's store during one attempt at a mend, which may give up samples.
type peerStore struct {
	mend.Source
	session *session
	// passed counts the losses from before this attempt. It may log one itself, before both peers are marked.
	passed uint64
}

func (s *session) withLosses(source mend.Source) store.Peer {
	p := peerStore{source, s, s.store.Load().Losses().Count}
	if s.holdsUpPeers() {
		return &stalledPeer{peerStore: p}
	}
	return p
}

// Supply implements store.Peer.
func (p peerStore) Supply(ctx context.Context, w store.Want, bytes int) (store.Page, error) {
	claim := mend.LossClaim{Losses: p.passed}
	if w.SkipLost {
		claim.Loss = *p.session.losses.allowed.Load()
	}
	if err := cmp.Or(p.session.markLoss(claim.Loss), p.Peers.Check(p.Slot)); err != nil {
		return store.Page{}, p.Named(err)
	}
	page, err := p.Fetch(ctx, w, bytes, claim)
	return page, p.Named(err)
}

// giveUpDamage is an operator's override of a mend that has failed, and reports whether there is one.
// It is not taken while a peer is away or behind, since that may have the samples, or get them from the log.
// During an adoption, each stalledPeer sees to that.
func (s *session) giveUpDamage(through *topology.Node) bool {
	failure, loss := s.mender.Failure(), s.mender.Unmendable()
	lacksPeer := slices.Contains(s.view.Load().sources[:], raft.None) && !s.holdsUpPeers()
	if loss == "" || !errors.Is(failure, store.ErrLostEverywhere) || lacksPeer {
		return false
	}
	s.cfg.Log.Warn("an operator gives up samples that no replica can read", "through", through.Name, "damage", loss)
	s.losses.allowed.Store(&store.Losses{Count: s.store.Load().Losses().Count + 1, Last: s.cfg.now().UnixMilli()})
	s.mender.AcceptLoss()
	return true
}

// markLoss notes in the store's folder that it takes part in a loss, unless it says so already.
func (s *session) markLoss(loss store.Losses) error {
	s.losses.marking.Lock()
	defer s.losses.marking.Unlock()
	if loss.Count <= s.losses.own.Load().Count {
		return nil
	}
	text, _ := json.Marshal(loss) // it is plain data
	if err := disk.Replace(s.cfg.fs, s.dir.Path(datadir.StoreDir), lossFile, disk.Seal(text)); err != nil {
		return err
	}
	s.losses.own.Store(&loss)
	s.wakeLoop()
	return nil
}

// recallLoss reads the mark of a store that has just been opened.
func (s *session) recallLoss() {
	s.losses.own.Store(new(datadir.ReadNote[store.Losses](s.dir, s.cfg.fs.PathJoin(datadir.StoreDir, lossFile))))
}

// isAheadByALoss reports whether the store took part in a loss whose entry it has not applied.
func (s *session) isAheadByALoss() bool {
	return s.losses.own.Load().Count > s.store.Load().Losses().Count
}

// countLosses returns how many the store has passed, or takes part in.
func (s *session) countLosses() uint64 {
	return max(s.losses.own.Load().Count, s.store.Load().Losses().Count)
}

// logLoss makes a leader log the loss in which it took part.
func (s *session) logLoss() {
	if s.rounds.current && !s.decided.Pause && s.uses(version4) && s.isAheadByALoss() {
		s.proposeFirst(store.LossCommand(s.losses.own.Load().Last))
	}
}

// hasMissedLoss reports whether the store's next entry is a loss, and the store may still hold what was given up.
// One that has said that it cannot read some samples does not, and may meet the entry just before it is marked.
func (s *session) hasMissedLoss(e raft.Entry) bool {
	return store.IsLoss(e.Data) && !s.isAheadByALoss() && !s.losses.witnessed.Load()
}

// LastLoss returns when the shard last gave up damaged samples, in milliseconds, or 0.
func (r *Replica) LastLoss() int64 { return r.session.Load().store.Load().Losses().Last }
