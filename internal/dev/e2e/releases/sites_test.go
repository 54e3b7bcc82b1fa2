package releases_test

import (
	"os"
	"strings"
	"testing"
)

// All three sites lose their power at once.
func TestRecordSites(t *testing.T) {
	r := recording(t, seventh)
	c := upSmall(t, "3", "--sites", "a,b,c", "--notaries")
	c.Save(batch(0))
	c.Save(batch(1))
	crash(c)
	r.pack(t, "sites", c)
}

// Only the notaries' files can tell the two sites that they have forgotten nothing.
func TestTwoRecordedSitesGoOnWithoutTheFirst(t *testing.T) {
	forEach(t, seventh, func(t *testing.T, r release) {
		c := r.unpack(t, "sites")
		c.Up() // which single nodes need, before they can be started
		c.Down()
		topology := read(t, c.TopologyFile())
		for _, node := range c.State().WithRole("storage") {
			c.Wipe(node.Name)
		}
		c.DeleteServerRecords()
		r.unpackFiles(t, "sites", c.Dir)
		must(t, os.WriteFile(c.TopologyFile(), topology, 0o644))

		for _, node := range c.State().Nodes {
			if !strings.HasSuffix(node.Name, "-a") {
				c.Start(node.Name)
			}
		}
		c.AwaitReady("root-0", replicaB, replicaC)
		c.Save(batch(9))
		c.RequireHolds(allTime, batch(0).With(batch(1)).With(batch(9)))
	})
}
