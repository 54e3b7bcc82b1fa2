// Package export runs `sluice export`: it fetches a result, verifies and encodes
// it on all cores, and writes it so that it can be taken up again after a crash.
//
// A job is one or more lanes, each a range of keys with a stream, workers and a
// sink of its own. Their outputs are joined in key order at the end.
package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// MaxParallel limits Job.Parallel.
	MaxParallel = 64
	// maxWorkers bounds a job's memory on a large machine. That many workers outrun any link.
	maxWorkers = 32
)

// A Job is an export and where it goes.
type Job struct {
	Client *fetch.Client
	Query  fetch.Query

	// Format is one of Formats, and Compression is empty, gzip or zstd.
	Format, Compression string
	LabelColumns        []string
	// PlainValues is for readers of Parquet that lack BYTE_STREAM_SPLIT. It takes more CPU.
	PlainValues bool
	// NativeVersion is the version of a native file. Zero means the newest.
	NativeVersion int
	// Out is a path. Empty and "-" mean Stdout.
	Out    string
	Stdout io.Writer

	// Parallel is the number of key ranges that are fetched side by side.
	Parallel int
	// Resume goes on from an unfinished run of the same job. A finished export is made again.
	Resume bool
	// Minimum is the least that may be published. If it is zero, an empty
	// result is published too, but not in place of one that has data.
	Minimum files.Minimum
	// JobMinimum goes into the manifest of a split job's part, for the check of all parts together.
	JobMinimum files.Minimum
	// Overwrite allows replacing an export that another cluster made.
	Overwrite bool
	// Notify, if set, is told of warnings, and of what Resume does.
	Notify func(message string)
	// Progress, if set, is called after each batch. Calls do not overlap.
	Progress func(Progress)

	partInterval time.Duration // replaces defaultPartInterval in tests
}

// Progress counts what is verified and written, by earlier runs too.
type Progress struct {
	Series, Samples int64
	// WireBytes counts the frames that this run has received.
	WireBytes int64
}

// A run is one attempt at a Job.
type run struct {
	Job
	format      format
	destination destination
	earlier     earlier // as the run found it

	reporting sync.Mutex
	progress  Progress

	saving     sync.Mutex
	checkpoint checkpoint
}

// Run does the job, and returns the trailer of the whole export.
func Run(ctx context.Context, job Job) (result.Trailer, error) {
	format, err := job.check()
	if err != nil {
		return result.Trailer{}, err
	}
	if job.Notify == nil {
		job.Notify = func(string) {}
	}
	r := &run{Job: job, format: format}
	trailer, err := r.do(ctx)
	switch {
	case err != nil && ctx.Err() != nil:
		err = fault.New(fault.Cancelled, "%v", context.Cause(ctx))
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		err = fmt.Errorf("the disk is full: %w", err)
		if !job.streams() {
			err = fmt.Errorf("%w; make room, then run the same command with --resume", err)
		}
	}
	return trailer, err
}

// Check reports a combination of options that cannot work.
func (j Job) Check() error {
	_, err := j.check()
	return err
}

func (j Job) check() (format, error) {
	f, err := newFormat(j)
	switch {
	case err != nil:
	case j.Parallel < 0 || j.Parallel > MaxParallel:
		err = fmt.Errorf("--parallel must be from 1 to %d", MaxParallel)
	case j.Format == "none" && j.Out != "":
		err = errors.New("--format none writes nothing, so it takes no --out")
	case f.folder && j.streams():
		err = fmt.Errorf("--format %s writes a folder, whose path --out must give", j.Format)
	case j.Resume && j.streams():
		err = errors.New("--resume goes on from files, so --out must name a file or a folder")
	}
	return f, err
}

func (r *run) do(ctx context.Context) (trailer result.Trailer, err error) {
	r.checkpoint = r.newCheckpoint()
	if r.streams() {
		r.destination, err = openOutput(r.Job, r.format)
	} else {
		r.destination, err = openStaging(r.Job, r.format, &r.checkpoint)
	}
	if err != nil {
		return trailer, err
	}
	r.earlier, r.checkpoint.JobMinimum = r.destination.earlier(), r.JobMinimum
	err = r.produce(ctx)
	if err = errors.Join(err, r.destination.close(r.resumable(err))); err != nil {
		return trailer, err
	}
	return r.checkpoint.trailer(), nil
}

