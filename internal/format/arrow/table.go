package arrow

import (
	"encoding/json"
	"io"
	"math/big"
	"time"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"kestrelgrid.example/sluice/internal/format/table"
)

// A Table is a stream with any columns, as a table.Source. It holds one record batch.
type Table struct {
	stream    *ipc.Reader
	row, rows int // of the record batch
	before    int64
}

// Table returns the stream as a Table. It is for a Reader that has not been read, and ends its use.
func (r *Reader) Table() *Table { return &Table{stream: r.stream} }

// HasLocalTimes reports whether a column holds times without a zone.
func (r *Reader) HasLocalTimes(column string) bool {
	for _, field := range r.stream.Schema().Fields() {
		if times, ok := field.Type.(*arrow.TimestampType); ok && field.Name == column {
			return times.TimeZone == ""
		}
	}
	return false
}

// Schema implements table.Source.
func (t *Table) Schema() (s table.Schema) {
	for _, field := range t.stream.Schema().Fields() {
		s.Names = append(s.Names, field.Name)
	}
	s.NotePandas(t.stream.Schema().Metadata().GetValue("pandas"))
	return s
}

// Next implements table.Source.
func (t *Table) Next() (_ table.Block, err error) {
	defer table.Recover(&err)
	for t.row >= t.rows {
		if !t.stream.Next() {
			if err := t.stream.Err(); err != nil {
				return nil, err
			}
			return nil, io.EOF
		}
		t.row, t.rows = 0, int(t.stream.RecordBatch().NumRows())
	}
	columns := t.stream.RecordBatch().Columns()
	rows := min(t.rows-t.row, max(table.BatchCells/len(columns), 64))
	batch := table.NewBatch(len(columns), rows, t.before)
	for i, column := range columns {
		kind, add := converter(column)
		v := &batch.Columns[i]
		*v = table.NewVector(kind, rows)
		for row := t.row; row < t.row+rows && kind != table.Unreadable; row++ {
			if column.IsNull(row) {
				v.AppendNull()
			} else {
				add(v, row)
			}
		}
	}
	t.row += rows
	t.before += int64(rows)
	return func() (*table.Batch, error) { return batch, nil }, nil
}

// A cellAppender appends a row's cell, which is not null, to a Vector.
type cellAppender func(v *table.Vector, row int)

// converter returns the kind of an array's cells, and a function that appends one.
func converter(column arrow.Array) (table.Kind, cellAppender) {
	switch a := column.(type) {
	case *array.Float64:
		return table.Float, func(v *table.Vector, row int) { v.AppendFloat(a.Value(row)) }
	case *array.Float32:
		return table.Float, func(v *table.Vector, row int) { v.AppendFloat32(a.Value(row)) }
	case *array.Float16:
		return table.Float, func(v *table.Vector, row int) { v.AppendFloat16(a.Value(row)) }
	case *array.Int64:
		return table.Integer, func(v *table.Vector, row int) { v.AppendInteger(a.Value(row)) }
	case *array.Int32:
		return table.Integer, func(v *table.Vector, row int) { v.AppendInteger(int64(a.Value(row))) }
	case *array.Int16, *array.Int8, *array.Uint64, *array.Uint32, *array.Uint16, *array.Uint8, *array.Boolean:
		return table.Text, func(v *table.Vector, row int) { v.AppendText(a.ValueStr(row)) }
	case *array.Decimal32:
		return decimals(a, func(row int) *big.Int { return big.NewInt(int64(a.Value(row))) })
	case *array.Decimal64:
		return decimals(a, func(row int) *big.Int { return big.NewInt(int64(a.Value(row))) })
	case *array.Decimal128:
		return decimals(a, func(row int) *big.Int { return a.Value(row).BigInt() })
	case *array.Decimal256:
		return decimals(a, func(row int) *big.Int { return a.Value(row).BigInt() })
	case *array.Timestamp:
		t := a.DataType().(*arrow.TimestampType)
		if t.TimeZone == "" {
			return table.LocalTime, times(a.Value, t.Unit.Multiplier())
		}
		return table.Instant, times(a.Value, t.Unit.Multiplier())
	case *array.Date32:
		return table.Date, times(a.Value, 24*time.Hour)
	case *array.Date64:
		return table.LocalTime, times(a.Value, time.Millisecond)
	case *array.Time32:
		return table.TimeOfDay, times(a.Value, a.DataType().(*arrow.Time32Type).Unit.Multiplier())
	case *array.Time64:
		return table.TimeOfDay, times(a.Value, a.DataType().(*arrow.Time64Type).Unit.Multiplier())
	case *array.Null:
		return table.Text, func(v *table.Vector, _ int) { v.AppendNull() }
	case array.StringLike:
		// The library's buffers are the collector's, so a text outlives its record batch.
		return table.Text, func(v *table.Vector, row int) { v.AppendText(a.Value(row)) }
	case *array.Binary, *array.LargeBinary, *array.BinaryView:
		binary := a.(interface{ Value(row int) []byte })
		return table.Text, func(v *table.Vector, row int) { v.AppendBytes(binary.Value(row)) }
	case *array.Dictionary:
		kind, add := converter(a.Dictionary())
		return kind, func(v *table.Vector, row int) {
			if entry := a.GetValueIndex(row); a.Dictionary().IsNull(entry) {
				v.AppendNull()
			} else {
				add(v, entry)
			}
		}
	case *array.Map:
		return mapConverter(a)
	}
	return table.Unreadable, nil
}

func decimals(column arrow.Array, digits func(row int) *big.Int) (table.Kind, cellAppender) {
	scale := column.DataType().(arrow.DecimalType).GetScale()
	return table.DecimalKind(scale), func(v *table.Vector, row int) { v.AppendDecimal(digits(row), scale) }
}

func times[T ~int32 | ~int64](value func(int) T, unit time.Duration) cellAppender {
	return func(v *table.Vector, row int) { v.AppendInteger(table.RoundToMillis(int64(value(row)), unit)) }
}

// mapConverter turns a map of texts into a JSON object.
func mapConverter(a *array.Map) (table.Kind, cellAppender) {
	keys, keysOK := a.Keys().(array.StringLike)
	values, valuesOK := a.Items().(array.StringLike)
	if !keysOK || !valuesOK {
		return table.Unreadable, nil
	}
	return table.Text, func(v *table.Vector, row int) {
		entries := make(map[string]string)
		from, to := a.ValueOffsets(row)
		for i := int(from); i < int(to); i++ {
			entries[keys.Value(i)] = values.Value(i)
		}
		text, _ := json.Marshal(entries) // texts always marshal
		v.AppendBytes(text)
	}
}
