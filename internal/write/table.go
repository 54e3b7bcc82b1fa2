package write

import (
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A table has the queues for one count of shards. It does not change. The next one shares all but those of the shards that were split.
type table struct {
	topology *topology.Topology
	shards   []*shardQueues
}

// shardQueues are the queues for the series of one residue.
type shardQueues struct {
	shard   *shard
	residue series.Residue
	// Each kind has its own, so that an edit which must wait holds up no write.
	byKind [wire.Withdraw + 1]*queue
	// late holds the samples that the leader has deferred, and archived those of them that need the archive.
	late, archived *queue
}

func (c *Coordinator) newShardQueues(s *shard, residue series.Residue) *shardQueues {
	all := &shardQueues{shard: s, residue: residue}
	for _, kind := range []wire.Kind{wire.Samples, wire.Replace, wire.Delete, wire.Withdraw} {
		all.byKind[kind] = newQueue(c, kind, wire.InMemory, all)
	}
	all.byKind[wire.Samples].share.bytes = minCallBytes // its calls read no file
	all.late, all.archived = newQueue(c, wire.Samples, wire.ForATurn, all), newQueue(c, wire.Samples, wire.WithArchive, all)
	return all
}

// currentTable returns the table of the shards that the server knows of.
func (c *Coordinator) currentTable() *table {
	t := c.cfg.Topology.Snapshot()
	if current := c.table.Load(); len(current.shards) >= t.Shards {
		return current
	}
	c.intake.Lock()
	defer c.intake.Unlock()
	if old := c.table.Load(); len(old.shards) < t.Shards {
		c.table.Store(c.grow(old, t))
		c.fullBytes = min(maxFullBytes, int(c.cfg.Ledger.Limit(flow.Saving))/queueShare/t.Shards)
		c.pacer.shards.Store(int64(t.Shards))
	}
	return c.table.Load()
}

func (c *Coordinator) grow(old *table, t *topology.Topology) *table {
	next := &table{topology: t, shards: make([]*shardQueues, t.Shards)}
	for number := range next.shards {
		switch residue := t.Placement().Residue(number); {
		case number >= len(old.shards):
			next.shards[number] = c.newShardQueues(&shard{number: number, route: noRoute()}, residue)
		case residue != old.shards[number].residue:
			next.shards[number] = c.newShardQueues(old.shards[number].shard, residue)
		default:
			next.shards[number] = old.shards[number]
		}
	}
	return next
}

func (t *table) queue(kind wire.Kind, shard int) *queue { return t.shards[shard].byKind[kind] }
