package check

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	_ "time/tzdata" // for calendar steps

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/check/wrongclock"
)

// maxSamples bounds the written and the generated part of the record, where a sample takes 32 bytes.
const maxSamples = 50_000_000

// Config describes a run.
type Config struct {
	Program string // the sluice binary
	Dir     string // a new folder, for the history and the cluster
	Seed    uint64

	Duration   time.Duration // no round begins after this
	Round      time.Duration // of load and faults, between two readings of everything
	Patience   time.Duration // for recovery
	FreeWithin time.Duration // after a cancellation
	Samples    int           // that the run may write

	Shards                int    // with which the cluster began
	Splits                int    // each of the first so many rounds adds a shard
	ShardBy               string // with it, Synthetic only says how many stand-ins the run writes
	Synthetic             lab.Synthetic
	Memory, StorageMemory int64 // of a cluster that the run starts

	// WrongClocks adds wrong clocks to the faults. It builds a second binary, from the module in the working folder.
	WrongClocks bool

	// Bucket is the URL of a bucket, with the name in the path. It adds exports to there, also by the cluster.
	Bucket string

	// With Servers, the run uses that cluster, and leaves the faults to someone else.
	Servers       []string
	Token, CAFile string

	Log *slog.Logger
}

type checker struct {
	cfg     Config
	history *slog.Logger
	tally   *record.Tally
	api     api
	lab     *lab.Lab // nil on someone else's cluster
	bucket  *bucket  // nil without one
	zone    *time.Location

	roots, servers []string
	run            string // the label that keeps this run's series apart from others
	now            int64  // the time around which its samples lie
	plan           plan
	record         *record.Record
	editors        []*editor
	revoked        []string // tokens
	began          time.Time
	ending         atomic.Bool // the round's faults are over, and slow readers hurry
	tolerable      atomic.Bool // the current faults are such that the tree must route around them
}

// Run checks a cluster. An error means that the run could not go on; the report covers it up to there.
func Run(ctx context.Context, cfg Config) (Report, error) {
	if cfg.Shards < 1 || cfg.Splits < 0 || cfg.Samples < 1000 || cfg.Samples > maxSamples || cfg.Duration <= 0 || cfg.Round <= 0 {
		return Report{}, fmt.Errorf("a run needs a shard, 0 or more splits, 1000 to %d samples, and a duration and a round above zero", maxSamples)
	}
	client, err := newHTTPClient(cfg.CAFile)
	if err != nil {
		return Report{}, err
	}
	defer client.CloseIdleConnections()
	location, err := time.LoadLocation(zone)
	if err != nil {
		return Report{}, err
	}
	var store *bucket
	if cfg.Bucket != "" {
		if store, err = newBucket(cfg.Bucket, client); err != nil {
			return Report{}, err
		}
	}
	if cfg.Dir, err = filepath.Abs(cfg.Dir); err != nil {
		return Report{}, err
	}
	if err := os.Mkdir(cfg.Dir, 0o755); err != nil {
		return Report{}, err
	}
	file, err := os.Create(filepath.Join(cfg.Dir, "history.ndjson"))
	if err != nil {
		return Report{}, err
	}
	c := &checker{cfg: cfg, history: slog.New(slog.NewJSONHandler(file, nil)), api: api{client, cfg.Token}, began: time.Now()}
	c.zone, c.bucket = location, store
	c.tally = record.NewTally(c.history)
	c.run, c.now = fmt.Sprint(cfg.Seed, "-", c.began.UnixNano()), c.began.Truncate(time.Minute).UnixMilli()
	err = errors.Join(c.onCluster(ctx), file.Close())
	return Report{Tally: c.tally, Seed: cfg.Seed, Took: time.Since(c.began)}, err
}

func newHTTPClient(caFile string) (*http.Client, error) {
	transport := &http.Transport{MaxIdleConnsPerHost: 4, IdleConnTimeout: 3 * time.Second} // before a server closes an unused one
	if caFile != "" {
		pem, err := os.ReadFile(caFile)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(pem) {
			return nil, fmt.Errorf("%s holds no certificate", caFile)
		}
	}
	return &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}, nil
}

