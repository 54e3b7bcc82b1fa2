package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

func TestNothingIsReleasedWhileAReplicaHasYetToApplyAnAttachment(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		_, follower, _ := s.leader()
		s.machines[follower].hang()
		s.saveWithRetries(x.with(1))
		_, err := s.attachDay(s.publish(map[point]float64{{"meter", daysAgo(1)}: 1}).Days[0])
		s.must(err)
		s.awaitArchivedDays(0)
		if lists, err := s.held(); err == nil {
			s.t.Errorf("the cluster claims to read only %v", lists)
		}
		s.machines[follower].resume()
		time.Sleep(time.Minute)
		if lists, err := s.held(); err != nil || len(lists) != s.archivedDays() {
			s.t.Errorf("the cluster reads %v, %v", lists, err)
		}
	})
}

func TestAnOverriddenStoreHoldsTheFilesThatAreLeft(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		_, _, values := s.saveOldAndNew()
		first := s.publish(values).Days[0].List
		s.awaitArchivedDays(3)
		_, err := vfs.Clone(s.backup(A), s.machines[A].disk, "/data/"+datadir.StoreDir, "/data/"+datadir.OverriddenDir+"/store.2")
		s.must(err)
		second := s.publish(values).Days[0].List
		s.awaitArchivedDays(3)
		if lists, err := s.held(); err != nil || !slices.Equal(lists, []string{first, second}) {
			s.t.Errorf("the cluster reads %v, %v", lists, err)
		}
		s.removeFirstRun()
		if lists, err := s.held(); err != nil || !slices.Equal(lists, []string{second}) {
			s.t.Errorf("after a removal, the cluster reads %v, %v", lists, err)
		}
	})
}

func TestOneSilentReplicaLeavesOpenWhereTheArchiveIs(t *testing.T) {
	inShard(t, options{bucket: new(bucket)}, func(s *shard) {
		marks := func() int { return len(archive.Marks(s.t.Context(), s.topology, s.process(s.topology.Tier(1)[0]))) }
		ofAll := marks()
		if s.crash(C); ofAll != 3 || marks() != 0 {
			s.t.Errorf("three replicas give %d marks, and two %d", ofAll, marks())
		}
	})
}
