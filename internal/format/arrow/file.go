package arrow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"strings"

	flatbuffers "github.com/google/flatbuffers/go"

	"kestrelgrid.example/sluice/internal/format/table"
)

// FileMagic starts a file in Arrow's file format, also called Feather.
const FileMagic = "ARROW1\x00\x00"

// Slots and sizes in Arrow's File.fbs.
const (
	footerDictionaries, footerBatches = 2, 3
	blockBytes                        = 24
)

// FileAsStream returns the messages of a file in the order of a stream. Most files hold
// a stream already, but Polars puts dictionaries last and no marker before the schema.
func FileAsStream(file io.ReaderAt, size int64) (_ io.Reader, err error) {
	defer table.Recover(&err)
	var tail [4 + len("ARROW1")]byte
	_, err = file.ReadAt(tail[:], size-int64(len(tail)))
	footerBytes := int64(binary.LittleEndian.Uint32(tail[:]))
	footerAt := size - int64(len(tail)) - footerBytes
	if err != nil || string(tail[4:]) != "ARROW1" || footerAt < 0 {
		return nil, errors.New("the Arrow footer is missing: the file was cut short")
	}
	data, err := guard{io.NewSectionReader(file, footerAt, footerBytes)}.read(footerBytes, maxMetadataBytes)
	if err != nil {
		return nil, err
	}
	footer := object{flatbuffers.Table{Bytes: data, Pos: flatbuffers.GetUOffsetT(data)}}

	messages, schemaEnd := []io.Reader{nil}, footerAt
	for _, slot := range []int{footerDictionaries, footerBatches} {
		for i := range footer.length(slot) {
			block := footer.element(slot, i, blockBytes)
			offset, length := footer.GetInt64(block), int64(footer.GetInt32(block+8))+footer.GetInt64(block+16)
			messages = append(messages, io.NewSectionReader(file, offset, length))
			schemaEnd = min(schemaEnd, offset)
		}
	}
	schemaBytes := schemaEnd - int64(len(FileMagic))
	section := io.NewSectionReader(file, int64(len(FileMagic)), schemaBytes)
	schema, err := guard{section}.read(schemaBytes, maxMetadataBytes)
	if err != nil {
		return nil, err
	}
	if padded := bytes.TrimLeft(schema, "\x00"); bytes.HasPrefix(padded, []byte(Magic)) {
		schema = padded[len(endOfStream):]
	}
	prefix := binary.LittleEndian.AppendUint32([]byte(Magic), uint32(len(schema)))
	messages[0] = bytes.NewReader(append(prefix, schema...))
	return io.MultiReader(append(messages, strings.NewReader(endOfStream))...), nil
}
