package exportsim

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// manySeries has some of each shard in each of four ranges.
var manySeries = apitest.Options{Data: apitest.Generate(800, 20), FrameBytes: 16 << 10}

// oneRange is too small a job to be divided, so no attempt ever has a rival.
func oneRange() export.Job {
	job := inCluster
	job.Parallel, job.Query.Start = 0, apitest.Start
	return job
}

func partial(job export.Job) export.Job {
	job.Query.AllowPartial = true
	return job
}

// reconfigure changes what a worker's tasks work with.
func (s *server) reconfigure(change func(*task.Config)) {
	change(&s.config)
	task.Register(route.NewMux(), s.config)
}

// cutOff keeps a worker from a shard until a time. As in the tree, a query waits for it first.
func (s *server) cutOff(shard int, until time.Time) {
	open := s.config.Open
	s.reconfigure(func(config *task.Config) {
		config.Open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
			if req.Shards != nil && !slices.Contains(req.Shards, shard) {
				return open(ctx, req, who)
			}
			switch {
			case !timing.Sleep(ctx, min(req.ShardWait, time.Until(until))):
				return nil, context.Cause(ctx)
			case !time.Now().Before(until):
				return open(ctx, req, who)
			case !req.AllowPartial:
				return nil, &fault.Error{Code: fault.ShardUnavailable, Message: "no quorum", Shards: []int{shard}}
			}
			gaps := map[int]series.Cursor{shard: req.After}
			return apitest.New(apitest.Options{Data: s.world.data, Gaps: gaps}).Open(ctx, req, who)
		}
	})
}

func never() time.Time { return time.Now().Add(1000 * time.Hour) }

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func (s *server) distrustStore() {
	s.reconfigure(func(config *task.Config) {
		config.Store = roundTripper(func(*http.Request) (*http.Response, error) {
			return nil, &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}
		})
	})
}

func (r *run) mustBeComplete() {
	r.world.t.Helper()
	if r.mustSucceed().trailer.Partial() {
		r.world.t.Fatalf("a sound shard is missing: %s", r.trailer.Line())
	}
	r.world.requireHolds(r.want)
}

func TestOneWorkersTroubleIsNotTheJobs(t *testing.T) {
	troubles := map[string]func(*server){
		"it cannot reach a shard":        func(s *server) { s.cutOff(5, never()) },
		"it lacks the store's authority": (*server).distrustStore,
	}
	jobs := map[string]export.Job{
		"one range": oneRange(), "four": inCluster, "one, partial": partial(oneRange()), "four, partial": partial(inCluster),
	}
	// In order, since a mutant's run ends at the first failure, and the troubles fail in different words.
	for _, trouble := range slices.Sorted(maps.Keys(troubles)) {
		for _, ranges := range slices.Sorted(maps.Keys(jobs)) {
			afflict, job := troubles[trouble], jobs[ranges]
			t.Run(trouble+", "+ranges, func(t *testing.T) {
				simulate(t, 1, manySeries, func(w *world) {
					afflict(w.server("leaf-0"))
					began := time.Now()
					w.start(job, 20, nil).mustBeComplete()
					if took := time.Since(began); took > stream.DefaultShardWait*3/2 {
						w.t.Errorf("held up: the job takes %v", took)
					}
				})
			})
		}
	}
}

func TestASecondOpinionComesFromAnotherMachine(t *testing.T) {
	simulate(t, 1, manySeries, func(w *world) {
		for _, s := range w.servers[roots : roots+leaves-1] {
			s.node.Address = "one-machine:9400"
			s.cutOff(5, never())
		}
		// The only other machine is not to be had at once.
		back := time.Now().Add(stream.DefaultShardWait * 3 / 2)
		w.servers[roots+leaves-1].reconfigure(func(config *task.Config) {
			open := config.Open
			config.Open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
				if time.Now().Before(back) {
					return nil, fault.New(fault.Unavailable, "the server is starting")
				}
				return open(ctx, req, who)
			}
		})
		w.start(partial(oneRange()), 20, nil).mustBeComplete()
	})
}

