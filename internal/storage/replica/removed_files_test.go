package replica

import (
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestARemovedSeatNoteIsWrittenAgain(t *testing.T) {
	long.Only(t)
	inCluster(t, func(c *cluster) {
		c.replace(C)
		c.must(c.machines[G].disk.Remove("/data/seat"))
		if c.pass(time.Minute); !c.has(G, "seat") {
			c.t.Fatal("the note is still gone")
		}
		c.stop(G)
		c.start(G)
		c.awaitReady(G)
	})
}

func TestRemovedLeapsAreWrittenAgain(t *testing.T) {
	inStory(t, options{limits: tinyLimits}, func(s *story) {
		s.restartAll(manyRestarts)
		s.must(s.machines[A].disk.Remove("/data/log/leaps"))
		if time.Sleep(time.Minute); !s.has(A, "log/leaps") {
			s.t.Error("the file is still gone")
		}
	})
}

func TestFilesThatGoBadUnderRunningReplicasInTurnAreWrittenAgain(t *testing.T) {
	long.Only(t)
	remove := func(pattern string) func(*shard, int) {
		return func(s *shard, i int) {
			fs, file := s.machines[i].disk, s.files(i, pattern)[0]
			s.must(errors.Join(fs.Remove(file), disk.SyncDir(fs, fs.PathDir(file))))
		}
	}
	for name, spoil := range map[string]func(*shard, int){
		"a segment is removed":       remove("store/*.samples"),
		"the log is removed":         remove("log/*.log"),
		"the log's state is removed": remove("log/state"),
		"the map is damaged": func(s *shard, i int) {
			s.damage(i, "/data/map/0", 50, 1)
			s.damage(i, "/data/map/1", 50, 1)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inShard(t, options{hasThreeMachines: true}, func(s *shard) {
				saved := s.saveDays(3)
				s.flush(A, B, C)
				s.save(point{"y", daysAgo(0)}.with(1))
				saved[point{"y", daysAgo(0)}] = 1
				for i := range raft.Size {
					spoil(s, i)
					time.Sleep(90 * time.Second)
					s.awaitReady(A, B, C)
				}
				for i := range raft.Size {
					s.end(i, 100)
				}
				s.restartRoots()
				s.start(A, B, C)
				s.expect(saved, A, B, C)
			})
		})
	}
}
