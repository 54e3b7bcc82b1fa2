// Package piece unites the layers that hold one series, and cuts it into pieces at the
// places that all replicas agree on. Scans, sealing, merging and the check for conflicts
// all read through it.
//
// Pieces end at midnight UTC and after every 1,536 samples, wherever the samples lie. So replicas with the same samples
// give the same pieces, and a leaf can compare them by their digests.
//
// For example, a series has its morning in a segment and its afternoon in the memtable. A [Union] of those two layers
// gives one piece for the day. Where two layers have the same time, the later one wins, and a [Mask] hides what was
// deleted.
package piece

import "kestrelgrid.example/sluice/internal/model/chunk"

// A Layer is what one file or head holds of one series. It consists of fragments: runs of
// samples that do not overlap one another, each within one chunk.Window.
type Layer interface {
	// At picks the first fragment that ends at t or later, and describes it.
	// The Count is 0 if there is none. Calls may come in any order of time.
	At(t int64) (chunk.Summary, error)
	// AppendEncoded appends the picked fragment's chunk to dst.
	AppendEncoded(dst []byte, codec *Codec) ([]byte, error)
	// Samples returns the picked fragment's samples, valid until the layer or codec is used again.
	Samples(codec *Codec) (chunk.Samples, error)
}

// A Codec is scratch memory that a Union lends to its layers.
type Codec struct {
	chunk.Encoder
	chunk.Decoder
	Buffer []byte
}

// A Union reads one series from several layers. Where two hold a sample for the
// same time, the later layer's counts. The zero value has no layers.
type Union struct {
	// Recodes counts the pieces for which all fragments had to be decoded, as when those interleave.
	Recodes int

	current []Layer

	codec         Codec
	picked        []chunk.Summary // for each of current
	encoded       []byte
	merged, spare chunk.Samples
}

// Codec returns the union's scratch memory, for use between its calls.
func (u *Union) Codec() *Codec { return &u.codec }

// Focus turns to another series.
func (u *Union) Focus(layers []Layer) { u.current = layers }
