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
	// startSeconds pass before a task has the first frame of every shard.
	startSeconds = 0.4
)

// A pace gives a machine's speed at some second of the night.
type pace func(machine int, second float64) float64

// playNight returns a night's time, over that in which the machines could do its work if they never idled.
// The survey misjudges each range by up to 15%.
func playNight(seed uint64, speed pace) float64 {
	const tick, samplesPerSecond = 0.01, 1e8
	r, ranges := rand.New(rand.NewPCG(seed, 0)), make([]Range, rangesPerTask*nightMachines)
	work, left, floor := make([]float64, len(ranges)), 0.0, 0.0
	for i := range work {
		work[i] = nightSeconds * float64(weightOf(i)) / (rangesPerTask * slicesPerRange) * (0.85 + 0.3*r.Float64())
		left += work[i]
	}
	s, second := newSchedule(fleet(nightMachines, 4, 2, 4), inTurn(ranges), nightMachines, time.Minute), 0.0
	s.overlaps = true
	for ; !s.done(); second += tick {
		now := time.Unix(1, int64(second*1e9))
		for a := s.next(now); a != nil; a = s.next(now) {
			a.hear(task.Status{}, now)
		}
		var working [nightMachines][]*attempt
		for _, a := range s.running {
			if a.heard = now; now.Sub(a.began).Seconds() >= startSeconds {
				machine, _ := strconv.Atoi(a.worker.Machine)
				working[machine] = append(working[machine], a)
			}
		}
		if left > 0 {
			floor += tick
		}
		for machine, attempts := range working {
			left -= tick * speed(machine, second)
			for _, a := range slices.DeleteFunc(attempts, func(a *attempt) bool { return !s.isRunning(a) }) {
				written := task.Written{Samples: a.written.Samples + int64(samplesPerSecond*tick*speed(machine, second))/int64(len(attempts))}
				rest := work[a.lane.index] - float64(written.Samples)/samplesPerSecond
				a.hear(task.Status{Written: written, Ending: rest < startSeconds}, now)
				if rest <= 0 {
					s.won(a, nil, true, now)
				}
			}
		}
	}
	return second / floor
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
		var mean, worst float64
		for night := range nights {
			ratio := playNight(uint64(night), test.pace(night))
			mean, worst = mean+ratio/nights, max(worst, ratio)
		}
		t.Logf("%s: %.2f, and %.2f at worst", test.name, mean, worst)
		if worst > test.most {
			t.Errorf("%s: a night takes %.2f times its floor, want at most %.2f", test.name, worst, test.most)
		}
	}
}
