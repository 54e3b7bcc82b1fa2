package replica

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// barrierTimeout is how long a scan waits for the store to catch up with the log.
const barrierTimeout = 500 * time.Millisecond

// Scan reads the written series, once the store has applied every entry that this replica knows to be committed.
// Two replicas know that of each write before it is confirmed, so any two scans have it between them.
// Its first record is an Edit, by which a leaf finds a replica that has missed one, unless the leaf knows it.
// Scan fails with fault.Unavailable while the replica catches up.
func (r *Replica) Scan(req stream.Request, filter selector.Filter) (stream.Source, error) {
	s := r.session.Load()
	v := s.view.Load()
	if !v.readable || s.ctx.Err() != nil {
		return nil, s.notReady()
	}
	var source *store.Store
	current := func() bool {
		source = s.store.Load()
		return source.Applied() >= v.Commit.Index && source.LastEdit() >= req.MinEdit
	}
	if !current() {
		ctx, cancel := context.WithTimeout(s.ctx, barrierTimeout)
		defer cancel()
		if req.MinEdit > v.Commit.Index {
			s.askPeers(ctx)
		}
		if err := s.await(ctx, current); err != nil {
			return nil, fault.New(fault.Unavailable, "the store is behind the log")
		}
	}
	lastEdit := source.LastEdit() // before the scan opens, so that the scan shows it
	opened, err := source.Scan(req, filter)
	if err != nil {
		return nil, unavailable(err)
	}
	result := &scan{Source: opened}
	if lastEdit != req.KnownEdit {
		result.edit = stream.AppendEdit(nil, lastEdit)
	}
	return result, nil
}

// askPeers greets both peers, and so fetches whatever they know to be committed.
func (s *session) askPeers(ctx context.Context) {
	_ = s.post(ctx, func() { // the caller notices if nothing comes of it
		for _, peer := range raft.Peers(s.self) {
			s.node.Greet(peer)
		}
	})
}

type scan struct {
	stream.Source
	edit stream.Record // until it is sent
}

func (s *scan) Next() (stream.Record, error) {
	if edit := s.edit; edit != nil {
		s.edit = nil
		return edit, nil
	}
	record, err := s.Source.Next()
	if err != nil {
		return nil, unavailable(err)
	}
	return record, nil
}

// unavailable turns the store's failures into those on which a caller tries another replica.
func unavailable(err error) error {
	if errors.Is(err, store.ErrCorrupt) || errors.Is(err, store.ErrClosed) || errors.Is(err, store.ErrFull) {
		return fault.New(fault.Unavailable, "%v", err)
	}
	return err
}
