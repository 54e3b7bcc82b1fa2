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

const (
	// A file ends with its footer's length and fileEnd.
	fileEnd   = "ARROW1"
	tailBytes = int64(4 + len(fileEnd))
	// maxPadding is what may lie between the last message and the footer: an end of stream, aligned to 64 bytes.
	maxPadding = int64(len(endOfStream) + 64)
)

var errJoined = errors.New("data follows the end of the Arrow stream; if several were joined, name each by itself")

// findFooter returns where the footer begins.
func findFooter(file io.ReaderAt, size int64) (int64, error) {
	var tail [tailBytes]byte
	if n, err := file.ReadAt(tail[:], max(size-tailBytes, 0)); n < len(tail) && !errors.Is(err, io.EOF) {
		return 0, err
	}
	at := size - tailBytes - int64(binary.LittleEndian.Uint32(tail[:]))
	if string(tail[4:]) != fileEnd || at < 0 {
		return 0, errors.New("the Arrow footer is missing: the file was cut short")
	}
	return at, nil
}

// FileAsStream returns the messages of a file in the order of a stream. Most files hold
// a stream already, but Polars puts dictionaries last and no marker before the schema.
func FileAsStream(file io.ReaderAt, size int64) (_ io.Reader, err error) {
	defer table.Recover(&err)
	footerAt, err := findFooter(file, size)
	if err != nil {
		return nil, err
	}
	footerBytes := size - tailBytes - footerAt
	data, err := guard{io.NewSectionReader(file, footerAt, footerBytes)}.read(footerBytes, maxMetadataBytes)
	if err != nil {
		return nil, err
	}
	footer := object{flatbuffers.Table{Bytes: data, Pos: flatbuffers.GetUOffsetT(data)}}

	messages, schemaEnd, end := []io.Reader{nil}, footerAt, int64(0)
	for _, slot := range []int{footerDictionaries, footerBatches} {
		for i := range footer.length(slot) {
			block := footer.element(slot, i, blockBytes)
			offset, length := footer.GetInt64(block), int64(footer.GetInt32(block+8))+footer.GetInt64(block+16)
			messages = append(messages, io.NewSectionReader(file, offset, length))
			schemaEnd, end = min(schemaEnd, offset), max(end, offset+length)
		}
	}
	schemaBytes := schemaEnd - int64(len(FileMagic))
	section := io.NewSectionReader(file, int64(len(FileMagic)), schemaBytes)
	schema, err := guard{section}.read(schemaBytes, maxMetadataBytes)
	if err != nil {
		return nil, err
	}
	// Of joined files, only the last one's footer is found, and its offsets point into the first.
	if end > 0 && footerAt-end > maxPadding || bytes.Contains(schema, []byte(fileEnd+FileMagic)) {
		return nil, errJoined
	}
	if padded := bytes.TrimLeft(schema, "\x00"); bytes.HasPrefix(padded, []byte(Magic)) {
		schema = padded[len(endOfStream):]
	}
	prefix := binary.LittleEndian.AppendUint32([]byte(Magic), uint32(len(schema)))
	messages[0] = bytes.NewReader(append(prefix, schema...))
	return io.MultiReader(append(messages, strings.NewReader(endOfStream))...), nil
}