func (c *checker) onCluster(ctx context.Context) (err error) {
	if len(c.cfg.Servers) > 0 {
		c.roots, c.servers = c.cfg.Servers, c.cfg.Servers
		return c.rounds(ctx)
	}
	var wrongClockProgram string
	if c.cfg.WrongClocks {
		if wrongClockProgram, err = wrongclock.Build(ctx, c.cfg.Dir); err != nil {
			return err
		}
	}
	cfg := c.labConfig("nodes")
	cfg.Retention, cfg.WrongClockProgram, cfg.ShardBy = retention(), wrongClockProgram, c.cfg.ShardBy
	cfg.Splits = c.cfg.Splits
	if c.bucket != nil {
		unreliable := startUnreliableStore(c.bucket.store, c.tally)
		defer unreliable.Close()
		c.bucket.endpoint, cfg.ExportTo = unreliable.URL, unreliable.URL+"/"+path.Join(c.bucket.name, c.bucket.prefix)+"/"
	}
	if c.generates() {
		cfg.Synthetic = c.cfg.Synthetic
	}
	if c.lab, err = lab.Start(ctx, cfg); err != nil {
		return err
	}
	c.roots, c.servers = c.lab.Servers("root"), c.lab.Servers("root", "mid", "leaf")
	c.awaitCutoffs(ctx, expired, http.StatusBadRequest)
	if err := errors.Join(c.rounds(ctx), c.lab.Close()); err != nil {
		return err
	}
	return c.checkRestore(ctx)
}

func (c *checker) labConfig(folder string) lab.Config {
	return lab.Config{
		Program: c.cfg.Program, Dir: filepath.Join(c.cfg.Dir, folder), Shards: c.cfg.Shards,
		Memory: c.cfg.Memory, StorageMemory: c.cfg.StorageMemory, Patience: c.cfg.Patience, Tally: c.tally, History: c.history,
	}
}

// layOutRecord makes the record, and sees to it that the cluster has the generated series or their stand-ins.
func (c *checker) layOutRecord(ctx context.Context, r *rand.Rand) error {
	if !c.generates() {
		const share = 50 // of the generated series that the record holds
		series := standIns(r, c.generated(), c.run, int(c.cfg.Synthetic.Series/share))
		c.record = record.New(c.tally, slices.Concat(series, c.plan.plain, c.plan.raced))
		return c.save(ctx, r, series)
	}
	generated, err := c.loadGenerated(ctx, r)
	c.record = record.New(c.tally, slices.Concat(generated, c.plan.plain, c.plan.raced))
	return err
}

func (c *checker) rounds(ctx context.Context) error {
	r := rand.New(rand.NewPCG(c.cfg.Seed, 0))
	c.plan = newPlan(fork(r), c.run, c.now, c.cfg.Samples)
	if err := c.layOutRecord(ctx, fork(r)); err != nil {
		return err
	}
	if err := c.requireAdmin(ctx); err != nil {
		return err
	}
	if c.cfg.Token != "" {
		c.checkTokens(ctx)
	}
	c.editors = []*editor{
		{checker: c, name: "first"}, {checker: c, name: "second"}, {checker: c, name: "third", byCommand: true},
		{checker: c, name: "fourth", withdrawer: &withdrawer{checker: c}},
	}
	clients := c.clients()
	c.began = time.Now()
	for round := 0; round < 2 || time.Since(c.began) < c.cfg.Duration; round++ {
		storm := lab.Storm{Length: c.cfg.Round, Beyond: round%2 == 1, Fence: round%2 == 1 && c.cfg.Round >= 30*time.Second}
		if c.lab != nil && round < c.cfg.Splits {
			if err := c.lab.AddSpares(ctx); err != nil {
				return err
			}
			storm.GrowTo = c.cfg.Shards + round + 1
		}
		c.history.Info("round", "number", round, "storm", storm)
		if err := c.round(ctx, fork(r), clients, storm); err != nil {
			return err
		}
		progress := Report{Tally: c.tally}
		c.cfg.Log.Info("round over", "number", round, "faults", progress.Faults(), "violations", progress.Violations())
	}
	if c.lab == nil {
		return ctx.Err()
	}
	if c.generates() {
		c.checkOverload(ctx)
	}
	return c.backUp(ctx, r, c.written().Match[0])
}

