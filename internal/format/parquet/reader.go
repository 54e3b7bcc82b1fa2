package parquet

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A File is an open Parquet file with an export's columns. The library decodes its
// times and values, so reading an export back checks them with code that did not write them.
type File struct {
	file                         *parquet.File
	labels, times, values, stale int // column numbers; stale may be -1
	perMilli                     int64
	// own says that an Encoder wrote the file, and that it is no copy by another program.
	own bool
}

// OpenFile reads the footer.
func OpenFile(r io.ReaderAt, size int64) (_ *File, err error) {
	defer table.Recover(&err)
	file, err := openFooter(r, size)
	if err != nil {
		return nil, err
	}
	find := func(name string, kind parquet.Kind) int {
		leaf, ok := file.Schema().Lookup(name)
		if !ok || leaf.Node.Type().Kind() != kind || leaf.MaxRepetitionLevel > 0 {
			if ok || name != table.Stale {
				err = errors.Join(err, fmt.Errorf("there is no column %q of type %v", name, kind))
			}
			return -1
		}
		return leaf.ColumnIndex
	}
	f := &File{
		file: file, labels: find(table.Labels, parquet.ByteArray), times: find(table.Timestamp, parquet.Int64),
		values: find(table.Value, parquet.Double), stale: find(table.Stale, parquet.Boolean),
		own: file.Metadata().CreatedBy == createdBy,
	}
	if err != nil {
		return nil, err
	}
	leaf, _ := file.Schema().Lookup(table.Timestamp)
	if logical := leaf.Node.Type().LogicalType(); logical != nil {
		if timestamp, ok := logical.Value.(*format.TimestampType); ok {
			f.perMilli = int64(1e6 / timestamp.Unit.Value.Duration())
			return f, nil
		}
	}
	return nil, fmt.Errorf("column %q holds numbers of no known unit; make it a timestamp", table.Timestamp)
}

// RowGroups returns the number of row groups.
func (f *File) RowGroups() int { return len(f.file.RowGroups()) }

// Borders cuts the whole file into a stretch for each row group, and returns the offsets between and around them.
func (f *File) Borders() ([]int64, error) {
	borders := []int64{0}
	for i, group := range f.file.Metadata().RowGroups {
		start := f.file.Size()
		for j := range group.Columns {
			start = min(start, columnStart(&group.Columns[j].MetaData))
		}
		if i > 0 {
			borders = append(borders, start)
		}
	}
	borders = append(borders, f.file.Size())
	if !slices.IsSorted(borders) {
		return nil, errors.New("the row groups are out of order")
	}
	return borders, nil
}

// RowGroup returns a Reader of one row group, whose pages it takes from src. Readers of one File may run at once.
func (f *File) RowGroup(i int, src io.ReaderAt) *Reader { return &Reader{file: f, index: i, src: src} }

// A Reader reads one row group, holding a page of each column. In a file that an
// Encoder wrote, it also checks the series' ids and label columns against the labels.
type Reader struct {
	file  *File
	index int
	src   io.ReaderAt
	begun bool
	left  int64 // rows

	labels  cursor[runLength] // of indices for texts
	texts   func(uint32) []byte
	times   cursor[int64]
	values  cursor[float64]
	stale   cursor[runLength]
	derived []derivedColumn
	key     series.Key
}

// A derivedColumn repeats something that the labels say.
type derivedColumn struct {
	name string
	cellRuns
}

func (c *derivedColumn) agrees(key series.Key) bool {
	cell := c.cell(c.runs[0].value)
	if c.name == table.SeriesID {
		return len(cell) == 8 && int64(le.Uint64(cell)) == table.ID(key)
	}
	want := key.Get(c.name)
	return bytes.Equal(cell, want) && (cell == nil) == (want == nil)
}

