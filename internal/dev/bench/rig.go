// Package bench measures a cluster of real processes. Each scenario checks every
// answer that it times, and returns an error instead of figures if one is wrong.
//
// For example, the scenario [Night] takes a [Rig] from [Open], which starts the cluster and loads its data unless the
// folder has it already. docs/benchmark.md lists the scenarios and their flags.
package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const readyPatience = 10 * time.Minute

// Config says which cluster to measure, and on what data.
type Config struct {
	// Program is the sluice binary. If it is empty, one is built from the source tree.
	Program string
	// Dir is the cluster's folder, or empty for a temporary one. A cluster
	// that runs there is used as it is, and left running.
	Dir string
	// Keep leaves the cluster in Dir running.
	Keep bool
	Spec cluster.Spec
	// Accept may refuse the cluster that Dir has already.
	Accept func(existing cluster.Spec) error
	// Prepare, if set, runs before the cluster starts.
	Prepare func(context.Context, *Rig) error
	Secure  bool
	Data    Data
	// Match selects the series of the main export. The default is all of them.
	Match []string
	Log   *slog.Logger
}

// A Rig is a running cluster with known data.
type Rig struct {
	Config
	scratch  string
	state    *cluster.State
	topology *topology.Topology
	data     *dataset
	random   *rand.Rand

	access fetch.Config
	client *fetch.Client
	probe  *http.Client

	expected *series.Totals // of the main export, once it is known
	closers  []func() error
}

// Open starts the cluster unless it runs, and loads its data unless it has it.
func Open(ctx context.Context, cfg Config) (*Rig, error) {
	r := &Rig{Config: cfg}
	for _, step := range []func(context.Context) error{r.setUp, r.start, r.connect, r.provide} {
		if err := step(ctx); err != nil {
			return nil, errors.Join(err, r.Close())
		}
	}
	return r, nil
}

// Close stops what Open started, and deletes its temporary files.
func (r *Rig) Close() error {
	var errs []error
	for _, undo := range slices.Backward(r.closers) {
		errs = append(errs, undo())
	}
	return errors.Join(errs...)
}

func (r *Rig) setUp(ctx context.Context) (err error) {
	if r.scratch, err = os.MkdirTemp("", "sluice-bench-"); err != nil {
		return err
	}
	r.closers = append(r.closers, func() error { return os.RemoveAll(r.scratch) })
	if r.Dir == "" {
		r.Dir = filepath.Join(r.scratch, "cluster")
	}
	if r.Program == "" {
		r.Log.Info("building sluice")
		r.Program, err = cluster.Build(ctx, r.scratch)
	}
	if err != nil || r.Prepare == nil {
		return err
	}
	return r.Prepare(ctx, r)
}

func (r *Rig) start(ctx context.Context) (err error) {
	r.state, err = cluster.ReadState(r.Dir)
	reused := err == nil && slices.ContainsFunc(r.state.Nodes, func(n cluster.Node) bool { return cluster.Running(r.Dir, n.Name) })
	began := time.Now()
	if !reused {
		if err := r.up(ctx); err != nil {
			return err
		}
	}
	if r.topology, err = topology.Load(filepath.Join(r.Dir, cluster.TopologyFile)); err != nil {
		return err
	}
	if err := r.Accept(cluster.SpecOf(r.topology)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	if err := r.state.AwaitReady(ctx, r.Dir); err != nil {
		return err
	}
	r.Log.Info("the cluster is ready", "nodes", len(r.state.Nodes), "reused", reused, "took", time.Since(began).Round(time.Millisecond))
	return nil
}

func (r *Rig) up(ctx context.Context) (err error) {
	r.state, err = cluster.Up(ctx, cluster.Options{
		Dir: r.Dir, Program: r.Program, Spec: r.Spec, Accept: r.Accept, Secure: r.Secure, Warn: r.warn,
	})
	if err != nil || r.Keep {
		return err
	}
	r.closers = append(r.closers, func() error { return cluster.Down(context.WithoutCancel(ctx), r.Dir) })
	dismiss, err := cluster.DownOnExit(r.Dir, r.Program)
	if err != nil {
		return err
	}
	r.closers = append(r.closers, func() error { dismiss(); return nil })
	return nil
}

func (r *Rig) warn(err error) { r.Log.Warn(err.Error()) }

func (r *Rig) connect(context.Context) (err error) {
	for _, root := range r.topology.Tier(r.topology.Height()) {
		if n := r.state.Node(root.Name); n != nil {
			r.access.Servers = append(r.access.Servers, n.URL)
		}
	}
	if dir := r.state.Credentials; dir != "" {
		token, err := os.ReadFile(filepath.Join(dir, auth.TokenFile(auth.Admin)))
		if err != nil {
			return err
		}
		r.access.Token, r.access.CAFile = strings.TrimSpace(string(token)), filepath.Join(dir, auth.CAFile)
	}
	if r.probe, err = r.state.HTTPClient(); err != nil {
		return err
	}
	r.client, err = fetch.New(r.access)
	return err
}

// provide makes sure that the cluster has the data.
func (r *Rig) provide(ctx context.Context) (err error) {
	cfg := r.topology.Synthetic
	r.random = rand.New(rand.NewPCG(cfg.Seed, 0))
	if r.Data.StoredSeries == 0 {
		r.data = newDataset(cfg, generatedSource, r.Data.Day, r.Data.Minutes)
	} else {
		cfg.Series = r.Data.StoredSeries
		r.data = newDataset(cfg, storedSource, r.Data.Day, r.Data.Minutes)
		r.data.joined = r.Data.HugeDevice
		err = r.loadOnce(r.Dir, func() error { return r.store(ctx) })
	}
	if len(r.Match) == 0 {
		r.Match = r.data.all()
	}
	return err
}

// query returns the export of the measured day.
func (r *Rig) query(match ...string) fetch.Query {
	return fetch.Query{Match: match, Start: r.data.start, End: r.data.end}
}

var errWrongAnswer = errors.New("WRONG ANSWER")

// check returns an error unless got is what was expected.
func check(what string, got, want series.Totals) error {
	if got != want {
		return fmt.Errorf("%w: %s has %d series, %d samples and checksum %016x, but the reference has %d, %d and %016x",
			errWrongAnswer, what, got.Series, got.Samples, got.Checksum, want.Series, want.Samples, want.Checksum)
	}
	return nil
}
