package arrow

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Reader reads a stream with an export's columns, holding one record batch.
type Reader struct {
	stream   *ipc.Reader
	exported bool
	trailer  string

	row, rows int
	indices   *array.Dictionary // nil if each row has its own text
	texts     array.StringLike
	times     []int64
	perMilli  int64
	values    []float64
	stale     *array.Boolean // may be nil

	keys table.KeyParser
	run  chunk.Samples
}

// NewReader reads the schema.
func NewReader(r io.Reader) (*Reader, error) {
	stream, err := ipc.NewReaderFromMessageReader(guard{r}, ipc.WithAllocator(cappedAllocator{memory.DefaultAllocator}))
	if err != nil {
		return nil, err
	}
	version, _ := stream.Schema().Metadata().GetValue(table.VersionKey)
	return &Reader{stream: stream, exported: version != ""}, table.CheckVersion(version)
}

// Exported reports whether the stream began as an export, and so must end with a trailer.
func (r *Reader) Exported() bool { return r.exported }

// Computed returns what the schema has under table.ComputedKey.
func (r *Reader) Computed() string {
	word, _ := r.stream.Schema().Metadata().GetValue(table.ComputedKey)
	return word
}

// Trailer returns the trailer's JSON after io.EOF, or "" if the stream did not end with one.
func (r *Reader) Trailer() string { return r.trailer }

// Next returns the next run of one series' rows, valid until the next call, or io.EOF.
func (r *Reader) Next() (key series.Key, s chunk.Samples, err error) {
	defer table.Recover(&err)
	for r.row == r.rows {
		if err := r.nextBatch(); err != nil {
			return nil, s, err
		}
	}
	start, text := r.row, r.row
	r.row++
	if r.indices != nil {
		text = r.indices.GetValueIndex(start)
		for r.row < r.rows && r.indices.GetValueIndex(r.row) == text {
			r.row++
		}
	}
	r.run.Times = append(r.run.Times[:0], r.times[start:r.row]...)
	r.run.Values = append(r.run.Values[:0], r.values[start:r.row]...)
	for i, v := range r.run.Values {
		if r.stale != nil && r.stale.Value(start+i) {
			if r.run.Values[i], err = table.MarkStale(v); err != nil {
				return nil, s, err
			}
		}
	}
	if key, err = r.keys.Parse(r.texts.Value(text)); err != nil {
		return nil, s, err
	}
	return key, r.run, table.ToMillis(r.run.Times, r.perMilli)
}

func (r *Reader) nextBatch() error {
	if !r.stream.Next() {
		if err := r.stream.Err(); err != nil {
			return err
		}
		return io.EOF
	}
	batch := r.stream.RecordBatch()
	r.row, r.rows, r.trailer = 0, 0, ""
	if annotated, ok := batch.(arrow.RecordBatchWithMetadata); ok {
		r.trailer, _ = annotated.Metadata().GetValue(trailerKey)
	}

	labels, _ := column[arrow.Array](batch, table.Labels)
	r.indices, _ = labels.(*array.Dictionary)
	if r.indices != nil {
		labels = r.indices.Dictionary()
	}
	r.texts, _ = labels.(array.StringLike)
	times, timesErr := column[*array.Timestamp](batch, table.Timestamp)
	values, valuesErr := column[*array.Float64](batch, table.Value)
	err := errors.Join(timesErr, valuesErr)
	r.stale = nil
	if err == nil && batch.Schema().HasField(table.Stale) {
		r.stale, err = column[*array.Boolean](batch, table.Stale)
	}
	if err != nil {
		return err
	}
	if r.texts == nil {
		return fmt.Errorf("there is no column %q of text without nulls", table.Labels)
	}
	r.perMilli = int64(time.Millisecond / times.DataType().(*arrow.TimestampType).Unit.Multiplier())
	if r.perMilli == 0 {
		return fmt.Errorf("column %q is in seconds; cast it to milliseconds", table.Timestamp)
	}
	r.times, r.values = arrow.GetData[int64](arrow.GetBytes(times.TimestampValues())), values.Float64Values()
	r.rows = int(batch.NumRows())
	return nil
}

func column[T arrow.Array](batch arrow.RecordBatch, name string) (none T, _ error) {
	fields := batch.Schema().FieldIndices(name)
	if len(fields) != 1 {
		return none, fmt.Errorf("there is not exactly one column %q", name)
	}
	found, ok := batch.Column(fields[0]).(T)
	switch {
	case !ok:
		return none, fmt.Errorf("column %q has the wrong type, %v", name, batch.Column(fields[0]).DataType())
	case found.NullN() > 0:
		return none, fmt.Errorf("column %q has a null", name)
	}
	return found, nil
}
