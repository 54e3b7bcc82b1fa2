package excerpt

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

var errTooLarge = errors.New("the excerpt is too large")

// Write carries out an order. It reads a finished file, so that seals, merges and mends need not know
// of excerpts, and none waits for one. The origin may therefore have gone when the excerpt is ready.
func Write(s *version.Set, c *version.Contents, o *Order, pause func() error) error {
	e := &version.Excerpt{Origin: o.Origin.Number, Subject: o.subject.Name, Form: o.form, MaxBytes: o.MaxBytes, Cuts: o.cuts}
	w := &writer{versions: s, contents: c, pause: pause, order: o, Excerpt: e}
	write := w.writeSegment
	if o.table != nil {
		write = w.writeTable
	}
	if err := write(); err != nil {
		return err
	}
	var isOrphan bool
	err := s.Commit(e.Files(), nil, func(c *version.Contents) {
		isOrphan = !c.HasOriginOf(e)
		c.Excerpts = append(version.Where(c.Excerpts, func(old *version.Excerpt) bool { return old.Origin != e.Origin || old.Subject != e.Subject }), e)
	})
	if err == nil && isOrphan {
		for _, f := range e.Files() {
			f.Close()
		}
		s.DiscardAll(e.Files())
	}
	return err
}

// A writer makes the files of one excerpt. After a failure it leaves none.
type writer struct {
	versions *version.Set
	contents *version.Contents
	pause    func() error
	order    *Order
	*version.Excerpt

	out     *output.SegmentWriter
	written int64
	codec   piece.Codec
	encoded []byte
}

func (w *writer) selection() *table.Selection {
	return table.NewSelection(w.order.subject.Filter, nil, false)
}

func (w *writer) writeTable() error {
	origin := w.order.table
	rows := func() read.RowSource {
		return read.RowsOf(w.versions, read.TableCursors([]*version.TableFile{origin}, nil, version.AllNumbers, w.selection()))
	}
	err := rows()(func(table.Row) error {
		w.Series++
		return nil
	})
	if err != nil || !w.order.allows(float64(w.Series)/float64(origin.Len())*float64(origin.Size)) {
		w.Form = version.TooLarge
		return err
	}
	written, err := output.WriteTable(w.versions, output.Paced(rows(), w.pause))
	switch {
	case len(written) == 0:
		return err
	case written[0].Size > w.MaxBytes:
		w.versions.DiscardAll(version.FilesOf(written))
		w.Form = version.TooLarge
		return nil
	}
	w.Table = written[0]
	return w.rename(version.FilesOf(written))
}

// writeSegment falls back on lesser forms, since the plan has only estimated the size.
func (w *writer) writeSegment() error {
	for ; w.Form != version.TooLarge; w.Form = w.lesserForm() {
		parts, err := output.WriteSegments(w.versions, w.partStarts(), w.fill)
		switch {
		case errors.Is(err, errTooLarge), version.SizeOf(parts) > w.MaxBytes:
			w.versions.DiscardAll(version.FilesOf(parts))
			continue
		case err != nil:
			return err
		}
		for _, f := range parts {
			w.Parts = append(w.Parts, &version.ExcerptPart{Record: f.Record, Info: f.Info})
		}
		return w.rename(version.FilesOf(parts))
	}
	return nil
}

// lesserForm returns the form to try if the present one is too large. Summaries are of use only beside a cut.
func (w *writer) lesserForm() version.ExcerptForm {
	if w.Form == version.FullCopy && len(w.Cuts) > 0 {
		return version.Summaries
	}
	return version.TooLarge
}

// minPartTime is the time below which reading a part's other fragments costs less than another file does.
const minPartTime = time.Hour

// partStarts returns the cuts at which a new file begins, so that a night reads little of the days beside it.
// A segment of many days has few samples of each, and would need too many files.
func (w *writer) partStarts() (starts []int64) {
	if w.Form != version.FullCopy || version.PeriodOf(w.order.segment.Times).Level > 0 {
		return nil
	}
	for i, t := range w.Cuts {
		if i == 0 || i == len(w.Cuts)-1 || w.Cuts[i+1]-starts[len(starts)-1] > minPartTime.Milliseconds() {
			starts = append(starts, t)
		}
	}
	return starts
}

