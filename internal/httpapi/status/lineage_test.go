package status

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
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
