package native

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// sizeBytes is the size of the number that ends a Packed frame: the size of its records when unpacked.
const sizeBytes = stream.LeastSaved

// Pack overwrites well-formed records with the payload of a Packed frame, and returns
// it. If that would be no smaller, it returns them untouched, as a Records frame.
func Pack(records []byte) (kind Kind, payload []byte) {
	packed := stream.Pack(records)
	if len(packed) == len(records) {
		return Records, records
	}
	return Packed, le.AppendUint32(packed, uint32(len(records)))
}

var errBadPacking = fmt.Errorf("%w: its records do not unpack", ErrDamaged)

// unpack returns the records of a Packed frame, which need not be trusted.
func unpack(payload []byte) (*flow.Buffer, error) {
	end := len(payload) - sizeBytes
	if end < 0 || le.Uint32(payload[end:]) > maxRecordsBytes {
		return nil, errBadPacking
	}
	size := int(le.Uint32(payload[end:]))
	buffer := flow.NewBuffer(size)
	if buffer.Bytes = buffer.Bytes[:size]; !stream.Unpack(buffer.Bytes, payload[:end]) {
		buffer.Release()
		return nil, errBadPacking
	}
	return buffer, nil
}
