package exportsim

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

var schedules = flag.Int("schedules", long.Count(100, 5), "the number of random schedules")

// Up to four drivers race for one place, while any process fails at any step, and requests go wrong, on any kind of store.
func TestSchedules(t *testing.T) {
	var mu sync.Mutex
	total := make(map[string]int)
	t.Cleanup(func() {
		requireEvents(t, total, "a run gives way", "finishing an earlier run", "going on after", "trying again",
			"a flipped bit", "a lost answer", "an error under status 200", "the last owner has succeeded",
			"a commit is undone", "an empty 200", "half an answer", "409 OperationAborted")
	})
	for seed := range *schedules {
		if testing.Short() && seed >= 10 {
			break
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			events := simulate(t, uint64(seed), small, randomSchedule)
			mu.Lock()
			defer mu.Unlock()
			addTo(total, events)
		})
	}
}

func pickName[T any](w *world, choices map[string]T) string {
	return slices.Sorted(maps.Keys(choices))[w.intN(len(choices))]
}

func pick[T any](w *world, choices map[string]T) T { return choices[pickName(w, choices)] }

func randomSchedule(w *world) {
	job := pick(w, kinds)
	w.lastNight(job)
	w.setMishaps(float64(w.intN(3)) * 0.04)
	w.bucket.Quirks = pick(w, stores)
	w.spoilAtRandom(float64(w.intN(3)) * 0.05)
	strike := func(p, at *process, steps int, longest time.Duration) {
		outage, length := pick(w, outages), w.upTo(longest)
		at.at(at.stepsMade()+w.intN(steps), func() { outage(p, length) })
	}
	for range w.intN(4) {
		// The first leaves get the tasks, as long as they are well.
		strike(w.servers[w.intN(roots+2)].process, w.server("leaf-0").process, 40, 20*time.Second)
	}
	if w.chance(0.3) {
		strike(w.store, w.store, 200, 40*time.Second)
	}
	for range 1 + w.intN(4) {
		job := job
		if job.Format == "parquet" && w.chance(0.3) { // each kind goes on from the other's checkpoint
			job = inCluster
		}
		if job.InCluster {
			job.Parallel = 1 + w.intN(2)
		}
		w.start(job, 20+10*w.intN(2), func(r *run) {
			for range 3 { // short freezes move a driver's steps in among those of the others
				length := w.upTo(time.Second)
				r.at(w.intN(100), func() { outages["frozen"](r.process, length) })
			}
			if w.chance(0.3) {
				r.at(w.intN(100), r.kill)
			}
		})
		time.Sleep(w.upTo(time.Second))
	}
	for _, r := range w.runs {
		_ = r.wait() // start checks what it says
	}
	w.calmDown()
	for _, r := range w.runs {
		if r.process == w.watch.owner && r.err == nil {
			w.note("the last owner has succeeded")
			w.requireHolds(r.want)
		}
	}
	var unfindable []string
	if w.bucket.ListsUploadsByKey && job.Format == "parquet" {
		unfindable = w.unrecordedUploads()
	}
	w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
	w.requireNoUploads(unfindable...)
}
