package releases_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func grown() e2e.Samples { return batch(0).With(batch(1)).With(batch(2)) }

// One shard is split in two, and a spare then takes the place of a first node. So only the map and the nodes' own
// notes say who holds what, and the topology file does not.
func TestRecordGrownDisks(t *testing.T) {
	r := recording(t, fifth)
	c := upSmall(t, "1", "--spares", "4")
	c.Save(batch(0))
	c.Sluice("grow", "--shards", "2").Succeeded()
	c.Save(batch(1))
	c.Sluice("drain", replicaA).Succeeded()
	c.Save(batch(2))
	c.RequireHolds(allTime, grown())
	crash(c)
	r.pack(t, "grown", c)
}

func TestGrownAndDrainedDisksOpenWhole(t *testing.T) {
	forEach(t, fifth, func(t *testing.T, r release) {
		c := r.unpack(t, "grown")
		c.Up()
		c.RequireHolds(allTime, grown())
		c.Save(batch(9))
		c.Sluice("drain", replicaA, "--undo").Succeeded()
		c.Sluice("drain", replicaB).Succeeded()
		c.Kill(replicaC) // so that shard 0 is read from the spare, and from the node that has just come back
		c.RequireHolds(allTime, grown().With(batch(9)))
	})
}
