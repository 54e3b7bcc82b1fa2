package heal

import "kestrelgrid.example/sluice/internal/model/topology"

// newFleetInSites returns a fleet whose racks 0, 1 and 2 are sites.
func newFleetInSites(shards, spares int) *fleet {
	f := newFleet(shards, spares)
	f.Map.IsOpen, f.file.Sites = true, topology.Sites{"0", "1", "2"}
	nodes := f.file.Nodes
	for _, site := range f.file.Sites[1:] {
		root := *f.file.Node("root-0")
		root.Name, root.Address, root.Rack = "root-"+site, "root-"+site+":9400", site
		nodes = append(nodes, &root)
	}
	file, err := f.file.WithNodes(nodes)
	if err != nil {
		panic(err)
	}
	f.file, f.Topology = file, file
	return f
}
