package bench

import (
	"encoding/binary"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

// Read in the newer form, the step of a minute is a length, and a byte of the values may be that of all the rest.
func TestABlockOfTheOlderFormIsNotTakenForTheNewer(t *testing.T) {
	const first, count, minute = 1798934400000, 900, 60_000
	header := binary.AppendVarint(binary.AppendVarint(nil, first), 2300)
	header = append(binary.AppendVarint(binary.AppendUvarint(header, count), -1), evenSteps, packedDeltas)
	header = protowire.AppendBytes(header, binary.AppendVarint(nil, minute))
	values := make([]byte, 1000)
	for i := range values {
		values[i] = byte(len(values) - 1 - i)
	}
	block, err := parseNativeBlock(protowire.AppendBytes(header, values))
	if err != nil || block.count != count || len(block.values.data) != len(values) {
		t.Errorf("got %d samples in %d bytes, and %v", block.count, len(block.values.data), err)
	}
}
