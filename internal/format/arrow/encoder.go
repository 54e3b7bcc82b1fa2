// Package arrow writes and reads exports as Arrow IPC streams.
//
// It is the stream format and not the file format because only a stream may
// replace a dictionary. Each block brings its own, so blocks are independent,
// and a reader needs memory for one of them.
//
// A whole stream is a [Header], the blocks of any number of Encoders, and a [Footer] with the trailer. A stream that
// fails ends with [Broken], inside a message, so that no reader can take it for whole.
//
//	e := arrow.NewEncoder(columns)
//	e.Add(key, samples)
//	block := e.Flush(nil)
package arrow

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// BlockSamples is the number of samples that makes a good block.
	BlockSamples = 128 << 10

	// ContentType is that of a stream over HTTP.
	ContentType = "application/vnd.apache.arrow.stream"

	// Magic starts every stream.
	Magic       = "\xff\xff\xff\xff"
	endOfStream = Magic + "\x00\x00\x00\x00"

	// trailerKey names the trailer in the metadata of the last, empty batch.
	trailerKey = "sluice.trailer"
)

func textType() arrow.DataType {
	return &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}
}

func newSchema(columns table.Columns, computed string) *arrow.Schema {
	fields := []arrow.Field{
		{Name: table.Labels, Type: textType()},
		{Name: table.Timestamp, Type: &arrow.TimestampType{Unit: arrow.Millisecond, TimeZone: "UTC"}},
		{Name: table.Value, Type: arrow.PrimitiveTypes.Float64},
		{Name: table.Stale, Type: arrow.FixedWidthTypes.Boolean},
		{Name: table.SeriesID, Type: arrow.PrimitiveTypes.Int64},
	}
	for _, label := range columns {
		fields = append(fields, arrow.Field{Name: label, Type: textType(), Nullable: true})
	}
	metadata := map[string]string{table.VersionKey: table.Version}
	if computed != "" {
		metadata[table.ComputedKey] = computed
	}
	return arrow.NewSchema(fields, new(arrow.MetadataFrom(metadata)))
}

// Header returns what precedes the first block: the schema. computed is the value of table.ComputedKey, if any.
func Header(columns table.Columns, computed string) []byte {
	var out bytes.Buffer
	must(ipc.NewWriter(&out, ipc.WithSchema(newSchema(columns, computed))).Close())
	return bytes.TrimSuffix(out.Bytes(), []byte(endOfStream))
}

// Footer returns what follows the last block: a batch without rows that carries
// the trailer, and the end of the stream.
func Footer(columns table.Columns, trailer []byte) []byte {
	metadata := arrow.NewMetadata([]string{trailerKey}, []string{string(trailer)})
	return append(NewEncoder(columns).appendBatch(nil, metadata), endOfStream...)
}

// Broken returns what ends a stream that has failed: the start of a message, on which readers fail too,
// and then the cause, on a line of its own.
func Broken(cause []byte) []byte {
	const alignment = 8
	promised := (len(cause)/alignment + 2) * alignment
	return append(append(binary.LittleEndian.AppendUint32([]byte(Magic), uint32(promised)), '\n'), cause...)
}

// An Encoder makes blocks of one record batch and its dictionaries.
type Encoder struct {
	schema      *arrow.Schema
	headerBytes int
	columns     table.Columns
	// A block ends with either.
	maxRows, maxKeyBytes int

	runs    table.Runs
	samples chunk.Samples
	stale   []byte
	ids     []int64
	texts   []textColumn // the labels, and then the label columns
}

// NewEncoder returns an Encoder for one goroutine.
func NewEncoder(columns table.Columns) *Encoder {
	return &Encoder{
		schema: newSchema(columns, ""), headerBytes: len(Header(columns, "")),
		columns: columns, texts: make([]textColumn, 1+len(columns)),
		maxRows: BlockSamples, maxKeyBytes: table.MaxKeyBytes,
	}
}

// keyBytesPerRow is what a limited block's keys may take for each row that it may have.
const keyBytesPerRow = 2

// Limit makes a new Encoder end its blocks so that it never holds more than EncoderBytes.
func (e *Encoder) Limit(rows int) { e.maxRows, e.maxKeyBytes = rows, keyBytesPerRow*rows }

// EncoderBytes bounds the memory of an Encoder with that Limit, and of the block that it flushes.
func EncoderBytes(columns table.Columns, rows int) int {
	const (
		// A row has a time, a value, an id and an index of its labels, both in the Encoder and in the block.
		indexBytes = 4
		rowBytes   = 3*8 + indexBytes
		// A key lies in the Encoder, and as JSON with every byte escaped in a map, a dictionary and the block.
		// Its label columns lie in those three too.
		keyCopies   = 1 + 3*6 + 3
		columnBytes = 2 << 10
	)
	// A block overshoots by a piece, and whatever grows by steps may have a third to spare.
	samples := 2 * (rows + chunk.MaxSamples) * (rowBytes + (indexBytes+1)*len(columns))
	keys := keyCopies * (keyBytesPerRow*rows + series.MaxLabelBytes)
	return (samples+keys)*4/3 + columnBytes*len(columns.Names())
}

