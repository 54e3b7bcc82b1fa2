package parquet

import (
	"math"

	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// BlockSamples is the number of samples that makes a good row group.
	BlockSamples = 1 << 20
	// pageSamples is where a page of samples ends.
	pageSamples = 16 << 10
	// sampleBytes is what a value takes that doesn't compress. Buffers get the size for a block of
	// those at once: pages cost nothing until used, and growing by steps would use many.
	sampleBytes = 9
	// seriesBytes is what a series takes in each column that is constant along it, beside its text.
	seriesBytes = 64
	// A limited block ends when its series take textPerSample for each sample that it may have.
	textPerSample = 2
)

// An Encoder makes blocks of one row group. It works by the run of samples and
// not by the row: only timestamps and values cost anything for each sample.
type Encoder struct {
	labelColumns table.Columns
	blockSamples int
	// text counts the bytes of the block's series, up to maxText.
	text, maxText int
	json          []byte // scratch space

	runs        table.Runs
	times       timeColumn
	values      valueColumn
	stale       staleColumn
	labels, ids runColumn
	promoted    []runColumn
	columns     []*column // all of the above, in the schema's order
}

// NewEncoder returns an Encoder for one goroutine.
func NewEncoder(labelColumns table.Columns) *Encoder {
	e := &Encoder{labelColumns: labelColumns, blockSamples: BlockSamples, maxText: math.MaxInt}
	e.promoted = make([]runColumn, len(labelColumns))
	e.columns = []*column{&e.labels.column, &e.times.column, &e.values.column, &e.stale.column, &e.ids.column}
	for i := range e.promoted {
		e.promoted[i].known = make(map[string]uint32)
		e.columns = append(e.columns, &e.promoted[i].column)
	}
	for i, element := range newSchema(labelColumns)[1:] {
		e.columns[i].element, e.columns[i].codec = element, snappyCodec{}
	}
	e.stale.codec = newZstdCodec()
	return e
}

// NewPlainEncoder is NewEncoder without BYTE_STREAM_SPLIT, which some readers lack.
func NewPlainEncoder(labelColumns table.Columns) *Encoder {
	e := NewEncoder(labelColumns)
	e.values.plain, e.values.codec = true, e.stale.codec
	return e
}

// Limit makes a new Encoder end its blocks so that it never holds more than EncoderBytes(blockSamples).
func (e *Encoder) Limit(blockSamples int) {
	e.blockSamples, e.maxText = blockSamples, textPerSample*blockSamples
}

// EncoderBytes bounds the memory of an Encoder with that Limit, and of the block that it flushes.
func EncoderBytes(blockSamples int) int {
	const (
		// The dictionary, the compressor, pages, and the copies of one series whose labels need most escapes.
		fixed = 5 << 20
		// Times and values lie in their columns and in the block. Those that grow by steps may have a quarter to spare.
		perSample = sampleBytes + 8*5/4 + (sampleBytes+8)*5/4
		// Text also lies in a dictionary, and in its compressed page.
		textCopies = 5
	)
	return fixed + (perSample+textCopies*textPerSample)*blockSamples
}

// Add appends samples of a series to the block, as result.Decoder.DecodeScaled returns them.
func (e *Encoder) Add(key series.Key, s chunk.Scaled, values []float64) {
	if s.Len() == 0 {
		return
	}
	if e.values.data.stored == nil {
		e.values.data.stored = make([]byte, 0, sampleBytes*e.blockSamples)
	}
	e.runs.Add(key, s.Len())
	if e.runs.Len() > e.labels.count {
		e.json = key.AppendJSON(e.json[:0])
		e.labels.addEntry(e.json)
		e.text += len(e.json) + len(key) + seriesBytes*(2+len(e.promoted))
	}
	e.times.add(&s)
	e.values.add(values, s.Integers, s.Scale)
	if s.Scale != chunk.FloatBits || !e.values.sawNaN {
		e.stale.add(false, s.Len())
		return
	}
	for _, v := range values {
		e.stale.add(series.IsStale(v), 1)
	}
}

// Full reports whether the block must be flushed before more is added.
func (e *Encoder) Full() bool { return e.runs.Full(e.blockSamples) || e.text >= e.maxText }

// Flush appends the block to dst, and begins the next.
func (e *Encoder) Flush(dst []byte) []byte {
	if e.runs.Rows() == 0 {
		return dst
	}
	var index uint32
	for key, rows := range e.runs.All() {
		e.labels.addRun(index, rows)
		index++
		e.ids.addInt(table.ID(key), rows)
		for i, label := range e.labelColumns {
			e.promoted[i].addText(key.Get(label), rows)
		}
	}
	e.times.end()
	e.values.end()
	e.stale.end()
	e.labels.end()
	e.ids.end()
	for i := range e.promoted {
		e.promoted[i].end()
	}

	if size := sampleBytes * e.blockSamples; e.runs.Rows() > e.blockSamples/2 && cap(dst) < size {
		dst = append(make([]byte, 0, size), dst...)
	}
	group, start := format.RowGroup{NumRows: int64(e.runs.Rows())}, len(dst)
	for _, c := range e.columns {
		var metadata format.ColumnMetaData
		dst, metadata = c.flush(dst, start)
		group.Columns = append(group.Columns, format.ColumnChunk{MetaData: metadata})
		group.TotalByteSize += metadata.TotalUncompressedSize
		group.TotalCompressedSize += metadata.TotalCompressedSize
	}
	e.runs.Reset()
	e.text = 0
	return appendFooter(dst, &group)
}

// A staleColumn holds booleans. They are stored plain, a bit each, because fastparquet
// silently misreads run-length booleans. zstd takes out the difference.
type staleColumn struct {
	column
	runs   runLengths
	bounds bounds[int64]
}

func (c *staleColumn) add(stale bool, rows int) {
	bit := uint32(0)
	if stale {
		bit = 1
	}
	c.runs.add(bit, rows)
	c.bounds.add(int64(bit))
}

func (c *staleColumn) end() {
	c.scratch = c.runs.appendBits(c.scratch[:0])
	c.compressPage(format.Plain, c.runs.rows(), c.scratch)
	c.statistics = c.bounds.statistics(func(bit int64) []byte { return []byte{byte(bit)} })
	c.runs, c.bounds = c.runs[:0], bounds[int64]{}
}
