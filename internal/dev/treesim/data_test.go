package treesim

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A stored series is what one replica, or the reference, holds of it.
type stored struct {
	key   series.Key
	shard int
	chunk.Samples
}

// A dataset is the saved samples, and each replica's imperfect copy of them.
type dataset struct {
	saved    []stored
	replicas [][3][]stored // by shard
}

func newDataset(shards int) *dataset { return &dataset{replicas: make([][3][]stored, shards)} }

// add appends a series, whose key must be the greatest so far. differ may give
// one replica another value for a sample, or with keep false none.
func (d *dataset) add(s stored, differ func(i int) (replica int, value float64, keep bool)) {
	d.saved = append(d.saved, s)
	copies := [3]stored{s, s, s}
	if differ != nil {
		for r := range copies {
			copies[r].Samples = chunk.Samples{}
		}
		for i, t := range s.Times {
			odd, value, keep := differ(i)
			for r := range copies {
				if r != odd {
					copies[r].Append(t, s.Values[i])
				} else if keep {
					copies[r].Append(t, value)
				}
			}
		}
	}
	for r, c := range copies {
		d.replicas[s.shard][r] = append(d.replicas[s.shard][r], c)
	}
}

func keyOf(n int, padding string) series.Key {
	key, err := series.NewKey(
		series.Label{Name: "__name__", Value: "m"}, series.Label{Name: "n", Value: fmt.Sprintf("%06d", n)},
		series.Label{Name: "odd", Value: fmt.Sprint(n % 2)}, series.Label{Name: "pad", Value: padding})
	if err != nil {
		panic(err)
	}
	return key
}

func randomSamples(r *rand.Rand, n int) (s chunk.Samples) {
	t, noisy, interval := r.Int64N(chunk.Window), r.IntN(3) == 0, []int64{1, 15000, 60000}[r.IntN(3)]
	for range n {
		v := float64(r.IntN(5000)) / 10
		switch {
		case r.IntN(300) == 0:
			v = math.Float64frombits([]uint64{series.StaleNaN, series.PlainNaN}[r.IntN(2)])
		case noisy:
			v = r.Float64()
		}
		s.Append(t, v)
		t += interval
	}
	return s
}

// noise returns samples that take 8 bytes each, which is the cheapest way to fill frames.
func noise(r *rand.Rand, n int) (s chunk.Samples) {
	for i := range int64(n) {
		s.Append(i*60_000, math.Float64frombits(r.Uint64()>>2))
	}
	return s
}

// randomDataset has long series, large keys, and replicas that lack samples or hold refused ones.
func randomDataset(r *rand.Rand, shards int) *dataset {
	d := newDataset(shards)
	differing := []float64{0, 0.02, 0.3, 1}[r.IntN(4)]
	for n := range []int{0, 3, 60, 150, 300}[r.IntN(5)] {
		padding, samples := "", 1+r.IntN(600)
		switch r.IntN(60) {
		case 0:
			padding = strings.Repeat("\x00x", 1+r.IntN(12000))
		case 1:
			samples = 1 + r.IntN(12000)
		}
		s := stored{keyOf(n, padding), r.IntN(shards), randomSamples(r, samples)}
		if r.Float64() >= differing {
			d.add(s, nil)
			continue
		}
		victim, mode := r.IntN(3), r.IntN(4)
		d.add(s, func(i int) (int, float64, bool) {
			switch {
			case mode == 0: // lacks the whole series
				return victim, 0, false
			case mode == 1: // every sample is missing somewhere
				return r.IntN(3), 0, false
			case r.IntN(100) > 0:
				return -1, 0, false
			case mode == 2:
				return r.IntN(3), 0, false
			case math.Float64bits(s.Values[i]) == series.StaleNaN: // the same in a checksum
				return victim, math.Float64frombits(series.PlainNaN), true
			default:
				return victim, []float64{-1, math.Float64frombits(series.ContestedNaN)}[r.IntN(2)], true
			}
		})
	}
	return d
}

// A scan serves stored series as a store would, in pieces of at most cut samples.
type scan struct {
	req    stream.Request
	filter selector.Filter
	rest   []stored
	cut    int

	key     series.Key
	samples chunk.Samples
	encoder chunk.Encoder
	encoded []byte
	record  stream.Record
}

func newScan(data []stored, req stream.Request, filter selector.Filter, cut int) *scan {
	from, _ := slices.BinarySearchFunc(data, req.After.Key, func(s stored, key series.Key) int { return bytes.Compare(s.key, key) })
	return &scan{req: req, filter: filter, rest: data[from:], cut: cut}
}

func (s *scan) Next() (stream.Record, error) {
	// The last record has expired. Whoever still uses it should come to grief.
	for i := range s.record {
		s.record[i] = 0xEE
	}
	for s.samples.Len() == 0 {
		if len(s.rest) == 0 || len(s.req.Through) > 0 && bytes.Compare(s.rest[0].key, s.req.Through) > 0 {
			return nil, io.EOF
		}
		next := s.rest[0]
		s.rest = s.rest[1:]
		s.key, s.samples = next.key, next.Between(s.req.Start, s.req.End)
		if bytes.Equal(next.key, s.req.After.Key) {
			if s.req.After.Time == series.EndOfSeries {
				s.samples = chunk.Samples{}
				continue
			}
			if s.req.Content != stream.Keys { // a Name lies at the end of its series
				s.samples = s.samples.Between(s.req.After.Time+1, s.req.End)
			}
		}
		switch {
		case !s.filter.Matches(next.key) || s.samples.Len() == 0:
			s.samples, s.record = chunk.Samples{}, stream.AppendProgress(s.record[:0], next.key)
			return s.record, nil
		case s.req.Content == stream.Keys:
			s.samples, s.record = chunk.Samples{}, stream.AppendName(s.record[:0], next.key)
			return s.record, nil
		}
	}
	piece, _ := s.samples.Cut()
	piece = piece.Slice(0, min(piece.Len(), s.cut))
	s.samples = s.samples.Slice(piece.Len(), s.samples.Len())
	if s.req.Content == stream.Digests {
		s.record = stream.AppendDigest(s.record[:0], s.key, piece.Summarize())
	} else {
		s.encoded = s.encoder.Append(s.encoded[:0], piece)
		s.record = stream.AppendPiece(s.record[:0], s.key, piece.Summarize(), s.encoded)
	}
	return s.record, nil
}

func (s *scan) Close() {}
