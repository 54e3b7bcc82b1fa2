package treesim

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// These are cases that only a few of the random schedules meet.

// The only series has a sample in each millisecond, so a cursor that is off by one shows wherever it stands.
func TestAStreamGoesOnExactlyWhereItStopped(t *testing.T) {
	s, samples := plain(0, 1, 2, 1), noise(rand.New(rand.NewPCG(1, 1)), 400_000)
	for i := range samples.Times {
		samples.Times[i] = int64(i)
	}
	s.data.add(stored{keyOf(0, ""), 0, samples}, nil)
	for name, interrupt := range map[string]func(*cluster){
		"on a spare":    func(c *cluster) { c.afflict(freeze, c.busy(topology.Leaf)[:1]) },
		"after parking": func(*cluster) { time.Sleep(30 * time.Second) },
	} {
		scenario(t, name, s, func(_ *testing.T, c *cluster) {
			c.mustRead(everything(), func(frames int) {
				if frames == 5 {
					interrupt(c)
				}
			})
		})
	}
}

func TestAnAggregateGoesOnInsideABlock(t *testing.T) {
	scenario(t, "sum", plain(20, 2, 2, 1), func(_ *testing.T, c *cluster) {
		req := everything()
		req.PromQL, req.Start, req.End, req.Step = `sum({n!=""})`, 0, chunk.Window, 60_000
		req.After = series.Cursor{Key: series.NoLabels, Time: 10 * req.Step}
		c.mustRead(req, nil)
	})
}

// The one that lags has only a deleted series, so no other value gives it away. The third, which could outvote it, is dead.
func TestAReplicaThatHasMissedAnEditIsNotBelieved(t *testing.T) {
	for lagging := range 3 {
		s := plain(0, 1, 1)
		s.data.lagging = map[int]int{0: lagging}
		scenario(t, fmt.Sprint("replica ", lagging), s, func(_ *testing.T, c *cluster) {
			c.kill(c.topology.Replicas(0)[(lagging+1)%3].Name)
			c.mustRead(everything(), nil)
		})
	}
}
