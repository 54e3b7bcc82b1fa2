// Package encode verifies a result and turns it into blocks of a file, on many cores.
// A client's lanes and a server's tasks both run its Pipeline.
//
// Each encoder takes the next batch, verifies and encodes it, and writes it when its turn has come. So whatever is
// written is verified and in order, and memory grows only with the number of encoders.
//
//	err := pipeline.Run(ctx, encoders, stopFrames)
//	isWhole := err == nil && pipeline.End() == io.EOF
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
	// bounded, if set, stands in for NewEncoder.
	bounded *BoundedParquet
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
	return Encoding{Batch: batchFor(blockSamples), columns: columns, NewEncoder: func(emit Emitter) Encoder {
		rows, add := newRows()
		return rowEncoder(rows, add, emit)
	}}
}

// batchFor returns the size of a batch, which overshoots by a series, and should still fit in one block:
// an encoder can begin a second block only in its turn, while all the others wait.
func batchFor(blockSamples int) result.Size {
	return result.Size{Samples: blockSamples * 7 / 8, Bytes: blockSamples * 16, KeyBytes: table.MaxKeyBytes / 4}
}

func rowEncoder(rows rows, add adder, emit Emitter) Encoder {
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
