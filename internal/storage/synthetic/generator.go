package synthetic

import (
	"bytes"
	"sort"
	"sync"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// ScanBytes is the most that an open scan holds, apart from its selectors.
const ScanBytes = 34 << 10

// A Generator serves the generated series of one replica of one shard. It is
// safe for concurrent use.
type Generator struct {
	fleet              *Fleet
	firstShards, shard int
	replica            int64
	scratch            sync.Pool
}

// scratch is the space for computing one piece. Scans borrow it for a record at a time.
type scratch struct {
	day     Day
	encoder chunk.Encoder
	encoded []byte
}

// NoHoles stands for a replica that lacks nothing, as a reference needs.
const NoHoles = -1

// New returns the generator of a replica, from 0 to 2 or NoHoles, in a cluster that began with firstShards.
func New(cfg topology.Synthetic, firstShards, shard, replica int) *Generator {
	fleet := NewFleet(cfg)
	return &Generator{
		fleet: fleet, firstShards: firstShards, shard: shard, replica: int64(replica),
		scratch: sync.Pool{New: func() any { return new(scratch) }},
	}
}

// Scan returns the records that answer req, whose selectors filter is compiled from.
func (g *Generator) Scan(req stream.Scan, filter selector.Filter) stream.Source {
	req.Start, req.End = max(req.Start, series.MinTime), min(req.End, series.MaxTime)
	var patterns []pattern
	if req.Start <= req.End {
		patterns = g.fleet.compile(filter)
	}
	if req.Content == stream.LabelNames || req.Content == stream.LabelValues {
		return newLabelScan(g, req.Request, patterns)
	}
	return newSeriesScan(g, req, patterns)
}

// placementFor returns the series that the shard had when it had the request's modulus.
func (g *Generator) placementFor(req stream.Request) *placement {
	return newPlacement(g.fleet, g.firstShards, series.Residue{Remainder: g.shard, Modulus: max(req.Modulus, g.firstShards)})
}

// fill is Fleet.fillRange with this replica's holes.
func (g *Generator) fill(d *Day, s Series, start, end int64) chunk.Scaled {
	return g.fleet.fillRange(d, s, start, end, g.hole(s, chunk.WindowStart(start)/DayMillis))
}

// hole returns the minutes of a day that this replica lacks, as if it had missed
// writes. One series in 1,000 has holes on each replica, and no series on two.
func (g *Generator) hole(s Series, day int64) span {
	d := g.fleet.diceOf(s).at(none)
	if d.below(1000) != g.replica {
		return span{}
	}
	d = d.at(day)
	if d.below(8) == 0 {
		return span{0, dayMinutes}
	}
	return randomSpan(&d)
}

// hasSample reports whether this replica has a sample of s from start to end.
func (g *Generator) hasSample(s Series, start, end int64) bool {
	space := g.scratch.Get().(*scratch)
	defer g.scratch.Put(space)
	const stride = batch * minuteMillis // divides a day
	for start <= end {
		next := start - (start%stride+stride)%stride + stride
		if samples := g.fill(&space.day, s, start, min(end, next-1)); samples.Len() > 0 {
			return true
		}
		start = next
	}
	return false
}

// search returns the number of the first series whose key is not below key, and whether it is equal.
func (f *Fleet) search(key series.Key) (number int64, found bool) {
	var probe series.Key
	i, found := sort.Find(int(f.size), func(i int) int {
		probe = f.AppendKey(probe[:0], f.Series(int64(i)))
		return bytes.Compare(key, probe)
	})
	return int64(i), found
}
