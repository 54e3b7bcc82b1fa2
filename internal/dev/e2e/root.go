package e2e

import "kestrelgrid.example/sluice/internal/model/topology"

// AddRoot adds a root like root-0 as the manual says. The nodes that run have not heard of it.
func (c *Cluster) AddRoot(name string) {
	c.t.Helper()
	edited, err := topology.Load(c.TopologyFile())
	c.check(err)
	added := *edited.Node("root-0")
	added.Name, added.Address = name, FreeAddress(c.t)
	edited.Nodes = append(edited.Nodes, &added)
	c.check(edited.Save(c.TopologyFile()))
	c.Start(name)
	c.AwaitReady(name)
}
