package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// supplyTimeout bounds a call for one page of a damaged range.
	supplyTimeout = 30 * time.Second
	// stepTimeout is how long a replica waits to apply an entry that its peer has, before it says that it is behind.
	stepTimeout = time.Second
)

// mending is the state of finding damage in the store, and of mending it.
type mending struct {
	// wanted says that the store has reported damage which may not be mended yet.
	wanted atomic.Bool
	// failure is why the last attempt has left damage, if it has.
	failure atomic.Pointer[error]
	// needsCopy says that only a refill can mend it.
	needsCopy atomic.Bool
	// acceptLoss lets the next attempt give up what no peer can supply. It stays set until that has ended.
	acceptLoss atomic.Bool
	allowed    atomic.Pointer[store.Losses] // the store's Losses as they would then be
	// passed counts the losses from before this attempt. It may log one itself, before both peers are marked.
	passed atomic.Uint64
	// witnessed says that the replica has told a peer that it cannot read some samples.
	witnessed atomic.Bool
	// own is the store's Losses as they are with the last in which this replica took part.
	own     atomic.Pointer[store.Losses]
	marking sync.Mutex
	// differences holds, for each peer, where the scrub has found that its samples are not this replica's.
	differences [raft.Size]atomic.Pointer[store.Slice]

	// unrecorded says that the damageFile may be out of date.
	unrecorded atomic.Bool

	hurry          chan struct{} // ends the scrub's rest
	job, recording job
	borrower       borrower
}

// lacksRoom reports whether the last attempt has failed for that.
func (m *mending) lacksRoom() bool {
	failure := m.failure.Load()
	return failure != nil && errors.Is(*failure, store.ErrFull)
}

// onDamage is called by the store.
func (s *session) onDamage(error) {
	s.damages.Add(1) // the store has logged it
	s.mending.wanted.Store(true)
	s.mending.unrecorded.Store(true)
	s.wakeLoop()
}

// mend starts to mend the damage that the store knows of.
func (s *session) mend() {
	m := &s.mending
	if !m.wanted.Load() {
		return
	}
	s.start(&m.job, "mending", func() error {
		m.wanted.Store(false)
		began := time.Now()
		before := s.store.Load().Stats().DamagedFiles
		acceptLoss := m.acceptLoss.Load()
		err := s.borrow(&m.borrower, func(ctx context.Context) error { return s.mendAll(ctx, acceptLoss) })
		if s.store.Load().Stats().DamagedFiles < before {
			m.unrecorded.Store(true)
		}
		if err == nil {
			m.failure.Store(nil)
			m.acceptLoss.Store(false)
			return nil
		}
		if m.failure.Store(&err); acceptLoss {
			m.acceptLoss.Store(false)
		}
		m.wanted.Store(true)
		m.needsCopy.Store(errors.Is(err, store.ErrOutOfStep))
		s.wakeLoop()
		timing.Sleep(s.ctx, min(time.Since(began), maxJobPause)) // a failed attempt may have copied most of a large file
		return err
	})
}

