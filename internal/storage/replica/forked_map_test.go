package replica

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/storage/override"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// latestLine finds the first node that a [placer.ForkError] names, whose line has had the latest round.
var latestLine = regexp.MustCompile(`separate lines: that of (\S+)`)

// overrideEndingAFork overrides. If that is refused because the map has forked, it follows the runbook,
// and repeats it with the line that the cluster has been using. It reports whether it has met a fork.
func (s *shard) overrideEndingAFork() (wasForked bool) {
	for _, v := range s.overrideVerdicts() {
		if line := latestLine.FindStringSubmatch(v.Waiting); v.Node == override.MapNode && line != nil {
			s.keepMap = line[1]
			s.override()
			s.keepMap, wasForked = "", true
		}
	}
	return wasForked
}

// The root misses some rounds of the map. Then A stops, B is emptied and C goes back to a copy, so only A has those rounds.
// The others go on without them, as they must if only B's disk is bad.
func TestAnOverrideThatEndsAForkOfTheMapKeepsTheWritesOfTheSoundDisk(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.start(A, B, C)
		s.awaitReady(A, B, C)
		s.awaitPlacers()
		s.save(x.with(1))
		copyOfC, root := s.backup(C), s.topology.Tier(1)[0]
		s.crash(C) // so that A will know the copy for an old one, and the shard will need an override
		s.start(C)
		s.awaitReady(A, B, C)
		s.awaitPlacers()
		heal := s.impose(false, func(r route) bool { return strings.HasPrefix(r.method, "map.") && (r.from == root || r.to == root) })
		for range 3 {
			_, err := s.machines[A].placer.Do(s.t.Context(), placer.Request{})
			s.must(err)
		}
		s.save(y.with(2))
		s.expect(values{x: 1, y: 2}, A, B, C)
		s.crash(A, B, C)
		s.wipe(B)
		s.restore(C, copyOfC)
		heal()
		s.start(B, C)
		time.Sleep(noticeTime)
		s.start(A)
		time.Sleep(noticeTime)

		s.await("blocked", func() bool { return s.status(C).Blocked })
		if s.override() {
			s.t.Fatal("an override has chosen a line of the map by itself")
		}
		s.overrideEndingAFork()
		s.awaitReady(A, B, C)
		s.expect(values{x: 1, y: 2}, A, B, C)
		s.save(z.with(3))
	})
}
