package replica

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const (
	// The scrub checks scrubBytes every scrubStep. It begins a pass after each start and refill,
	// and then rests restPerPass times as long as the pass took, within the bounds below.
	scrubBytes       = 8 << 20
	scrubStep        = time.Second
	restPerPass      = 60
	minRest, maxRest = time.Minute, 24 * time.Hour
	// supplyTimeout bounds a call for one page of a damaged range.
	supplyTimeout = 30 * time.Second
)

// mending is the state of finding damage in the store, and of mending it.
type mending struct {
	// wanted says that the store has reported damage which may not be mended yet.
	wanted atomic.Bool
	// outOfStep says that the last attempt failed because a peer has applied other edits.
	outOfStep atomic.Bool
	hurry     chan struct{} // ends the scrub's rest
	job       job
}

// onDamage is called by the store.
func (s *session) onDamage(error) {
	s.damages.Add(1) // the store has logged it
	s.mending.wanted.Store(true)
	s.wakeLoop()
}

// scrub reads the whole store again and again, so that damage is found while the peers can still mend it.
func (s *session) scrub() {
	steps := 0
	for pause := scrubStep; ; {
		select {
		case <-time.After(pause):
		case <-s.mending.hurry:
		case <-s.ctx.Done():
			return
		}
		finished, err := s.store.Load().Scrub(s.ctx, scrubBytes)
		steps++
		switch {
		case errors.Is(err, store.ErrClosed), s.ctx.Err() != nil:
		case err != nil:
			s.cfg.Log.Warn("the scrub has failed, and will go on", "error", err)
			pause = minRest
		case finished:
			s.checked.Store(new(s.cfg.now()))
			steps, pause = 0, min(max(time.Duration(steps)*restPerPass*scrubStep, minRest), maxRest)
		default:
			pause = scrubStep
		}
	}
}

// mend starts to mend the damage that the store knows of.
func (s *session) mend() {
	if !s.mending.wanted.Load() {
		return
	}
	s.start(&s.mending.job, "mending", func() error {
		s.mending.wanted.Store(false)
		s.mending.outOfStep.Store(false)
		err := s.mendAll(s.store.Load())
		if err != nil {
			s.mending.wanted.Store(true)
		}
		return err
	})
}

func (s *session) mendAll(target *store.Store) error {
	memory, err := s.cfg.Ledger.Await(s.ctx, flow.Background, int64(s.cfg.limits.batchBytes))
	if err != nil {
		return err
	}
	defer memory.Release()
	damages, err := target.Damage(s.ctx)
	for _, d := range damages {
		supplied := &supply{session: s, request: supplyRequest{Damage: d, Bytes: s.cfg.limits.batchBytes}}
		err = errors.Join(err, target.Mend(s.ctx, d, supplied))
	}
	return err
}

// A supplyRequest asks for the next page of what a damaged file has lost.
// The reply is a run of records, and is empty after the last page. Or it is outOfStepReply.
type supplyRequest struct {
	Damage store.Damage
	// AfterKey and AfterTime are the position of the last record so far.
	AfterKey  []byte
	AfterTime int64
	Bytes     int
}

// outOfStepReply stands for store.ErrOutOfStep. No record is that short.
const outOfStepReply = "\x00"

// A supply reads a damaged range from the peers. Where one fails, perhaps on damage of its own, the other goes on.
type supply struct {
	*session
	request supplyRequest
	turn    int
	page    []byte
}

func (u *supply) Next() (stream.Record, error) {
	if len(u.page) == 0 {
		if err := u.fetch(); err != nil {
			return nil, err
		}
	}
	if len(u.page) == 0 {
		return nil, io.EOF
	}
	record, rest, err := stream.Cut(u.page)
	if err != nil {
		return nil, err
	}
	u.page = rest
	if len(rest) == 0 {
		after := record.Position().Clone()
		u.request.AfterKey, u.request.AfterTime = after.Key, after.Time
	}
	return record, nil
}

func (u *supply) fetch() error {
	request, err := json.Marshal(u.request)
	if err != nil {
		return err
	}
	var failures error
	for peers, tried := raft.Peers(u.self), 0; tried < len(peers); tried++ {
		ctx, cancel := context.WithTimeout(u.ctx, supplyTimeout)
		u.page, err = u.cfg.Network.Call(ctx, u.nodes[peers[u.turn%len(peers)]], wire.Supply, request)
		cancel()
		if string(u.page) == outOfStepReply {
			u.page, err = nil, store.ErrOutOfStep
		}
		if err == nil {
			u.fetchedBytes.Add(int64(len(u.page)))
			return nil
		}
		failures = errors.Join(failures, err)
		u.turn++
	}
	if errors.Is(failures, store.ErrOutOfStep) {
		u.mending.outOfStep.Store(true)
	}
	return failures
}

func (*supply) Close() {}

func (s *session) answerSupply(ctx context.Context, _ int, encoded []byte) ([]byte, error) {
	var req supplyRequest
	if err := json.Unmarshal(encoded, &req); err != nil || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a damaged range")
	}
	req.Bytes = min(req.Bytes, s.cfg.limits.batchBytes)
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, store.ScanBytes+2*int64(req.Bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	source, err := s.store.Load().Supply(req.Damage, series.Cursor{Key: req.AfterKey, Time: req.AfterTime})
	if errors.Is(err, store.ErrOutOfStep) {
		return []byte(outOfStepReply), nil
	}
	if err != nil {
		return nil, fault.New(fault.Unavailable, "%v", err)
	}
	defer source.Close()
	var page []byte
	for len(page) < req.Bytes {
		record, err := source.Next()
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case errors.Is(err, io.EOF), err != nil && len(page) > 0: // the next call will meet the error
			return page, nil
		case err != nil:
			return nil, fault.New(fault.Unavailable, "%v", err)
		case record.Kind() != stream.Progress:
			page = append(page, record...)
		}
	}
	return page, nil
}