func (r *Reader) begin() error {
	group := r.file.file.RowGroups()[r.index]
	pages := func(column int) parquet.Pages {
		return group.ColumnChunks()[column].(*parquet.FileColumnChunk).PagesFrom(r.src)
	}
	r.begun, r.left = true, group.NumRows()
	r.times = cursor[int64]{name: table.Timestamp, pages: pages(r.file.times), decode: numberDecoder((*pageData).Int64)}
	r.values = cursor[float64]{
		name: table.Value, pages: pages(r.file.values), decode: numberDecoder((*pageData).Double),
	}
	if r.file.stale >= 0 {
		r.stale = cursor[runLength]{name: table.Stale, pages: pages(r.file.stale), decode: decodeBooleans}
	} else {
		r.stale.rest = runLengths{{0, int(r.left)}}
	}
	if r.file.own {
		return r.readRunColumns()
	}
	r.labels = cursor[runLength]{name: table.Labels, pages: pages(r.file.labels), decode: r.decodeLabels}
	return nil
}

// readRunColumns reads all columns that are constant along a series.
func (r *Reader) readRunColumns() error {
	metadata := r.file.file.Metadata()
	for i, element := range metadata.Schema[1:] {
		if i == r.file.times || i == r.file.values || i == r.file.stale {
			continue
		}
		column := &metadata.RowGroups[r.index].Columns[i].MetaData
		if column.TotalCompressedSize > r.file.file.Size() {
			return fmt.Errorf("column %q is larger than its file", element.Name)
		}
		runs, err := readCellRuns(r.src, column, element.RepetitionType.V == format.Optional, r.left)
		switch {
		case err != nil:
			return fmt.Errorf("column %q: %w", element.Name, err)
		case i == r.file.labels:
			r.labels.rest, r.texts = runs.runs, runs.cell
		default:
			r.derived = append(r.derived, derivedColumn{element.Name, runs})
		}
	}
	return nil
}

// Next returns the next run of one series' rows, valid until the next call, or io.EOF.
func (r *Reader) Next() (_ series.Key, s chunk.Samples, err error) {
	defer table.Recover(&err)
	if !r.begun {
		if err := r.begin(); err != nil {
			return nil, s, err
		}
	}
	if r.left <= 0 {
		return nil, s, io.EOF
	}
	if err := errors.Join(r.labels.fill(), r.times.fill(), r.values.fill(), r.stale.fill()); err != nil {
		return nil, s, err
	}
	labels, stale := r.labels.rest[0], r.stale.rest[0]
	r.key, err = table.AppendKey(r.key[:0], r.texts(labels.value))
	if err != nil {
		return nil, s, err
	}
	n := min(labels.rows, stale.rows, len(r.times.rest), len(r.values.rest), int(r.left))
	if err := r.skipDerived(n); err != nil {
		return nil, s, err
	}
	(*runLengths)(&r.labels.rest).skip(n)
	(*runLengths)(&r.stale.rest).skip(n)
	r.left -= int64(n)
	s = chunk.Samples{Times: r.times.take(n), Values: r.values.take(n)}
	for i := 0; i < n && stale.value == 1; i++ {
		s.Values[i], err = table.MarkStale(s.Values[i])
		if err != nil {
			return nil, s, err
		}
	}
	return r.key, s, table.ToMillis(s.Times, r.file.perMilli)
}

// skipDerived checks the next rows of the derived columns.
func (r *Reader) skipDerived(rows int) error {
	for i := range r.derived {
		column := &r.derived[i]
		if column.runs[0].rows < rows || !column.agrees(r.key) {
			return fmt.Errorf("column %q disagrees with the labels %.200v", column.name, r.key)
		}
		column.runs.skip(rows)
	}
	return nil
}

// Close frees the pages.
func (r *Reader) Close() {
	r.labels.close()
	r.times.close()
	r.values.close()
	r.stale.close()
}

func (r *Reader) decodeLabels(dst []runLength, page parquet.Page) []runLength {
	data, runs := page.Data(), runLengths(dst)
	if dictionary := page.Dictionary(); dictionary != nil {
		r.texts = func(i uint32) []byte { return dictionary.Index(int32(i)).ByteArray() }
		for _, index := range data.Int32()[:page.NumValues()] {
			runs.add(uint32(index), 1)
		}
		return runs
	}
	text, offsets := data.ByteArray()
	r.texts = func(i uint32) []byte { return text[offsets[i]:offsets[i+1]] }
	var first uint32 // of the present run
	for i := range uint32(page.NumValues()) {
		if !bytes.Equal(r.texts(i), r.texts(first)) {
			first = i
		}
		runs.add(first, 1)
	}
	return runs
}
