package e2e

import (
	"net"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// AddRoot adds a root like root-0 as the manual says. The nodes that run have not heard of it.
func (c *Cluster) AddRoot(name string) {
	c.t.Helper()
	edited, err := topology.Load(c.TopologyFile())
	c.check(err)
	free, err := net.Listen("tcp", "127.0.0.1:0")
	c.check(err)
	added := *edited.Node("root-0")
	added.Name, added.Address = name, free.Addr().String()
	c.check(free.Close())
	edited.Nodes = append(edited.Nodes, &added)
	c.check(edited.Save(c.TopologyFile()))
	c.Start(name)
	c.AwaitReady(name)
}
