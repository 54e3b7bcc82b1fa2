package export

import (
	"bytes"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// sampleBytes bounds the keys that a survey keeps. Their weights take less than that again.
	sampleBytes = 1 << 20
	sliceBytes  = 24
)

// A keySample keeps every stride-th key of a sorted stream, and doubles the
// stride whenever they take more than sampleBytes.
type keySample struct {
	isUnconfirmed       bool
	keys                []series.Key
	seen, stride, bytes int
	gaps                int // shards that were missing
	// weights has the size of a typical series near each key. Without it, all weigh the same.
	weights []int64
}

func (k *keySample) add(key series.Key) {
	k.seen++
	if (k.seen-1)%k.stride != 0 {
		return
	}
	k.keys, k.bytes = append(k.keys, bytes.Clone(key)), k.bytes+sliceBytes+len(key)
	for k.bytes > sampleBytes {
		kept := k.keys[:0]
		k.stride, k.bytes = 2*k.stride, 0
		for i := 0; i < len(k.keys); i += 2 {
			kept, k.bytes = append(kept, k.keys[i]), k.bytes+sliceBytes+len(k.keys[i])
		}
		clear(k.keys[len(kept):])
		k.keys = kept
	}
}

// answerBytes returns the memory of the sample, its weights, its borders, and the text of one of them.
func (k *keySample) answerBytes() int {
	// JSON takes six bytes for some characters, and the encoder makes two copies.
	const textPerByte = 6 * 3
	longest := 0
	for _, key := range k.keys {
		longest = max(longest, len(key))
	}
	return 2*k.bytes + result.MaxParts*sliceBytes + textPerByte*longest
}

// borders returns the last key of each part but the last, for parts of equal weight.
func (k *keySample) borders(parts int) []series.Key {
	keys := k.keys
	if len(keys) == 0 { // any key cuts an empty result
		keys = []series.Key{series.AppendField(series.AppendField(nil, "__name__"), "m")}
	}
	through := make([]int64, len(keys)) // the weight up to and with each key
	var total int64
	for i := range keys {
		weight := int64(1)
		if k.weights != nil {
			weight = k.weights[i]
		}
		total += weight
		through[i] = total
	}
	borders := make([]series.Key, parts-1)
	for i := range borders {
		share := (total*int64(i+1) + int64(parts) - 1) / int64(parts)
		last, _ := slices.BinarySearch(through, share)
		borders[i] = keys[last]
	}
	return borders
}

// A scale finds the mean size of the series that lie between one key of a sample and the next.
type scale struct {
	keys         []series.Key
	sums, counts []int64
	at           int // the first key at or after last
	last         series.Key
}

func newScale(keys []series.Key) *scale {
	return &scale{keys: keys, sums: make([]int64, len(keys)), counts: make([]int64, len(keys))}
}

// add takes a piece's weight. Pieces come in order.
func (s *scale) add(key series.Key, weight int) {
	if len(s.keys) == 0 {
		return
	}
	if !bytes.Equal(key, s.last) {
		s.last = append(s.last[:0], key...)
		for s.at < len(s.keys)-1 && bytes.Compare(s.keys[s.at], key) < 0 {
			s.at++
		}
		s.counts[s.at]++
	}
	s.sums[s.at] += int64(weight)
}

// weights returns a size for each key, which is its neighbour's if it has none. It is nil if nothing was weighed.
func (s *scale) weights() []int64 {
	first := slices.IndexFunc(s.counts, func(count int64) bool { return count > 0 })
	if first < 0 {
		return nil
	}
	mean := s.sums[first] / s.counts[first]
	for i, count := range s.counts {
		if count > 0 {
			mean = s.sums[i] / count
		}
		s.sums[i] = mean
	}
	return s.sums
}
