package replica

import (
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/write"
)

func TestDisksThatFillUnderFullMemtablesStillServeReadsAndDeletions(t *testing.T) {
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
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".samples") {
				<-filled
			}
			return nil
		})
	}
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
