package command

import (
	"bytes"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
)

// Refusals are the samples that some Refused commands name. The zero value is empty.
type Refusals struct {
	// A place has the low half of a Write's index, and then a sample's ordinal in that command.
	places roaring64.Bitmap
}

// Add adds those of a Refused.
func (r *Refusals) Add(command []byte) error {
	_, places, err := Numbers(command)
	if err == nil {
		r.places.Or(places)
	}
	return err
}

// LeaveOutRefused removes the refused samples of the entry with the given index. It must be the draft's first change.
func (d *Draft) LeaveOutRefused(r *Refusals, index uint64) error {
	if r == nil || r.places.IsEmpty() {
		return nil
	}
	var (
		decoder batch.Decoder
		encoder batch.Encoder
		kept    []Item
		place   = index << 32
	)
	keepsNext := func() bool {
		place++
		return !r.places.Contains(place - 1)
	}
	for _, item := range d.items {
		if item.Value != nil {
			if keepsNext() {
				kept = append(kept, item)
			}
			continue
		}
		all, err := decoder.Decode(item.Run)
		if err != nil {
			return err
		}
		var left chunk.Samples
		for i, t := range all.Times {
			if keepsNext() {
				left.Append(t, all.Values[i])
			}
		}
		if left.Len() > 0 {
			item.Run = encoder.Run(left)
			item.Run.Data = bytes.Clone(item.Run.Data)
			kept = append(kept, item)
		}
	}
	d.items = kept
	return nil
}
