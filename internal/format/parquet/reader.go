package parquet

import (
	"errors"
	"fmt"
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A File is an open Parquet file with an export's columns. The library decodes
// it, so reading an export back checks the pages with code that did not write them.
type File struct {
	file                         *parquet.File
	labels, times, values, stale int // column numbers; stale may be -1
	perMilli                     int64
}

func openFooter(r io.ReaderAt, size int64) (*parquet.File, error) {
	// The library allocates whatever length the file claims for its footer.
	var tail [4 + len(Magic)]byte
	_, err := r.ReadAt(tail[:], size-int64(len(tail)))
	if err != nil || string(tail[4:]) != Magic || int64(le.Uint32(tail[:])) > size {
		return nil, errors.New("the Parquet footer is missing: the file was cut short")
	}
	file, err := parquet.OpenFile(r, size,
		parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.ReadBufferSize(64<<10))
	if err != nil {
		return nil, err
	}
	version, _ := file.Lookup(table.VersionKey)
	return file, table.CheckVersion(version)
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

// RowGroup returns a Reader of one row group. Readers of one File may run at once.
func (f *File) RowGroup(i int) *Reader {
	return &Reader{file: f, group: f.file.RowGroups()[i]}
}

// A Reader reads one row group, holding a page of each column.
type Reader struct {
	file  *File
	group parquet.RowGroup
	row   int64

	labels cursor[int32] // indices into texts
	texts  func(int32) []byte
	times  cursor[int64]
	values cursor[float64]
	stale  cursor[bool]
	keys   table.KeyParser
}

// Next returns the next run of one series' rows, valid until the next call, or io.EOF.
func (r *Reader) Next() (key series.Key, s chunk.Samples, err error) {
	defer table.Recover(&err)
	if r.row >= r.group.NumRows() {
		return nil, s, io.EOF
	}
	if err := r.fill(); err != nil {
		return nil, s, err
	}
	most := min(len(r.labels.rest), len(r.times.rest), len(r.values.rest), int(r.group.NumRows()-r.row))
	if r.file.stale >= 0 {
		most = min(most, len(r.stale.rest))
	}
	n, index := 1, r.labels.rest[0]
	for n < most && r.labels.rest[n] == index {
		n++
	}
	r.labels.take(n)
	r.row += int64(n)
	s = chunk.Samples{Times: r.times.take(n), Values: r.values.take(n)}
	if r.file.stale >= 0 {
		for i, stale := range r.stale.take(n) {
			if stale {
				if s.Values[i], err = table.MarkStale(s.Values[i]); err != nil {
					return nil, s, err
				}
			}
		}
	}
	if key, err = r.keys.Parse(string(r.texts(index))); err != nil {
		return nil, s, err
	}
	return key, s, table.ToMillis(s.Times, r.file.perMilli)
}

// Close frees the pages.
func (r *Reader) Close() {
	r.labels.close()
	r.times.close()
	r.values.close()
	r.stale.close()
}

func (r *Reader) fill() error {
	columns := r.group.ColumnChunks()
	err := errors.Join(
		r.labels.fill(columns[r.file.labels], table.Labels, r.decodeLabels),
		r.times.fill(columns[r.file.times], table.Timestamp, func(dst []int64, page parquet.Page) []int64 {
			return decodeNumbers(dst, page, (*pageData).Int64)
		}),
		r.values.fill(columns[r.file.values], table.Value, func(dst []float64, page parquet.Page) []float64 {
			return decodeNumbers(dst, page, (*pageData).Double)
		}),
	)
	if err != nil || r.file.stale < 0 {
		return err
	}
	return r.stale.fill(columns[r.file.stale], table.Stale, decodeBooleans)
}

func (r *Reader) decodeLabels(dst []int32, page parquet.Page) []int32 {
	data := page.Data()
	if dictionary := page.Dictionary(); dictionary != nil {
		r.texts = func(i int32) []byte { return dictionary.Index(i).ByteArray() }
		return append(dst, data.Int32()...)
	}
	text, offsets := data.ByteArray()
	r.texts = func(i int32) []byte { return text[offsets[i]:offsets[i+1]] }
	for i := range len(offsets) - 1 {
		dst = append(dst, int32(i))
	}
	return dst
}