// sources returns the files from which a segment's excerpt is made. A job with new borders, as a look-back gives them,
// only needs the former copy cut once more, and that is a small part of the origin.
func (w *writer) sources() []*version.SegmentFile {
	if e := w.order.former; e != nil && e.Form == version.FullCopy {
		return appendParts(nil, w.order.segment, e)
	}
	return []*version.SegmentFile{w.order.segment}
}

func (w *writer) fill(out *output.SegmentWriter) error {
	w.out, w.written, out.Pause = out, 0, w.pause
	r := read.New(w.sources(), version.NewTombstoneSet(nil).Pick(func(*version.Tombstone) bool { return false }), version.ReadAheadBytes)
	walk := read.NewWalk(r, &stream.Scan{Request: stream.Request{Content: stream.Samples}})
	defer walk.Close()
	tables := StandIns{Contents: w.contents, Subjects: []*version.Subject{w.order.subject}, Exact: w.order.subject, Open: (*version.TableFile).Cursor}
	err := walk.Seek(tables.TableCursors(r.Numbers, w.selection(), nil), nil, nil)
	for err == nil && walk.Row.Key != nil {
		for _, source := range r.Segments {
			if row := walk.Row; err == nil && row.Selected && source.NumberRange().Has(row.Number) {
				err = w.addSeries(row, source.Focus(row.Key, row.Number))
			}
		}
		if err == nil {
			err = cmp.Or(walk.Next(), w.versions.Stopped())
		}
	}
	return err
}

func (w *writer) addSeries(row table.Row, origin *segment.Cursor) error {
	for t := w.start(); ; {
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
func (w *writer) addFragment(row table.Row, origin *segment.Cursor, fragment chunk.Summary) (err error) {
	if w.endOfStretch(fragment.MinTime) >= fragment.MaxTime {
		if w.encoded = w.encoded[:0]; w.Form != version.Summaries {
			if w.encoded, err = origin.AppendEncoded(w.encoded, &w.codec); err != nil {
				return err
			}
		}
		return w.add(row, fragment, w.encoded)
	}
	rest, err := origin.Samples(&w.codec)
	rest = rest.Between(w.start(), series.MaxTime)
	for err == nil && rest.Len() > 0 {
		stretch := rest.Between(rest.Times[0], w.endOfStretch(rest.Times[0]))
		if w.encoded = w.encoded[:0]; w.Form != version.Summaries {
			w.encoded = w.codec.Append(w.encoded, stretch)
		}
		rest, err = rest.Slice(stretch.Len(), rest.Len()), w.add(row, stretch.Summarize(), w.encoded)
	}
	return err
}

// start returns the first time that the excerpt holds.
func (w *writer) start() int64 {
	if w.Form == version.Edge {
		return w.Cuts[0]
	}
	return series.MinTime
}

// endOfStretch returns the last time that no cut divides from t.
func (w *writer) endOfStretch(t int64) int64 {
	if i, _ := slices.BinarySearch(w.Cuts, t+1); i < len(w.Cuts) {
		return w.Cuts[i] - 1
	}
	return series.MaxTime
}

func (w *writer) add(row table.Row, summary chunk.Summary, encoded []byte) error {
	if w.written += int64(len(encoded)) + segment.RowBytes; w.written > w.MaxBytes {
		return errTooLarge
	}
	return w.out.Add(row, summary, encoded)
}

// rename gives new tables or segments the names of excerpts.
func (w *writer) rename(files []version.File) error {
	s := w.versions
	for _, f := range files {
		if err := s.FS.Rename(s.FilePath(f.Number, f.Suffix), s.FilePath(f.Number, version.ExcerptSuffix)); err != nil {
			s.DiscardAll(append(files, w.Files()...))
			return disk.WriteError(err)
		}
	}
	return nil
}
