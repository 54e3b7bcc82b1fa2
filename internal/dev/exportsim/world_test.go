package exportsim

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/result"
	endpoints "kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/task"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// endpoint is never dialled.
const endpoint = "http://127.0.0.1:1"

func TestMain(m *testing.M) {
	for _, variable := range s3test.Environment(endpoint) {
		name, value, _ := strings.Cut(variable, "=")
		if err := os.Setenv(name, value); err != nil {
			panic(err)
		}
	}
	debug.SetGCPercent(600) // each task has buffers of megabytes, which it hardly uses
	m.Run()
}

// A world is a cluster of two roots and eight leaves, each on a machine of its own, and a bucket.
type world struct {
	t        *testing.T
	data     apitest.Data
	bucket   *s3test.Memory
	store    *process
	servers  []*server
	underWay sync.WaitGroup

	mu        sync.Mutex
	random    *rand.Rand
	processes []*process
	runs      []*run
	events    map[string]int
	// mishaps is the chance of each thing that can go wrong with one request to the store.
	mishaps float64

	// spoiler, if set, chooses further mishaps.
	spoiler atomic.Pointer[func(*http.Request) s3test.Mishap]

	watch bucketWatch
}

type server struct {
	*process
	node    *topology.Node
	tree    *apitest.Server
	mux     *route.Mux
	methods map[string]transport.CallHandler
	config  task.Config
}

const roots, leaves = 2, 8

// simulate runs scenario in a new world, and then checks what must hold after any. It returns what has happened.
func simulate(t *testing.T, seed uint64, options apitest.Options, scenario func(*world)) (events map[string]int) {
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(time.UnixMilli(apitest.Start).AddDate(0, 0, 1))) // so the exported day has ended
		w := &world{t: t, data: options.Data, random: rand.New(rand.NewPCG(seed, 0)), events: make(map[string]int)}
		w.store, w.bucket = w.newProcess("the store"), &s3test.Memory{OnChange: w.checkChange, Mishap: w.chooseMishap}
		w.startServers(options)
		defer func() {
			for _, p := range w.processes {
				p.kill()
			}
			w.calmDown()
			events = maps.Clone(w.events)
		}()
		scenario(w)
		w.calmDown()
		w.requireIdle()
	})
	return events
}

func (w *world) startServers(options apitest.Options) {
	cluster := topology.New(topology.Shape{Shards: apitest.Shards, Spares: apitest.Shards * topology.Replicas, Tiers: []int{leaves, roots}})
	cluster.Cluster, cluster.ExportTo = "test", []string{endpoint + "/" + s3test.Bucket + "/"}
	for _, node := range cluster.Nodes {
		node.Address = node.Name + ":9400"
	}
	log := slog.New(slog.DiscardHandler)
	for _, node := range cluster.Nodes {
		if node.Role == topology.Storage {
			continue
		}
		s := &server{process: w.newProcess(node.Name), node: node, mux: route.NewMux()}
		s.methods = make(map[string]transport.CallHandler)
		own := options
		own.Memory, own.FrameBytes = cmp.Or(options.Memory, flow.Capacity(64<<20)), cmp.Or(options.FrameBytes, 1<<10)
		own.OnFrame = nil
		if node.Role == topology.Leaf {
			own.OnFrame = func(ctx context.Context, n int) error {
				if options.OnFrame != nil {
					if err := options.OnFrame(ctx, n); err != nil {
						return err
					}
				}
				return s.step(ctx)
			}
		}
		s.tree = apitest.New(own)
		holder := topology.Hold(cluster)
		apitest.RegisterLineage(s.mux)
		endpoints.RegisterOpener(s.mux, endpoints.Config{Topology: holder, Ledger: s.tree.Ledger, Log: log}, s.tree.Open)
		s.config = task.Config{
			Open: s.tree.Open, Topology: holder, Self: node, Network: s, Ledger: s.tree.Ledger, Log: log,
			Store: storeLink{s.process},
		}
		task.Register(s.mux, s.config)
		w.servers = append(w.servers, s)
	}
}

func (w *world) server(name string) *server {
	return w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.name == name })]
}

func (w *world) note(event string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.events[event]++
}

func (w *world) intN(n int) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.random.IntN(n)
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(1 + w.intN(int(d))) }