func (s *session) mendAll(ctx context.Context, acceptLoss bool) error {
	damaged := s.store.Load()
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, damaged.MendBytes()+2*int64(s.cfg.limits.batchBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	opts := store.MendOptions{PageBytes: s.cfg.limits.batchBytes, AcceptLoss: acceptLoss}
	s.mending.passed.Store(damaged.Losses().Count)
	opts.HasLost = func() bool { return s.countLosses() > 0 }
	for _, peer := range raft.Peers(s.self) {
		var source store.Peer = peerStore{s, peer}
		if s.holdsUpPeers() {
			source = &stalledPeer{peerStore: peerStore{s, peer}}
		}
		opts.Peers = append(opts.Peers, source)
	}
	return damaged.Mend(ctx, opts)
}

// unmendable says why the store has damage that the last attempt could not mend, unless an override is dealing with that.
func (s *session) unmendable() string {
	failure := s.mending.failure.Load()
	if failure == nil || s.mending.acceptLoss.Load() || s.store.Load().Stats().DamagedFiles == 0 {
		return ""
	}
	first, _, _ := strings.Cut((*failure).Error(), "\n")
	return first
}

// A supplyRequest asks for a page of what a damaged file has lost. The reply is outOfStepReply, or the page's
// records. If the request has AnyEdit, they follow an Edit record with the page's Reach.
// Version 2 ignores AnyEdit, so it supplies only while it is at the same LastEdit.
type supplyRequest struct {
	Damage struct {
		store.Want
		// From, which only version 2 sends, is the first series if there is no AfterKey.
		From series.Key `json:",omitzero"`
	}
	AfterKey  []byte
	AfterTime int64
	Bytes     int
	// Loss, if set, says that the asker is about to drop what neither peer could read.
	Loss store.Losses `json:",omitzero"`
	// Losses counts those that the asker's store had passed when its mend began.
	// A store that has missed one still holds what was given up.
	Losses uint64 `json:",omitzero"`
}

// outOfStepReply stands for store.ErrOutOfStep. No record is that short.
const outOfStepReply = "\x00"

var errUnknownStore = errors.New("its store is not known to be of this shard's history")

// A peerStore is the store of another replica, over the network.
type peerStore struct {
	session *session
	replica int
}

// Supply implements store.Peer.
func (p peerStore) Supply(ctx context.Context, w store.Want, bytes int) (store.Page, error) {
	var loss store.Losses
	if w.SkipLost {
		loss = *p.session.mending.allowed.Load()
	}
	if err := cmp.Or(p.session.markLoss(loss), p.check()); err != nil {
		return store.Page{}, p.named(err)
	}
	page, err := p.supply(ctx, w, bytes, loss)
	return page, p.named(err)
}

// named has an error, if there is one, begin with the peer's name.
func (p peerStore) named(err error) error {
	if name := p.session.name(p.replica); err != nil && !strings.HasPrefix(err.Error(), name) {
		return fmt.Errorf("%s: %w", name, err)
	}
	return err
}

func (p peerStore) supply(ctx context.Context, w store.Want, bytes int, loss store.Losses) (page store.Page, _ error) {
	defer func() { p.session.fetchedBytes.Add(int64(len(page.Records))) }()
	req := supplyRequest{AfterKey: w.After.Key, AfterTime: w.After.Time, Bytes: bytes, Loss: loss, Losses: p.session.mending.passed.Load()}
	req.Damage.Want = w
	reply, err := p.call(ctx, wire.Supply, req)
	if err != nil && fault.From(err).Damaged {
		return store.Page{}, peerDamage{err}
	}
	if err != nil {
		return store.Page{}, err
	}
	if first, records, err := stream.Cut(reply); err == nil && first.Kind() == stream.Edit {
		return store.Page{Records: records, Reach: first.EditIndex()}, nil
	}
	if string(reply) == outOfStepReply {
		return store.Page{}, store.ErrOutOfStep
	}
	if !w.AnyEdit {
		return store.Page{Records: reply}, nil
	}
	// Version 2 does not say how far it had applied. That is no further than it has committed by now.
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	status, err := p.session.askStatus(ctx, p.replica)
	return store.Page{Records: reply, Reach: status.Commit.Index}, err
}

// check fails if the peer is away, or its store may hold what an override has given up.
func (p peerStore) check() error {
	v := p.session.view.Load()
	if slices.Contains(v.sources[:], p.replica) {
		return nil
	}
	return cmp.Or(v.away[p.replica], errUnknownStore)
}

func (p peerStore) call(ctx context.Context, method string, request any) ([]byte, error) {
	s := p.session
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, supplyTimeout)
	defer cancel()
	return s.cfg.Network.Call(ctx, s.nodes[p.replica], method, encoded)
}

// answerSupply also serves while the replica catches up, since an old store may hold the last good copy.
func (s *session) answerSupply(ctx context.Context, _ int, encoded []byte) ([]byte, error) {
	var req supplyRequest
	if err := json.Unmarshal(encoded, &req); err != nil || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a damaged range")
	}
	hasMissedLoss := s.countLosses() < req.Losses
	if hasMissedLoss && req.Damage.Durable > 0 { // otherwise the mend takes only an exact copy
		return []byte(outOfStepReply), nil
	}
	if err := s.markLoss(req.Loss); err != nil {
		return nil, fault.New(fault.Unavailable, "%v", err)
	}
	want, bytes := req.Damage.Want, min(req.Bytes, s.cfg.limits.batchBytes)
	want.After = series.Cursor{Key: req.AfterKey, Time: req.AfterTime}
	want.AnyEdit = want.AnyEdit && s.uses(version3) // version 2 would read a store that is ahead by an edit
	if want.After.IsZero() {
		want.After = series.Cursor{Key: req.Damage.From, Time: series.MinTime - 1}
	}
	source := s.stepUpTo(ctx, want.Durable)
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, store.ScanBytes+2*int64(bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	page, err := source.Supply(ctx, want, bytes)
	switch {
	case errors.Is(err, store.ErrOutOfStep):
		return []byte(outOfStepReply), nil
	case errors.Is(err, store.ErrCorrupt) && hasMissedLoss: // as a witness, it would pass that loss
		return []byte(outOfStepReply), nil
	case errors.Is(err, store.ErrCorrupt):
		return nil, s.witnessDamage(err)
	case err != nil:
		return nil, fault.New(fault.Unavailable, "%v", err)
	case want.AnyEdit:
		return append(stream.AppendEdit(nil, page.Reach), page.Records...), nil
	default:
		return page.Records, nil
	}
}

// stepUpTo waits briefly until the store has applied an entry, unless it is stuck. It returns the store either way.
func (s *session) stepUpTo(ctx context.Context, index uint64) *store.Store {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	_ = s.await(ctx, func() bool {
		return s.store.Load().Applied() >= index || s.applier.failure.Load() != nil || s.view.Load().HasDoubtfulStore()
	})
	return s.store.Load()
}
