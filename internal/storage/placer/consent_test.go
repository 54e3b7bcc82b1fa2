package placer

import (
	"testing"
	"testing/synctest"
	"time"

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
