package parquet

import (
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"strings"
	"time"

	"github.com/apache/arrow-go/v18/arrow/float16"
	"github.com/google/uuid"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A Table is a Parquet file with any columns, as a table.Source. It holds a page of each column.
type Table struct {
	file    *parquet.File
	groups  int // begun
	columns []tableColumn
	left    int64 // rows of the current group
	row     int64
}

// A tableColumn reads a column at the top of the schema.
type tableColumn struct {
	name string
	kind table.Kind
	// A plain column has one leaf, a map has its keys and its values, and one of nulls or an unreadable one has none.
	leaves []*leaf
	// add appends a value that is not null to a Vector of the kind.
	add func(*table.Vector, parquet.Value)
}

// OpenTable reads the footer.
func OpenTable(r io.ReaderAt, size int64) (_ *Table, err error) {
	defer table.Recover(&err)
	file, err := openFooter(r, size)
	if err != nil {
		return nil, err
	}
	t := &Table{file: file}
	for _, column := range file.Root().Columns() {
		c := newTableColumn(column)
		if c.kind == table.Instant && column.Type().Kind() == parquet.Int96 && lacksZone(file, c.name) {
			c.kind = table.LocalTime
		}
		t.columns = append(t.columns, c)
	}
	return t, nil
}

// lacksZone reports whether the Arrow schema that pyarrow adds to a file has a column of times without a zone.
// The type INT96 cannot say so itself.
func lacksZone(file *parquet.File, column string) bool {
	encoded, _ := file.Lookup("ARROW:schema")
	reader, err := arrow.NewReader(base64.NewDecoder(base64.StdEncoding, strings.NewReader(encoded)))
	return err == nil && reader.HasLocalTimes(column) // Spark writes no such schema, and its times are instants
}

// Exported reports whether the file was written as part of an export.
func (t *Table) Exported() bool {
	_, ok := t.file.Lookup(table.VersionKey)
	return ok
}

// Computed returns what the footer has under table.ComputedKey.
func (t *Table) Computed() string {
	word, _ := t.file.Lookup(table.ComputedKey)
	return word
}

// Schema implements table.Source.
func (t *Table) Schema() (s table.Schema) {
	for _, column := range t.columns {
		s.Names = append(s.Names, column.name)
	}
	s.NotePandas(t.file.Lookup("pandas"))
	return s
}

// Next implements table.Source.
func (t *Table) Next() (_ table.Block, err error) {
	defer table.Recover(&err)
	for t.left <= 0 {
		if err := t.nextGroup(); err != nil {
			return nil, err
		}
	}
	rows := int(min(t.left, int64(max(table.BatchCells/len(t.columns), 64))))
	batch := table.NewBatch(len(t.columns), rows, t.row)
	for i, column := range t.columns {
		if batch.Columns[i], err = column.read(rows); err != nil {
			return nil, fmt.Errorf("column %q, after row %d: %w", column.name, t.row, err)
		}
	}
	t.left -= int64(rows)
	t.row += int64(rows)
	return func() (*table.Batch, error) { return batch, nil }, nil
}

func (t *Table) nextGroup() (err error) {
	if t.groups == len(t.file.RowGroups()) {
		return io.EOF
	}
	group, metadata := t.file.RowGroups()[t.groups], t.file.Metadata()
	for _, column := range t.columns {
		for _, l := range column.leaves {
			chunk := group.ColumnChunks()[l.index]
			if strings.HasPrefix(metadata.CreatedBy, byFastparquet) {
				chunk, err = mendChunk(t.file, chunk, &metadata.RowGroups[t.groups].Columns[l.index].MetaData)
			}
			if err != nil {
				return fmt.Errorf("column %q, after row %d: %w", column.name, t.row, err)
			}
			l.start(chunk)
		}
	}
	t.left, t.groups = group.NumRows(), t.groups+1
	return nil
}

func newTableColumn(column *parquet.Column) tableColumn {
	c := tableColumn{name: column.Name(), kind: table.Unreadable}
	if column.Leaf() && isNullType(column.Type()) {
		c.kind = table.Text
	} else if column.Leaf() && column.MaxRepetitionLevel() == 0 {
		c.kind, c.add = converter(column.Type())
		c.leaves = []*leaf{{index: column.Index()}}
	} else if groups := column.Columns(); len(groups) == 1 && len(groups[0].Columns()) == 2 {
		key, value := groups[0].Columns()[0], groups[0].Columns()[1]
		if key.Name() == "key" && value.Leaf() && value.Type().Kind() == parquet.ByteArray {
			c.kind, c.leaves = table.Text, []*leaf{{index: key.Index()}, {index: value.Index()}}
		}
	}
	return c
}

// isNullType recognises the type that pandas gives a column of None.
func isNullType(t parquet.Type) bool {
	logical := t.LogicalType()
	if logical == nil {
		return false
	}
	_, ok := logical.Value.(*format.NullType)
	return ok
}

func (c tableColumn) read(rows int) (table.Vector, error) {
	v := table.NewVector(c.kind, rows)
	for range rows {
		switch {
		case c.kind == table.Unreadable:
		case c.leaves == nil:
			v.AppendNull()
		case len(c.leaves) == 2:
			text, err := readMap(c.leaves[0], c.leaves[1])
			if err != nil {
				return v, err
			}
			v.AppendText(text)
		default:
			value, err := c.leaves[0].next()
			if err != nil {
				return v, err
			}
			if value.IsNull() {
				v.AppendNull()
			} else {
				c.add(&v, value)
			}
		}
	}
	return v, nil
}

// readMap returns one row of a map of texts, as a JSON object.
func readMap(keys, values *leaf) (string, error) {
	entries := make(map[string]string)
	for more := true; more; more = keys.continuesRow() {
		key, keyErr := keys.next()
		value, valueErr := values.next()
		if err := errors.Join(keyErr, valueErr); err != nil {
			return "", err
		}
		if !value.IsNull() {
			entries[string(key.ByteArray())] = string(value.ByteArray())
		}
	}
	text, err := json.Marshal(entries)
	return string(text), err
}

// converter returns the kind of a type's values, and a function that appends one.
func converter(t parquet.Type) (table.Kind, func(*table.Vector, parquet.Value)) {
	integer := func(value parquet.Value) int64 {
		if t.Kind() == parquet.Int32 {
			return int64(value.Int32())
		}
		return value.Int64()
	}
	times := func(unit time.Duration) func(*table.Vector, parquet.Value) {
		return func(v *table.Vector, value parquet.Value) { v.AppendInteger(table.RoundToMillis(integer(value), unit)) }
	}
	var annotation any
	if logical := t.LogicalType(); logical != nil {
		annotation = logical.Value
	}
	switch logical := annotation.(type) {
	case *format.TimestampType:
		if logical.IsAdjustedToUTC {
			return table.Instant, times(logical.Unit.Value.Duration())
		}
		return table.LocalTime, times(logical.Unit.Value.Duration())
	case *format.DateType:
		return table.Date, times(24 * time.Hour)
	case *format.TimeType:
		return table.TimeOfDay, times(logical.Unit.Value.Duration())
	case *format.DecimalType:
		return table.DecimalKind(logical.Scale), func(v *table.Vector, value parquet.Value) {
			if t.Kind() == parquet.Int32 || t.Kind() == parquet.Int64 {
				v.AppendDecimal(big.NewInt(integer(value)), logical.Scale)
			} else {
				v.AppendDecimal(twosComplement(value.ByteArray()), logical.Scale)
			}
		}
	case *format.Float16Type:
		return table.Float, func(v *table.Vector, value parquet.Value) {
			v.AppendFloat16(float16.FromLEBytes(value.ByteArray()))
		}
	case *format.UUIDType:
		return table.Text, func(v *table.Vector, value parquet.Value) {
			v.AppendText(uuid.UUID(value.ByteArray()).String())
		}
	case *format.IntType:
		if !logical.IsSigned && t.Kind() == parquet.Int64 {
			return table.Text, func(v *table.Vector, value parquet.Value) {
				v.AppendText(strconv.FormatUint(value.Uint64(), 10))
			}
		} else if !logical.IsSigned {
			return table.Integer, func(v *table.Vector, value parquet.Value) { v.AppendInteger(int64(value.Uint32())) }
		}
	}
	switch t.Kind() {
	case parquet.Boolean:
		return table.Text, func(v *table.Vector, value parquet.Value) {
			v.AppendText(strconv.FormatBool(value.Boolean()))
		}
	case parquet.Int32, parquet.Int64:
		return table.Integer, func(v *table.Vector, value parquet.Value) { v.AppendInteger(integer(value)) }
	case parquet.Int96:
		return table.Instant, func(v *table.Vector, value parquet.Value) { v.AppendInteger(int96Millis(value)) }
	case parquet.Float:
		return table.Float, func(v *table.Vector, value parquet.Value) { v.AppendFloat32(value.Float()) }
	case parquet.Double:
		return table.Float, func(v *table.Vector, value parquet.Value) { v.AppendFloat(value.Double()) }
	case parquet.ByteArray:
		return table.Text, func(v *table.Vector, value parquet.Value) { v.AppendBytes(value.ByteArray()) }
	}
	return table.Unreadable, nil
}

// int96Millis reads Spark's timestamp: the nanoseconds of a day, and its Julian number.
func int96Millis(value parquet.Value) int64 {
	const julian1970 = 2440588
	words := value.Int96()
	return table.RoundToMillis(int64(words[2])-julian1970, 24*time.Hour) +
		table.RoundToMillis(int64(words[1])<<32|int64(words[0]), time.Nanosecond)
}

func twosComplement(bigEndian []byte) *big.Int {
	n := new(big.Int).SetBytes(bigEndian)
	if len(bigEndian) > 0 && bigEndian[0] >= 0x80 {
		n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(bigEndian))))
	}
	return n
}

// A leaf reads the values of one column chunk, each valid until the next is asked for.
type leaf struct {
	index  int
	values parquet.ColumnChunkValueReader
	buffer [256]parquet.Value
	rest   []parquet.Value
}

func (l *leaf) start(chunk parquet.ColumnChunk) {
	if l.values != nil {
		l.values.Close()
	}
	l.values, l.rest = parquet.NewColumnChunkValueReader(chunk), nil
}

func (l *leaf) fill() error {
	for len(l.rest) == 0 {
		n, err := l.values.ReadValues(l.buffer[:])
		l.rest = l.buffer[:n]
		if n == 0 && errors.Is(err, io.EOF) {
			return errors.New("the column ends before its row group")
		} else if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
	}
	return nil
}

func (l *leaf) next() (value parquet.Value, err error) {
	if err := l.fill(); err != nil {
		return value, err
	}
	value, l.rest = l.rest[0], l.rest[1:]
	return value, nil
}

// continuesRow reports whether the next value belongs to the row of the last.
func (l *leaf) continuesRow() bool { return l.fill() == nil && l.rest[0].RepetitionLevel() > 0 }
