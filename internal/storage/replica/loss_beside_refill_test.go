package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// All three stores lose a sample while C is being refilled. Its copy may have the file already, and then mends the others.
func TestALossBesideARefillIsMendedOrCostsOnlyItsSample(t *testing.T) {
	long.Only(t)
	for delay := time.Millisecond; delay < time.Second; delay *= 4 {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			inShard(t, options{limits: tinyLimits, syncTime: 20 * time.Millisecond}, func(s *shard) {
				doomed := point{"doomed", daysAgo(3)}
				s.save(doomed.with(1))
				s.expect(values{doomed: 1}, A, B, C)
				s.flush(A, B, C)
				path := s.files(A, "store/*.samples")[0]
				s.crash(C)
				want := s.fill("x", 30)
				s.awaitFence(C)
				s.flush(A, B)
				s.start(C)
				s.awaitEvery(time.Millisecond, "copying", func() bool { return strings.HasPrefix(s.status(C).Waiting, "copying") })
				time.Sleep(delay)
				for _, i := range s.all() {
					if slices.Contains(s.files(i, "store/*.samples"), path) { // C may be between two stores
						s.damage(i, path, 0, 1)
					}
				}
				time.Sleep(10 * time.Minute)
				if s.status(A).Unmendable != "" {
					s.mustOverride()
				} else {
					want[doomed] = 1
				}
				s.awaitWhole(want, A, B, C)
			})
		})
	}
}
