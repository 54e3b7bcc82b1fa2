package topology

import (
	"fmt"
	"strings"
	"testing"
)

// withWorkers has a root on "front", a leaf and two workers on "a", and a leaf on "b".
func withWorkers(t *testing.T) *Topology {
	planned := New(Shape{Shards: 1, Tiers: []int{2, 1}, Workers: 2})
	hosts := map[string]string{"root-0": "front", "leaf-1": "b"}
	for i, n := range planned.Nodes {
		host := "a"
		if hosts[n.Name] != "" {
			host = hosts[n.Name]
		}
		if n.Address, n.Memory = fmt.Sprint(host, ":", 1+i), MinMemory; n.Role == Storage {
			n.DataDir = "/" + n.Name
		}
	}
	text, err := planned.Format()
	if err == nil {
		planned, err = Parse(text)
	}
	if err != nil {
		t.Fatal(err)
	}
	return planned
}

func TestWorkersStandOutsideTheTree(t *testing.T) {
	topo := withWorkers(t)
	if len(topo.Workers()) != 2 || topo.Height() != 2 || len(topo.Tier(1)) != 2 {
		t.Errorf("the workers are %v, and the leaves %v", topo.Workers(), topo.Tier(1))
	}
	for name, want := range map[string]bool{"root-0": true, "leaf-0": true, "leaf-1": false, "worker-0": false} {
		if topo.IsStandby(topo.Node(name)) != want {
			t.Errorf("whether %s is a standby should be %t", name, want)
		}
	}
	topo.Node("worker-1").Tier = 2
	if err := topo.Validate(); err == nil || !strings.Contains(err.Error(), "must be 1 for a worker") {
		t.Errorf("a worker in tier 2 got %v", err)
	}
}

func TestAWorkerTakesTasksFromItsStartToItsRemoval(t *testing.T) {
	topo := withWorkers(t)
	added, err := topo.NextNodes(Counts{Workers: 1}, nil)
	if err != nil || len(added) != 1 || added[0].Name != "worker-2" {
		t.Fatalf("got %v, %v", added, err)
	}
	var l Layout
	l.Add(added[0])
	if got := topo.With(l).Workers(); len(got) != 2 {
		t.Errorf("before the new worker has started, the workers are %v", got)
	}
	l.Pending, l.Removed = nil, []string{"worker-0", "worker-1"}
	if got := topo.With(l).Workers(); len(got) != 1 || !got[0].Is(added[0]) {
		t.Errorf("in the end the workers are %v", got)
	}
}
