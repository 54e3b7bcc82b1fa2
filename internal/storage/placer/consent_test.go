package placer

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestAShardMayUpgradeOnlyWhileEveryServerAnswersAsUpgraded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site, placers := startPlacers(t, withRootAndSpareOnAFourth())
		first := placers["storage-0-a"]
		require := func(root string, want bool) {
			t.Helper()
			time.Sleep(moveAfter)
			if reply, err := first.Do(t.Context(), Request{Upgrades: true}); err != nil || reply.MayUpgrade != want {
				t.Errorf("beside a root that %s, the shard may upgrade: %t, %v", root, reply.MayUpgrade, err)
			}
		}
		require("is upgraded", true)
		site.refusing.Store("root-0", true)
		require("is stopped", false)
		site.old.Store("root-0", true)
		require("has gone back", false)
		site.cutOff([]string{"root-0"})
		require("is frozen", false)
		_, err := first.Change(t.Context(), func(m *Map) { m.Relayout(func(l *topology.Layout) { l.Removed = []string{"spare-0"} }) })
		if err != nil {
			t.Fatal(err)
		}
		require("is silent on a removed machine", true)
		site.cutOff(nil)
		require("is old on a removed machine", false)
	})
}

// mayUpgradeBesideAnUnlistedRoot asks for consent while an old root, which no other file lists, has a link to one node.
func mayUpgradeBesideAnUnlistedRoot(t *testing.T, linkedTo string) (may bool) {
	synctest.Test(t, func(t *testing.T) {
		site, placers := startPlacers(t, onThreeMachines(1))
		root := &topology.Node{Name: "unlisted", Role: topology.Root, Address: "unlisted:9400"}
		site.old.Store(root.Name, true)
		placers[linkedTo].cfg.LinkedRoots = func() []*topology.Node { return []*topology.Node{root} }
		time.Sleep(moveAfter)
		reply, err := placers[linkedTo].Do(t.Context(), Request{Upgrades: true})
		if err != nil {
			t.Fatal(err)
		}
		may = reply.MayUpgrade
	})
	return may
}

func TestAnUnlistedOldRootHoldsTheUpgradeBack(t *testing.T) {
	if mayUpgradeBesideAnUnlistedRoot(t, "storage-0-a") {
		t.Error("the shard may upgrade")
	}
}

func TestAnUnlistedOldRootNeedsNoLinkToTheFirstPlacer(t *testing.T) {
	may := mayUpgradeBesideAnUnlistedRoot(t, "storage-0-b")
	knownbug.Expect(t, "the shard may upgrade", func(t *testing.T) {
		if may {
			t.Error("the shard may upgrade")
		}
	})
}
