package writeproto

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An Arena is memory of a fixed size for decoded keys and samples.
type Arena struct {
	keys    series.Key
	samples chunk.Samples
}

// NewArena returns an arena for keyBytes of keys, which must be at least
// series.MaxKeyBytes, and for the given number of samples, at 16 bytes each.
func NewArena(keyBytes, samples int) *Arena {
	return &Arena{make(series.Key, 0, keyBytes), chunk.Samples{Times: make([]int64, 0, samples), Values: make([]float64, 0, samples)}}
}

// Reset empties the arena. What was decoded into it is no longer valid.
func (a *Arena) Reset() {
	a.keys = a.keys[:0]
	a.samples.Reset()
}

// key encodes sorted labels, whose texts take size bytes, unless there might be
// no room for them or is none for a sample.
func (a *Arena) key(labels []label, size int) (key series.Key, ok bool) {
	start := len(a.keys)
	if start+2*(size+len(labels)) > cap(a.keys) || a.samples.Len() == cap(a.samples.Times) {
		return nil, false
	}
	keys := a.keys
	for _, l := range labels {
		keys = series.AppendField(series.AppendField(keys, l.name), l.value)
	}
	a.keys = keys
	return keys[start:len(keys):len(keys)], true
}

// take returns room for n samples, or for as many as fit.
func (a *Arena) take(n int) chunk.Samples {
	start := a.samples.Len()
	end := min(start+n, cap(a.samples.Times))
	a.samples = a.samples.Slice(0, end)
	return chunk.Samples{Times: a.samples.Times[start:end:end], Values: a.samples.Values[start:end:end]}
}
