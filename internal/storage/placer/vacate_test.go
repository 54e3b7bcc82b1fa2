package placer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestARootKeepsNoMapOnAMachineThatGoes(t *testing.T) {
	for name, vacate := range map[string]func(*site, *Map){
		"its storage is drained": func(_ *site, m *Map) { m.Drained = []string{"spare-0"} },
		"it is being removed":    func(_ *site, m *Map) { m.Drained = []string{"root-0"} },
		"its machine is removed": func(_ *site, m *Map) { m.Relayout(func(l *topology.Layout) { l.Removed = []string{"spare-0"} }) },
		"it is dead":             func(s *site, _ *Map) { s.dead.Store("db3", true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := withRootAndSpareOnAFourth()
				site, placers := startPlacers(t, cluster)
				site.refusing.Store("spare-0", true)
				time.Sleep(2 * moveAfter) // the spare may have been chosen first
				first := placers["storage-0-a"]
				if v, _ := first.member.Accepted(); !slices.Contains(v.Members, "root-0") {
					t.Fatalf("at first the placers are %v", v.Members)
				}
				if _, err := first.Change(t.Context(), func(m *Map) { vacate(site, m) }); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * moveAfter)
				if v, _ := first.member.Accepted(); !slices.Equal(v.Everyone(), founders(cluster)) {
					t.Errorf("the placers are %v", v.Everyone())
				}
			})
		})
	}
}

func TestARemovedMachineIsNoFourth(t *testing.T) {
	cluster := withRootAndSpareOnAFourth()
	before, after := HasThreeMachines(cluster), HasThreeMachines(cluster.With(topology.Layout{Removed: []string{"spare-0"}}))
	if before || !after {
		t.Errorf("it has three machines before the removal: %t, and after it: %t", before, after)
	}
}

func withRootAndSpareOnAFourth() *topology.Topology {
	cluster := onOwnMachines(1, 1)
	cluster.Node("root-0").Address, cluster.Node("spare-0").Address = "db3:9400", "db3:9401"
	return cluster
}
