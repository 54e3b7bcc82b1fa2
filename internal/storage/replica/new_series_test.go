package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

// A limitedSource is one series, from a sender with a quota.
type limitedSource struct {
	write.Series
	quota *token.SeriesQuota
}

func (s limitedSource) Read(add func(series.Key, *chunk.Samples) bool) { add(s.Key, &s.Samples) }
func (s limitedSource) Quota() *token.SeriesQuota                      { return s.quota }
func (limitedSource) Shrink(int64, bool)                               {}
func (limitedSource) CanReread() bool                                  { return false }
func (limitedSource) Reread(func(series.Key)) error                    { return nil }

// A sender at its limit would drop the samples of such a series.
func TestANewLeaderTakesNoSavedSeriesForNew(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		tokens := token.NewRegistry()
		tokens.Unite(token.Set{{Hash: "1", Limits: token.Limits{MaxNewSeries: 1}}})
		save := func(at int64) {
			source := limitedSource{point{"last", daysAgo(0) + at}.with(1), tokens.Account("1").Series()}
			if result, err := s.writers[0].Save(s.t.Context(), wire.Samples, source, 0); err != nil || result.Saved != 1 {
				s.t.Errorf("the write gets %v, %v", result, err)
			}
		}
		leader, second, third := s.leader()
		for _, follower := range []int{second, third} { // their stores fall behind their logs
			s.machines[follower].intercept(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".samples") {
					time.Sleep(500 * time.Millisecond)
				}
				return nil
			})
		}
		for batch := range 10 {
			others := make([]write.Series, 1000)
			for i := range others {
				others[i] = point{fmt.Sprint(batch, "_", i), daysAgo(0)}.with(1)
			}
			s.save(others...)
		}
		save(0)
		s.crash(leader)
		save(1)
	})
}

func TestADeposedLeaderTakesNoSavedSeriesForNew(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		tokens := token.NewRegistry()
		tokens.Unite(token.Set{{Hash: "1", Limits: token.Limits{MaxNewSeries: 1}}})
		save := func(p point) {
			source := limitedSource{p.with(1), tokens.Account("1").Series()}
			if result, err := s.writers[1].Save(s.t.Context(), wire.Samples, source, 0); err != nil || result.Saved != 1 {
				s.t.Errorf("the write of %v gets %v, %v", p, result, err)
			}
		}
		time.Sleep(time.Minute)
		save(x)
		leader, second, third := s.leader()
		paused, sender := s.machines[leader].node, s.topology.Tier(1)[1]
		s.impose(true, func(r route) bool { return r.from == paused && r.to != sender || r.to == paused && r.from != sender })
		s.save(y.with(1))
		if s.status(leader).Leader != paused.Name || s.status(second).Leader != s.status(third).Leader {
			s.t.Fatalf("the leader knows of its successor:\n%s", s.describe())
		}
		save(y)
	})
}
