package store

import (
	"cmp"
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/wal"
)

// MaxConflicts is the most conflicts that a Result lists.
const MaxConflicts = 1 << 16

// A Conflict is a sample for which the store held another value.
type Conflict struct {
	Key  series.Key // shares the batch's memory
	Time int64
	Held uint64 // the value's bits
}

// A Result counts what became of a batch's samples.
type Result struct {
	Added, Repeated, Conflicting int
	// Expired samples lay before the Horizon, and were dropped.
	Expired int
	// Conflicts lists the first MaxConflicts of the conflicting samples.
	Conflicts []Conflict
}

// Write stores a batch, as package batch encodes it. Samples may be of any age.
// Where the store holds a value for the same series and time, that one stays.
//
// When it returns nil, the batch and every held value that it met are durable.
// After an error, any part of the batch may have been stored. It waits for room
// when samples come faster than they can be sealed.
func (s *Store) Write(ctx context.Context, data []byte) (Result, error) {
	return s.write(ctx, data, writeMode{cut: batch.Cut})
}

// Overwrite is Write for repair: the batch's values replace the conflicting ones.
func (s *Store) Overwrite(ctx context.Context, data []byte) (Result, error) {
	return s.write(ctx, data, writeMode{cut: batch.Cut, replace: true})
}

// Import is Write for a run of Piece records, whose chunks are kept as they are.
// They are durable only after Sync or SetMeta.
func (s *Store) Import(ctx context.Context, records []byte) (Result, error) {
	return s.write(ctx, records, writeMode{cut: cutPiece, deferSync: true})
}

type writeMode struct {
	// cut splits off the first entry. Its key is nil if it is to be skipped.
	cut                func([]byte) (series.Key, batch.Run, []byte, error)
	replace, deferSync bool
}

func cutPiece(records []byte) (series.Key, batch.Run, []byte, error) {
	r, rest, err := stream.Cut(records)
	if err != nil || r.Kind() != stream.Piece {
		return nil, batch.Run{}, rest, err
	}
	if len(r.Chunk()) > batch.MaxRunBytes {
		return nil, batch.Run{}, nil, batch.ErrMalformed
	}
	return r.Key(), batch.Run{Encoded: true, Data: r.Chunk()}, rest, nil
}

func (s *Store) write(ctx context.Context, data []byte, mode writeMode) (Result, error) {
	var result Result
	for len(data) > 0 {
		h, log, err := s.writePortion(ctx, &data, mode, &result)
		if h != nil {
			h.Sort()
		}
		switch {
		case err != nil:
		case len(data) > 0 || mode.deferSync:
			err = h.log.Drain(ctx, s.budget.unsynced())
		default:
			// Syncing the whole log, and not only what was added, covers the values met.
			err = h.log.Sync(ctx, log.Size)
		}
		if err != nil {
			return Result{}, cmp.Or(s.err(), s.notice(err))
		}
		for old := h.promised.Load(); mode.deferSync && old < log.Size; old = h.promised.Load() {
			h.promised.CompareAndSwap(old, log.Size)
		}
	}
	return result, s.err()
}

// writePortion takes a portion off data and admits it.
func (s *Store) writePortion(ctx context.Context, data *[]byte, mode writeMode, result *Result) (_ *fresh, _ wal.Status, err error) {
	var p *portion
	select {
	case p = <-s.portions:
	case <-ctx.Done():
		return nil, wal.Status{}, context.Cause(ctx)
	}
	if p == nil {
		p = new(portion)
	}
	defer func() {
		p.reset()
		s.portions <- p
	}()
	if *data, err = p.fill(*data, mode, s.budget.portion()); err != nil {
		return nil, wal.Status{}, err
	}
	return s.admit(ctx, p, mode.replace, result)
}

// admit stores p in the active head, which it returns with the status of its log.
func (s *Store) admit(ctx context.Context, p *portion, replace bool, result *Result) (*fresh, wal.Status, error) {
	if err := s.writing.Enter(ctx); err != nil {
		return nil, wal.Status{}, err
	}
	defer s.writing.Unlock()
	if err := s.makeRoom(ctx); err != nil {
		return nil, wal.Status{}, err
	}
	v, err := s.acquire()
	if err != nil {
		return nil, wal.Status{}, err
	}
	defer v.release()
	err = s.writer.store(v, p, replace, result, s.budget.filters())
	return v.active(), v.active().log.Status(), err
}

// makeRoom returns when the active head can take another portion.
func (s *Store) makeRoom(ctx context.Context) error {
	for s.err() == nil {
		v := s.view.Load()
		h := v.active()
		if h == nil {
			return s.startHead(ctx)
		}
		// A log that cannot be written must not grow in memory.
		if log := h.log.Status(); log.Failed {
			if err := h.log.Sync(ctx, log.Size); err != nil {
				return err
			}
		}
		full := h.Bytes() > s.budget.head() || h.replayCost > maxReplayCost
		switch alone := len(v.heads) == 1; {
		case full && alone:
			return s.startHead(ctx)
		case alone || !full && v.headBytes() < s.budget.heads():
			return nil
		}
		if err := s.awaitJob(ctx, v); err != nil {
			return err
		}
	}
	return s.err()
}

// startHead begins a new head, and has the one before it sealed.
func (s *Store) startHead(ctx context.Context) error {
	// Writers wait only for the active head, so the old one must be complete first.
	if old := s.view.Load().active(); old != nil {
		old.Sort()
		if err := old.log.Sync(ctx, old.log.Status().Size); err != nil {
			return err
		}
	}
	s.keepReserve()
	h := &fresh{Head: head.New(), number: s.numbers.Add(1)}
	path := s.logPath(h.number)
	var err error
	if h.log, err = wal.Create(s.fs, path); err != nil {
		s.discard(path)
		return err
	}
	if err = disk.SyncDir(s.fs, s.dir); err == nil {
		err = s.commit(func(v *view) { v.heads = append(v.heads, h) })
	}
	if err != nil {
		if !errors.Is(err, disk.ErrUnsure) {
			s.discard(path)
		}
		return errors.Join(err, h.log.Close())
	}
	s.startJobs()
	return nil
}
