package write

import (
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
)

// A shard's share of a write is split at these limits. They bound what a small
// write waits behind, and the conflicts of one acknowledgement.
const (
	partBytes   = 512 << 10
	partSamples = 16 << 10
)

// A part is what one call carries to the replicas of one shard.
type part struct {
	plan    *plan
	shard   int
	spans   []span // each of another entry
	samples int
	bytes   int // bounds the encoded size
}

// A span is some of an entry's samples.
type span struct{ entry, from, to int32 }

func (p *part) series(i int) Series {
	s := p.spans[i]
	e := &p.plan.entries[s.entry]
	return Series{e.Key, e.Slice(int(s.from), int(s.to))}
}

// runBytes bounds the encoded size of a run of samples within one chunk border.
func runBytes(key []byte, samples int) int { return len(key) + 8 + 20*samples }

// split deals the plan's samples to parts.
func (p *plan) split(shards int) []*part {
	var parts []*part
	open := make([]*part, shards)
	for i := range p.entries {
		e := &p.entries[i]
		for at := 0; at < e.Len(); {
			run, _ := e.Slice(at, e.Len()).Cut()
			to, size := open[e.shard], runBytes(e.Key, run.Len())
			if to == nil || to.bytes+size > partBytes || to.samples+run.Len() > partSamples {
				to = &part{plan: p, shard: e.shard}
				open[e.shard], parts = to, append(parts, to)
			}
			if at == 0 || len(to.spans) == 0 {
				to.spans = append(to.spans, span{entry: int32(i), from: int32(at)})
			}
			at += run.Len()
			to.spans[len(to.spans)-1].to = int32(at)
			to.samples += run.Len()
			to.bytes += size
		}
	}
	return parts
}

// holds reports whether each conflict names a sample of the part.
func (p *part) holds(conflicts []wire.Conflict) bool {
	return !slices.ContainsFunc(conflicts, func(c wire.Conflict) bool {
		return c.Series >= len(p.spans) || !voteAt(p.series(c.Series).Samples, c.Time).Held
	})
}

type encoder struct {
	batch.Encoder
	scratch []byte
}

// encode returns header followed by a batch of count series. The result has no spare capacity,
// since it may wait in the backlog.
func (c *Coordinator) encode(header []byte, count int, series func(int) Series) []byte {
	e, ok := c.encoders.Get().(*encoder)
	if !ok {
		e = new(encoder)
	}
	defer c.encoders.Put(e)
	e.scratch = append(e.scratch[:0], header...)
	for i := range count {
		s := series(i)
		e.scratch = e.Append(e.scratch, s.Key, s.Samples)
	}
	return slices.Clone(e.scratch)
}
