package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// A Damage names what a damaged file has lost. It travels to a peer as it is.
//
// Replicas lay their files out differently, so a peer supplies all that it holds in the range. That
// includes samples which this replica has in other files, or has yet to apply. Both do no harm:
// with the same edits applied, a series has one value for a time wherever it is found.
type Damage struct {
	File int64
	// A segment has lost the series from From to Through (empty is no bound), from Start to End.
	From, Through series.Key
	Start, End    int64
	// A table has lost the series with these numbers. They are 0 for a segment.
	FirstNumber, LastNumber uint64
	// The peer must have applied as much, and the same edits or sweeps.
	Durable, LastEdit, Generation uint64
}

func (d *Damage) inTable() bool { return d.LastNumber != 0 }

// Damage describes each file that is known to be damaged. It may read those files whole.
// Tables come first, and must be mended first: a segment is rewritten by walking them.
func (s *Store) Damage(ctx context.Context) (all []Damage, err error) {
	v, err := s.acquire()
	if err != nil {
		return nil, err
	}
	defer v.release()
	for _, f := range v.Tables {
		if f.damaged.Load() {
			all = append(all, Damage{File: f.Number, FirstNumber: f.FirstNumber, LastNumber: f.LastNumber})
		}
	}
	for _, f := range v.Segments {
		if !f.damaged.Load() {
			continue
		}
		d := Damage{File: f.Number, Start: f.Times.Start, End: f.Times.End}
		d.From, d.Through, err = f.open().FindDamage(func() error { return cmp.Or(context.Cause(ctx), s.err()) })
		if err != nil {
			return nil, err
		}
		all = append(all, d)
	}
	durable := s.view.Load().State
	for i := range all {
		all[i].Durable, all[i].LastEdit, all[i].Generation = durable.Index, s.LastEdit(), durable.Generation
	}
	return all, nil
}

// Supply streams what a peer's Damage names, after a position if that is not zero, or fails with ErrOutOfStep.
// If it fails midway, the other peer can go on after the last record's Position, and so on in turns.
func (s *Store) Supply(d Damage, after series.Cursor) (stream.Source, error) {
	if s.Applied() < d.Durable {
		return nil, ErrOutOfStep
	}
	req := stream.Request{Start: d.Start, End: d.End, After: after.Clone(), Through: bytes.Clone(d.Through)}
	if after.IsZero() {
		req.After = series.Cursor{Key: bytes.Clone(d.From), Time: series.MinTime - 1}
	}
	sc := newScan(s, req, everything)
	sc.hidden = true
	if d.inTable() {
		sc.req.Start, sc.req.End = noTimes.Start, noTimes.End
		sc.listed = numberRange{d.FirstNumber, d.LastNumber}
		sc.list = func(sc *scan, row table.Row) (bool, error) {
			return sc.listed.has(row.Number) && !sc.view.isDropped(row.Number), nil
		}
	}
	if err := sc.start(); err != nil {
		return nil, err
	}
	source := &supply{sc, d}
	if !source.inStep() {
		source.Close()
		return nil, ErrOutOfStep
	}
	return source, nil
}

// A supply is a scan that fails if its store moves past the edits or sweeps that the peer has applied.
type supply struct {
	*scan
	damage Damage
}

func (s *supply) inStep() bool {
	if s.damage.inTable() {
		return s.store.view.Load().state.Generation == s.damage.Generation
	}
	return s.edit == s.damage.LastEdit
}

// Next implements stream.Source.
func (s *supply) Next() (stream.Record, error) {
	record, err := s.scan.Next()
	if !s.inStep() {
		return nil, ErrOutOfStep
	}
	return record, err
}

// Mend rewrites the damaged file from what is left of it and from the records that a peer supplies.
// It does nothing if the file has gone meanwhile.
func (s *Store) Mend(ctx context.Context, d Damage, supplied stream.Source) error {
	c, h, err := s.claim(ctx, d.File)
	if h == nil {
		return err
	}
	defer s.unclaim(c, h)
	in := &supplyReader{ctx: ctx, source: supplied}
	if i := slices.IndexFunc(c.Tables, func(f *tableFile) bool { return f.handle == h }); i >= 0 {
		err = s.mendTable(&c.contents, c.Tables[i], in)
	} else {
		i := slices.IndexFunc(c.Segments, func(f *segmentFile) bool { return f.handle == h })
		err = s.mendSegment(&c.contents, c.Segments[i], d, in)
	}
	if err == nil {
		s.opts.Log.Info("mended a file of the store", "file", h.disk.Path)
	}
	return s.notice(err)
}

