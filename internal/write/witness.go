package write

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// witness answers wire.Witness. If two disks of a shard go back in time, and the third had missed
// what they lose, only the servers that were told of those writes still know of them.
func (c *Coordinator) witness(from *topology.Node, _ struct{}) (wire.Position, error) {
	if from.Role != topology.Storage {
		return wire.Position{}, fault.New(fault.BadRequest, "%s is no replica", from.Name)
	}
	s := &c.shards[from.Shard]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.saved, nil
}
