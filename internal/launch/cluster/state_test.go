package cluster

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAMachineNamesItsOwnRoot(t *testing.T) {
	state := State{URL: "https://n1:9400", Nodes: []Node{{Role: topology.Storage, URL: "https://w4:9401"}}}
	if got := state.OwnRoot(); got != state.URL {
		t.Errorf("a machine without a root names %s", got)
	}
	state.Nodes = append(state.Nodes, Node{Role: topology.Root, URL: "https://w4:9400"})
	if got := state.OwnRoot(); got != "https://w4:9400" {
		t.Errorf("a machine with a root names %s", got)
	}
}
