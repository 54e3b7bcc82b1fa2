package exportsim

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/model/series"
)

func (r *run) mustFail(phrase string) {
	r.world.t.Helper()
	if err := r.wait(); err == nil || !strings.Contains(err.Error(), phrase) {
		r.world.t.Fatalf("%s ends with %v, want %q", r.name, err, phrase)
	}
}

func TestAStoreThatIgnoresConditionsIsRefused(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.bucket.IgnoresConditions = true
		w.start(inCluster, 20, nil).mustFail("ignores If-Match")
		if left := w.bucket.Objects(); len(left) > 0 {
			w.t.Errorf("the refusal leaves %d objects", len(left))
		}
		w.requireNoUploads()
	})
}

func TestRequestsThatGoWrongAreMadeAgain(t *testing.T) {
	total := make(map[string]int)
	for event, mishap := range map[string]s3test.Mishap{"a flipped bit": flipPart, "an error under status 200": failUnder200} {
		addTo(total, simulate(t, 1, small, func(w *world) {
			w.spoilEachFile(event, mishap)
			w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
		}))
	}
	for seed := range uint64(18) {
		events := simulate(t, seed, small, func(w *world) {
			job := pick(w, kinds)
			w.lastNight(job)
			w.setMishaps(0.15)
			w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
		})
		addTo(total, events)
	}
	requireEvents(t, total, "a flipped bit", "a lost answer", "an error under status 200", "the store asks to slow down")
}

func TestAStoreThatIgnoresTrailersGetsMD5s(t *testing.T) {
	total := simulate(t, 1, small, func(w *world) {
		w.bucket.IgnoresTrailers = true
		w.spoilEachFile("a flipped bit", flipPart)
		w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
	})
	for seed := range uint64(8) {
		addTo(total, simulate(t, seed, small, func(w *world) {
			w.bucket.IgnoresTrailers = true
			w.setMishaps(0.15)
			w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
		}))
	}
	requireEvents(t, total, "a flipped bit")
}

// stopWhen kills a run at the first step at which its record is as wanted.
func (w *world) stopWhen(r *run, wanted func(record s3test.Object) bool) {
	for step := range 200 {
		r.at(step, func() {
			if wanted(find(w.bucket.Objects(), "job.json")) {
				r.kill()
			}
		})
	}
}

func TestUploadsThatALifecycleRuleHasRemovedCostOnlyWork(t *testing.T) {
	for _, stage := range []func(s3test.Object) bool{hasWork, isCommitting} {
		simulate(t, 1, small, func(w *world) {
			w.lastNight(inCluster)
			w.start(inCluster, 20, func(r *run) { w.stopWhen(r, stage) }).mustFail("")
			w.calmDown()
			w.bucket.Restore(w.bucket.Objects())

			guarded := inCluster
			guarded.Minimum.Series = new(int64(1000))
			w.start(guarded, 20, nil).mustFail("nothing is published")
			w.requireHolds(w.through(apitest.Start + 10*60_000 - 1).Totals())
			w.requireNoUploads()
			w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
		})
	}
}

func TestAnotherQuerysWorkIsNotResumedOrTakenOver(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		other := inCluster
		other.LabelColumns = []string{"region"}
		w.server("leaf-0").slowDown(100 * time.Millisecond)
		first := w.start(inCluster, 20, nil)
		time.Sleep(2 * time.Second)
		w.start(other, 20, nil).mustFail("another query")
		w.requireHolds(first.mustSucceed().want)
	})
}

func TestAWorkerThatIsShortOfMemoryLeavesTheTaskToAnother(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		var full []*flow.Reservation
		for _, s := range w.servers[roots:] {
			all, err := s.tree.Ledger.Reserve(flow.Large, s.tree.Ledger.Free(flow.Large))
			if err != nil {
				w.t.Fatal(err)
			}
			defer all.Release()
			full = append(full, all)
		}
		r := w.start(inCluster, 20, nil)
		time.Sleep(2 * time.Minute)
		full[5].Release()
		w.requireHolds(r.mustSucceed().want)
		w.requireNoUploads()
	})
	tiny := small
	tiny.Memory = 10 << 20
	simulate(t, 1, tiny, func(w *world) {
		began := time.Now()
		if err := w.start(inCluster, 20, nil).wait(); !fault.Is(err, fault.MemoryBudget) || time.Since(began) > time.Second {
			w.t.Errorf("a task that can never fit ends after %v with %v", time.Since(began), err)
		}
	})
}

func TestAFrozenDriverDoesNotHoldTheServers(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		r := w.start(inCluster, 20, func(r *run) { w.server("leaf-0").at(3, r.freeze) })
		time.Sleep(time.Second / 2)
		if w.server("leaf-0").tree.Held() == 0 {
			w.t.Fatal("leaf-0 has no task")
		}
		time.Sleep(time.Second / 2)
		if w.server("leaf-0").tree.Held() > 0 {
			w.t.Error("leaf-0 keeps its task for a second")
		}
		time.Sleep(10 * time.Second)
		w.requireIdle()
		r.thaw()
		w.requireHolds(r.mustSucceed().want)
	})
}

func TestAJobWhoseWorkersAllDieFails(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		w.server("leaf-0").at(3, func() {
			for _, s := range w.servers[roots:] {
				s.kill()
			}
		})
		w.start(inCluster, 20, nil).mustFail("gave up on all 8 servers")
		w.requireNoUploads()
	})
}