func (w *world) chance(p float64) bool { return float64(w.intN(1e6)) < p*1e6 }

func (w *world) setMishaps(p float64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.mishaps = p
}

func (w *world) mishap(event string) bool {
	w.mu.Lock()
	p := w.mishaps
	w.mu.Unlock()
	if !w.chance(p) {
		return false
	}
	w.note(event)
	return true
}

// after runs f later. calmDown waits for it.
func (w *world) after(d time.Duration, f func()) {
	w.underWay.Go(func() {
		time.Sleep(d)
		f()
	})
}

// calmDown ends all faults, and waits until every run has ended and every request has arrived.
func (w *world) calmDown() {
	w.setMishaps(0)
	w.spoiler.Store(nil)
	w.mu.Lock()
	processes := slices.Clone(w.processes)
	w.mu.Unlock()
	for _, p := range processes {
		p.mu.Lock()
		clear(p.faults)
		p.mu.Unlock()
		p.slowDown(0)
		p.thaw()
	}
	w.underWay.Wait()
}

// A run is one sluice export.
type run struct {
	*process
	want    series.Totals
	ended   chan struct{}
	trailer result.Trailer
	err     error
}

// The kinds of export.
var (
	inCluster  = export.Job{Out: "s3://lake/night", Format: "parquet", InCluster: true, Parallel: 1, Resume: true}
	fromClient = export.Job{Out: "s3://lake/night", Format: "parquet", Resume: true}
	singleFile = export.Job{Out: "s3://lake/night.native", Format: "native", Resume: true}
)

// start begins an export of each series' first minutes, which tell one export from another.
// It calls plan first, which may be nil.
func (w *world) start(job export.Job, minutes int, plan func(*run)) *run {
	r := &run{process: w.newProcess(fmt.Sprintf("the export of %d minutes", minutes)), ended: make(chan struct{})}
	if job.Query.Match == nil {
		job.Query.Match = []string{"m"}
	}
	job.Query.End = apitest.Start + int64(minutes)*60_000 - 1
	r.want = w.through(job.Query.End).Totals()
	if job.Client == nil {
		job.Client = w.clientOf("http://root-0", "http://root-1")
	}
	job.Client.Simulate(rootLink{r.process})
	job.Store = storeLink{r.process}
	job.Notify = func(message string) {
		for _, event := range []string{"going on after", "finishing an earlier run", "starting again", "trying again"} {
			if strings.Contains(message, event) {
				w.note(event)
			}
		}
	}
	if plan != nil {
		plan(r)
	}
	w.mu.Lock()
	w.runs = append(w.runs, r)
	w.mu.Unlock()
	w.underWay.Go(func() {
		defer close(r.ended)
		r.trailer, r.err = export.Run(r.alive(), job)
		if r.err == nil && !r.trailer.Partial() && r.trailer.Totals != r.want {
			w.t.Errorf("wrong answer: %s has the trailer %+v, want %+v", r.name, r.trailer, r.want)
		}
		if r.err != nil && fault.From(r.err).Code == fault.Internal {
			w.t.Errorf("%s fails without a cause that a user could act on: %v", r.name, r.err)
		}
		if r.err != nil && strings.Contains(r.err.Error(), "has taken over") {
			w.note("a run gives way")
		}
		if r.err != nil && strings.Contains(r.err.Error(), "must be made again") {
			w.note("a commit is undone")
		}
	})
	return r
}

func (w *world) clientOf(servers ...string) *fetch.Client {
	client, err := fetch.New(fetch.Config{Servers: servers})
	if err != nil {
		w.t.Fatal(err)
	}
	return client
}

func (w *world) through(end int64) (data apitest.Data) {
	for _, s := range w.data {
		data = append(data, apitest.Series{Key: s.Key, Samples: s.Between(0, end)})
	}
	return data
}

// wait returns the run's error.
func (r *run) wait() error {
	r.world.t.Helper()
	select {
	case <-r.ended:
	case <-time.After(time.Hour):
		r.world.t.Fatalf("%s is stuck", r.name)
	}
	return r.err
}

func (r *run) mustSucceed() *run {
	r.world.t.Helper()
	if err := r.wait(); err != nil {
		r.world.t.Fatalf("%s fails: %v", r.name, err)
	}
	return r
}
