package results

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A draft is an entry while it is computed.
type draft struct {
	entry
	key    key
	reads  []stream.Request // behind its steps
	notes  int              // that the plan had before it ran
	memory *flow.Reservation
}

// An entry takes entryBytes beside its records, and each of those slotBytes in a list that is growing.
const entryBytes, slotBytes = 1 << 10, 64

// add reports whether the entry has room for the next record of the result.
func (d *draft) add(record stream.Record, limit int64) bool {
	if record.Kind() != stream.Piece {
		return true
	}
	if d.bytes += int64(len(record)*9/8 + slotBytes); d.bytes > limit || d.memory.Resize(d.bytes) != nil {
		return false
	}
	d.records = append(d.records, bytes.Clone(record))
	return true
}
