package write

import (
	"context"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A shard cannot begin a series without its key, and asks for the keys that it lacks. So a server learns there which
// series are new, at no cost to any other write, and holds a sender to its limit by taking those items back.

// overLimit holds the series that each span's sender may not begin.
type overLimit map[*sentSpan]map[series.ID]bool

// allowNew reports whether a span's sender may begin a series, and otherwise adds that to refused.
func (c *call) allowNew(s *sentSpan, id series.ID, refused overLimit) bool {
	quota := s.request.quota
	if quota == nil {
		return true
	}
	if refused[s][id] {
		return false
	}
	if charge := c.shard.charges.take(quota, id); charge != nil {
		c.newSeries = append(c.newSeries, charge)
		return true
	}
	if refused[s] == nil {
		refused[s] = map[series.ID]bool{}
	}
	refused[s][id] = true
	return false
}

// confirmTerm reports whether a route's leader can still commit in its term, by an empty write. One that was paused
// may not know that it has a successor, and would call the series new that have begun there.
func (c *call) confirmTerm(ctx context.Context, to route, header wire.WriteRequest) bool {
	header.Kind, header.Comparison, header.Linger = wire.Samples, wire.InMemory, 0
	reply, err := c.send(ctx, to, header.Append(nil))
	return err == nil && reply.Outcome == wire.Saved && termOf(reply) == to.term
}

// refuseNew refuses the items of some series, and moves the others to the span's end.
func (s *span) refuseNew(refused map[series.ID]bool) {
	buffer := s.request.items.Load()
	if buffer == nil {
		return
	}
	var decoder batch.Decoder
	items, kept, reason := buffer.Bytes[s.from:s.to], 0, s.request.quota.Refusal()
	for rest := items; len(rest) > 0; {
		item, next, _ := batch.Cut(rest) // the splitter has made them
		if refused[item.ID] {
			samples, _ := decoder.Decode(item.Run)
			s.request.refuse(item.ID, samples.Len(), func() Refusal {
				return Refusal{Time: samples.Times[0], Value: samples.Values[0], Reason: reason}
			})
		} else {
			kept += copy(items[kept:], rest[:len(rest)-len(next)])
		}
		rest = next
	}
	copy(items[len(items)-kept:], items[:kept])
	s.from = s.to - uint32(kept)
}

// settleSaved counts the new series whose keys the last attempt has carried.
func (c *call) settleSaved() {
	var saved []*charge
	unsent := c.newSeries[:0]
	for _, s := range c.newSeries {
		if c.unknown[s.id] == c.attempts {
			saved = append(saved, s)
		} else {
			unsent = append(unsent, s)
		}
	}
	c.newSeries = unsent
	c.shard.charges.settleSaved(saved)
}

// settleRest gives back the series of requests that have failed, unless an attempt without a reply may have saved them.
func (c *call) settleRest() {
	if c.pinned {
		c.shard.charges.settleUnanswered(c.newSeries)
	} else {
		c.shard.charges.settleUnsaved(c.newSeries)
	}
	c.newSeries = nil
}
