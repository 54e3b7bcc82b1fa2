package migrate

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// unite stages the union of the sources' old stores.
func (m *Migration) unite(ctx context.Context, p *plan) error {
	record := &staged{ID: rand.Uint64() | 1, Cutoff: p.cutoff(), Fenced: p.fenced, View: p.view}
	var sources []stream.Source
	for _, replica := range p.sources {
		sources = append(sources, m.readFrom(ctx, replica, readRequest{Start: record.Cutoff}))
	}
	return m.stage(ctx, record, newUnion(sources, func(key series.Key, t int64, votes []vote) uint64 {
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
	m.cfg.Log.Warn("a sample is contested; choose its value with `sluice settle`",
		"series", key.String(), "timestamp", t, "held", held)
}

// stage builds a new store from pieces, in place of any other.
func (m *Migration) stage(ctx context.Context, record *staged, pieces stream.Source) error {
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
	if err := m.folder.stage(record); err != nil {
		return err
	}
	return m.offer(record)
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
	options := store.Options{FS: m.folder.fs, Memory: m.cfg.Memory / 2, Log: m.cfg.Log}
	return store.Open(m.folder.path(stagedDir), m.cfg.identity(), options)
}

// offer lets the peers copy the staged store.
func (m *Migration) offer(record *staged) (err error) {
	m.readers.Lock()
	defer m.readers.Unlock()
	if m.fresh, err = m.openStaged(); err != nil {
		return err
	}
	m.revise(func(r *report) { r.Staged = record })
	return nil
}

// unstage withdraws the staged store, and removes it.
func (m *Migration) unstage() error {
	m.readers.Lock()
	defer m.readers.Unlock()
	m.revise(func(r *report) { r.Staged = nil })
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
		err = m.fresh.Close()
	}
	m.fresh = nil
	return err
}

func (m *Migration) close() error {
	m.readers.Lock()
	defer m.readers.Unlock()
	err := errors.Join(m.closeStaged(), m.old.Close())
	m.old = nil
	return err
}
