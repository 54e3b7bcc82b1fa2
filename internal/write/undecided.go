package write

import (
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Undecided returns the shards that may yet save a call which a server has given up. Such a call may wait in a leader's log,
// or in that server's socket. So that server sends an empty write after it.
func (c *Coordinator) Undecided(ctx context.Context, server *topology.Node) ([]int, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	if server.Name == c.cfg.Name { // all shards, for the logged calls of servers that have stopped
		t := c.currentTable()
		shards, _ := t.saveOnEach(ctx, t.topology.AllShards(), wire.Samples, nil)
		return shards, nil
	}
	return wire.CallJSON[[]int](ctx, c.cfg.Network, server, wire.Undecided, struct{}{})
}

// answerUndecided answers wire.Undecided.
func (c *Coordinator) answerUndecided(*topology.Node, struct{}) ([]int, error) {
	if len(c.table.Load().shards) == 0 { // it has never written
		return nil, nil
	}
	t := c.currentTable()
	called := slices.DeleteFunc(slices.Clone(t.topology.AllShards()), func(shard int) bool { return !t.shards[shard].shard.isContacted.Load() })
	shards, _ := t.saveOnEach(c.ctx, called, wire.Samples, nil)
	return shards, nil
}
