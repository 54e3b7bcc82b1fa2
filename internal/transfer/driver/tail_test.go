package driver

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	nightMachines = 20
	// nightSeconds is a machine's share of the work, at the speed 1.
	nightSeconds = 10
	// startSeconds usually pass before a task has the first frame of every shard.
	startSeconds = 0.4
)

// A pace gives a machine's speed at some second of the night.
type pace func(machine int, second float64) float64

// playNight returns a night's time, over that in which the machines could do its work if they never idled.
// The survey misjudges each range by up to 15%. waste is the part of all attempts' seconds that went to those which lost.
// start returns the seconds before a task writes anything.
func playNight(seed uint64, start func(*rand.Rand) float64, speed pace) (overFloor, waste float64) {
	const tick, samplesPerSecond = 0.01, 1e8
	r, weights := rand.New(rand.NewPCG(seed, 0)), roundWeights[maxRounds]
	work, left, floor := make([]float64, maxRounds*nightMachines), 0.0, 0.0
	for i := range work {
		work[i] = nightSeconds * float64(weights[i%maxRounds]) / (maxRounds * slicesPerRange) * (0.85 + 0.3*r.Float64())
		left += work[i]
	}
	s, second := newSchedule(fleet(nightMachines, 4, 2, 4), lanes(len(work), nightMachines), nightMachines, time.Minute), 0.0
	s.overlaps = true
	starts, spent := make(map[*taskAttempt]float64), 0.0
	for ; !s.done(); second += tick {
		now := time.Unix(1, int64(second*1e9))
		for a := s.next(now); a != nil; a = s.next(now) {
			s.hear(a, task.Status{}, now)
		}
		var working [nightMachines][]*taskAttempt
		for _, a := range s.running {
			machine, _ := strconv.Atoi(a.worker.Machine)
			if spent += tick; starts[a] == 0 {
				starts[a] = start(r)
			}
			if now.Sub(a.began).Seconds() >= starts[a] {
				working[machine] = append(working[machine], a)
			} else {
				s.hear(a, task.Status{}, now)
			}
		}
		if left > 0 {
			floor += tick
		}
		for machine, attempts := range working {
			left -= tick * speed(machine, second)
			for _, a := range slices.DeleteFunc(attempts, func(a *taskAttempt) bool { return !s.isRunning(a) }) {
				written := task.Written{Samples: a.written.Samples + int64(samplesPerSecond*tick*speed(machine, second))/int64(len(attempts))}
				rest := work[a.lane.index] - float64(written.Samples)/samplesPerSecond
				s.hear(a, task.Status{Written: written, Ending: rest < startSeconds}, now)
				if rest <= 0 {
					for _, loser := range s.won(a, nil, true, now) {
						waste += now.Sub(loser.began).Seconds()
					}
				}
			}
		}
	}
	return second / floor, waste / spent
}

func TestANightEndsSoonAfterItsFloor(t *testing.T) {
	const nights = 20
	slows := func(machines int, to, within float64) func(int) pace {
		return func(night int) pace {
			return func(machine int, second float64) float64 {
				if machine < machines && second >= within*float64(night)/nights {
					return to
				}
				return 1
			}
		}
	}
	for _, test := range []struct {
		name string
		pace func(night int) pace
		most float64
	}{
		{"equal machines", slows(0, 1, 0), 1.15},
		{"half at half the speed", slows(nightMachines/2, 0.5, 0), 1.25},
		{"one at half the speed", slows(1, 0.5, 0), 1.35},
		{"one falls to a third", slows(1, 0.33, nightSeconds), 1.3},
		{"one falls to a thirtieth", slows(1, 0.033, nightSeconds), 1.25},
	} {
		var mean, worst, waste float64
		for night := range nights {
			ratio, wasted := playNight(uint64(night), func(*rand.Rand) float64 { return startSeconds }, test.pace(night))
			mean, worst, waste = mean+ratio/nights, max(worst, ratio), waste+wasted/nights
		}
		t.Logf("%s: %.2f, and %.2f at worst; %.1f%% wasted", test.name, mean, worst, 100*waste)
		if worst > test.most {
			t.Errorf("%s: a night takes %.2f times its floor, want at most %.2f", test.name, worst, test.most)
		}
	}
}

// Machines differ by a factor of two, and each is at a third of its speed for a fifth of the time.
// As with 800 shards, a task writes nothing for 1 to 5 s.
func TestUnevenMachinesWasteLittleOnRivals(t *testing.T) {
	const nights, spellSeconds = 20, 2
	var mean, waste float64
	for night := range uint64(nights) {
		ratio, wasted := playNight(night, func(r *rand.Rand) float64 { return 1 + 4*r.Float64() }, func(machine int, second float64) float64 {
			speed := 0.5 + 0.5*float64(machine)/nightMachines
			if spell := uint64(second/spellSeconds + float64(machine)/nightMachines); rand.NewPCG(night<<32|spell, uint64(machine)).Uint64()%5 == 0 {
				return speed / 3
			}
			return speed
		})
		mean, waste = mean+ratio/nights, waste+wasted/nights
	}
	t.Logf("%.2f times the floor; %.1f%% wasted", mean, 100*waste)
	if mean > 1.95 { // needless rivals once made it 1.97
		t.Errorf("the nights take %.2f times their floor, want at most 1.95", mean)
	}
	if waste > 0.015 {
		t.Errorf("%.1f%% of the attempts' seconds are wasted, want at most 1.5%%", 100*waste)
	}
}
