package store

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// stopped is Store.err for a loop that asks at every turn.
func (s *Store) stopped() error {
	if s.life.Err() == nil {
		return nil
	}
	return s.err()
}

// create starts a new file.
func (s *Store) create(suffix string, bufferBytes int) (number int64, out *tree.Output, err error) {
	number = s.lastFile.Add(1)
	out, err = tree.Create(s.reserve.outputs(), s.filePath(number, suffix), bufferBytes)
	return number, out, err
}

// writeTable writes a table of some series, or none if there are none. After a failure it leaves no file.
func (s *Store) writeTable(rows rowSource) (_ []*tableFile, err error) {
	var (
		f   tableFile
		out *tree.Output
		w   *table.Writer
	)
	err = rows(func(row table.Row) (err error) {
		if w == nil {
			f.Number, out, err = s.create(tableSuffix, s.budget.buffer())
			if err != nil {
				return err
			}
			w = table.NewWriter(out, s.reserve.outputs(), s.filePath(f.Number, ""), s.hasher, s.budget.job())
		}
		return w.Add(row.Key, row.Number)
	})
	if w == nil {
		return nil, err
	}
	defer w.Close()
	if err == nil {
		f.Info, err = w.Finish()
	}
	if err != nil {
		out.Abandon()
		s.discard(s.filePath(f.Number, tableSuffix))
		return nil, err
	}
	return []*tableFile{&f}, nil
}

// A segmentWriter writes a segment for each range of time between its cuts that gets samples.
type segmentWriter struct {
	store *Store
	cuts  []int64
	parts []segmentPart // one for each range

	pause func() error // if set, is called before each pauseBytes
	// copy takes the series from one key on, and the samples through a position. Zero values are no bounds.
	from    series.Key
	through series.Cursor
	// copy leaves in the archive the chunks that either of these finds there.
	kept      keptRows
	archiving *archiving

	unpaused int
}

const pauseBytes = 256 << 10

type segmentPart struct {
	number int64
	out    *tree.Output
	writer *segment.Writer // nil until it gets a sample
}

// writeSegments writes what fill adds. The cuts must be starts of days. After a failure it leaves no file.
func (s *Store) writeSegments(cuts []int64, fill func(*segmentWriter) error) (files []*segmentFile, err error) {
	w := &segmentWriter{store: s, cuts: cuts, parts: make([]segmentPart, len(cuts)+1), unpaused: pauseBytes}
	err = fill(w)
	for _, part := range w.parts {
		if part.writer == nil {
			continue
		}
		f := &segmentFile{record: record{Number: part.number}}
		files = append(files, f)
		if err == nil {
			f.Info, err = part.writer.Finish()
		}
		part.out.Abandon()
	}
	if err != nil {
		s.discardAll(filesOf(files))
		return nil, err
	}
	return files, nil
}

// add appends a fragment. Fragments must come in order of key and time. It may change the bytes of encoded.
func (w *segmentWriter) add(row table.Row, summary chunk.Summary, encoded []byte) error {
	writer, err := w.writerAt(summary.MinTime, len(encoded))
	if err != nil {
		return err
	}
	return writer.Add(row.Key, row.Number, summary, encoded)
}

