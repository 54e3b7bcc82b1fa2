package replica

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// has reports whether a replica's data folder has a file or folder.
func (s *shard) has(replica int, name string) bool {
	_, err := s.machines[replica].disk.Stat("/data/" + name)
	return err == nil
}

func TestAReplacedMachineThatBootsIsRefused(t *testing.T) {
	long.Only(t)
	for seed := range uint64(6) {
		inShard(t, options{seed: seed}, func(s *shard) {
			moved, partner, other := int(seed%3), int(seed+1)%3, int(seed+2)%3
			written := s.fill("before", 3)
			oldDisk := s.backup(moved)
			s.wipe(moved)
			s.start(moved)
			s.awaitReady(moved)
			s.await("in one term", func() bool { return s.status(other).Term == s.status(moved).Term })
			term := s.status(other).Term

			old := s.startTwin(moved, oldDisk)
			time.Sleep(5 * time.Second)
			if status := old.replica.Status(); status.Ready || !strings.Contains(status.Waiting, "another process") {
				s.t.Errorf("the old machine says %+v", status)
			}
			if now := s.status(other).Term; now != term {
				s.t.Errorf("the old machine has moved the shard from term %d to %d", term, now)
			}

			for _, side := range []*machine{old, s.machines[partner]} {
				s.cut(side.node, s.machines[moved].node)
				s.cut(side.node, s.machines[other].node)
			}
			s.cut(s.topology.Tier(1)[0], s.machines[partner].node)
			time.Sleep(time.Minute)
			maps.Copy(written, s.fill("during", 20))
			s.healAll()
			s.expect(written, A, B, C)
			for i := range raft.Size {
				if s.has(i, datadir.OverriddenDir) {
					s.t.Errorf("%s has set its disk aside", letter(i))
				}
			}
		})
	}
}

// healAll lifts every rule that loses messages.
func (f *fabric) healAll() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rules = nil
}

// All disks go back to copies that the shard cannot tell from current ones, and save other entries than one had.
// The writers, which would know, cannot be asked. Both histories may have had as many starts and elections,
// and either may be the longer.
func TestAContradictionHaltsTheShardAndDiscardsNothing(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for seed := range uint64(8) {
		restarts, later := seed&1 > 0, []int{1, 20}[seed>>1&1]
		inShard(t, options{seed: seed, limits: []limits{{}, tinyLimits}[seed>>2]}, func(s *shard) {
			s.forgetLastSaved()
			s.save(x.with(1))
			time.Sleep(time.Minute)
			var copies [raft.Size]*vfs.MemFS
			for i := range copies {
				copies[i] = s.backup(i)
			}
			if restarts {
				s.crash(A, B, C)
				s.start(A, B, C)
				s.awaitReady(A, B, C)
			}
			s.fill("first", 5)
			s.flush(A, B, C)
			first := s.backup(C)
			for i, disk := range copies {
				s.restore(i, disk)
			}
			s.start(A, B, C)
			s.awaitReady(A, B, C)
			s.crash(C)
			written := s.fill("second", later)
			s.awaitFence(C)
			s.flush(A, B)

			s.restore(C, first)
			files := s.files(C, "store/*")
			s.start(C)
			time.Sleep(10 * time.Minute)
			for i := range raft.Size {
				status := s.status(i)
				if status.Ready || !strings.Contains(status.Waiting, "halted") || s.read(i, 0) != nil || s.has(i, datadir.OverriddenDir) {
					s.t.Errorf("%s says %+v", letter(i), status)
				}
			}
			if now := s.files(C, "store/*"); !slices.Equal(now, files) {
				s.t.Errorf("of %v, the store has %v", files, now)
			}

			// The runbook's way out, one replica after another.
			s.wipe(C)
			for _, i := range []int{C, A, B} {
				s.crash(i)
				s.start(i)
				time.Sleep(noticeTime)
			}
			s.save(y.with(2))
			written[x], written[y] = 1, 2
			s.expect(written, A, B, C)
		})
	}
}

func TestAStreamNamesIncarnationsBeforeVersion5(t *testing.T) {
	inShard(t, options{knows: raft.NamesNodes - 1}, func(s *shard) {
		s.save(x.with(1))
		a, err := s.standingFor(A, nil)
		s.must(err)
		if a.HasVoters() || a.Incarnations[A] != s.raftStatus(A).Incarnation || a.Incarnations[B] != s.raftStatus(B).Incarnation {
			s.t.Errorf("A says %+v", a)
		}
	})
}
