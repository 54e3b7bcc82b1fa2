// Package piece unites the store's layers, heads and segments, into one view:
// series in key order, each cut into pieces at the places all replicas agree on.
// Scans, sealing, merging and the check for conflicts all read through it.
package piece

import (
	"bytes"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Cursor walks the series of one layer. A layer holds a series as fragments:
// runs of samples that do not overlap one another, each within one chunk.Window.
type Cursor interface {
	// Seek moves to key, or to what follows it.
	Seek(key series.Key) error
	// Next moves to the next series.
	Next() error
	// Key returns the current series, or nil at the end. It is valid until the cursor moves.
	Key() series.Key
	// Selected is false for a series outside the cursor's filter. A cursor stops
	// at one now and then, so that no move takes long.
	Selected() bool

	// At picks the series' first fragment that ends at t or later, and describes
	// it. The Count is 0 if there is none. Calls may come in any order of time.
	At(t int64) (chunk.Summary, error)
	// AppendEncoded appends the picked fragment's chunk to dst.
	AppendEncoded(dst []byte, codec *Codec) ([]byte, error)
	// Samples returns the picked fragment's samples, valid until the cursor or codec is used again.
	Samples(codec *Codec) (chunk.Samples, error)
}

// A Codec is scratch memory that a Union lends to its cursors.
type Codec struct {
	chunk.Encoder
	chunk.Decoder
	Buffer []byte
}

// A Union walks the series of several layers. Where two hold a sample for the
// same time, the later layer's counts. The zero value has no layers.
type Union struct {
	layers  []Cursor // those with series left
	current []Cursor // those at key
	key     series.Key

	codec         Codec
	picked        []chunk.Summary // for each of current
	encoded       []byte
	merged, spare chunk.Samples
}

// Seek starts a walk through layers, at key or what follows it.
func (u *Union) Seek(layers []Cursor, key series.Key) error {
	u.layers = layers
	for _, c := range layers {
		if err := c.Seek(key); err != nil {
			return err
		}
	}
	u.settle()
	return nil
}

// Focus reads one series, at which all of layers already stand.
func (u *Union) Focus(layers []Cursor) { u.current = layers }

// Next moves to the next series.
func (u *Union) Next() error {
	for _, c := range u.current {
		if err := c.Next(); err != nil {
			return err
		}
	}
	u.settle()
	return nil
}

// settle finds the least key. A loser tree would not help: layers are few, and
// most of them hold the same series.
func (u *Union) settle() {
	u.current, u.key = u.current[:0], nil
	ended := false
	for _, c := range u.layers {
		key := c.Key()
		if key == nil {
			ended = true
			continue
		}
		switch order := bytes.Compare(key, u.key); {
		case u.key == nil || order < 0:
			u.current, u.key = append(u.current[:0], c), key
		case order == 0:
			u.current = append(u.current, c)
		}
	}
	if ended {
		u.layers = slices.DeleteFunc(u.layers, func(c Cursor) bool { return c.Key() == nil })
	}
}

// Key returns the current series, or nil at the end. It is valid until Next.
func (u *Union) Key() series.Key { return u.key }

// Selected reports whether the current series is within the cursors' filter.
func (u *Union) Selected() bool { return u.current[0].Selected() }
