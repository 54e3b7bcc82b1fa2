package replica

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/replay"
)

var (
	firstSeed    = flag.Uint64("first-seed", 1, "the seed of the first schedule")
	onlySeed     = flag.Uint64("seed", 0, "run only the schedule with this seed, and log its every step")
	interleaving = flag.Uint64("interleaving", 0, "give each schedule's goroutines another order, which replays too")
	threads      = flag.Bool("threads", false, "run the schedules on Go's ordinary runtime, where goroutines run at once and a failure may not replay")
)

// A simulation runs the schedule of one seed in a subtest, and returns how often each event has happened.
type simulation func(t *testing.T, seed uint64, verbose bool) (events map[string]int)

// runSchedules runs so many schedules. If they are enough, each of the events must have happened in some.
func runSchedules(t *testing.T, count, enough uint64, simulate simulation, events []string) {
	if testing.Short() {
		count = enough / 10
	}
	total := runSeeds(t, simulate, firstSeeds(count)...)
	// A simulation in which nothing happens would pass.
	for _, event := range events {
		if total[event] == 0 && count >= enough && *onlySeed == 0 {
			t.Errorf("no schedule had %q", event)
		}
	}
}

func firstSeeds(count uint64) (seeds []uint64) {
	for i := range count {
		seeds = append(seeds, *firstSeed+i)
	}
	return seeds
}

// runSeeds runs the schedules of the seeds, or only that of the flag -seed, and adds up their events.
// Where it can, it gives each a process with a seeded runtime, which runs the calling test again with that flag.
func runSeeds(t *testing.T, simulate simulation, seeds ...uint64) map[string]int {
	go holdDeepStack(t.Context(), runtime.GOMAXPROCS(0)*8)
	if replay.Begin(t) {
		events, _ := json.Marshal(simulate(t, *onlySeed, testing.Verbose())) // numbers always marshal
		fmt.Printf("%s%s\n", eventsPrefix, events)
		return nil
	}
	if *onlySeed != 0 {
		seeds = []uint64{*onlySeed}
	}
	if long.Wanted() && replay.IsPossible() && !*threads { // the quick tests need no second build
		simulate = inProcessOf(replay.Build(t))
	}
	return runInParallel(t, simulate, seeds)
}

func runInParallel(t *testing.T, simulate simulation, seeds []uint64) map[string]int {
	defer debug.SetGCPercent(debug.SetGCPercent(400)) // the heap is small, and nearly all garbage
	var mu sync.Mutex
	total := map[string]int{}
	var running errgroup.Group
	running.SetLimit(runtime.GOMAXPROCS(0))
	for _, seed := range seeds {
		running.Go(func() error {
			events := simulate(t, seed, *onlySeed != 0)
			mu.Lock()
			defer mu.Unlock()
			for event, n := range events {
				total[event] += n
			}
			return nil
		})
	}
	_ = running.Wait() // failures go to t
	t.Log(total)
	return total
}

// eventsPrefix marks the line in which a process reports its events.
const eventsPrefix = "events: "

// inProcessOf returns the simulation that program runs under the name of the calling test.
func inProcessOf(program replay.Program) simulation {
	return func(parent *testing.T, seed uint64, verbose bool) (events map[string]int) {
		parent.Run(fmt.Sprint(seed), func(t *testing.T) {
			output, err := runProcess(t.Context(), program, parent.Name(), seed, verbose)
			_, report, _ := strings.Cut(output, eventsPrefix)
			if err == nil {
				err = json.NewDecoder(strings.NewReader(report)).Decode(&events)
			}
			if err != nil {
				t.Errorf("%v:\n%s", err, output)
			} else if verbose {
				t.Log(output)
			}
		})
		return events
	}
}

func runProcess(ctx context.Context, program replay.Program, test string, seed uint64, verbose bool) (output string, err error) {
	return program.Run(ctx, test, seed+*interleaving<<32,
		fmt.Sprint("-seed=", seed), fmt.Sprint("-test.v=", verbose), "-often="+*often, "-without="+*without)
}

// holdDeepStack keeps so many frames of 64 KiB. The runtime starts goroutines on stacks of the average size in use.
// Each message has its own, and growing those took a seventh of the time.
func holdDeepStack(ctx context.Context, frames int) byte {
	var frame [64 << 10]byte
	if frames == 0 {
		<-ctx.Done()
	} else {
		frame[frames] = holdDeepStack(ctx, frames-1)
	}
	return frame[frames/2]
}

// The seeded runtime runs one goroutine at a time, and so cannot show a bug that needs two at once.
func TestSchedulesOnThreads(t *testing.T) {
	if long.Short() {
		t.Skip("the quick tests and the race detector run every simulation on the ordinary runtime")
	}
	t.Run("one shard", func(t *testing.T) { runInParallel(t, simulate, firstSeeds(100)) })
	t.Run("healing", func(t *testing.T) { runInParallel(t, simulateHealing, firstSeeds(20)) })
	t.Run("growing", func(t *testing.T) { runInParallel(t, simulateGrowing, firstSeeds(40)) })
}

var replays = flag.Uint64("replays", 4, "how many schedules of each simulation are run twice, and compared")

// A trace has the time of every step to the microsecond, and the delay of a message depends on its bytes and on the
// time at which it is sent. So the least difference between two runs soon shows in their traces.
func TestASeedGivesTheSameTraceTwice(t *testing.T) {
	if long.Only(t); !replay.IsPossible() {
		t.Skip("this build runs the simulations on the ordinary runtime")
	}
	program := replay.Build(t)
	for _, test := range []string{"TestSimulation", "TestArchiveSimulation", "TestHealing", "TestGrowing"} {
		for seed := *firstSeed; seed < *firstSeed+*replays; seed++ {
			t.Run(fmt.Sprint(test, "-", seed), func(t *testing.T) {
				t.Parallel()
				trace := func() []string {
					output, _ := runProcess(t.Context(), program, test, seed, true) // a failure must repeat too
					return traceLinePattern.FindAllString(output, -1)
				}
				first, second := trace(), trace()
				if len(first) < 20 || len(first) != len(second) {
					t.Errorf("the traces have %d and %d lines", len(first), len(second))
				}
				for i := range min(len(first), len(second)) {
					if first[i] != second[i] {
						t.Fatalf("line %d differs:\n%s\n%s", i, first[i], second[i])
					}
				}
			})
		}
	}
}

var traceLinePattern = regexp.MustCompile(`(?m)^ *\d\d:\d\d\.\d{6} .*`)
