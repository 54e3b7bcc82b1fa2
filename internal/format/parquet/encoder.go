package parquet

import (
	"math"
	"slices"

	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// BlockSamples is the number of samples that makes a good row group.
	BlockSamples = 1 << 20
	// sampleBytes is what a value takes that doesn't compress. Buffers get the size for a block of
	// those at once: pages cost nothing until used, and growing by steps would use many.
	sampleBytes = 9
	// seriesBytes is what a series takes in each column that is constant along it, beside its text.
	seriesBytes = 64
	// metadataBytes is what a column takes in the metadata, beside its name.
	metadataBytes = 2*maxBoundBytes + 256
	// A limited block ends when its series take textPerSample for each sample that it may have.
	textPerSample = 2
)

// An Encoder makes blocks of one row group. It works by the run of samples and
// not by the row: only timestamps and values cost anything for each sample.
type Encoder struct {
	// HasTime, if set, is asked before each block whether that should be as small as it can be, in about three times the time.
	HasTime func() bool

	labelColumns table.Columns
	blockSamples int
	micros       bool
	scaledTimes  []int64 // scratch space
	// labelBoundsOnly is for SmallGroups.
	labelBoundsOnly bool
	// text counts the bytes of the block's series, up to maxText.
	text, maxText int
	json          []byte // scratch space
	// space is where a block is made. The values' pages, which are most of it, are written straight to their
	// place. Before them is room for what precedes them, whose size is known only at the end.
	space []byte
	room  int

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
	for i, element := range newSchema(labelColumns, table.Layout{})[1:] {
		e.columns[i].element, e.columns[i].codec = element, format.Snappy
	}
	e.values.codec, e.stale.codec = format.Zstd, format.Zstd
	return e
}

// NewPlainEncoder is NewEncoder for readers that lack BYTE_STREAM_SPLIT, or misread wide differences.
func NewPlainEncoder(labelColumns table.Columns) *Encoder {
	e := NewEncoder(labelColumns)
	e.values.plain = newZstdEncoder()
	return e
}

// UseMicros makes a new Encoder write timestamps in microseconds.
func (e *Encoder) UseMicros() { e.micros = true }

// Limit makes a new Encoder end its blocks so that it never holds more than EncoderBytes(blockSamples).
func (e *Encoder) Limit(blockSamples int) {
	e.blockSamples, e.maxText = blockSamples, textPerSample*blockSamples
}

// EncoderBytes bounds the memory of an Encoder with that Limit, and of the block that it flushes.
func EncoderBytes(blockSamples int) int {
	const (
		// The dictionary with its windows and ranking takes 2 MiB. Pages being made take as much, the compressors'
		// scratch space 1, and the copies of one series whose labels need most escapes 1.
		fixed = 6 << 20
		// Times lie in their column, and then in the block's room, of which an eighth is spare. Values
		// lie only in the block. Whatever grows by steps may have a quarter to spare.
		perSample = (8 + 8*9/8 + sampleBytes) * 5 / 4
		// Text also lies in a dictionary, and in its compressed page.
		textCopies = 5
	)
	return fixed + (perSample+textCopies*textPerSample)*blockSamples
}

// ThoroughBytes is what such an Encoder holds besides, if it ever HasTime.
func ThoroughBytes(blockSamples int) int { return 1<<20 + 2*blockSamples }

// Add appends samples of a series to the block, as result.Decoder.DecodeScaled returns them.
func (e *Encoder) Add(key series.Key, s chunk.Scaled, values []float64) {
	if s.Len() == 0 {
		return
	}
	if e.space == nil {
		e.setSpace(make([]byte, 0, sampleBytes*e.blockSamples), e.blockSamples/2)
	}
	if e.runs.Rows() == 0 {
		if e.values.thorough = e.HasTime != nil && e.HasTime(); e.values.thorough && e.values.band.rows == nil {
			e.values.band.rows = make([]uint16, 0, e.blockSamples+chunk.MaxSamples)
		}
	}
	e.runs.Add(key, s.Len())
	if e.runs.Len() > e.labels.count {
		e.json = key.AppendJSON(e.json[:0])
		e.labels.addEntry(e.json)
		e.text += len(e.json) + len(key) + seriesBytes*(2+len(e.promoted))
	}
	if e.micros {
		e.toMicros(&s)
	}
	e.times.add(&s)
	e.values.add(&s, values)
	if e.values.mayHoldNaN(s.Scale) {
		e.stale.mark(e.runs.Rows()-s.Len(), values)
	}
}

// toMicros leaves the decoder's times as they are.
func (e *Encoder) toMicros(s *chunk.Scaled) {
	const perMilli = 1000
	s.First, s.Step = s.First*perMilli, s.Step*perMilli
	if s.Times == nil {
		return
	}
	e.scaledTimes = append(e.scaledTimes[:0], s.Times...)
	for i := range e.scaledTimes {
		e.scaledTimes[i] *= perMilli
	}
	s.Times = e.scaledTimes
}

// Full reports whether the block must be flushed before more is added.
func (e *Encoder) Full() bool { return e.runs.Full(e.blockSamples) || e.text >= e.maxText }

// Flush returns the block, which is valid until the next Add, and begins the next.
func (e *Encoder) Flush() []byte {
	if e.runs.Rows() == 0 {
		return nil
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
	e.stale.end(e.runs.Rows(), &e.values.frame)
	e.labels.end()
	e.ids.end()
	for i := range e.promoted {
		e.promoted[i].end()
	}

	block := e.assemble()
	e.runs.Reset()
	e.text = 0
	return block
}

// assemble lays the finished columns end to end, and adds their metadata.
func (e *Encoder) assemble() []byte {
	head, values := e.labels.size()+e.times.size()+len(e.values.dictionary.stored), e.values.data.stored
	rest := -head
	for _, c := range e.columns {
		rest += c.size() + metadataBytes
	}
	if head > e.room || e.room+rest > cap(e.space) {
		room := max(e.room, head+head/8)
		e.setSpace(slices.Grow(e.space[:0], room+rest), room)
		e.values.data.stored = append(e.values.data.stored, values...)
	}
	block, group := flushColumns(e.space[e.room-head:e.room-head], e.columns, e.runs.Rows())
	if e.labelBoundsOnly {
		keepLabelBounds(group.Columns)
	}
	return appendFooter(block, &group)
}

func (e *Encoder) setSpace(space []byte, room int) {
	e.space, e.room, e.values.data.stored = space, room, space[room:room]
}
