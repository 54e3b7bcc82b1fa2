package placer

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

func TestARebuildAsksEveryNodeForRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(2)
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		root := placers["root-0"]
		if _, err := root.Change(t.Context(), func(m *clustermap.Map) { m.Tokens = token.Set{{Hash: "a"}} }); err != nil {
			t.Fatal(err)
		}
		site.dead.Store("db1", true)
		site.dead.Store("db2", true)
		placers["storage-1-a"].Tokens.Unite(token.Set{{Hash: "a", Revoked: time.Now()}, {Hash: "b"}})
		if root.NewTokenReader().Read(t.Context()) == nil {
			t.Error("the tokens are read from a single placer")
		}
		_, err := root.Rebuild(t.Context(), "", func() ([]Request, error) { return nil, nil })
		if m, _ := placers["storage-0-a"].Accepted(); err != nil || m.Tokens.Active().Digest() != (token.Set{{Hash: "b"}}).Digest() {
			t.Errorf("the map has %v: %v", m.Tokens, err)
		}
	})
}

func TestARevocationWaitsForTheChangesOfItsToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(2)
		_, placers := startPlacers(t, cluster)
		root, revoked := placers["root-0"], token.Set{{Hash: "a", Revoked: time.Now()}}
		for _, name := range []string{"root-0", "storage-1-a"} {
			placers[name].Tokens.Unite(revoked)
			account := placers[name].Tokens.Account("a")
			account.Changes.Add(1)
			time.AfterFunc(changesWait*3/2, func() { account.Changes.Add(-1) })
			if busy := root.AwaitChanges(t.Context(), cluster.Nodes, revoked); len(busy) != 1 || busy[name] == nil {
				t.Errorf("%s runs a change, and these are named: %v", name, busy)
			}
			if busy := root.AwaitChanges(t.Context(), cluster.Nodes, revoked); len(busy) > 0 {
				t.Errorf("the change has ended in time, and these are named: %v", busy)
			}
		}
	})
}

func TestSilentNodesDoNotHoldUpTheSharingOfTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(2)
		cluster.Tier(1)[0].Memory = topology.MinMemory
		site, placers := startPlacers(t, cluster)
		root, nodes := placers["root-0"], slices.Clone(cluster.Nodes)
		site.dead.Store("off", true)
		for i := range 220 {
			nodes = append(nodes, &topology.Node{Name: fmt.Sprint("spare-", i), Address: fmt.Sprint("off:", 9400+i)})
		}
		root.Tokens.Unite(token.Set{{Hash: "a"}})
		began := time.Now()
		if failures := root.ShareTokens(t.Context(), nodes); len(failures) != 220 || time.Since(began) > 5*shareTimeout {
			t.Errorf("%d nodes have failed after %v", len(failures), time.Since(began))
		}
		if known, _ := placers["storage-1-a"].Tokens.Known(); len(known) != 1 {
			t.Errorf("a node that answers has the tokens %v", known)
		}
	})
}
