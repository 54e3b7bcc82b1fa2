package store

import (
	"math"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/storage/store/command"
)

// maxRefusedBytes bounds the command that records refused samples.
const maxRefusedBytes = MaxCommandBytes / 16

// A Refused is a set of samples in the log's writes that were refused for a conflict. The zero value is empty.
type Refused struct{ places roaring64.Bitmap }

// firstPlace names the first sample of an entry, and the others count on from it. No log spans 2³² entries.
func firstPlace(index uint64) uint64 { return index << 32 }

// Add adds the samples of other, which may be nil.
func (r *Refused) Add(other *Refused) {
	if other != nil {
		r.places.Or(&other.places)
	}
}

// Remove undoes Add.
func (r *Refused) Remove(other *Refused) {
	if other != nil {
		r.places.AndNot(&other.places)
	}
}

// Meets reports whether both sets have some sample.
func (r *Refused) Meets(other *Refused) bool { return r.places.Intersects(&other.places) }

// Bytes estimates the set's memory.
func (r *Refused) Bytes() uint64 {
	const containerBytes = 256
	return r.places.GetSizeInBytes() + containerBytes*r.places.Stats().Containers
}

// DropBefore removes the samples of earlier entries.
func (r *Refused) DropBefore(index uint64) { r.places.RemoveRange(0, firstPlace(index)) }

// meetsEntry reports whether r, which may be nil, has a sample of an entry.
func (r *Refused) meetsEntry(index uint64) bool {
	if r == nil {
		return false
	}
	places := r.places.Iterator()
	places.AdvanceIfNeeded(firstPlace(index))
	return places.HasNext() && places.Next()-firstPlace(index) <= math.MaxUint32
}

// Command returns a command that records the set, or its first samples if it is large. It changes nothing in a store.
func (r *Refused) Command() ([]byte, error) {
	for part := r.places.Clone(); ; {
		cmd, err := command.WithNumbers(command.Refused, 0, part)
		if err != nil || len(cmd) <= maxRefusedBytes {
			return cmd, err
		}
		middle, err := part.Select(part.GetCardinality() / 2)
		if err != nil {
			return nil, err
		}
		part.RemoveRange(middle, part.Maximum()+1)
	}
}

// RefusedBy returns the samples that a command records as refused, or nil if it is no such command.
func RefusedBy(cmd []byte) *Refused {
	if command.KindOf(cmd) != command.Refused {
		return nil
	}
	_, places, err := command.Numbers(cmd)
	if err != nil {
		return nil
	}
	return &Refused{*places}
}
