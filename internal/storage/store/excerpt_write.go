package store

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

var errExcerptTooLarge = errors.New("the excerpt is too large")

// writeExcerpt carries out an order. It reads a finished file, so that seals, merges and mends need not know
// of excerpts, and none waits for one. The origin may therefore have gone when the excerpt is ready.
func (s *Store) writeExcerpt(c *contents, o *excerptOrder, t *throttle) error {
	e := &excerpt{Origin: o.origin.Number, Subject: o.subject.name, Form: o.form, MaxBytes: o.maxBytes, Cuts: o.cuts}
	w := &excerptWriter{store: s, contents: c, throttle: t, order: o, excerpt: e}
	write := w.writeSegment
	if o.table != nil {
		write = w.writeTable
	}
	if err := write(); err != nil {
		return err
	}
	var isOrphan bool
	err := s.commit(e.files(), nil, func(c *contents) {
		isOrphan = !c.hasOriginOf(e)
		c.Excerpts = append(where(c.Excerpts, func(old *excerpt) bool { return old.Origin != e.Origin || old.Subject != e.Subject }), e)
	})
	if err == nil && isOrphan {
		for _, f := range e.files() {
			f.close()
		}
		s.discardAll(e.files())
	}
	return err
}

// An excerptWriter makes the files of one excerpt. After a failure it leaves none.
type excerptWriter struct {
	store    *Store
	contents *contents
	throttle *throttle
	order    *excerptOrder
	*excerpt

	out     *segmentWriter
	written int64
	codec   piece.Codec
	encoded []byte
}

func (w *excerptWriter) selection() *table.Selection {
	return table.NewSelection(w.order.subject.filter, nil, false)
}

func (w *excerptWriter) writeTable() error {
	origin := w.order.table
	rows := func() rowSource {
		return w.store.rowsOf(tableCursors([]*tableFile{origin}, nil, allNumbers, w.selection()))
	}
	err := rows()(func(table.Row) error {
		w.Series++
		return nil
	})
	if err != nil || !w.order.allows(float64(w.Series)/float64(origin.Len())*float64(origin.Size)) {
		w.Form = tooLarge
		return err
	}
	written, err := w.store.writeTable(w.throttle.pace(rows()))
	switch {
	case len(written) == 0:
		return err
	case written[0].Size > w.MaxBytes:
		w.store.discardAll(filesOf(written))
		w.Form = tooLarge
		return nil
	}
	w.Table = written[0]
	return w.rename(filesOf(written))
}

// writeSegment falls back on lesser forms, since the plan has only estimated the size.
func (w *excerptWriter) writeSegment() error {
	for ; w.Form == fullCopy || w.Form == summaries && len(w.Cuts) > 0; w.Form-- {
		parts, err := w.store.writeSegments(w.partStarts(), w.fill)
		switch {
		case errors.Is(err, errExcerptTooLarge), sizeOf(parts) > w.MaxBytes:
			w.store.discardAll(filesOf(parts))
			continue
		case err != nil:
			return err
		}
		for _, f := range parts {
			w.Parts = append(w.Parts, &excerptPart{f.record, f.Info})
		}
		return w.rename(filesOf(parts))
	}
	w.Form = tooLarge
	return nil
}

// minPartTime is the time below which reading a part's other fragments costs less than another file does.
const minPartTime = time.Hour

// partStarts returns the cuts at which a new file begins, so that a night reads little of the days beside it.
// A segment of many days has few samples of each, and would need too many files.
func (w *excerptWriter) partStarts() (starts []int64) {
	if w.Form == summaries || periodOf(w.order.segment.Times).level > 0 {
		return nil
	}
	for i, t := range w.Cuts {
		if i == 0 || i == len(w.Cuts)-1 || w.Cuts[i+1]-starts[len(starts)-1] > minPartTime.Milliseconds() {
			starts = append(starts, t)
		}
	}
	return starts
}

func (w *excerptWriter) fill(out *segmentWriter) error {
	w.out, w.written, out.pause = out, 0, w.throttle.pause
	r := newReader([]*segmentFile{w.order.segment}, newTombstoneSet(nil).pick(func(*tombstone) bool { return false }), readAheadBytes)
	walk := newWalk(r, &stream.Scan{Request: stream.Request{Content: stream.Samples}})
	defer walk.close()
	tables := standIns{contents: w.contents, subjects: []*subject{w.order.subject}, exact: w.order.subject, open: (*tableFile).cursor}
	err := walk.seek(tables.tableCursors(r.numbers, w.selection(), nil), nil, nil)
	for err == nil && walk.row.Key != nil {
		if row := walk.row; row.Selected && r.numbers.has(row.Number) {
			err = w.addSeries(row, r.segments[0].focus(row.Key, row.Number))
		}
		if err == nil {
			err = cmp.Or(walk.next(), w.store.stopped())
		}
	}
	return err
}

func (w *excerptWriter) addSeries(row table.Row, origin *segment.Cursor) error {
	for t := series.MinTime; ; {
		fragment, err := origin.At(t)
		if err != nil || fragment.Count == 0 {
			return err
		}
		if err := w.addFragment(row, origin, fragment); err != nil {
			return err
		}
		t = fragment.MaxTime + 1
	}
}

// addFragment adds the one that origin has picked, and decodes it only if it must be cut.
func (w *excerptWriter) addFragment(row table.Row, origin *segment.Cursor, fragment chunk.Summary) (err error) {
	if w.endOfStretch(fragment.MinTime) >= fragment.MaxTime {
		if w.encoded = w.encoded[:0]; w.Form == fullCopy {
			if w.encoded, err = origin.AppendEncoded(w.encoded, &w.codec); err != nil {
				return err
			}
		}
		return w.add(row, fragment, w.encoded)
	}
	rest, err := origin.Samples(&w.codec)
	for err == nil && rest.Len() > 0 {
		stretch := rest.Between(rest.Times[0], w.endOfStretch(rest.Times[0]))
		if w.encoded = w.encoded[:0]; w.Form == fullCopy {
			w.encoded = w.codec.Append(w.encoded, stretch)
		}
		rest, err = rest.Slice(stretch.Len(), rest.Len()), w.add(row, stretch.Summarize(), w.encoded)
	}
	return err
}

// endOfStretch returns the last time that no cut divides from t.
func (w *excerptWriter) endOfStretch(t int64) int64 {
	if i, _ := slices.BinarySearch(w.Cuts, t+1); i < len(w.Cuts) {
		return w.Cuts[i] - 1
	}
	return series.MaxTime
}

func (w *excerptWriter) add(row table.Row, summary chunk.Summary, encoded []byte) error {
	if w.written += int64(len(encoded)) + segment.RowBytes; w.written > w.MaxBytes {
		return errExcerptTooLarge
	}
	return w.out.add(row, summary, encoded)
}

// rename gives new tables or segments the names of excerpts.
func (w *excerptWriter) rename(files []file) error {
	s := w.store
	for _, f := range files {
		if err := s.fs.Rename(s.filePath(f.Number, f.suffix), s.filePath(f.Number, excerptSuffix)); err != nil {
			s.discardAll(append(files, w.files()...))
			return disk.WriteError(err)
		}
	}
	return nil
}
