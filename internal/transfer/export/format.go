package export

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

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

// Formats lists the values of Job.Format.
func Formats() []string { return []string{"parquet", "arrow", "csv", "ndjson", "native", "none"} }

// Guess returns the format and the compression that a path's extensions name, if they do.
func Guess(path string) (format, compression string) {
	if compression = map[string]string{".gz": "gzip", ".zst": "zstd"}[filepath.Ext(path)]; compression != "" {
		path = strings.TrimSuffix(path, filepath.Ext(path))
	}
	if extension := strings.TrimPrefix(filepath.Ext(path), "."); slices.Contains(Formats(), extension) {
		format = extension
	}
	return format, compression
}

type (
	// An encoder verifies a batch of records, and turns it into blocks. It returns the
	// last, which is valid until the next call, and passes any before it to an emitter.
	encoder func(records []byte) (last []byte, err error)
	// An emitter takes a block of output, and does not keep it.
	emitter func(block []byte) error
)

// A format is an output whose blocks can be encoded independently and laid end to end.
type format struct {
	header     []byte
	newEncoder func(emitter) encoder
	footer     func(result.Trailer) []byte
	// batch is the size of a worker's share. Zero means each frame as it comes, uncopied.
	batch result.Size

	columns table.Columns
	folder  bool
}

func newFormat(job Job) (format, error) {
	name, compression := job.Format, job.Compression
	columns, err := table.NewColumns(job.LabelColumns)
	if err != nil {
		return format{}, fmt.Errorf("--label-columns: %w", err)
	}
	f := format{columns: columns, footer: func(result.Trailer) []byte { return nil }}
	switch name {
	case "none":
		f.newEncoder = newVerifier
	case "native":
		version := job.nativeVersion()
		f.header = native.Preamble(version)
		f.newEncoder = func(emit emitter) encoder { return native.NewEncoder(version, emit).Encode }
		f.footer = func(t result.Trailer) []byte { return native.AppendFrame(nil, native.End, 0, t.Line()) }
	case "ndjson":
		f.batch, f.footer = result.Size{Samples: 96 << 10, Bytes: 1 << 20}, result.Trailer.Line
		f.newEncoder = func(emit emitter) encoder { return ndjson.NewEncoder(make([]byte, 4<<20), emit).Encode }
	case "csv":
		f.header = csv.Header(columns)
		f.setRows(csv.BlockSamples, func() (rows, adder) { return fromSamples(csv.NewEncoder(columns)) })
	case "arrow":
		f.header = arrow.Header(columns)
		f.setRows(arrow.BlockSamples, func() (rows, adder) { return fromSamples(arrow.NewEncoder(columns)) })
		f.footer = func(t result.Trailer) []byte {
			text, _ := json.Marshal(t) // a trailer always marshals
			return arrow.Footer(columns, text)
		}
	case "parquet":
		f.folder = true
		f.setRows(parquet.BlockSamples, func() (rows, adder) {
			return fromIntegers(newParquetEncoder(columns, job.PlainValues))
		})
	default:
		return f, fmt.Errorf("--format is %q, and not one of %s", name, strings.Join(Formats(), ", "))
	}

	switch {
	case len(job.LabelColumns) > 0 && name != "parquet" && name != "arrow" && name != "csv":
		return f, errors.New("--label-columns goes with parquet, arrow and csv")
	case job.PlainValues && name != "parquet":
		return f, errors.New("--plain-values goes with parquet")
	case job.NativeVersion != 0 && name != "native":
		return f, errors.New("--native-version goes with native")
	case job.NativeVersion < 0 || job.NativeVersion > native.Version:
		return f, fmt.Errorf("--native-version is %d, and not 1 or 2", job.NativeVersion)
	case compression == "":
	case compression != "gzip" && compression != "zstd":
		return f, fmt.Errorf("--compression is %q, and not gzip, zstd or none", compression)
	case name != "ndjson" && name != "csv":
		return f, fmt.Errorf("%s compression goes with ndjson and csv, and not with %s", compression, name)
	default:
		f = f.compressed(compression)
	}
	return f, nil
}

// nativeVersion is zero for other formats.
func (j Job) nativeVersion() int {
	if j.Format != "native" {
		return 0
	}
	return cmp.Or(j.NativeVersion, native.Version)
}