func TestWhatTwoMachinesReportIsBelieved(t *testing.T) {
	simulate(t, 1, manySeries, func(w *world) {
		for _, s := range w.servers[roots:] {
			s.cutOff(5, never())
		}
		began := time.Now()
		err := w.start(oneRange(), 20, nil).wait()
		if took := time.Since(began); !fault.Is(err, fault.ShardUnavailable) || took > stream.DefaultShardWait*5/2 {
			w.t.Errorf("the job ends after %v with %v", took, err)
		}
	})
}

func TestAShardIsWaitedForOnlyOnce(t *testing.T) {
	simulate(t, 1, manySeries, func(w *world) {
		for _, s := range w.servers[roots:] {
			s.cutOff(5, never())
		}
		began := time.Now()
		got := w.start(partial(inCluster), 20, nil).mustSucceed().trailer
		if took := time.Since(began); len(got.Missing) != 1 || took > stream.DefaultShardWait*3/2 {
			w.t.Errorf("held up: the job ends after %v with %s", took, got.Line())
		}
		w.requireHolds(w.data.Without(5, series.Cursor{}).Totals())
	})
}

func TestAShortWaitGivesUpNoOtherShard(t *testing.T) {
	simulate(t, 1, manySeries, func(w *world) {
		back := time.Now().Add(stream.DefaultShardWait * 3 / 2)
		var tasks atomic.Int64
		for _, s := range w.servers[roots:] {
			s.cutOff(5, never())
			usual := s.config.Open
			s.cutOff(6, back)
			worse := s.config.Open
			s.reconfigure(func(config *task.Config) {
				config.Open = func(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
					if tasks.Add(1) <= 2 { // shard 6 leaves once shard 5 is given up
						return usual(ctx, req, who)
					}
					return worse(ctx, req, who)
				}
			})
		}
		got := w.start(partial(inCluster), 20, nil).mustSucceed().trailer
		if len(got.Missing) != 1 || got.Missing[0].Shard != 5 {
			w.t.Errorf("a sound shard is missing: %s", got.Line())
		}
	})
}

func TestAWorkerIsAsPatientAsTheClient(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		var sent atomic.Int64
		for _, s := range w.servers[roots:] {
			store := s.config.Store
			s.reconfigure(func(config *task.Config) {
				config.Store = roundTripper(func(r *http.Request) (*http.Response, error) {
					sent.Add(1)
					answer, err := store.RoundTrip(r)
					if !timing.Sleep(r.Context(), 9*time.Second) {
						return nil, context.Cause(r.Context())
					}
					return answer, err
				})
			})
		}
		w.start(oneRange(), 20, nil).mustBeComplete()
		if sent.Load() != 1 {
			w.t.Errorf("the only part was sent %d times", sent.Load())
		}
	})
}

func TestAStoreThatRefusesEveryPartEndsTheJob(t *testing.T) {
	several := inCluster
	several.Parallel = 2
	for _, test := range []struct {
		job   export.Job
		turns int
	}{{several, 1}, {oneRange(), 2}} {
		simulate(t, 1, small, func(w *world) {
			for _, s := range w.servers[roots:] {
				s.reconfigure(func(config *task.Config) {
					config.Store = roundTripper(func(r *http.Request) (*http.Response, error) {
						_, _ = io.Copy(io.Discard, r.Body)
						answer := httptest.NewRecorder()
						answer.WriteHeader(http.StatusServiceUnavailable)
						return answer.Result(), nil
					})
				})
			}
			began, patience := time.Now(), time.Duration(test.turns)*fetch.DefaultRetryFor
			err := w.start(test.job, 20, nil).wait()
			if took := time.Since(began); err == nil || !strings.Contains(err.Error(), "503") || took < patience || took > patience*6/5 {
				w.t.Errorf("held up: the job ends after %v with %v", took, err)
			}
		})
	}
}
