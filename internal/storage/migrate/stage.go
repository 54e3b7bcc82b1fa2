package migrate

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// unite stages the union of the sources' old stores.
func (m *Migration) unite(ctx context.Context, p *plan) error {
	record := &staged{ID: rand.Uint64() | 1, Cutoff: p.cutoff(), Fenced: noReplica, View: p.view,
		Sources: p.sources, Replaces: p.replaces()}
	var sources []stream.Source
	for _, replica := range p.sources {
		sources = append(sources, m.readFrom(ctx, replica, record.Cutoff))
	}
	return m.build(ctx, record, newUnion(sources, func(key series.Key, t int64, votes []vote) uint64 {
		bits := p.choose(t, votes)
		if bits == series.ContestedNaN {
			m.logContested(p, key, t, votes)
		}
		return bits
	}))
}

// logContested keeps the rival values for the operator, since the new store has no place for them.
func (m *Migration) logContested(p *plan, key series.Key, t int64, votes []vote) {
	var held []string
	for _, v := range votes {
		held = append(held, m.nodes[p.sources[v.input]].Name+": "+series.DescribeBits(v.bits))
	}
	m.cfg.Log.Warn("a sample is contested; choose its value with `sluice import --replace`",
		"series", key.String(), "timestamp", t, "held", held)
}

// build stages a new store of pieces, in place of any other.
func (m *Migration) build(ctx context.Context, record *staged, pieces stream.Source) error {
	defer pieces.Close()
	defer m.loaded.Store(0)
	if err := m.unstage(); err != nil {
		return err
	}
	if err := store.Format(m.folder.fs, m.folder.path(stagedDir), m.cfg.identity()); err != nil {
		return err
	}
	s, err := m.openStaged()
	if err != nil {
		return err
	}
	err = load(ctx, s, countingSource{pieces, &m.loaded}, record.Cutoff)
	record.Index = s.Applied()
	if err := errors.Join(err, s.Close()); err != nil {
		return err
	}
	return m.offer(ctx, record)
}

// copyFrom stages a copy of the store that a peer has staged, in place of any other.
func (m *Migration) copyFrom(ctx context.Context, replica int, offered *report) error {
	if err := m.unstage(); err != nil {
		return err
	}
	snapshot := &snapshotReader{
		fetch:   func(request copyRequest) ([]byte, error) { return m.fetch(ctx, replica, copyCall, request) },
		request: copyRequest{Snapshot: offered.Snapshot},
	}
	if err := store.Restore(m.folder.fs, m.folder.path(stagedDir), m.cfg.identity(), snapshot); err != nil {
		return err
	}
	return m.offer(ctx, offered.Staged)
}

func load(ctx context.Context, s *store.Store, pieces stream.Source, cutoff int64) error {
	if err := s.Load(ctx, pieces); err != nil {
		return err
	}
	// What the old release has deleted is gone for good, so the cutoff must never move back.
	for _, command := range [][]byte{store.CutoffCommand(cutoff), store.PurgeCommand(cutoff)} {
		if _, err := s.Apply(ctx, s.Applied()+1, command); err != nil {
			return err
		}
	}
	return s.Flush(ctx)
}

type countingSource struct {
	stream.Source
	samples *atomic.Int64
}

func (s countingSource) Next() (stream.Record, error) {
	piece, err := s.Source.Next()
	if err == nil {
		s.samples.Add(int64(piece.Summary().Count))
	}
	return piece, err
}

func (m *Migration) openStaged() (*store.Store, error) {
	options := store.Options{
		FS: m.folder.fs, Memory: m.cfg.Memory / 2, Log: m.cfg.Log,
		Version3: func() bool { return false }, // the replicas agree on that once they have a log
	}
	return store.Open(m.folder.path(stagedDir), m.cfg.identity(), options)
}

// offer reads the new store back, declares it complete, and lets the peers copy it.
func (m *Migration) offer(ctx context.Context, record *staged) error {
	s, err := m.openStaged()
	if err != nil {
		return err
	}
	var snapshot *store.Snapshot
	err = verify(ctx, s)
	if err == nil {
		err = m.folder.stage(record)
	}
	if err == nil {
		snapshot, err = s.Snapshot()
	}
	if err != nil {
		return errors.Join(err, s.Close())
	}
	m.readers.Lock()
	defer m.readers.Unlock()
	m.fresh, m.snapshot = s, snapshot
	m.revise(func(r *report) { r.Staged, r.Snapshot = record, rand.Uint64() })
	return nil
}

// verify checks every file, since the old stores are given up on the strength of this one.
func verify(ctx context.Context, s *store.Store) error {
	for finished := false; !finished; {
		var err error
		if finished, err = s.Repair.Scrub(ctx, 64<<20); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
	}
	if s.Stats().DamagedFiles > 0 {
		return fmt.Errorf("the new store: %w; if this repeats, restart the replica that it is copied from",
			store.ErrCorrupt)
	}
	return nil
}

// unstage withdraws the staged store, and removes it.
func (m *Migration) unstage() error {
	m.readers.Lock()
	defer m.readers.Unlock()
	m.revise(func(r *report) { r.Staged, r.Snapshot = nil, 0 })
	return errors.Join(m.closeStaged(), m.folder.unstage())
}

// noteDamage makes this replica count as lost. Its files stay, for an operator who finds a second one damaged.
func (m *Migration) noteDamage(err error) {
	m.cfg.Log.Error("the disk is damaged, and will be refilled from the peers", "error", err)
	m.revise(func(r *report) { r.Old, r.Staged = nil, nil })
}

func (m *Migration) revise(change func(*report)) {
	next := *m.report.Load()
	change(&next)
	m.report.Store(&next)
}

func (m *Migration) closeStaged() (err error) {
	m.readers.dropAll()
	if m.fresh != nil {
		m.snapshot.Close()
		err = m.fresh.Close()
	}
	m.fresh, m.snapshot = nil, nil
	return err
}

func (m *Migration) close() error {
	m.readers.Lock()
	defer m.readers.Unlock()
	err := errors.Join(m.closeStaged(), m.old.Close())
	m.old = nil
	return err
}
