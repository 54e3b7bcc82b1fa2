// Package encode verifies a result and turns it into blocks of a file, on many cores.
// A client's lanes and a server's tasks both run its Pipeline.
package encode

import (
	"kestrelgrid.example/sluice/internal/format/arrow"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/ndjson"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

type (
	// An Encoder verifies a batch of records, and turns it into blocks. It returns the
	// last, which is valid until the next call, and passes any before it to an Emitter.
	Encoder func(records []byte) (last []byte, err error)
	// An Emitter takes a block of output, and does not keep it.
	Emitter func(block []byte) error
)

// An Encoding makes blocks that do not depend on each other, and can be laid end to end.
type Encoding struct {
	NewEncoder func(Emitter) Encoder
	// Batch is the size of an Encoder's share. Zero means each frame as it comes, uncopied.
	Batch result.Size

	columns table.Columns
	// batchRoom is what each batch gets from the start, where that memory is reserved anyway.
	batchRoom int
	// resampling, if set, makes the rows from points, and newRows then stands in for NewEncoder.
	resampling *promql.Resampling
	newRows    func() integerRows
}

// Nothing only verifies.
func Nothing() Encoding {
	return Encoding{NewEncoder: func(Emitter) Encoder {
		var decoder result.Decoder
		return func(records []byte) ([]byte, error) { return nil, decoder.Verify(records) }
	}}
}

// Native makes frames of that version.
func Native(version int) Encoding {
	return Encoding{NewEncoder: func(emit Emitter) Encoder { return native.NewEncoder(version, emit).Encode }}
}

// NDJSON makes lines. computed is an ndjson.Encoder's.
func NDJSON(computed string) Encoding {
	return Encoding{
		Batch: result.Size{Samples: 96 << 10, Bytes: 1 << 20},
		NewEncoder: func(emit Emitter) Encoder {
			encoder := ndjson.NewEncoder(make([]byte, 4<<20), emit)
			encoder.Computed = computed
			return encoder.Encode
		},
	}
}

// CSV makes rows.
func CSV(columns table.Columns) Encoding {
	return inRows(columns, csv.BlockSamples, func() (rows, adder) { return fromSamples(csv.NewEncoder(columns)) })
}

// Arrow makes record batches.
func Arrow(columns table.Columns) Encoding {
	return inRows(columns, arrow.BlockSamples, func() (rows, adder) { return fromSamples(arrow.NewEncoder(columns)) })
}

// Parquet makes row groups.
func Parquet(columns table.Columns, plainValues bool, layout table.Layout) Encoding {
	return inRows(columns, parquet.BlockSamples, func() (rows, adder) {
		return fromIntegers(inLayout(newParquetEncoder(columns, plainValues), layout, parquet.BlockSamples))
	})
}

// BoundedParquet is Parquet for a server, which must know its memory.
type BoundedParquet struct {
	Columns     table.Columns
	PlainValues bool
	Layout      table.Layout
	// An Encoder holds parquet.EncoderBytes(BlockSamples), and a batch ends after BatchBytes.
	BlockSamples, BatchBytes int
	// HasTime is the parquet.Encoder's.
	HasTime func() bool
	// Resampling, if set, says that the frames have the stored samples from which the rows are computed.
	// A Pipeline then holds a promql.Resampler for each Encoder, and one more.
	Resampling *promql.Resampling
}

// Encoding returns the encoding that p describes.
func (p BoundedParquet) Encoding() Encoding {
	newRows := func() integerRows {
		encoder := newParquetEncoder(p.Columns, p.PlainValues)
		encoder.Limit(p.BlockSamples)
		encoder.HasTime = p.HasTime
		return inLayout(encoder, p.Layout, p.BlockSamples)
	}
	e := inRows(p.Columns, p.BlockSamples, func() (rows, adder) { return fromIntegers(newRows()) })
	e.Batch.Bytes, e.Batch.KeyBytes, e.batchRoom = p.BatchBytes, p.BlockSamples/4, p.BatchBytes
	e.resampling, e.newRows = p.Resampling, newRows
	return e
}

func newParquetEncoder(columns table.Columns, plainValues bool) *parquet.Encoder {
	if plainValues {
		return parquet.NewPlainEncoder(columns)
	}
	return parquet.NewEncoder(columns)
}

// rows is an encoder of the formats that have a row a sample.
type rows interface {
	Full() bool
	// Flush returns a block, which is valid until more is added.
	Flush() []byte
}

// An adder verifies a piece, and adds its samples to some rows.
type adder func(piece stream.Record) error

// sampleRows are rows that take times and values as they are.
type sampleRows interface {
	Add(series.Key, chunk.Samples)
	Full() bool
	Flush(dst []byte) []byte
}

// bufferedRows keep the memory of their last block for the next.
type bufferedRows struct {
	sampleRows
	block []byte
}

func (r *bufferedRows) Flush() []byte {
	r.block = r.sampleRows.Flush(r.block[:0])
	return r.block
}

func fromSamples(to sampleRows) (rows, adder) {
	var decoder result.Decoder
	return &bufferedRows{sampleRows: to}, func(piece stream.Record) error {
		samples, err := decoder.Decode(piece)
		if err == nil {
			to.Add(piece.Key(), samples)
		}
		return err
	}
}

// integerRows are rows that take a piece's own integers.
type integerRows interface {
	rows
	Add(series.Key, chunk.Scaled, []float64)
}

func inLayout(encoder *parquet.Encoder, layout table.Layout, blockSamples int) integerRows {
	if layout.Micros {
		encoder.UseMicros()
	}
	if layout.GroupRows > 0 {
		return parquet.NewSmallGroups(encoder, layout.GroupRows, blockSamples)
	}
	return encoder
}

func fromIntegers(to integerRows) (rows, adder) {
	var decoder result.Decoder
	return to, func(piece stream.Record) error {
		scaled, values, err := decoder.DecodeScaled(piece)
		if err == nil {
			to.Add(piece.Key(), scaled, values)
		}
		return err
	}
}

func inRows(columns table.Columns, blockSamples int, newRows func() (rows, adder)) Encoding {
	e := Encoding{columns: columns}
	// A batch overshoots by a series, and should still fit in one block: an encoder
	// can begin a second block only in its turn, while all the others wait.
	e.Batch = result.Size{Samples: blockSamples * 7 / 8, Bytes: blockSamples * 16, KeyBytes: table.MaxKeyBytes / 4}
	e.NewEncoder = func(emit Emitter) Encoder {
		rows, add := newRows()
		return func(records []byte) ([]byte, error) {
			pending := false
			for record, err := range stream.All(records) {
				if err == nil && record.Kind() == stream.Piece {
					err, pending = add(record), true
				}
				if err == nil && rows.Full() {
					err, pending = emit(rows.Flush()), false
				}
				if err != nil {
					return nil, err
				}
			}
			if !pending {
				return nil, nil
			}
			return rows.Flush(), nil
		}
	}
	return e
}
