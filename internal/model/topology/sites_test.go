package topology

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// inThreeSites returns two shards, three roots and three spares, on two machines in each of the sites x, y and z.
func inThreeSites() *Topology {
	t := New(Shape{Shards: 2, Spares: 3, Tiers: []int{3}})
	t.Sites = Sites{"x", "y", "z"}
	for i, n := range t.Nodes {
		n.Rack, n.Memory = t.Sites[i%3], MinMemory
		n.Address = fmt.Sprintf("%s%d:%d", n.Rack, i/3%2, 9400+i)
		if n.Role == Storage {
			n.DataDir = "/data/" + n.Name
		}
	}
	return t
}

func TestSitesAreValidated(t *testing.T) {
	move := func(name, address, rack string) func(*Topology) {
		return func(t *Topology) { t.Node(name).Address, t.Node(name).Rack = address, rack }
	}
	for name, c := range map[string]struct {
		edit    func(*Topology)
		refusal string
	}{
		"the plan":                         {func(*Topology) {}, ""},
		"one node names a machine's rack":  {move("storage-0-a", "x1:1", ""), ""},
		"a root has its machine's rack":    {move("root-0", "x1:1", ""), ""},
		"a spare is in no site":            {move("spare-0", "elsewhere:1", "4"), ""},
		"two sites":                        {func(t *Topology) { t.Sites = t.Sites[:2] }, `has 2 names, but needs 3`},
		"a site twice":                     {func(t *Topology) { t.Sites[2] = "x" }, `names "x" twice`},
		"a space after a comma":            {func(t *Topology) { t.Sites[1] = " y" }, `has the name " y"`},
		"a site that is no rack":           {func(t *Topology) { t.Sites[1] = "w" }, `storage-0-b: "rack" is "y", but`},
		"no racks":                         {func(t *Topology) { t.NoRacks = true }, `cannot go with "no_racks"`},
		"a site without a root":            {move("root-2", "x0:1", "x"), `site "z" has no root`},
		"a replica without a rack":         {move("storage-1-c", "elsewhere:1", ""), `storage-1-c: "rack" is ""`},
		"two replicas in a site":           {move("storage-1-c", "x1:1", "x"), `storage-1-a and storage-1-c are both in site "x"`},
		"a node has moved with its rack":   {move("spare-0", "y0:1", "x"), `the nodes on y0 name the racks "y" and "x"`},
		"without sites, racks may be used": {func(t *Topology) { t.Sites = nil; move("storage-1-c", "x1:1", "z")(t) }, ""},
	} {
		cluster := inThreeSites()
		c.edit(cluster)
		if err := cluster.Validate(); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s: got %v, want %q", name, err, c.refusal)
		}
	}
}

func TestAFileKeepsItsSitesAndEveryNodeKnowsItsOwn(t *testing.T) {
	planned := inThreeSites()
	planned.Node("root-1").Rack = ""
	text, err := planned.Format()
	if err != nil {
		t.Fatal(err)
	}
	read, err := Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	if site := read.Sites.Of(read.Node("root-1")); !slices.Equal(read.Sites, planned.Sites) || site != "y" {
		t.Errorf("the sites are %q, and root-1 is in %q", read.Sites, site)
	}
	if planned.Sites = nil; read.Fingerprint() != planned.Fingerprint() {
		t.Error("nodes with and without sites would refuse each other during a rolling restart")
	}
}

func TestAShardThatHasDriftedIsMisplaced(t *testing.T) {
	file := inThreeSites()
	drifted := file.With(Layout{Seats: map[int][Replicas]string{
		0: {"spare-0", "storage-0-b", "storage-0-c"},
		1: {"spare-1", "storage-1-b", "storage-1-c"},
	}})
	if before, after := file.Misplaced(), drifted.Misplaced(); before != nil || !slices.Equal(after, []int{1}) {
		t.Errorf("the misplaced shards are %v, and then %v", before, after)
	}
}
