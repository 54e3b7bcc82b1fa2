package status

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestTheLatestLineageComesInTimeDespiteFrozenNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(8, 4, 2, 1)
		for name := range c.reports {
			if strings.HasPrefix(name, "storage") {
				c.reports[name] = Report{Node: Node{State: Ready, Disk: &Disk{Lineage: 1, Log: result.Log{Entries: []result.Entry{{Term: 1, Index: 1}}}}}}
			}
		}
		c.reports["storage-0-b"].Node.Disk.Lineage = 2
		c.frozen["mid-0"], c.frozen["leaf-0"], c.frozen["storage-0-a"] = true, true, true
		start := time.Now()
		lineage := c.services["root-0"].Lineage(t.Context())
		if took := time.Since(start); lineage.Began != 2 || took > 300*time.Millisecond {
			t.Errorf("got %+v after %v on the simulated clock", lineage, took)
		}

		began := time.Now()
		c.isCut = func(_, to *topology.Node) bool {
			return to.Name == "storage-0-c" && time.Since(began) < 250*time.Millisecond
		}
		if lineage := c.services["root-0"].Lineage(t.Context()); lineage.Partial || time.Since(began) > 1200*time.Millisecond {
			t.Errorf("with a replica that is late once, it is %+v after %v", lineage, time.Since(began))
		}

		c.frozen["storage-0-c"], start = true, time.Now()
		c.services["root-0"].Lineage(t.Context())
		if took := time.Since(start); took < answerLimit {
			t.Errorf("a shard of which one replica answers was given up after %v", took)
		}
	})
}

func TestAReplicaWithoutALogDoesNotSpeakForItsShard(t *testing.T) {
	starting := Node{Shard: new(0), Disk: &Disk{}}
	readable := Node{Shard: new(0), Disk: &Disk{Log: result.Log{Entries: []result.Entry{{Term: 1, Index: 1}}}}}
	if !lineageOf(&Cluster{Shards: 1, Nodes: []Node{starting, starting, readable}}).Partial {
		t.Error("one log makes the lineage whole")
	}
	if lineageOf(&Cluster{Shards: 1, Nodes: []Node{starting, readable, readable}}).Partial {
		t.Error("two logs leave the lineage partial")
	}
}

func TestTheLineageDoesNotWaitForASilentSite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newFakeCluster(2, 2, 2, 2)
		c.frozen = map[string]bool{"root-1": true, "mid-1": true, "leaf-1": true, "storage-0-b": true, "storage-1-b": true}
		for name, s := range c.services {
			s.cfg.IsInSilentSite = func(n *topology.Node) bool { return c.frozen[n.Name] }
			c.reports[name] = Report{Node: Node{State: Ready, Disk: &Disk{Log: result.Log{Entries: []result.Entry{{Term: 1, Index: 1}}}}}}
		}
		began := time.Now()
		if lineage := c.services["root-0"].Lineage(t.Context()); lineage.Partial || time.Since(began) > 0 {
			t.Errorf("got %+v after %v", lineage, time.Since(began))
		}
	})
}
