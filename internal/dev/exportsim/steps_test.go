package exportsim

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

var small = apitest.Options{Data: apitest.Generate(24, 30)}

// atEveryStep runs scenario with a fault before step 0 of some process, then step 1, and so on until none is reached.
func atEveryStep(t *testing.T, scenario func(w *world, step int)) (total map[string]int) {
	total = make(map[string]int)
	stride := 1
	if long.Short() {
		stride = 7
	}
	for step := 0; !t.Failed(); step += stride {
		events := simulate(t, uint64(step), small, func(w *world) {
			defer func() {
				if w.t.Failed() {
					w.t.Logf("the fault was at step %d", step)
				}
			}()
			scenario(w, step)
		})
		if events["a fault"] == 0 {
			break
		}
		addTo(total, events)
	}
	return total
}

func addTo(total, events map[string]int) {
	for event, n := range events {
		total[event] += n
	}
}

func requireEvents(t *testing.T, total map[string]int, events ...string) {
	t.Helper()
	t.Log(total)
	for _, event := range events {
		if total[event] == 0 && !t.Failed() && !long.Short() {
			t.Errorf("no schedule had %q", event)
		}
	}
}

// lastNights holds the objects that each kind of export has left, to save making them again.
var lastNights sync.Map

// lastNight leaves an earlier export, in more files than the next will have.
func (w *world) lastNight(job export.Job) {
	kind := fmt.Sprint(job.Out, job.InCluster)
	if objects, ok := lastNights.Load(kind); ok {
		w.bucket.Restore(objects.(map[string]s3test.Object))
		return
	}
	if job.InCluster {
		job.Parallel = 2
	}
	w.start(job, 10, nil).mustSucceed()
	lastNights.Store(kind, w.bucket.Objects())
}

var kinds = map[string]export.Job{"in the cluster": inCluster, "from the client": fromClient, "a single file": singleFile}

// A newer run begins while a driver is stopped at some step, and ends before that one goes on, if it does.
func TestADriverStopsAtEveryStep(t *testing.T) {
	long.Only(t)
	stops := map[string]func(*process){
		"killed": (*process).kill,
		"frozen": (*process).freeze,
		"killed, with a request still on its way": func(p *process) { p.freeze(); p.kill() },
	}
	for kind, job := range kinds {
		for how, stop := range stops {
			t.Run(kind+"/"+how, func(t *testing.T) {
				t.Parallel()
				total := atEveryStep(t, func(w *world, step int) {
					w.lastNight(job)
					stopped := make(chan struct{})
					older := w.start(job, 20, func(r *run) { r.at(step, func() { stop(r.process); close(stopped) }) })
					select {
					case <-stopped:
					case <-older.ended:
					}
					time.Sleep(time.Second)
					if older.alive().Err() != nil {
						w.requireIdle()
					}
					// Only a run of the same minutes can resume, and only one of others shows a late request's harm.
					minutes := 30
					if how == "killed" {
						minutes = 20
					}
					newer := w.start(job, minutes, nil).mustSucceed()
					w.requireHolds(newer.want)
					w.calmDown()
					if w.watch.owner == older.process { // it was frozen before it had done anything, and so is the newer
						newer = older
					}
					w.requireHolds(newer.mustSucceed().want)
					if older.alive().Err() == nil {
						w.requireNoUploads()
					}
				})
				requireEvents(t, total, "finishing an earlier run")
				switch how {
				case "killed":
					requireEvents(t, total, "going on after")
				case "frozen":
					requireEvents(t, total, "a run gives way")
				}
			})
		}
	}
}

// The faults of a server or the store, which last for the given time.
var outages = map[string]func(*process, time.Duration){
	"killed": func(p *process, d time.Duration) { p.kill(); p.world.after(d, p.start) },
	"frozen": func(p *process, d time.Duration) { p.freeze(); p.world.after(d, p.thaw) },
	"slowed": func(p *process, d time.Duration) {
		p.slowDown(1200 * time.Millisecond)
		p.world.after(d, func() { p.slowDown(0) })
	},
}

func TestAWorkerOrARootFailsAtEveryStep(t *testing.T) {
	long.Only(t)
	for _, name := range []string{"leaf-0", "root-0"} {
		for how, strike := range outages {
			t.Run(name+"/"+how, func(t *testing.T) {
				t.Parallel()
				atEveryStep(t, func(w *world, step int) {
					job, began := inCluster, time.Now()
					job.Parallel = 2
					w.server("leaf-0").at(step, func() { strike(w.server(name).process, time.Minute) })
					r := w.start(job, 20, nil).mustSucceed()
					if took := time.Since(began); took > 5*time.Second {
						w.t.Errorf("held up: the export took %v", took)
					}
					w.calmDown()
					w.requireHolds(r.want)
					w.requireNoUploads()
				})
			})
		}
	}
}

func TestTheStoreFailsAtEveryStep(t *testing.T) {
	long.Only(t)
	const brief, long = 4 * time.Second, 3 * time.Minute
	lengths := map[string][]time.Duration{"killed": {brief, long}, "frozen": {long}, "slowed": {brief}}
	for how, strike := range outages {
		for _, outage := range lengths[how] {
			t.Run(fmt.Sprint(how, " for ", outage), func(t *testing.T) {
				t.Parallel()
				total := atEveryStep(t, func(w *world, step int) {
					w.lastNight(inCluster)
					w.store.at(w.store.stepsMade()+step, func() { strike(w.store, outage) })
					r := w.start(inCluster, 20, nil)
					if err := r.wait(); err != nil && outage == long {
						w.note("an explicit error")
						w.calmDown()
						r = w.start(inCluster, 20, nil)
					}
					w.requireHolds(r.mustSucceed().want)
				})
				if outage == long {
					requireEvents(t, total, "an explicit error", "going on after", "finishing an earlier run")
				}
			})
		}
	}
}
