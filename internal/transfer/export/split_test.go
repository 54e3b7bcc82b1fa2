package export

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestAnExportThatEndsSoonIsOneRequest(t *testing.T) {
	data := apitest.Generate(1000, 100)
	server := apitest.Serve(t, apitest.Options{Data: data})
	job := newJob(t, server, "out.parquet")
	job.Parallel, job.SplitAfter = 9, time.Hour
	requireRun(t, job, data)
	if rangesIn(t, job) != 1 || server.Pieces.Load() != 1000 {
		t.Errorf("%d pieces made %d ranges", server.Pieces.Load(), rangesIn(t, job))
	}
}

// servePaced returns a server that pauses before each frame of an export, for a time that is drawn for each request.
// A negative pause refuses it.
func servePaced(t *testing.T, data apitest.Data, pause func() time.Duration) *apitest.Server {
	type pauseKey struct{}
	return apitest.Serve(t, apitest.Options{
		Data: data, FrameBytes: 1000,
		Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				var own time.Duration
				if r.URL.Path == "/api/v1/export" {
					own = pause()
				}
				if own < 0 {
					http.Error(w, "refused", http.StatusBadRequest)
					return
				}
				next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), pauseKey{}, own)))
			})
		},
		OnFrame: func(ctx context.Context, _ int) error {
			own, _ := ctx.Value(pauseKey{}).(time.Duration)
			timing.Sleep(ctx, own)
			return nil
		},
	})
}

// The first request alone would take a minute, and all later ones are quick.
func TestASlowExportIsSplitAndResumes(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(2000, 100)
	eachOutput(t, func(t *testing.T, name string) {
		for _, served := range []int64{1, 3, 100} { // so it fails at the trial, after that, or never
			var requests atomic.Int64
			job := newJob(t, servePaced(t, data, func() time.Duration {
				switch n := requests.Add(1); {
				case n == 1:
					return 100 * time.Millisecond
				case n > served:
					return -1
				}
				return 0
			}), name)
			job.Parallel, job.SplitAfter, job.Resume = 4, time.Nanosecond, true
			if served < 100 {
				if _, err := Run(t.Context(), job); err == nil {
					t.Fatalf("it has made only %d requests", served)
				}
				requests.Store(-100)
			}
			requireRun(t, job, data)
			if served == 100 && job.Format == "parquet" && rangesIn(t, job) != 4 {
				t.Errorf("it has %d ranges", rangesIn(t, job))
			}
		}
	})
}

func rangesIn(t *testing.T, job Job) int {
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil {
		t.Fatal(err)
	}
	return len(m.Ranges)
}

func TestATrialThatHalvesTheRateStartsNoFurtherLanes(t *testing.T) {
	client, err := fetch.New(fetch.Config{Servers: []string{"http://127.0.0.1"}}) // which is never asked
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for beside, want := range map[int][]int{500: {3}, 900: {3, 1, 2}} {
		synctest.Test(t, func(t *testing.T) {
			var started []int
			r := &exportRun{Job: Job{Client: client, SplitAfter: time.Second}, destination: new(output), saving: make(chan struct{}, 1)}
			r.checkpoint.Lanes = make([]laneState, 1)
			s := newSplitter(r.newLane(0, laneState{}), func(i int, _ laneState) { started = append(started, i) })
			s.step = s.beginTrial
			s.surveyed <- []series.Key{series.Key("a"), series.Key("b"), series.Key("c")}
			for _, s.bytes = range []int{1000, beside} {
				s.flowing = time.Now().Add(-time.Second)
				if err := s.step(t.Context()); err != nil {
					t.Fatal(err)
				}
			}
			if !slices.Equal(started, want) {
				t.Errorf("at a rate of %d, it has started %v", beside, started)
			}
		})
	}
}
