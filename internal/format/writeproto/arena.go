package writeproto

import (
	"bytes"
	"slices"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	sampleBytes = 16
	// MinArenaBytes holds the longest key and a sample.
	MinArenaBytes = series.MaxKeyBytes + sampleBytes
)

// An Arena is memory of a fixed size for decoded series. Keys fill it from the front
// and samples from the back, so a 1.0 request usually fits an arena of its own size.
type Arena struct {
	words []int64
	bytes []byte // the same memory
	// The free space lies between the end of the keys and the start of the samples.
	keysEnd, samplesStart int
}

// NewArena returns an arena of the given size, which must be at least MinArenaBytes.
func NewArena(size int) *Arena {
	a := &Arena{words: make([]int64, size/8)}
	a.bytes = unsafecast.Slice[byte](a.words)
	a.Reset()
	return a
}

// Reset empties the arena. What was decoded into it is no longer valid.
func (a *Arena) Reset() { a.keysEnd, a.samplesStart = 0, len(a.bytes) }

// key encodes sorted labels of message, whose texts take size bytes, unless there might be
// no room for them and a sample.
func (a *Arena) key(message []byte, labels []label, size int) (key series.Key, ok bool) {
	free := a.bytes[a.keysEnd:a.samplesStart]
	if len(free) < 2*(size+len(labels))+sampleBytes {
		return nil, false
	}
	key = free[:0]
	for _, l := range labels {
		key = append(append(key, l.name.in(message)...), 0)
		key = append(append(key, l.value.in(message)...), 0)
	}
	// Hardly any text needs escaping, and two searches of the whole key are quicker than a look at each byte.
	if bytes.Count(key, []byte{0}) != 2*len(labels) || bytes.IndexByte(key, 1) >= 0 {
		key = key[:0]
		for _, l := range labels {
			key = series.AppendField(key, l.name.in(message))
			key = series.AppendField(key, l.value.in(message))
		}
	}
	a.keysEnd += len(key)
	return slices.Clip(key), true
}

// take returns room for n samples, or for as many as fit.
func (a *Arena) take(n int) chunk.Samples {
	n = min(n, (a.samplesStart-a.keysEnd)/sampleBytes)
	a.samplesStart -= n * sampleBytes
	words := a.words[a.samplesStart/8:]
	return chunk.Samples{Times: words[:n:n], Values: unsafecast.Slice[float64](words[n : 2*n : 2*n])}
}