func (r *run) produce(ctx context.Context) (err error) {
	unfinished := slices.ContainsFunc(r.checkpoint.Lanes, func(l laneState) bool { return !l.Done })
	switch {
	case len(r.checkpoint.Lanes) == 0:
		err = r.divide(ctx)
	case !unfinished:
		err = r.confirmCluster(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.runLanes(ctx); err != nil {
		return err
	}
	if err := r.review(); err != nil {
		return err
	}
	return r.destination.finish(&r.checkpoint)
}

// resumable reports whether a run that ended with err leaves something to go on from.
// A wrong trailer puts all that its response brought in doubt, checkpoints included.
func (r *run) resumable(err error) bool {
	if err == nil || errors.Is(err, errRejected) || errors.Is(err, fetch.ErrWrongTrailer) {
		return false
	}
	return r.checkpoint.Sealed || r.checkpoint.trailer().Samples > 0
}

// confirmCluster makes sure that a resumed job with nothing left to fetch has its data from the cluster that it names.
func (r *run) confirmCluster(ctx context.Context) error {
	query := r.Query
	query.Cluster = r.checkpoint.Cluster
	_, err := r.Client.Survey(ctx, query, 1)
	return err
}

// divide cuts the query into lanes, and saves the first checkpoint.
func (r *run) divide(ctx context.Context) error {
	var borders []series.Key
	if r.Parallel > 1 {
		survey, err := r.Client.Survey(ctx, r.Query, r.Parallel)
		if err != nil {
			return err
		}
		borders, r.checkpoint.Cluster = survey.Borders, survey.Cluster
	}
	for i := range len(borders) + 1 {
		part := keyRange(r.Query, borders, i)
		lane := laneState{State: result.State{Position: part.After.Clone()}, Through: part.Through}
		r.checkpoint.Lanes = append(r.checkpoint.Lanes, lane)
	}
	return r.destination.save(&r.checkpoint)
}

// keyRange returns the i-th of the parts that borders cut query into. The parts
// always make up exactly the query, even if a border lies outside it.
func keyRange(query fetch.Query, borders []series.Key, i int) fetch.Query {
	if i > 0 {
		if after := series.After(borders[i-1], nil); after.Covers(query.After) {
			query.After = after
		}
	}
	if i < len(borders) && (len(query.Through) == 0 || bytes.Compare(borders[i], query.Through) < 0) {
		query.Through = borders[i]
	}
	return query
}

func (r *run) runLanes(ctx context.Context) error {
	lanes := make([]*lane, len(r.checkpoint.Lanes))
	for i, saved := range r.checkpoint.Lanes {
		lanes[i] = r.newLane(i, saved)
		totals := saved.State.Tally.Totals()
		r.progress.Series, r.progress.Samples = r.progress.Series+totals.Series, r.progress.Samples+totals.Samples
	}
	workers := max(2, (min(runtime.GOMAXPROCS(0), maxWorkers)+len(lanes)-1)/len(lanes))
	group, ctx := errgroup.WithContext(ctx)
	for _, l := range lanes {
		if !l.saved.Done {
			group.Go(func() error { return l.run(ctx, workers) })
		}
	}
	return group.Wait()
}

func (r *run) report(more Progress) {
	r.reporting.Lock()
	defer r.reporting.Unlock()
	r.progress.Series += more.Series
	r.progress.Samples += more.Samples
	r.progress.WireBytes += more.WireBytes
	if r.Progress != nil {
		r.Progress(r.progress)
	}
}

// save records what a lane has made durable.
func (r *run) save(index int, state laneState, origin fetch.Origin) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.checkpoint.Lanes[index] = state
	r.checkpoint.noteOrigin(origin)
	if err := r.checkOwner(r.earlier); err != nil { // now, and not after hours
		return err
	}
	return r.destination.save(&r.checkpoint)
}
