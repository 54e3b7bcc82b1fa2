package logid

import (
	"cmp"
	"math"
)

// A HistoryID is compared only for equality. That of a reseed is random. A shard begins with 0.
type HistoryID uint64

const drawn HistoryID = 1 << 63

// NewHistoryID makes an id of a random number.
func NewHistoryID(random uint64) HistoryID { return HistoryID(random) | drawn }

// IsFounding reports whether no reseed has begun the history. See version4.go for those other than 0.
func (id HistoryID) IsFounding() bool { return id&drawn == 0 }

// A History is what a replica knows of its own.
type History struct {
	ID HistoryID `json:",omitzero"`
	// LostAt is when the shard last gave up what it may have saved, in milliseconds, and LostBy the history which
	// that began. Both are 0 if it never has.
	LostAt int64     `json:",omitzero"`
	LostBy HistoryID `json:",omitzero"`
	// Founding is the one that it descends from.
	Founding Founding `json:",omitzero"`
}

// WithID returns a history that continues h with no loss.
func (h History) WithID(id HistoryID) History { return History{id, h.LostAt, h.LostBy, h.Founding} }

// Learn completes h, which a disk without its log knows only by id.
func (h *History) Learn(same History) {
	if same.LostAt > h.LostAt {
		h.LostAt, h.LostBy = same.LostAt, same.LostBy
	}
	if !h.ID.IsFounding() { // all foundings begin with the same id
		h.Founding = cmp.Or(h.Founding, same.Founding)
	}
}

// An Ancestor is an earlier history. The current one continues its entries through an index.
type Ancestor struct {
	ID      HistoryID
	Through uint64
	// Branch is that of the first store that a reseed has adopted since, if any.
	Branch Position `json:",omitzero"`
	// Lossless says that every reseed since has been.
	Lossless bool `json:",omitzero"`
}

// Everything is the Through of a history that is continued whole.
const Everything = math.MaxUint64

// A Reseed is the start of a history.
type Reseed struct {
	History History
	// Seed is the replica whose entries the history takes over, through After.
	Seed  NodeID
	After Position
	// Roster is the entry that follows. The record commits it.
	Roster Roster
	// Through is the last index that a disk from before may have taken for committed, and still be kept.
	Through uint64
	// Branch is that of an adopted store. Only a disk of the same branch is known to have no other entries.
	Branch Position `json:",omitzero"`
	// Lossless says that the history has all that the one before had committed.
	Lossless bool `json:",omitzero"`
	// Salvages says that the seed's store gives up damaged samples. The others copy that store.
	Salvages bool `json:",omitzero"`
	// Modulus is that which an operator's override has taken the shard to have. A seed may be from before that cut.
	Modulus int `json:",omitzero"`
}