// addRemote is add for fragments whose chunks stay in the archive.
func (w *segmentWriter) addRemote(row table.Row, fragments ...piece.Remote) error {
	for _, f := range fragments {
		writer, err := w.writerAt(f.MinTime, 0)
		if err == nil {
			err = writer.AddRemote(row.Key, row.Number, f)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writerAt returns the writer for a fragment that starts at t, and whose chunk takes so many bytes.
func (w *segmentWriter) writerAt(t int64, bytes int) (_ *segment.Writer, err error) {
	if w.unpaused += bytes + segment.RowBytes; w.unpaused > pauseBytes && w.pause != nil {
		w.unpaused = 0
		if err := w.pause(); err != nil {
			return nil, err
		}
	}
	i, _ := slices.BinarySearch(w.cuts, t+1)
	part := &w.parts[i]
	if part.writer == nil {
		part.number, part.out, err = w.store.create(segmentSuffix, w.bufferBytes())
		if err != nil {
			return nil, err
		}
		part.writer = segment.NewWriter(part.out, w.bufferBytes())
	}
	return part.writer, nil
}

// bufferBytes is the size of each of a part's two buffers. All of them take half of the job's memory at most.
func (w *segmentWriter) bufferBytes() int {
	parts := int64(len(w.parts))
	return max(min(w.store.budget.buffer(), int(w.store.budget.job()/4/parts)), 4<<10)
}

// copy adds all that r holds in span. Its series must be in the table's files, or else in fresh.
func (w *segmentWriter) copy(files []*tableFile, fresh []*table.Fresh, r *reader, span piece.Range) error {
	parts, err := w.partsFor(files, r)
	if err != nil {
		return err
	}
	walk := newWalk(r, &stream.Scan{Request: stream.Request{Content: stream.Samples}})
	err = walk.seek(append(parts, tableCursors(nil, fresh, r.numbers, nil)...), w.from, w.through.Key)
	for err == nil && walk.row.Key != nil {
		if bytes.Equal(walk.row.Key, w.through.Key) {
			span.End = w.through.Time
		}
		err = w.copySeries(walk.row, r, span)
		if err == nil {
			err = cmp.Or(walk.next(), w.store.stopped())
		}
	}
	return err
}

// partsFor returns cursors over the table's files. If r holds few of their series, the cursors skip the others.
func (w *segmentWriter) partsFor(files []*tableFile, r *reader) (parts []table.Cursor, _ error) {
	files = tablesOf(files, r.numbers)
	var surplus int64 // of half the files' series over the most that r can have
	for _, f := range files {
		surplus += f.Len() / 2
	}
	for _, f := range r.segments {
		surplus -= f.Fragments
	}
	for _, m := range r.memtables {
		surplus -= int64(m.samples.Len())
	}
	if surplus <= 0 {
		return tableCursors(files, nil, r.numbers, nil), nil
	}
	subset := table.NewSubset(r.numbers.last-r.numbers.first+1, w.store.budget.job()/2)
	for _, f := range r.segments {
		if err := f.open().Newest(func(number uint64, _ int64) { subset.Add(number) }); err != nil {
			return nil, err
		}
	}
	for _, m := range r.memtables {
		for number := range m.samples.Newest {
			subset.Add(number)
		}
	}
	for _, f := range files {
		parts = append(parts, f.open().SubsetCursor(subset, tableReadAheadBytes/int64(len(files))))
	}
	return parts, nil
}

func (w *segmentWriter) copySeries(row table.Row, r *reader, span piece.Range) error {
	if !row.Selected || !r.numbers.has(row.Number) {
		return nil
	}
	r.focus(row.Key, row.Number, span)
	if w.archiving != nil {
		if archived, err := w.archiving.find(row, r, span); archived != nil || err != nil {
			return cmp.Or(err, w.addRemote(row, archived...))
		}
	}
	w.kept.focus(row)
	for from := span.Start; ; {
		if err := w.keepRows(row, r, &from, span.End); err != nil {
			return err
		}
		p, err := r.Piece(from, span.End, piece.Compact)
		if err != nil || p.Count == 0 {
			return err
		}
		if err := w.add(row, p.Summary, p.Encoded); err != nil || p.Last {
			return err
		}
		if err := w.store.stopped(); err != nil {
			return err
		}
		from = p.MaxTime + 1
	}
}

// A rowSource visits series in key order, until that fails.
type rowSource func(visit func(table.Row) error) error

// rowsOf returns the selected series of some parts of the table.
func (s *Store) rowsOf(parts []table.Cursor) rowSource { return s.rowsBetween(parts, nil, nil) }

// rowsBetween is rowsOf from one key through another. An empty key is no bound.
func (s *Store) rowsBetween(parts []table.Cursor, from, through series.Key) rowSource {
	return func(visit func(table.Row) error) error {
		var rows table.Merged
		err := rows.Seek(parts, from, through)
		for err == nil && rows.Row().Key != nil {
			if row := rows.Row(); row.Selected {
				err = visit(row)
			}
			if err == nil {
				err = cmp.Or(rows.Next(), s.stopped())
			}
		}
		return err
	}
}
