package replica

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var diskFailures = map[string]func(*machine){
	"hangs": func(m *machine) { m.faults.hung.begin() },
	"dies":  func(m *machine) { m.intercept(func(errorfs.Op) error { return syscall.EIO }) },
	"fails under its log": func(m *machine) {
		m.intercept(func(op errorfs.Op) error {
			if strings.Contains(op.Path, "/log") {
				return syscall.EIO
			}
			return nil
		})
	},
}

// awaitHealedWithout waits until shard 0 has three ready voters, of which none is one of some machines.
func (c *cluster) awaitHealedWithout(machines ...int) {
	c.t.Helper()
	c.awaitMoves("healed", func() bool {
		holders := c.holders(0)
		return !slices.ContainsFunc(holders, func(i int) bool { return slices.Contains(machines, i) }) && c.areReady(holders)
	})
	c.expect(c.want, c.holders(0)...)
}

func TestAHungDiskIsReplacedByASpare(t *testing.T) {
	long.Only(t)
	for name, fail := range diskFailures {
		for seat := range raft.Size {
			t.Run(letter(seat)+" "+name, func(t *testing.T) {
				inCluster(t, func(c *cluster) {
					fail(c.machines[seat])
					defer c.machines[seat].resume()
					c.awaitHealedWithout(seat)
					if standing, err := c.spreader(0).Exchange(c.t.Context(), c.machines[seat].node); err != nil || standing.Holds != nil {
						c.t.Errorf("a drain would wait for it to empty its disk: %+v, %v", standing, err)
					}
				})
			})
		}
	}
}

func TestALearnerWhoseDiskFailsIsReplaced(t *testing.T) {
	long.Only(t)
	for name, fail := range diskFailures {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				c.kill(C)
				c.awaitMoves("a learner", func() bool { return c.seatOf(G).Shard == 0 })
				fail(c.machines[G])
				defer c.machines[G].resume()
				c.machines[H].isGone = false
				c.start(H)
				c.awaitHealedWithout(C, G)
			})
		})
	}
}

func TestAFullOrSlowDiskKeepsItsSeat(t *testing.T) {
	long.Only(t)
	for name, burden := range map[string]func(*machine){
		"full": func(m *machine) { m.fill(true) },
		"slow": func(m *machine) { m.faults.slowSync.Store(int64(3 * time.Second)) },
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(c *cluster) {
				burden(c.machines[C])
				defer c.machines[C].repair()
				defer c.impose(false, func(r route) bool {
					return r.method == wire.Raft && (r.to.Is(c.machines[C].node) || r.from.Is(c.machines[C].node))
				})()
				c.await("a pair", func() bool { return c.status(A).Fenced != "" })
				for range 120 {
					if c.pass(time.Second); c.seatOf(G).Shard == 0 {
						c.t.Fatal("a spare has begun to replace it")
					}
				}
			})
		})
	}
}

func TestAnIdleLeaderNoticesItsHungStoreWhileTheScrubRests(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		s.flush(A, B, C)
		s.crash(A, B, C)
		for _, m := range s.machines { // a pass of so many steps earns a day's rest
			s.must(m.folder(nil).SaveNote(datadir.ScrubNote, map[string]int{"Steps": 10000}))
		}
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		time.Sleep(20 * time.Second)
		s.flush(A, B, C)
		leader, second, _ := s.leader()
		s.machines[leader].stickStore()
		s.await("handed over", func() bool { return s.status(second).Leader != s.machines[leader].node.Name })
	})
}

func TestAStoreThatCannotWriteIsADiskFailure(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(x.with(1))
		time.Sleep(time.Second)
		for failure, counts := range map[error]bool{syscall.EIO: true, syscall.ENOSPC: false, syscall.ECONNRESET: false} {
			if s.live(B).session.Load().applier.Fail(failure); (s.live(B).DiskFailure() != nil) != counts {
				s.t.Errorf("after %v, the disk's failure is %v", failure, s.live(B).DiskFailure())
			}
		}
		s.save(x.with(1))
		s.machines[C].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/"+datadir.StoreDir) {
				return syscall.EACCES
			}
			return nil
		})
		if s.live(C).session.Load().store.Load().Flush(s.t.Context()) == nil || s.live(C).DiskFailure() == nil {
			s.t.Error("a store that cannot seal counts as sound")
		}
		s.machines[C].intercept(func(errorfs.Op) error { return nil })
		s.await("sound", func() bool { return s.live(C).DiskFailure() == nil })
	})
}
