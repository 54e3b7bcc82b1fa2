package arrow

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	flatbuffers "github.com/google/flatbuffers/go"

	"kestrelgrid.example/sluice/internal/format/table"
)

// Limits on one message, far above an export's.
const (
	maxMetadataBytes = 64 << 20
	maxBodyBytes     = 1 << 30
	maxListLength    = 4096
)

// Slots in Arrow's Message.fbs and Schema.fbs.
const (
	messageHeader, messageMetadata       = 2, 4
	schemaFields, schemaMetadata         = 1, 2
	fieldChildren, fieldMetadata         = 5, 6
	batchVariadicCounts, dictionaryBatch = 4, 1
)

// A guard hands the library only messages that it can survive. The library
// allocates by the lengths in a message's metadata, so one flipped bit there would
// end the process for lack of memory, with no word on the cause.
type guard struct{ stream io.Reader }

func (guard) Retain()  {}
func (guard) Release() {}

func (g guard) Message() (_ *ipc.Message, err error) {
	defer table.Recover(&err)
	prefix, err := g.read(int64(len(endOfStream)), maxMetadataBytes)
	switch {
	case err != nil:
		return nil, err
	case string(prefix) == endOfStream:
		return nil, g.end()
	case string(prefix[:len(Magic)]) != Magic:
		return nil, errors.New("the file is damaged: a message lacks its marker")
	}
	metadata, err := g.read(int64(binary.LittleEndian.Uint32(prefix[len(Magic):])), maxMetadataBytes)
	if err != nil {
		return nil, err
	}
	header := ipc.NewMessage(memory.NewBufferBytes(metadata), memory.NewBufferBytes(nil))
	if err := checkLengths(header.Type(), metadata); err != nil {
		return nil, err
	}
	body, err := g.read(header.BodyLen(), maxBodyBytes)
	if err != nil {
		return nil, err
	}
	return ipc.NewMessage(memory.NewBufferBytes(metadata), memory.NewBufferBytes(body)), nil
}

// end returns io.EOF if nothing follows the stream but the footer of a file, which a pipe brings along.
func (g guard) end() error {
	rest, err := io.ReadAll(io.LimitReader(g.stream, maxMetadataBytes))
	if err != nil {
		return err
	}
	if at, err := findFooter(bytes.NewReader(rest), int64(len(rest))); len(rest) > 0 && (err != nil || at > maxPadding) {
		return errJoined
	}
	return io.EOF
}

func (g guard) read(size, limit int64) ([]byte, error) {
	if size < 0 || size > limit {
		return nil, fmt.Errorf("the file is damaged, or a batch is too large: it has %d bytes, and the limit is %d",
			size, limit)
	}
	data := make([]byte, size)
	_, err := io.ReadFull(g.stream, data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, errors.New("the stream was cut short")
	}
	return data, err
}

func checkLengths(kind ipc.MessageType, metadata []byte) error {
	message := object{flatbuffers.Table{Bytes: metadata, Pos: flatbuffers.GetUOffsetT(metadata)}}
	header, longest := message.child(messageHeader), message.length(messageMetadata)
	switch kind {
	case ipc.MessageSchema:
		longest = max(longest, header.length(schemaFields), header.length(schemaMetadata))
		budget := maxListLength
		longest = max(longest, header.longestInFields(schemaFields, &budget))
	case ipc.MessageDictionaryBatch:
		header = header.child(dictionaryBatch)
		fallthrough
	case ipc.MessageRecordBatch:
		for i := range header.length(batchVariadicCounts) {
			count := header.GetUint64(header.element(batchVariadicCounts, i, flatbuffers.SizeInt64))
			if count > maxListLength {
				longest = maxListLength + 1
			}
		}
	}
	if longest > maxListLength {
		return fmt.Errorf("the file is damaged, or has too many columns: "+
			"a list in its metadata has more than %d entries", maxListLength)
	}
	return nil
}

// longestInFields returns the length of the longest list in the fields of a slot and their
// children. It takes each field from a budget, which also ends a cycle in a damaged file.
func (o object) longestInFields(slot int, budget *int) (longest int) {
	for i := range o.length(slot) {
		*budget--
		if *budget < 0 {
			return maxListLength + 1
		}
		field := o.at(o.Indirect(o.element(slot, i, flatbuffers.SizeUOffsetT)))
		longest = max(longest, field.length(fieldMetadata), field.longestInFields(fieldChildren, budget))
	}
	return longest
}

// An object is a FlatBuffers table. Its methods panic on offsets out of range.
type object struct{ flatbuffers.Table }

func (o object) at(position flatbuffers.UOffsetT) object {
	return object{flatbuffers.Table{Bytes: o.Bytes, Pos: position}}
}

// offset returns 0 for an absent slot.
func (o object) offset(slot int) flatbuffers.UOffsetT {
	entry := flatbuffers.VOffsetT((flatbuffers.VtableMetadataFields + slot) * flatbuffers.SizeVOffsetT)
	return flatbuffers.UOffsetT(o.Offset(entry))
}

func (o object) child(slot int) object { return o.at(o.Indirect(o.Pos + o.offset(slot))) }

func (o object) length(slot int) int {
	if o.offset(slot) == 0 {
		return 0
	}
	return o.VectorLen(o.offset(slot))
}

func (o object) element(slot, i, size int) flatbuffers.UOffsetT {
	return o.Vector(o.offset(slot)) + flatbuffers.UOffsetT(i*size)
}

// A cappedAllocator bounds what a compressed buffer may claim to unpack to.
// The interface has no errors, and the library recovers from the panic.
type cappedAllocator struct{ memory.Allocator }

func (a cappedAllocator) Allocate(size int) []byte { return a.Reallocate(size, nil) }

func (a cappedAllocator) Reallocate(size int, b []byte) []byte {
	if size > maxBodyBytes {
		panic(fmt.Sprintf("a buffer has %d bytes, and the limit is %d", size, maxBodyBytes))
	}
	return a.Allocator.Reallocate(size, b)
}
