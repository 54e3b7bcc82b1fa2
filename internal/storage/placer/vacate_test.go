package placer

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

func TestARootKeepsNoMapOnAMachineThatGoes(t *testing.T) {
	for name, vacate := range map[string]func(*site, *clustermap.Map){
		"it is drained and off": func(s *site, m *clustermap.Map) { m.Drained = []string{"spare-0"}; s.dead.Store("db3", true) },
		"it is being removed":   func(_ *site, m *clustermap.Map) { m.Drained = []string{"root-0"} },
		"its machine is removed": func(_ *site, m *clustermap.Map) {
			m.Relayout(func(l *topology.Layout) { l.Removed = []string{"spare-0"} })
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, first := startWithARootAsFourth(t)
				if _, err := first.Change(t.Context(), func(m *clustermap.Map) { vacate(site, m) }); err != nil {
					t.Fatal(err)
				}
				time.Sleep(moveAfter / 2)
				if v, _ := first.member.Accepted(); !slices.Equal(v.Everyone(), first.proposer.Founders) {
					t.Errorf("the placers are %v", v.Everyone())
				}
			})
		})
	}
}

func startWithARootAsFourth(t *testing.T) (_ *site, first *Placer) {
	t.Helper()
	site, placers := startPlacers(t, withRootAndSpareOnAFourth())
	site.refusing.Store("spare-0", true)
	time.Sleep(2 * moveAfter) // the spare may have been chosen first
	first = placers["storage-0-a"]
	if v, _ := first.member.Accepted(); !slices.Contains(v.Members, "root-0") {
		t.Fatalf("at first the placers are %v", v.Members)
	}
	return site, first
}

func TestARunningRootLetsTheMapOutlastTwoFaultsInTurn(t *testing.T) {
	for name, before := range map[string]func(*site, *clustermap.Map){
		"its machine is drained": func(_ *site, m *clustermap.Map) { m.Drained = []string{"spare-0"} },
		"it was away":            func(s *site, _ *clustermap.Map) { s.refusing.Store("root-0", true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				site, first := startWithARootAsFourth(t)
				if _, err := first.Change(t.Context(), func(m *clustermap.Map) { before(site, m) }); err != nil {
					t.Fatal(err)
				}
				time.Sleep(2 * moveAfter)
				site.refusing.Store("storage-0-c", true)
				time.Sleep(2 * moveAfter)
				site.refusing.Delete("root-0")
				time.Sleep(2 * moveAfter)
				site.refusing.Store("storage-0-b", true)
				site.refusing.Delete("storage-0-c")
				if _, err := first.Change(t.Context(), nil); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestARootIsDismissedThoughNoPlacerSeesToIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, first := startWithARootAsFourth(t)
		time.Sleep(tendEvery / 2) // from here on no time passes, so no placer tends
		if _, err := first.Change(t.Context(), func(m *clustermap.Map) { m.Drained = []string{"root-0"} }); err != nil {
			t.Fatal(err)
		}
		before, _ := first.Look(t.Context())
		left := first.DismissRoots(t.Context(), before)
		after, err := first.Look(t.Context())
		if err != nil || len(before.Placers) != 4 || len(left) > 0 || len(after.Former) > 0 || !slices.Equal(after.Placers, first.proposer.Founders) {
			t.Errorf("%v have become %v and %v, and %v are awaited: %v", before.Placers, after.Placers, after.Former, left, err)
		}
	})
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
