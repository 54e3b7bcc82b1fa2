package importer

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// held keeps the samples of an export from a pipe until its trailer has been checked. They are in order
// already, so unlike a spool it stores them as chunks, which take about as much room as a native export.
//
// The file has a key and a chunk in turn, each after its length. A key that repeats the last is left empty.
type held struct{ file *os.File }

// hold stores all that read gives, and shows it to visit on the way.
func hold(visit files.Visitor, read func(files.Visitor) error) (*held, error) {
	file, err := newTempFile()
	if err != nil {
		return nil, tempFileError(err)
	}
	out := bufio.NewWriterSize(file, writeBatchBytes)
	var encoder chunk.Encoder
	var last, encoded, record []byte
	err = read(func(key series.Key, samples chunk.Samples) error {
		for from := 0; from < samples.Len(); from += chunk.MaxSamples {
			var newKey []byte
			if !slices.Equal(key, last) {
				newKey, last = key, append(last[:0], key...)
			}
			encoded = encoder.Append(encoded[:0], samples.Slice(from, min(from+chunk.MaxSamples, samples.Len())))
			record = appendField(appendField(record[:0], newKey), encoded)
			if _, err := out.Write(record); err != nil {
				return tempFileError(err)
			}
		}
		return visit(key, samples)
	})
	if err == nil {
		err = tempFileError(out.Flush())
	}
	return &held{file}, err
}

// each shows the samples to visit, in their order.
func (h *held) each(ctx context.Context, visit files.Visitor) (err error) {
	in := bufio.NewReaderSize(io.NewSectionReader(h.file, 0, math.MaxInt64), writeBatchBytes)
	var decoder chunk.Decoder
	var key, field []byte
	for ctx.Err() == nil {
		if field, err = readField(in, field); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if len(field) > 0 {
			key = append(key[:0], field...)
		}
		if field, err = readField(in, field); err != nil {
			return err
		}
		samples, err := decoder.Decode(field)
		if err == nil {
			err = visit(key, samples)
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func appendField(dst, field []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(field))), field...)
}

func readField(in *bufio.Reader, space []byte) ([]byte, error) {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return nil, err
	}
	field := slices.Grow(space[:0], int(size))[:size]
	_, err = io.ReadFull(in, field)
	return field, err
}
