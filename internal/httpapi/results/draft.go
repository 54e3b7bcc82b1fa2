package results

import (
	"bytes"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A draft is an entry while it is computed.
type draft struct {
	entry
	key       key
	reads     []stream.Request // behind its steps
	notes     int              // that the plan had before it ran
	checkTime time.Duration    // that its input has taken
	memory    *flow.Reservation
}

// An entry takes entryBytes beside its records, and each of those slotBytes in a list that is growing.
const entryBytes, slotBytes = 1 << 10, 64

// heldBytes returns what a copy of a record takes in such a list.
func heldBytes(record stream.Record) int64 { return int64(len(record)*9/8 + slotBytes) }

// add reports whether the entry has room for the next record of the result.
func (d *draft) add(record stream.Record, limit int64) bool {
	if record.Kind() != stream.Piece {
		return true
	}
	if d.bytes += heldBytes(record); d.bytes > limit || d.memory.Resize(d.bytes) != nil {
		return false
	}
	d.records = append(d.records, bytes.Clone(record))
	return true
}