// claim waits until no job uses a file, and keeps jobs from it. The handle is nil if there is no such file.
func (s *Store) claim(ctx context.Context, number int64) (*checkpoint, *handle, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for err := s.err(); ; err = s.awaitJobLocked(ctx) {
		c := s.view.Load().checkpoint
		files := slices.Collect(c.files)
		i := slices.IndexFunc(files, func(f file) bool { return f.Number == number })
		if err != nil || i < 0 {
			return nil, nil, err
		}
		if h := files[i].handle; !h.busy {
			h.busy = true
			c.users.Add(1)
			return c, h, nil
		}
	}
}

func (s *Store) unclaim(c *checkpoint, h *handle) {
	c.release()
	s.mu.Lock()
	defer s.mu.Unlock()
	h.busy = false
	s.jobs.failed, s.jobs.sealErr = nil, nil // the damage may have been their cause
	s.announceLocked()
}

func (s *Store) mendTable(c *contents, f *tableFile, in *supplyReader) error {
	return s.replaceTables(c, []*tableFile{f}, func(add func(table.Row) error) error {
		for {
			if err := in.next(); err != nil || in.record == nil {
				return err
			}
			row := table.Row{Key: in.record.Key(), Number: in.record.Summary().Sum}
			if in.record.Kind() != stream.Digest || !f.numbers().has(row.Number) {
				return fmt.Errorf("a peer supplied series %.200v, which the table did not hold", row.Key)
			}
			if c.Dropped.has(row.Number) {
				continue
			}
			if err := add(row); err != nil {
				return err
			}
		}
	})
}

func (s *Store) mendSegment(c *contents, f *segmentFile, d Damage, in *supplyReader) error {
	inputs := []*segmentFile{f}
	r := newReader(inputs, nil, 0) // reading ahead could run into the damage
	outputs, err := s.writeSegments(nil, func(w *segmentWriter) error {
		if err := in.next(); err != nil {
			return err
		}
		return s.rowsOf(tableCursors(c.Tables, nil, r.numbers, nil))(func(row table.Row) error {
			lost := bytes.Compare(row.Key, d.From) >= 0 &&
				(len(d.Through) == 0 || bytes.Compare(row.Key, d.Through) <= 0)
			if lost && r.numbers.has(row.Number) {
				return in.copySeries(w, row, f.Times)
			}
			return w.copySeries(row, r, allTimes)
		})
	})
	if err != nil {
		return err
	}
	return s.commit(filesOf(outputs), nil, func(c *contents) {
		for _, out := range outputs {
			out.Deleted, out.Replaced, out.Overrides = f.Deleted, f.Replaced, f.Overrides
		}
		c.Segments = replaceFiles(c.Segments, inputs, outputs)
	})
}

// A supplyReader reads what a peer supplies.
type supplyReader struct {
	ctx     context.Context
	source  stream.Source
	record  stream.Record // nil at the end
	last    series.Cursor
	decoder chunk.Decoder
	encoded []byte
}

func (d *supplyReader) next() error {
	for d.ctx.Err() == nil {
		record, err := d.source.Next()
		switch {
		case errors.Is(err, io.EOF):
			d.record = nil
			return nil
		case err != nil:
			// The cause is not wrapped, or the peer's damage might be taken for this store's.
			return fmt.Errorf("reading from a peer: %s", err.Error())
		case record.Kind() == stream.Progress:
			continue
		case d.last.Covers(record.First()):
			return fmt.Errorf("a peer supplied series %.200v out of order", record.Key())
		}
		d.last.Set(record.Position())
		d.record = record
		return nil
	}
	return context.Cause(d.ctx)
}

// copySeries passes over the series before row, and adds the pieces of that one.
func (d *supplyReader) copySeries(w *segmentWriter, row table.Row, span piece.Range) error {
	for d.record != nil && bytes.Compare(d.record.Key(), row.Key) <= 0 {
		if bytes.Equal(d.record.Key(), row.Key) {
			if err := d.copyPiece(w, row, span); err != nil {
				return err
			}
		}
		if err := d.next(); err != nil {
			return err
		}
	}
	return nil
}

func (d *supplyReader) copyPiece(w *segmentWriter, row table.Row, span piece.Range) error {
	if err := d.record.Verify(&d.decoder); err != nil {
		return err
	}
	summary := d.record.Summary()
	if summary.MinTime < span.Start || summary.MaxTime > span.End {
		return fmt.Errorf("a peer supplied samples of %.200v that lie outside the damage", row.Key)
	}
	d.encoded = append(d.encoded[:0], d.record.Chunk()...)
	return w.add(row, summary, d.encoded)
}