// round runs all clients during a storm, and then looks at the cluster at rest.
func (c *checker) round(ctx context.Context, r *rand.Rand, clients []paced, storm lab.Storm) error {
	c.tolerable.Store(c.lab != nil && !storm.Beyond)
	load, stop := context.WithCancel(ctx)
	defer stop()
	calm, endPauses := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, p := range clients {
		own := fork(r)
		running.Go(func() {
			for calm.Err() == nil {
				p.client(load, own)
				lab.Sleep(calm, time.Duration(own.ExpFloat64()*float64(p.pause)))
			}
		})
	}
	err := c.weather(ctx, r, storm)
	endPauses()
	if err != nil {
		stop()
		running.Wait()
		return err
	}
	c.ending.Store(true)
	hang := time.AfterFunc(c.cfg.Patience, stop)
	running.Wait()
	c.tally.Require(record.Recovers, hang.Stop(), "at %v, a request still hung %v after the last fault", time.Now(), c.cfg.Patience)
	c.tolerable.Store(false)
	c.ending.Store(false)
	if storm.Fence && c.lab != nil {
		if err := c.mistypeRetention(ctx, fork(r)); err != nil {
			return err
		}
	}
	if c.lab != nil {
		if err := c.checkWritable(ctx, fork(r), storm); err != nil {
			return err
		}
	}
	if err := c.readAll(ctx, fork(r)); err != nil {
		return err
	}
	if err := c.readEdited(ctx, fork(r)); err != nil {
		return err
	}
	if err := c.queryAtRest(ctx, fork(r)); err != nil {
		return err
	}
	if c.lab == nil {
		return ctx.Err()
	}
	c.checkFreeing(ctx, fork(r))
	return c.backUp(ctx, r)
}

// weather returns when a storm is over, and what an operator does meanwhile.
func (c *checker) weather(ctx context.Context, r *rand.Rand, storm lab.Storm) error {
	group, ctx := errgroup.WithContext(ctx)
	start := func(do func(context.Context, *rand.Rand, lab.Storm) error) {
		own := fork(r)
		group.Go(func() error { return do(ctx, own, storm) })
	}
	if c.lab != nil {
		start(c.lab.Harm)
	} else if c.cfg.Token != "" {
		start(c.revokeToken)
	}
	if storm.GrowTo > 0 {
		start(c.grow)
	}
	lab.Sleep(ctx, storm.Length)
	return group.Wait()
}

// A client does one thing that users do.
type client func(context.Context, *rand.Rand)

// A paced client is run again and again, with a pause of this length on average.
type paced struct {
	client client
	pause  time.Duration
}

func (c *checker) clients() []paced {
	const ms = time.Millisecond
	clients := []paced{
		{c.scraper(), 50 * ms}, {c.scraper(), 500 * ms},
		{c.backfill, 50 * ms}, {c.backfill, 50 * ms}, {c.backfill, 100 * ms},
		{c.race, 50 * ms}, {c.race, 100 * ms},
		{c.smallQuery, 50 * ms}, {c.smallQuery, 100 * ms},
		{c.fastExport, 2000 * ms}, {c.slowExport, 100 * ms}, {c.slowExport, 100 * ms}, {c.slowExport, 100 * ms},
		{c.cancelledExport, 500 * ms}, {c.pipedExport, 500 * ms}, {c.bulkExport, 3000 * ms},
		{c.partialExport, 100 * ms}, {c.partialBulkExport, 1000 * ms}, {c.remoteRead, 1000 * ms},
		{c.rangeQuery, 300 * ms}, {c.queryExport, 300 * ms}, {c.queryExport, 1000 * ms}, {c.pipedQuery, 1000 * ms},
		{c.listSeries, 1000 * ms}, {c.listValues, 1000 * ms},
		{c.editors[0].step, 100 * ms}, {c.editors[1].step, 1000 * ms}, {c.editors[2].step, 300 * ms}, {c.editors[3].step, 100 * ms},
		{c.calendarQuery, 1000 * ms}, {c.folderExport, 3000 * ms},
	}
	if c.bucket != nil {
		clients = append(clients, paced{c.bucketExport, 500 * ms}, paced{c.bucketExport, 2000 * ms}, paced{c.bulkTasks, 5000 * ms})
	}
	return clients
}

func pick[T any](r *rand.Rand, items []T) T { return items[r.IntN(len(items))] }

// fork returns a source for another goroutine.
func fork(r *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(r.Uint64(), r.Uint64())) }