func newParquetEncoder(columns table.Columns, plainValues bool) *parquet.Encoder {
	if plainValues {
		return parquet.NewPlainEncoder(columns)
	}
	return parquet.NewEncoder(columns)
}

// boundedParquet is the format of a task, whose memory taskSize accounts for.
func boundedParquet(columns table.Columns, plainValues bool, blockSamples int) format {
	f := format{columns: columns}
	f.setRows(blockSamples, func() (rows, adder) {
		encoder := newParquetEncoder(columns, plainValues)
		encoder.Limit(blockSamples)
		return fromIntegers(encoder)
	})
	f.batch.Bytes, f.batch.KeyBytes = batchBytesPerSample*blockSamples, blockSamples/4
	return f
}

func newVerifier(emitter) encoder {
	var decoder result.Decoder
	return func(records []byte) ([]byte, error) { return nil, decoder.Verify(records) }
}

// rows is an encoder of the formats that have a row a sample.
type rows interface {
	Full() bool
	Flush(dst []byte) []byte
}

// An adder verifies a piece, and adds its samples to some rows.
type adder func(piece stream.Record) error

// sampleRows are rows that take times and values as they are.
type sampleRows interface {
	rows
	Add(series.Key, chunk.Samples)
}

func fromSamples(to sampleRows) (rows, adder) {
	var decoder result.Decoder
	return to, func(piece stream.Record) error {
		samples, err := decoder.Decode(piece)
		if err == nil {
			to.Add(piece.Key(), samples)
		}
		return err
	}
}

func fromIntegers(to *parquet.Encoder) (rows, adder) {
	var decoder result.Decoder
	return to, func(piece stream.Record) error {
		scaled, values, err := decoder.DecodeScaled(piece)
		if err == nil {
			to.Add(piece.Key(), scaled, values)
		}
		return err
	}
}

func (f *format) setRows(blockSamples int, newRows func() (rows, adder)) {
	// A batch overshoots by a series, and should still fit in one block: a worker
	// can begin a second block only in its turn, while all the others wait.
	f.batch = result.Size{Samples: blockSamples * 7 / 8, Bytes: blockSamples * 16, KeyBytes: table.MaxKeyBytes / 4}
	f.newEncoder = func(emit emitter) encoder {
		var block []byte
		rows, add := newRows()
		return func(records []byte) ([]byte, error) {
			pending := false
			for record, err := range stream.All(records) {
				if err == nil && record.Kind() == stream.Piece {
					err, pending = add(record), true
				}
				if err == nil && rows.Full() {
					block, pending = rows.Flush(block[:0]), false
					err = emit(block)
				}
				if err != nil {
					return nil, err
				}
			}
			if !pending {
				return nil, nil
			}
			block = rows.Flush(block[:0])
			return block, nil
		}
	}
}

// compressed makes each block a gzip member or a zstd frame. Readers of both take
// a run of them for one stream, so the workers can compress side by side.
func (f format) compressed(compression string) format {
	plain := f
	f.header = newCompressor(compression)(plain.header)
	f.footer = func(t result.Trailer) []byte { return newCompressor(compression)(plain.footer(t)) }
	f.newEncoder = func(emit emitter) encoder {
		compress := newCompressor(compression)
		encode := plain.newEncoder(func(block []byte) error { return emit(compress(block)) })
		return func(records []byte) ([]byte, error) {
			last, err := encode(records)
			return compress(last), err
		}
	}
	return f
}

// newCompressor returns a function whose result is valid until its next call.
// Neither library can fail with these options and a buffer to write to.
func newCompressor(compression string) func(block []byte) []byte {
	var packed bytes.Buffer
	var packer interface {
		io.WriteCloser
		Reset(io.Writer)
	}
	if compression == "gzip" {
		packer, _ = gzip.NewWriterLevel(nil, gzip.BestSpeed)
	} else {
		packer, _ = zstd.NewWriter(nil,
			zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	}
	return func(block []byte) []byte {
		if len(block) == 0 {
			return nil
		}
		packed.Reset()
		packer.Reset(&packed)
		_, _ = packer.Write(block)
		_ = packer.Close()
		return packed.Bytes()
	}
}