// With long labels and many columns, a small server's file is full after a few row groups.
func TestARangeGoesOnInFurtherFilesWithoutTheShardThatItLost(t *testing.T) {
	data := apitest.Generate(3000, 3)
	for i := range data {
		data[i].Key = apitest.Key("__name__", "m", "serial", fmt.Sprintf("%05d", i), "text", strings.Repeat("x", 1000))
	}
	lostAfter := series.After(data[40].Key, nil)
	job := inCluster
	job.Query.AllowPartial = true
	for i := range 64 {
		job.LabelColumns = append(job.LabelColumns, fmt.Sprint("label", i))
	}
	options := apitest.Options{Data: data, FrameBytes: 64 << 10, Gaps: map[int]series.Cursor{7: lostAfter}}
	simulate(t, 1, options, func(w *world) {
		got := w.start(job, 20, nil).mustSucceed().trailer
		if len(got.Missing) != 1 || got.Missing[0].Shard != 7 || got.Missing[0].After.Compare(lostAfter) < 0 {
			w.t.Fatalf("the trailer is %.300s", got.Line())
		}
		w.requireHolds(data.Without(7, got.Missing[0].After).Totals())
		if files := len(w.bucket.Objects()) - 2; files < 8 {
			w.t.Errorf("four ranges have %d files", files)
		}
	})
}

func TestAJobFromTheBeginningFollowsTheRetentionCutoff(t *testing.T) {
	cutoff, refused := apitest.Start+5*60_000, false
	options := small
	options.OnFrame = func(context.Context, int) error {
		if refused {
			return nil
		}
		refused = true
		return fault.Expired(cutoff)
	}
	options.Cutoff = func() int64 {
		if refused {
			return cutoff
		}
		return series.MinTime
	}
	simulate(t, 1, options, func(w *world) {
		w.data = nil
		for _, s := range small.Data {
			w.data = append(w.data, apitest.Series{Key: s.Key, Samples: s.Between(cutoff, series.MaxTime)})
		}
		w.requireHolds(w.start(inCluster, 20, nil).mustSucceed().want)
		if manifest := string(find(w.bucket.Objects(), "manifest.json").Content); !strings.Contains(manifest, fmt.Sprint(cutoff)) {
			w.t.Errorf("the manifest is %s", manifest)
		}
	})
}

// One shard names a cutoff, and the others still list series from before it.
func TestAJobFollowsNoCutoffThatWouldLoseSamples(t *testing.T) {
	var refused atomic.Bool
	options := small
	options.OnFrame = func(context.Context, int) error {
		if refused.Swap(true) {
			return nil
		}
		return fault.Expired(apitest.Start + 5*60_000)
	}
	simulate(t, 1, options, func(w *world) {
		if err := w.start(inCluster, 20, nil).wait(); err == nil || !strings.Contains(err.Error(), "others keep samples") {
			w.t.Errorf("got %v", err)
		}
	})
}

func TestAJobLeavesOutAShardWhoseCutoffIsUnchecked(t *testing.T) {
	job := inCluster
	job.Query.AllowPartial, job.Query.Unchecked = true, []int{7}
	simulate(t, 1, small, func(w *world) {
		got := w.start(job, 20, nil).mustSucceed().trailer
		if len(got.Missing) != 1 || got.Missing[0].Shard != 7 || !got.Missing[0].After.IsZero() {
			w.t.Fatalf("the trailer is %.300s", got.Line())
		}
		w.requireHolds(w.through(apitest.Start+20*60_000-1).Without(7, series.Cursor{}).Totals())
	})
}

// timeOf returns how long a job of 32 ranges takes on eight workers, one of which suffers a fault midway.
func timeOf(t *testing.T, fault func(*process)) (took time.Duration) {
	options := apitest.Options{Data: apitest.Generate(320, 30), FrameBytes: 200}
	options.OnFrame = func(context.Context, int) error {
		time.Sleep(400 * time.Millisecond)
		return nil
	}
	simulate(t, 1, options, func(w *world) {
		job, began := inCluster, time.Now()
		job.Parallel = leaves
		w.after(4*time.Second, func() { fault(w.server("leaf-3").process) })
		want := w.start(job, 20, nil).mustSucceed().want
		took = time.Since(began)
		w.requireHolds(want)
	})
	return took
}

func TestAMachineThatVanishesCostsLittle(t *testing.T) {
	usual, took := timeOf(t, func(*process) {}), timeOf(t, (*process).freeze)
	if t.Log(usual, took); took > usual*5/4 {
		t.Errorf("held up: the job takes %v, and %v without the fault", took, usual)
	}
}

// With one task at a time, no other shows that it is slow, and no slot comes free for a rival.
func TestTheOnlyBusyWorkerIsReplacedOnceItIsSilent(t *testing.T) {
	options := apitest.Options{Data: apitest.Generate(40, 30), FrameBytes: 200}
	options.OnFrame = func(context.Context, int) error {
		time.Sleep(100 * time.Millisecond)
		return nil
	}
	timeWith := func(fault func(*process)) (took time.Duration) {
		simulate(t, 1, options, func(w *world) {
			job, began := inCluster, time.Now()
			job.Parallel = 1
			w.after(500*time.Millisecond, func() { fault(w.server("leaf-0").process) })
			w.requireHolds(w.start(job, 20, nil).mustSucceed().want)
			took = time.Since(began)
		})
		return took
	}
	usual, took := timeWith(func(*process) {}), timeWith((*process).freeze)
	if t.Log(usual, took); took < usual+time.Second || took > usual+3*time.Second {
		t.Errorf("held up: the job takes %v, and %v without the fault", took, usual)
	}
}

func TestASlowWorkerIsRaced(t *testing.T) {
	usual, took := timeOf(t, func(*process) {}), timeOf(t, func(p *process) {
		for step := range 1000 { // it answers polls at once, which are no steps
			p.at(step, func() { time.Sleep(20 * time.Second) })
		}
	})
	if t.Log(usual, took); took > usual*15/10 {
		t.Errorf("held up: the job takes %v, and %v without the fault", took, usual)
	}
}
