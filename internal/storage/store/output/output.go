package output

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// WriteTable writes a table of some series, or none if there are none. After a failure it leaves no file.
func WriteTable(s *version.Set, rows read.RowSource) ([]*version.TableFile, error) {
	return WriteTableWithProgress(s, rows, nil)
}

// WriteTableWithProgress is WriteTable with a table.Writer.OnIndexed.
func WriteTableWithProgress(s *version.Set, rows read.RowSource, onIndexed func()) (_ []*version.TableFile, err error) {
	var (
		f   version.TableFile
		out *tree.Output
		w   *table.Writer
	)
	err = rows(func(row table.Row) (err error) {
		if w == nil {
			f.Number, out, err = s.Create(version.TableSuffix, s.Budget.Buffer())
			if err != nil {
				return err
			}
			w = table.NewWriter(out, s.Reserve.Outputs(), s.FilePath(f.Number, ""), s.Hasher, s.Budget.Job())
			w.OnIndexed = onIndexed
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
		s.Discard(s.FilePath(f.Number, version.TableSuffix))
		return nil, err
	}
	return []*version.TableFile{&f}, nil
}

// A SegmentWriter writes a segment for each range of time between its cuts that gets samples.
type SegmentWriter struct {
	Versions *version.Set
	cuts     []int64
	parts    []segmentPart // one for each range

	Pause func() error // if set, is called before each PauseBytes
	// copy takes the series from one key on, and the samples through a position. Zero values are no bounds.
	From    series.Key
	Through series.Cursor
	// copy leaves in the archive the chunks that either of these finds there.
	Kept     KeptRows
	Archived func(table.Row, *read.Reader, piece.Range) ([]piece.Remote, error)

	// OnSeries, if set, is told of the series that Copy or CopyMemtables has passed.
	OnSeries func(count int)

	unpaused int
}

type segmentPart struct {
	number int64
	out    *tree.Output
	writer *segment.Writer // nil until it gets a sample
}

// WriteSegments writes what fill adds. The cuts must be starts of days. After a failure it leaves no file.
func WriteSegments(s *version.Set, cuts []int64, fill func(*SegmentWriter) error) (files []*version.SegmentFile, err error) {
	w := &SegmentWriter{Versions: s, cuts: cuts, parts: make([]segmentPart, len(cuts)+1), unpaused: version.PauseBytes}
	err = fill(w)
	for _, part := range w.parts {
		if part.writer == nil {
			continue
		}
		f := &version.SegmentFile{Record: version.Record{Number: part.number}}
		files = append(files, f)
		if err == nil {
			f.Info, err = part.writer.Finish()
		}
		part.out.Abandon()
	}
	if err != nil {
		s.DiscardAll(version.FilesOf(files))
		return nil, err
	}
	return files, nil
}

// Add appends a fragment. Fragments must come in order of key and time. It may change the bytes of encoded.
func (w *SegmentWriter) Add(row table.Row, summary chunk.Summary, encoded []byte) error {
	writer, err := w.writerAt(summary.MinTime, len(encoded))
	if err != nil {
		return err
	}
	return writer.Add(row.Key, row.Number, summary, encoded)
}

// AddRemote is add for fragments whose chunks stay in the archive.
func (w *SegmentWriter) AddRemote(row table.Row, fragments ...piece.Remote) error {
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
func (w *SegmentWriter) writerAt(t int64, bytes int) (_ *segment.Writer, err error) {
	if w.unpaused += bytes + segment.RowBytes; w.unpaused > version.PauseBytes && w.Pause != nil {
		w.unpaused = 0
		if err := w.Pause(); err != nil {
			return nil, err
		}
	}
	i, _ := slices.BinarySearch(w.cuts, t+1)
	part := &w.parts[i]
	if part.writer == nil {
		part.number, part.out, err = w.Versions.Create(version.SegmentSuffix, w.bufferBytes())
		if err != nil {
			return nil, err
		}
		part.writer = segment.NewWriter(part.out, w.bufferBytes())
	}
	return part.writer, nil
}

// bufferBytes is the size of each of a part's two buffers. All of them take half of the job's memory at most.
func (w *SegmentWriter) bufferBytes() int {
	parts := int64(len(w.parts))
	return max(min(w.Versions.Budget.Buffer(), int(w.Versions.Budget.Job()/4/parts)), 4<<10)
}

// Copy adds all that r holds in span. Its series must be in the table's files, or else in fresh.
func (w *SegmentWriter) Copy(files []*version.TableFile, fresh []*table.Fresh, r *read.Reader, span piece.Range) error {
	parts, err := w.partsFor(files, r)
	if err != nil {
		return err
	}
	walk := read.NewWalk(r, &stream.Scan{Request: stream.Request{Content: stream.Samples}})
	err = walk.Seek(append(parts, read.TableCursors(nil, fresh, r.Numbers, nil)...), w.From, w.Through.Key)
	for err == nil && walk.Row.Key != nil {
		if bytes.Equal(walk.Row.Key, w.Through.Key) {
			span.End = w.Through.Time
		}
		if err = w.copySeries(walk.Row, r, span); w.OnSeries != nil {
			w.OnSeries(1)
		}
		if err == nil {
			err = cmp.Or(walk.Next(), w.Versions.Stopped())
		}
	}
	return err
}

// partsFor returns cursors over the table's files. If r holds few of their series, the cursors skip the others.
func (w *SegmentWriter) partsFor(files []*version.TableFile, r *read.Reader) (parts []table.Cursor, _ error) {
	files = read.TablesOf(files, r.Numbers)
	var surplus int64 // of half the files' series over the most that r can have
	for _, f := range files {
		surplus += f.Len() / 2
	}
	for _, f := range r.Segments {
		surplus -= f.Fragments
	}
	for _, m := range r.Memtables {
		surplus -= int64(m.Samples.Len())
	}
	if surplus <= 0 {
		return read.TableCursors(files, nil, r.Numbers, nil), nil
	}
	subset := table.NewSubset(r.Numbers.Last-r.Numbers.First+1, w.Versions.Budget.Job()/2)
	for _, f := range r.Segments {
		if err := f.Open().Newest(func(number uint64, _ int64) { subset.Add(number) }); err != nil {
			return nil, err
		}
	}
	for _, m := range r.Memtables {
		for number := range m.Samples.Newest {
			subset.Add(number)
		}
	}
	for _, f := range files {
		parts = append(parts, f.Open().SubsetCursor(subset, version.TableReadAheadBytes/int64(len(files))))
	}
	return parts, nil
}

func (w *SegmentWriter) copySeries(row table.Row, r *read.Reader, span piece.Range) error {
	if !row.Selected || !r.Numbers.Has(row.Number) {
		return nil
	}
	r.Focus(row.Key, row.Number, span)
	if w.Archived != nil {
		if archived, err := w.Archived(row, r, span); archived != nil || err != nil {
			return cmp.Or(err, w.AddRemote(row, archived...))
		}
	}
	w.Kept.Focus(row)
	for from := span.Start; ; {
		if err := w.keepRows(row, r, &from, span.End); err != nil {
			return err
		}
		p, err := r.Piece(from, span.End, piece.Compact)
		if err != nil || p.Count == 0 {
			return err
		}
		if err := w.Add(row, p.Summary, p.Encoded); err != nil || p.Last {
			return err
		}
		if err := w.Versions.Stopped(); err != nil {
			return err
		}
		from = p.MaxTime + 1
	}
}

// Paced calls pause between the rows of a table that is being written.
func Paced(rows read.RowSource, pause func() error) read.RowSource {
	return func(add func(table.Row) error) error {
		unpaused := 0
		return rows(func(row table.Row) error {
			if unpaused += len(row.Key) + segment.RowBytes; unpaused > version.PauseBytes {
				unpaused = 0
				if err := pause(); err != nil {
					return err
				}
			}
			return add(row)
		})
	}
}
