package treesim

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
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
	// whole has the saved samples of each series that add has left incomplete on some replica. What it lacks
	// is on its way: a replica has that by the time a leaf asks how far it has come.
	whole map[string]chunk.Samples
	// caughtUp, if set, returns what a replica holds by the time that a leaf looks at it again.
	caughtUp [3]func() []stored
	// lagging has, for some shards, the replica that has not applied lastEdit until it is asked to.
	lagging map[int]int
	// edits, if set, counts edits that change nothing. One comes before each stream opens.
	edits *atomic.Uint64
	// replaced, if set, is a series whose first value each of those edits does change.
	replaced *int
	// joined is what each replica of any shard says of the three's last recoveries.
	joined [3][3]uint64
	// knows, if set, puts the shard at version 5. It may change what a replica says, from the true voters and incarnations.
	knows func(replica int, s *stream.Standing)
	// confirmed is what each query server has confirmed. No replica has reached that.
	confirmed stream.Floors
	// overridden has the time of some shards' last override.
	overridden map[int]int64
	// applied, if set, says how far a replica has come in its log. Otherwise all three are level.
	applied func(replica int) uint64
	// cutoffs has some shards' retention cutoffs.
	cutoffs map[int]int64
	// savedAt has the times before which no filter knows of some series.
	savedAt map[string]time.Time
	// cannotTell, if set, picks the replicas that refuse wire.CanMatch.
	cannotTell func(*topology.Node) bool
}

func (d *dataset) cutoffOf(shard int) int64 {
	if cutoff, isSet := d.cutoffs[shard]; isSet {
		return cutoff
	}
	return series.MinTime
}

// lastEdit is the edit that has made the saved samples what they are.
const lastEdit = 7

// open returns what a replica serves, and the last edit that it reflects.
func (d *dataset) open(shard, replica int, minEdit uint64) (held []stored, edit uint64) {
	held = d.replicas[shard][replica]
	lagging, edited := d.lagging[shard]
	switch {
	case d.edits != nil:
		edit = max(d.edits.Add(1), minEdit)
		if d.replaced != nil {
			held = slices.Clone(held)
			s := &held[*d.replaced]
			s.Values = append([]float64{-float64(edit)}, s.Values[1:]...)
		}
		return held, edit
	case !edited:
		return held, 0
	case replica != lagging || minEdit == lastEdit:
		return held, lastEdit
	}
	// It has old values in every third series, and samples and series that were deleted.
	var outdated []stored
	for i, s := range held {
		if i%3 == 0 && s.Len() > 0 {
			s.Times, s.Values = append(slices.Clip(s.Times), s.Times[s.Len()-1]+1), slices.Repeat([]float64{-1}, s.Len()+1)
		}
		outdated = append(outdated, s)
	}
	deleted := stored{keyOf(999_999, ""), shard, chunk.Samples{Times: []int64{0}, Values: []float64{-1}}}
	return append(outdated, deleted), uint64(shard % 2) // it has applied an earlier edit, or none
}

func newDataset(shards int) *dataset {
	return &dataset{replicas: make([][3][]stored, shards), whole: map[string]chunk.Samples{}}
}

// add appends a series, whose key must be the greatest so far. lacks may
// name the replica that lacks a sample, or -1.
func (d *dataset) add(s stored, lacks func(i int) (replica int)) {
	d.saved = append(d.saved, s)
	copies := [3]stored{s, s, s}
	if lacks != nil {
		d.whole[string(s.key)] = s.Samples
		for r := range copies {
			copies[r].Samples = chunk.Samples{}
		}
		for i, t := range s.Times {
			odd := lacks(i)
			for r := range copies {
				if r != odd {
					copies[r].Append(t, s.Values[i])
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

// heavySeries has a key of about so many bytes, which do not compress. That fills frames with little to check.
func heavySeries(r *rand.Rand, n, shards, bytes int) stored {
	padding := make([]byte, bytes)
	for i := range padding {
		padding[i] = byte('!' + r.IntN(90))
	}
	return stored{keyOf(n, string(padding)), r.IntN(shards), noise(r, 2)}
}

// randomDataset has long series, large keys, and replicas that lack samples or an edit.
func randomDataset(r *rand.Rand, shards int) *dataset {
	d := newDataset(shards)
	differing := []float64{0, 0.02, 0.3, 1}[r.IntN(4)]
	d.lagging = map[int]int{}
	for shard := range r.IntN(shards + 1) {
		d.lagging[shard] = r.IntN(3)
	}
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
		victim, mode := r.IntN(3), r.IntN(3)
		d.add(s, func(int) int {
			switch {
			case mode == 0: // lacks the whole series
				return victim
			case mode == 1 || r.IntN(100) == 0: // every sample is missing somewhere, or a few are
				return r.IntN(3)
			default:
				return -1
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
	edit   stream.Record // until it is sent
	// late, if set, has further samples of some series.
	late map[string]chunk.Samples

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
	if edit := s.edit; edit != nil {
		s.edit, s.record = nil, edit
		return s.record, nil
	}
	for s.samples.Len() == 0 {
		if len(s.rest) == 0 || len(s.req.Through) > 0 && bytes.Compare(s.rest[0].key, s.req.Through) > 0 {
			return nil, io.EOF
		}
		next := s.rest[0]
		s.rest = s.rest[1:]
		if late, ok := s.late[string(next.key)]; ok {
			var all chunk.Samples
			all.AppendUnion(late, next.Samples)
			next.Samples = all
		}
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
