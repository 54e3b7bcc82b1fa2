package transport

import (
	"encoding/json"
	"math"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// Notes are what a stream says beside its records. They take a place among its frames, and so arrive before every
// record that was made after them: the receiver may drop the stream, and never ask for those records again.
// Each has all that those before it had.
type Notes struct {
	// Sparse is the longest interval that was given to Outbound.Sparse, rounded up to seconds.
	Sparse time.Duration `json:"sparse_ns,omitempty"`
	// SparseTail is the same for Outbound.SparseTail.
	SparseTail  time.Duration    `json:"sparse_tail_ns,omitempty"`
	Overrides   stream.Overrides `json:"overrides,omitzero"`
	Unconfirmed []int            `json:"unconfirmed,omitempty"`
}

// Sparse reports the interval of a series that a query's look-back is too short for. Any goroutine may call it.
func (out *Outbound) Sparse(interval time.Duration) { raise(&out.sparse, interval) }

// SparseTail reports the length of a shorter range in which the look-back may be too short. Any goroutine may call it.
func (out *Outbound) SparseTail(tail time.Duration) { raise(&out.sparseTail, tail) }

// raise sets a number of seconds to d, rounded up, unless it is larger already.
func raise(seconds *atomic.Uint32, d time.Duration) {
	least := uint32(min(math.Ceil(d.Seconds()), math.MaxUint32))
	for old := seconds.Load(); least > old && !seconds.CompareAndSwap(old, least); {
		old = seconds.Load()
	}
}

// Overridden reports shards on which the stream may lack what was saved.
func (out *Outbound) Overridden(more stream.Overrides) { out.overrides.Add(more) }

// Unconfirmed reports shards whose later records no second replica confirms.
func (out *Outbound) Unconfirmed(shards []int) { out.unconfirmed.Add(shards) }

// sendNotes sends them if they have grown.
func (out *Outbound) sendNotes() {
	notes, sent := Notes{
		Sparse: time.Duration(out.sparse.Load()) * time.Second, SparseTail: time.Duration(out.sparseTail.Load()) * time.Second,
		Overrides: out.overrides.All(), Unconfirmed: out.unconfirmed.All(),
	}, out.sentNotes
	if notes.Sparse == sent.Sparse && notes.SparseTail == sent.SparseTail && len(notes.Unconfirmed) == len(sent.Unconfirmed) &&
		notes.Overrides.Last == sent.Overrides.Last && len(notes.Overrides.Shards) == len(sent.Overrides.Shards) {
		return
	}
	payload, _ := json.Marshal(notes) // numbers always marshal
	out.link.outbox.put(message{header: header{kind: kindNotes, id: out.id, a: out.frames}, payload: payload})
	out.frames++
	out.sentNotes = notes
}

// TakeNotes returns, once, those that came before what Poll has last returned.
func (in *Inbound) TakeNotes() (notes Notes) {
	in.mu.Lock()
	defer in.mu.Unlock()
	notes, in.notes = in.notes, Notes{}
	return notes
}
