package topology_test

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// Site c has no leaf and no mid, and site b no mid.
func ExampleTopology_TreeIn() {
	file := topology.New(topology.Shape{Shards: 1, Tiers: []int{2, 1, 3}})
	for name, site := range map[string]string{"root-0": "a", "root-1": "b", "root-2": "c", "mid-0": "a", "leaf-0": "a", "leaf-1": "b"} {
		file.Node(name).Rack, file.Node(name).Address = site, name+":1"
	}
	t := file.With(topology.Layout{Sites: topology.Sites{"a", "b", "c"}})
	for _, site := range t.Sites {
		tree := t.TreeIn(site)
		fmt.Println(tree.Tier(3)[0].Name, tree.Tier(2)[0].Name, tree.Tier(1)[0].Name)
	}
	// Output:
	// root-0 mid-0 leaf-0
	// root-1 root-1 leaf-1
	// root-2 root-2 root-2
}
