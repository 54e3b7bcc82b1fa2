package write

import (
	"cmp"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A queue serves one residue of the hashes, and its calls state that residue. A shard that has been split refuses such calls.
// Once the server has heard of the split, it divides each span of the old queue among the queues of the two halves.

// isSplit reports whether the queue's series lie on several of a table's shards.
func (q *queue) isSplit(now *table) bool { return now.shards[q.shard.number] != q.shardQueues }

// divide passes the call's spans on. It keeps a span if there is no memory for its keys yet, and reports whether all are gone.
func (c *call) divide(now *table) (isDone bool, _ error) {
	if c.pinned && c.queue.hasItems() { // a split counts as an edit, and hides any that came before it
		return false, c.overtaken()
	}
	// Nearly every request that is under way has a span here, and has to be read again.
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for _, s := range slices.Clone(c.spans) {
		readers.Go(func() error {
			parts, err := c.queue.partsOf(s.span, now.topology.Placement())
			if err == nil {
				c.handOver(s.span, parts, now)
			}
			return err
		})
	}
	return readers.Wait() == nil, nil
}

func (q *queue) hasItems() bool { return q.kind == wire.Samples || q.kind == wire.Replace }

// handOver puts the parts of a span in their shards' queues, in its place.
func (c *call) handOver(whole span, parts map[int]span, now *table) {
	c.shard.mu.Lock()
	c.spans = slices.DeleteFunc(c.spans, func(s sentSpan) bool { return s.span == whole })
	c.shard.mu.Unlock()
	for range len(parts) - 1 {
		whole.request.unsaved.Add(1)
	}
	for shard, part := range parts {
		now.queue(c.queue.kind, shard).resend(part)
	}
}

// partsOf returns what each shard of a later placement gets of one of the queue's spans. A request that is over has no parts.
func (q *queue) partsOf(whole span, now series.Placement) (map[int]span, error) {
	parts, items := make(map[int]span), whole.request.items.Load()
	if items == nil {
		return parts, nil
	}
	if !q.hasItems() || whole.size() == 0 { // the latter is a probe
		for _, shard := range now.ShardsOf(q.residue) {
			parts[shard] = whole
		}
		return parts, nil
	}
	shardOf := make(map[series.ID]int)
	isOpen, err := whole.request.visitKeys(func(key series.Key) {
		if hash := now.Hash(key); q.residue.Holds(hash) {
			shardOf[q.server.hasher.ID(key)] = now.ShardOfHash(hash)
		}
	})
	if err != nil || !isOpen {
		return parts, err
	}
	at := whole.from
	for _, item := range sortByShard(items.Bytes[whole.from:whole.to], shardOf) {
		part := cmp.Or(parts[item.shard], span{request: whole.request, from: at})
		at += uint32(copy(items.Bytes[at:], item.bytes))
		part.to = at
		parts[item.shard] = part
	}
	return parts, nil
}

type placedItem struct {
	shard int
	bytes []byte
}

// sortByShard returns copies of the items. Those of one series keep their order, in which the first value for a time wins.
func sortByShard(items []byte, shardOf map[series.ID]int) (placed []placedItem) {
	for items = slices.Clone(items); len(items) > 0; {
		item, rest, _ := batch.Cut(items) // the splitter has made them
		placed, items = append(placed, placedItem{shardOf[item.ID], items[:len(items)-len(rest)]}), rest
	}
	slices.SortStableFunc(placed, func(a, b placedItem) int { return cmp.Compare(a.shard, b.shard) })
	return placed
}
