package write

import (
	"slices"

	"kestrelgrid.example/sluice/internal/replica/wire"
	"kestrelgrid.example/sluice/internal/store/batch"
)

// A shard's share of a write is split at these limits. They bound what a small
// write waits behind, and the conflicts of one acknowledgement.
const (
	partBytes   = 512 << 10
	partSamples = 16 << 10
)

// A part is what one call carries to the replicas of one shard.
type part struct {
	shard   int
	entries []Series // each with another key
	samples int
	bytes   int // bounds the encoded size
}

// runBytes bounds the encoded size of a run of samples within one chunk border.
func runBytes(key []byte, samples int) int { return len(key) + 8 + 20*samples }

// split deals the plan's samples to parts.
func (p *plan) split(shards int) []*part {
	var parts []*part
	open := make(map[int]*part, min(shards, len(p.entries)))
	for _, e := range p.entries {
		shard := e.Key.Shard(shards)
		to := open[shard]
		for from, end := 0, 0; end < e.Len(); {
			run, _ := e.Slice(end, e.Len()).Cut()
			size := runBytes(e.Key, run.Len())
			if to == nil || to.bytes+size > partBytes || to.samples+run.Len() > partSamples {
				to = &part{shard: shard}
				open[shard], parts, from = to, append(parts, to), end
			}
			if from == end {
				to.entries = append(to.entries, Series{Key: e.Key})
			}
			end += run.Len()
			to.entries[len(to.entries)-1].Samples = e.Slice(from, end)
			to.samples += run.Len()
			to.bytes += size
		}
	}
	return parts
}

// holds reports whether each conflict names a sample of the part.
func (p *part) holds(conflicts []wire.Conflict) bool {
	return !slices.ContainsFunc(conflicts, func(c wire.Conflict) bool {
		return c.Series >= len(p.entries) || !voteAt(p.entries[c.Series].Samples, c.Time).Held
	})
}

type encoder struct {
	batch.Encoder
	scratch []byte
}

// encode returns header followed by a batch. The result has no spare capacity,
// since it may wait in the backlog.
func (c *Coordinator) encode(header []byte, entries []Series) []byte {
	e, ok := c.encoders.Get().(*encoder)
	if !ok {
		e = new(encoder)
	}
	defer c.encoders.Put(e)
	e.scratch = append(e.scratch[:0], header...)
	for _, s := range entries {
		e.scratch = e.Append(e.scratch, s.Key, s.Samples)
	}
	return slices.Clone(e.scratch)
}
