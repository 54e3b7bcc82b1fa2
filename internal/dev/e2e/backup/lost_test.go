package backup_test

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func replicasOf(shard int) (names []string) {
	for _, replica := range "abc" {
		names = append(names, fmt.Sprintf("storage-%d-%c", shard, replica))
	}
	return names
}

// requireAsks makes a backup after a loss, and requires that a restore of all backups stops, and can then give want.
func (o operator) requireAsks(want e2e.Samples) {
	o.t.Helper()
	o.run(full, o.old).DespiteLoss().Succeeded()
	restored := up(o.t)
	o.shell("sluice import --server $NEW backup/*.native", restored).Exited(1, "sluice init or an override", "--lost restore")
	restored.RequireHolds(0, nil)
	o.shell("sluice import --server $NEW --lost restore backup", restored).Succeeded()
	restored.RequireHolds(0, want)
}

// override ends the waits of the old cluster.
func (o operator) override() {
	e2e.Eventually(o.t, func() error {
		o.old.Sluice("override", "--all", "--accept-data-loss") // it is refused until the replicas have met
		if out := o.old.Sluice("status", "--check"); out.Status != 0 {
			return fmt.Errorf("the shard still waits: %s", out.Stdout)
		}
		return nil
	})
}

func TestABackupAfterInitSupersedesNothingThatWasLost(t *testing.T) {
	t.Parallel()
	for name, shards := range map[string][]int{"of all disks": {0, 1}, "of one shard": {1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o, saved := newOperator(t, "--shards", "2"), e2e.Samples{}
			for meter := range 20 {
				saved = saved.With(sample(fmt.Sprint("m", meter), today()-2*day))
			}
			o.old.Save(saved)
			o.run(full, o.old).Succeeded()
			o.old.Down()
			for _, shard := range shards {
				for _, node := range replicasOf(shard) {
					o.old.Wipe(node)
					e2e.Run(t, "init", "--topology", o.old.TopologyFile(), "--name", node).Succeeded()
				}
			}
			o.old.DeleteServerRecords()
			if o.old.Up("--wait", "0"); len(shards) == 1 { // the map is left, and knows that the shard had more
				o.override()
			}
			o.old.AwaitReady()
			since := sample("m0", today()-day)
			o.old.Save(since)
			o.requireAsks(saved.With(since))
		})
	}
}

func TestABackupAfterAnOverrideSupersedesNothingThatWasLost(t *testing.T) {
	t.Parallel()
	o, nodes := newOperator(t), replicasOf(0)
	kept, lost := sample("a", today()-day).With(sample("b", today()-day)), sample("c", today()-day)
	o.old.Save(kept)
	o.old.RequireEveryPairHolds(0, kept)
	o.old.Stop(nodes[2])
	o.old.Save(lost)
	o.run(full, o.old).Succeeded()
	lostAt := time.Now().UnixMilli()
	for _, node := range nodes[:2] {
		o.old.Kill(node)
		o.old.Wipe(node)
	}
	for _, node := range nodes {
		o.old.Start(node)
	}
	o.override()
	o.old.Down() // the disks must remember
	o.old.Up()
	for _, node := range nodes { // since any one of them may be away during the next backup
		if began := o.old.Disk(node).Lineage; began < lostAt {
			t.Errorf("the lineage of %s began at %d, before the loss at %d", node, began, lostAt)
		}
	}
	o.requireAsks(kept.With(lost))
}
