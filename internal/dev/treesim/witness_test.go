package treesim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The data moves from A to C and then to B, the witness, which must not confirm itself.
func TestAWitnessNeverConfirmsItself(t *testing.T) {
	long.Only(t)
	r, d := rand.New(rand.NewPCG(1, 1)), newDataset(1)
	for i := range 3000 {
		var differ func(int) int
		if i%400 == 399 { // too rare for the witness to become a data stream
			differ = func(int) int { return i / 400 % 3 }
		}
		d.add(stored{keyOf(i, ""), 0, randomSamples(r, 100)}, differ)
	}
	for seed := range uint64(12) {
		s := plain(0, 1, 1)
		s.data, s.seed = d, seed+1
		for name, req := range longAndShort() {
			scenario(t, fmt.Sprint(seed, ", ", name), s, func(_ *testing.T, c *cluster) {
				restart := func() {}
				c.mustRead(req, func(frames int) {
					restart()
					restart = kill(c, c.topology.Replicas(0)[frames*int(1+seed%2)%3].Name)
				})
			})
		}
	}
	for seed := range uint64(20) { // several kills in one frame, so that the witness can follow the data while that still has a frame
		s := plain(0, 1, 1)
		s.data, s.seed = d, seed+1
		for name, req := range longAndShort() {
			scenario(t, fmt.Sprint("random ", seed, ", ", name), s, func(_ *testing.T, c *cluster) {
				restart, r := func() {}, rand.New(rand.NewPCG(seed, 2))
				c.mustRead(req, func(int) {
					for range 1 + seed%3 {
						restart()
						time.Sleep(time.Duration(r.IntN(2)) * []time.Duration{0, 5 * time.Millisecond, 200 * time.Millisecond}[seed/3%3])
						restart = kill(c, c.topology.Replicas(0)[r.IntN(3)].Name)
						time.Sleep(time.Duration(r.IntN(2)) * []time.Duration{0, 5 * time.Millisecond, 200 * time.Millisecond}[seed/9%3])
					}
				})
			})
		}
	}
}

// While a long series is fetched from a third replica, nothing keeps the data from
// moving to the witness's node. The two must part again before they confirm anything.
func TestTheDataMovesOntoTheWitness(t *testing.T) {
	long.Only(t)
	r, s := rand.New(rand.NewPCG(1, 1)), plain(300, 1, 1)
	s.data.add(stored{keyOf(300, ""), 0, noise(r, 300_000)}, func(i int) int { return i })
	for lacking := range 3 {
		s.data.add(stored{keyOf(301+lacking, ""), 0, randomSamples(r, 10)}, func(int) int { return lacking })
	}
	// Which replica gets which job is the leaf's choice, so try every casting.
	for cast := range 9 {
		scenario(t, fmt.Sprint(cast), s, func(_ *testing.T, c *cluster) {
			late, lost := c.topology.Replicas(0)[cast/3].Name, c.topology.Replicas(0)[cast%3].Name
			restart := kill(c, late)
			c.mustRead(everything(), func(frames int) {
				if frames == 1 {
					restart()
					time.Sleep(3 * time.Second) // until it is no longer a suspect
				} else if c.process("root-0").engine.Stats().Fetches > 0 {
					c.kill(lost)
				}
			})
		})
		// A fetch prefers the witness, and leaves it only if that stalls. After a long stall the witness has moved too.
		for name, isBrief := range map[string]bool{" with a stall": false, " with a brief stall": true} {
			scenario(t, fmt.Sprint(cast, name), s, func(_ *testing.T, c *cluster) {
				stalled, lost := c.topology.Replicas(0)[cast/3].Name, c.topology.Replicas(0)[cast%3].Name
				engine, switches := c.process("root-0").engine, int64(-1) // when the stall began
				c.mustRead(everything(), func(int) {
					switch stats := engine.Stats(); {
					case stats.Fetches == 0:
					case switches < 0:
						switches = stats.Switches
						thaw, end := freeze(c, stalled), time.Now().Add(time.Second)
						go func() {
							for time.Now().Before(end) && (!isBrief || engine.Stats().Switches == stats.Switches) {
								time.Sleep(time.Millisecond)
							}
							thaw()
						}()
					case stats.Switches > switches:
						c.kill(lost)
					}
				})
			})
		}
	}
}

// sample is a one-sample series whose replicas hold the given values, with NaN for none.
func sample(values [3]float64) setup {
	s := plain(0, 1, 1)
	for r, v := range values {
		one := stored{key: keyOf(0, "")}
		if !math.IsNaN(v) || math.Float64bits(v) == series.ContestedNaN {
			one.Append(1000, v)
		}
		s.data.replicas[0][r] = []stored{one}
	}
	return s
}

// From its second query on, a leaf expects the last edit, and only the replica that lags says anything.
func TestAReplicaThatLagsIsFoundInEveryQuery(t *testing.T) {
	s := plain(20, 2, 1)
	s.data.lagging = map[int]int{0: 0, 1: 2}
	scenario(t, "twenty queries", s, func(_ *testing.T, c *cluster) {
		for range 20 { // for every choice of replicas
			c.mustRead(everything(), nil)
		}
	})
}

func TestAnEditCostsOnlyTheNextQueryARecord(t *testing.T) {
	s := plain(20, 2, 1)
	s.data.lagging = map[int]int{0: -1, 1: -1} // both shards have an edit, and no replica lags
	scenario(t, "five queries", s, func(t *testing.T, c *cluster) {
		for range 5 {
			c.mustRead(everything(), nil)
		}
		if n := c.editRecords.Load(); n != 4 {
			t.Errorf("replicas named their edit %d times, want twice for each shard", n)
		}
	})
}

func TestValuesThatDiffer(t *testing.T) {
	none, contested := math.NaN(), math.Float64frombits(series.ContestedNaN)
	for name, test := range map[string]struct {
		values [3]float64
		want   []float64 // any of these; none means an error
	}{
		"replaced during the query": {[3]float64{1, 2, 2}, []float64{1, 2}},
		"deleted during the query":  {[3]float64{1, 1, none}, []float64{1}},
		"contested":                 {[3]float64{contested, contested, contested}, nil},
	} {
		scenario(t, name, sample(test.values), func(t *testing.T, c *cluster) {
			for range 20 { // for every choice of replicas
				got, err := c.read(t.Context(), everything(), nil)
				switch {
				case test.want == nil:
					if err == nil || !strings.Contains(err.Error(), `n="000000"`) || !strings.Contains(err.Error(), "at 1000") {
						t.Fatalf("got %v, %v; want an error that names the sample", got.points, err)
					}
				case err != nil || len(got.points) != 1 || !slices.Contains(test.want, math.Float64frombits(got.points[0].bits)):
					t.Fatalf("got %v, %v; want %v", got.points, err, test.want)
				}
			}
		})
	}
}
