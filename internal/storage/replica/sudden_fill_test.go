package replica

import (
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/write"
)

func TestDisksThatFillUnderFullMemtablesStillServeReadsAndDeletions(t *testing.T) {
	long.Only(t)
	for seed := range uint64(8) {
		memory, samples := []int64{64 << 10, 1 << 20}[seed&1], []int{50, 500}[seed>>1&1]
		inShard(t, options{seed: seed, memory: memory, limits: []limits{{}, tinyLimits}[seed>>2]}, func(s *shard) {
			s.fillAheadOfTheSeals(samples, 1)
			s.requireReadsAndDeletions()
		})
	}
}

func TestDisksThatFillFarAheadOfTheirStoresStillServeReadsAndDeletions(t *testing.T) {
	inShard(t, options{memory: 64 << 10}, func(s *shard) {
		s.fillAheadOfTheSeals(500, 10)
		s.requireReadsAndDeletions()
	})
}

func TestAFollowerThatCatchesUpConfirmsNoMoreThanAFullDiskLetsItApply(t *testing.T) {
	inShard(t, options{memory: 64 << 10}, func(s *shard) {
		slow := s.onlyFollower()
		filled := make(chan struct{})
		s.machines[slow].intercept(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "MANIFEST.new") {
				<-filled
				s.machines[slow].intercept(func(errorfs.Op) error { return nil })
				return syscall.EIO
			}
			return nil
		})
		// A simulated store takes no time to apply entries. This call holds them up without a seal, and then fails without effect.
		go func() { _ = s.live(slow).session.Load().store.Load().GiveUpPreparedWrites(s.t.Context()) }()
		s.fillAheadOf(slow, slow, 500, 30)
		close(filled)
		s.await("read on full disks", func() bool { return s.read(slow, 0) != nil })
	})
}

func TestAFollowerWhoseSealsHaveFailedReadsOnAFullDisk(t *testing.T) {
	knownbug.Expect(t, "cannot apply what it has confirmed", func(t *testing.T) {
		inShard(t, options{memory: 64 << 10}, func(s *shard) {
			failing := s.onlyFollower()
			s.machines[failing].intercept(func(op errorfs.Op) error {
				if createsASegment(op) {
					return syscall.EIO
				}
				return nil
			})
			s.fillAheadOf(failing, failing, 500, 30)
			s.machines[failing].intercept(func(errorfs.Op) error { return nil })
			if time.Sleep(time.Minute); s.read(failing, 0) == nil {
				s.t.Error("it cannot apply what it has confirmed")
			}
		})
	})
}

// onlyFollower stops one follower, and returns the other.
func (s *shard) onlyFollower() int {
	s.save(x.with(1))
	_, follower, absent := s.leader()
	s.stop(absent)
	s.awaitFence(absent)
	return follower
}

func createsASegment(op errorfs.Op) bool {
	return op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".samples")
}

// fillAheadOfTheSeals saves x, and then writes of so many samples, until so many of those wait on both followers
// for a seal to make room in the memtables, or the shard confirms no more.
// Then another program takes all free space on the three disks.
func (s *shard) fillAheadOfTheSeals(samples int, waiting uint64) {
	s.save(x.with(1))
	_, first, second := s.leader()
	filled := make(chan struct{})
	defer close(filled)
	for _, i := range []int{first, second} {
		s.machines[i].intercept(func(op errorfs.Op) error {
			if createsASegment(op) {
				<-filled
			}
			return nil
		})
	}
	s.fillAheadOf(first, second, samples, waiting)
}

// fillAheadOf does the writing and the filling, for followers that are held up in any way.
func (s *shard) fillAheadOf(first, second, samples int, waiting uint64) {
	behind := func(i int) uint64 { return s.live(i).session.Load().view.Load().Commit.Index - s.status(i).Applied }
	random := rand.New(rand.NewPCG(1, 1))
	for at := daysAgo(2); ; {
		if synctest.Wait(); min(behind(first), behind(second)) >= waiting {
			break
		}
		filler := point{fillerName, at}.with(0)
		for at++; len(filler.Times) < samples; at++ {
			filler.Times, filler.Values = append(filler.Times, at), append(filler.Values, random.Float64())
		}
		if _, err := s.writers[0].Write(s.t.Context(), []write.Series{filler}); err != nil {
			if min(behind(first), behind(second)) == 0 {
				s.t.Fatalf("a follower has applied all, and a write gets %v", err)
			}
			break
		}
	}
	for _, m := range s.machines {
		m.leaveFree(0)
	}
}

func (s *shard) requireReadsAndDeletions() {
	s.await("read on full disks", func() bool { return s.read(A, 0) != nil && s.read(B, 0) != nil && s.read(C, 0) != nil })
	wholeDay := deletion(".+", daysAgo(2), daysAgo(1)-1)
	wholeDay.Selectors[0][0].Type = labels.MatchRegexp
	s.await("deleted on full disks", func() bool { return s.writers[0].Delete(s.t.Context(), wholeDay) == nil })
	s.expect(values{x: 1}, A, B, C)
}