// Add appends samples of a series to the block.
func (e *Encoder) Add(key series.Key, s chunk.Samples) {
	e.runs.Add(key, s.Len())
	e.samples.Times = append(e.samples.Times, s.Times...)
	e.samples.Values = append(e.samples.Values, s.Values...)
}

// Full reports whether the block must be flushed before more is added.
func (e *Encoder) Full() bool {
	return e.runs.Rows() >= e.maxRows || e.runs.KeyBytes() >= e.maxKeyBytes
}

// IsEmpty reports whether nothing was added since the last Flush.
func (e *Encoder) IsEmpty() bool { return e.runs.Rows() == 0 }

// Flush appends the block to dst, and begins the next.
func (e *Encoder) Flush(dst []byte) []byte {
	if e.runs.Rows() > 0 {
		dst = e.appendBatch(dst, arrow.Metadata{})
	}
	e.runs.Reset()
	e.samples.Reset()
	return dst
}

func (e *Encoder) appendBatch(dst []byte, metadata arrow.Metadata) []byte {
	rows := e.runs.Rows()
	e.stale = zeroBits(e.stale, rows)
	for row, v := range e.samples.Values {
		if series.IsStale(v) {
			bitutil.SetBit(e.stale, row)
		}
	}
	e.ids = e.ids[:0]
	for key, n := range e.runs.All() {
		e.ids = appendRepeated(e.ids, table.ID(key), n)
	}
	fixed := func(field int, data []byte) arrow.Array {
		return array.MakeFromData(array.NewData(e.schema.Field(field).Type, rows, buffers(nil, data), nil, 0, 0))
	}
	var json []byte
	arrays := []arrow.Array{
		e.texts[0].build(&e.runs, func(key series.Key) []byte { json = key.AppendJSON(json[:0]); return json }),
		fixed(1, arrow.GetBytes(e.samples.Times)),
		fixed(2, arrow.GetBytes(e.samples.Values)),
		fixed(3, e.stale),
		fixed(4, arrow.GetBytes(e.ids)),
	}
	for i, label := range e.columns {
		arrays = append(arrays, e.texts[1+i].build(&e.runs, func(key series.Key) []byte { return key.Get(label) }))
	}
	// A new writer sends every dictionary. It also sends the schema, which is dropped.
	out := &appender{dst: dst, skip: e.headerBytes}
	batch := array.NewRecordBatchWithMetadata(e.schema, arrays, int64(rows), metadata)
	must(ipc.NewWriter(out, ipc.WithSchema(e.schema)).Write(batch))
	return out.dst
}

// A textColumn keeps the memory of one dictionary-encoded column.
type textColumn struct {
	indices []int32
	present []byte
}

// build returns the column that holds text(key) in each row, or null for nil.
func (c *textColumn) build(runs *table.Runs, text func(series.Key) []byte) arrow.Array {
	c.indices, c.present = c.indices[:0], zeroBits(c.present, runs.Rows())
	// pandas refuses a dictionary that holds a text twice.
	known, nulls := make(map[string]int32), 0
	dictionary := array.NewStringBuilder(memory.DefaultAllocator)
	for key, n := range runs.All() {
		value := text(key)
		index, found := known[string(value)]
		if value == nil {
			nulls += n
		} else if bitutil.SetBitsTo(c.present, int64(len(c.indices)), int64(n), true); !found {
			index = int32(len(known))
			known[string(value)] = index
			dictionary.BinaryBuilder.Append(value)
		}
		c.indices = appendRepeated(c.indices, index, n)
	}
	indices := array.NewData(arrow.PrimitiveTypes.Int32, runs.Rows(), buffers(c.present, arrow.GetBytes(c.indices)),
		nil, nulls, 0)
	return array.NewDictionaryArray(textType(), array.MakeFromData(indices), dictionary.NewArray())
}

func buffers(present, data []byte) []*memory.Buffer {
	return []*memory.Buffer{memory.NewBufferBytes(present), memory.NewBufferBytes(data)}
}

func zeroBits(bitmap []byte, bits int) []byte {
	return append(bitmap[:0], make([]byte, (bits+7)/8)...)
}

func appendRepeated[T any](dst []T, value T, n int) []T {
	start := len(dst)
	dst = slices.Grow(dst, n)[:start+n]
	for i := range dst[start:] {
		dst[start+i] = value
	}
	return dst
}

// An appender appends what is written to it, but for the first skip bytes.
type appender struct {
	dst  []byte
	skip int
}

func (a *appender) Write(p []byte) (int, error) {
	skipped := min(a.skip, len(p))
	a.dst, a.skip = append(a.dst, p[skipped:]...), a.skip-skipped
	return len(p), nil
}

// must is for writing our own schema to memory, which fails only through a bug.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
