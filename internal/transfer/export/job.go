package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/export/bucket"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

const (
	// MaxParallel limits Job.Parallel.
	MaxParallel = 64
	// MaxTasks replaces it for Job.InCluster.
	MaxTasks = driver.MaxTasks
	// maxEncoders bounds a job's memory on a large machine. That many outrun any link.
	maxEncoders = 32
)

// A Job is an export and where it goes.
type Job struct {
	Client *fetch.Client
	Query  fetch.Query
	// DateZone is the time zone of the dates that gave the query's range, if any did.
	DateZone string
	// Name is given to a job that recurs, so that the servers can show its last success.
	Name string

	// Format is one of Formats, and Compression is empty, gzip or zstd.
	Format, Compression string
	LabelColumns        []string
	// PlainValues is for readers of Parquet that lack BYTE_STREAM_SPLIT. It takes more CPU.
	PlainValues bool
	// Layout shapes Parquet files.
	Layout table.Layout
	// NativeVersion is the version of a native file. Zero means the newest.
	NativeVersion int
	// Out is a path or s3://BUCKET/KEY. Empty and "-" mean Stdout.
	Out     string
	Stdout  io.Writer
	Derived Derived

	// InCluster has the query servers write the files.
	InCluster bool
	// Parallel is the number of key ranges that are done side by side.
	// Zero means one, or what the servers have cores for.
	Parallel int
	// SplitAfter is how long a client tries one range, before it cuts the rest into Parallel.
	SplitAfter time.Duration
	// Resume goes on from an unfinished run of the same job. A finished export is made again.
	Resume bool
	// IfChanged leaves this same export alone if the cluster still agrees with it, and else writes only its stale files.
	IfChanged bool
	// Minimum is the least that may be published. If it is zero, an empty
	// result is published too, but not in place of one that has data.
	Minimum files.Minimum
	// Planned, JobMinimum and JobKeys go into the manifest of a split job's part, for the check of all parts together.
	Planned    time.Time
	JobMinimum files.Minimum
	JobKeys    files.KeyRange
	// Overwrite allows replacing an export of another cluster or query, or of a longer range of time.
	Overwrite bool
	// Notify, if set, is told of warnings, and of what Resume does.
	Notify func(message string)
	// Warn, if set, is told in its place of the warnings which say that data may be missing.
	Warn func(message string)
	// Progress, if set, is called after each batch. Calls do not overlap.
	Progress func(Progress)

	// Store, if set, replaces the network's way to object storage.
	Store http.RoundTripper

	partInterval time.Duration // replaces defaultPartInterval in tests
	disk         disk
	draft        *lake.Draft // takes the workers' lists of series, if those are wanted
	days         *days       // what the job shares with the others of RunDays
}

// Progress counts what is verified and written, by earlier runs too.
type Progress struct {
	Series, Samples int64
	// WireBytes counts the frames that this run has received.
	WireBytes int64
}

// An exportRun is one attempt at a Job.
type exportRun struct {
	Job
	id          string
	format      format
	destination destination
	bucket      *bucketDestination // the destination, if it is one
	earlier     earlier            // as the run found it
	comparison  comparison
	tallied     result.TallyAnswer // before the first sample was read
	// stays is the earlier export, if the run has found that it is to stay as it is.
	stays   *files.Manifest
	workers []task.Worker

	reporting sync.Mutex
	progress  Progress

	saving     chan struct{} // is full while a lane saves, which can take as long as the store does
	checkpoint checkpoint
}

func newRun(job Job, format format) *exportRun {
	return &exportRun{
		Job: job, id: bucket.NewID(), format: format, saving: make(chan struct{}, 1), checkpoint: job.newCheckpoint(),
	}
}

// Run does the job, and returns the trailer of the whole export.
func Run(ctx context.Context, job Job) (result.Trailer, error) {
	format, err := job.check()
	if err != nil {
		return result.Trailer{}, err
	}
	job = job.withDefaults()
	var trailer result.Trailer
	err = job.withDerived(ctx, func(job Job) (err error) {
		trailer, err = job.export(ctx, format)
		return err
	})
	switch {
	case err != nil && ctx.Err() != nil:
		aftermath, leftAny := errors.AsType[bucket.Aftermath](err)
		if err = fault.New(fault.Cancelled, "%v", context.Cause(ctx)); leftAny {
			err = fmt.Errorf("%w; %w", err, aftermath)
		}
	case errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT):
		err = fmt.Errorf("the disk is full: %w", err)
		if !job.streams() {
			err = fmt.Errorf("%w; make room, then run the same command with --resume", err)
		}
	}
	return trailer, err
}

func (j Job) withDefaults() Job {
	if j.Notify == nil {
		j.Notify = func(string) {}
	}
	if j.Warn == nil {
		j.Warn = j.Notify
	}
	return j
}

func (j Job) export(ctx context.Context, format format) (result.Trailer, error) {
	trailer, err := newRun(j, format).do(ctx)
	hasMoved := errors.Is(err, result.ErrExpiredMidway) || errors.Is(err, errCutoffWentBack)
	if hasMoved && !j.streams() { // the cutoff will now stay for a day
		j.Notify("the retention cutoff has moved across samples of the export; starting again")
		j.Resume = false
		trailer, err = newRun(j, format).do(ctx)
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
	case j.Parallel < 0 || j.Parallel > MaxParallel && !j.InCluster || j.Parallel > MaxTasks:
		err = fmt.Errorf("--parallel must be from 1 to %d, or to %d with --in-cluster", MaxParallel, MaxTasks)
	case j.InCluster && !f.folder && j.toBucket():
		err = fmt.Errorf("--in-cluster writes parquet only, and --format or the extension of --out asks for %s; "+
			"without --in-cluster, the client writes that to the bucket", j.Format)
	case j.InCluster && !j.toBucket():
		err = errors.New("--in-cluster writes parquet to a bucket, so it needs --out s3://BUCKET/PREFIX")
	case j.toBucket() && !f.folder && (strings.HasSuffix(j.Out, "/") || strings.Count(j.Out, "/") < 3):
		err = fmt.Errorf("--format %s writes a file, so --out must end with its name", j.Format)
	case j.Format == "none" && j.Out != "":
		err = errors.New("--format none writes nothing, so it takes no --out")
	case f.folder && j.streams():
		err = fmt.Errorf("--format %s writes a folder, whose path --out must give", j.Format)
	case j.IfChanged && j.streams():
		err = errors.New("--if-changed compares files with the cluster, so --out must name a file or a folder")
	case j.Resume && j.streams():
		err = errors.New("--resume goes on from files, so --out must name a file or a folder")
	default:
		err = j.checkDerived()
	}
	return f, err
}

func (r *exportRun) do(ctx context.Context) (trailer result.Trailer, err error) {
	if r.IfChanged {
		if r.stays, err = r.confirm(ctx); err != nil {
			return trailer, err
		} else if r.stays != nil {
			return r.stays.Trailer, nil
		}
	}
	writing, _ := r.days.turns()
	endTurn, err := writing.await(ctx)
	if err != nil {
		return trailer, err
	}
	defer endTurn()
	r.checkpoint.Began = time.Now().UTC()
	switch {
	case r.toBucket():
		r.bucket, err = r.openBucket(ctx)
		r.destination = r.bucket
	case r.streams():
		r.destination, err = openOutput(ctx, r.Job, r.format)
	default:
		r.destination, err = openStaging(r.Job, r.format, &r.checkpoint)
	}
	if err != nil {
		return trailer, err
	}
	err = r.orOvertaken(r.produce(ctx))
	closing := r.destination.close(r.resumable(err))
	if errors.Is(closing, bucket.ErrTakenOver) { // which is then why the run has failed
		return trailer, closing
	}
	if err = errors.Join(err, closing); err != nil {
		return trailer, err
	}
	if r.stays != nil {
		return r.stays.Trailer, nil
	}
	return r.checkpoint.trailer(), nil
}

func (r *exportRun) produce(ctx context.Context) (err error) {
	r.checkpoint.JobMinimum, r.checkpoint.JobKeys, r.checkpoint.DateZone = r.JobMinimum, r.JobKeys, r.DateZone
	if r.checkpoint.trailer().Partial() { // the cluster may have grown since the run that is resumed
		r.Query.ShardCount = r.checkpoint.ShardCount
	}
	r.checkpoint.ShardCount = r.Query.ShardCount
	if r.earlier, err = r.destination.earlier(); err != nil {
		return err
	}
	if err := r.checkReplaces(r.earlier); err != nil {
		return err
	}
	if r.IfChanged {
		if r.stays, err = r.judge(ctx, r.earlier); r.stays != nil || err != nil {
			return err
		}
	}
	if err := r.tallyBefore(ctx); err != nil {
		return err
	}
	if len(r.checkpoint.Lanes) == 0 {
		if err = r.divide(ctx); err == nil {
			err = r.destination.save(&r.checkpoint)
		}
	}
	if err == nil {
		err = r.pinCutoff(ctx)
	}
	dailyBefore := r.comparison.daily
	if err == nil && dailyBefore == nil {
		dailyBefore, err = r.dailyInput(ctx)
	}
	if err == nil && r.checkpoint.trailer().Samples > 0 {
		err = r.recheck(ctx)
	}
	if err != nil {
		return err
	}
	saved := r.checkpoint.trailer()
	if saved.Samples == 0 && r.checkpoint.Before.Now == 0 {
		if r.checkpoint.Before, err = r.lineageBefore(ctx); err != nil {
			return err
		}
	}
	r.progress = Progress{Series: saved.Series, Samples: saved.Samples}
	if replaces := r.earlier.manifest != nil || r.earlier.unreadable != nil || r.earlier.holdsData; replaces && !r.checkpoint.Sealed {
		r.checkpoint.Tag = "-" + r.id
	}
	if r.IfChanged && r.earlier.manifest != nil {
		r.keepFreshRanges()
	}
	if r.InCluster {
		err = r.drive(ctx)
	} else {
		err = r.runLanes(ctx)
	}
	if err == nil {
		err = r.learnCluster(ctx)
	}
	if err != nil {
		return err
	}
	if err := r.review(); err != nil {
		return err
	}
	lineage := r.noteLineage(ctx)
	if err := r.reviewRefresh(lineage); err != nil {
		return err
	}
	r.noteInput(ctx, lineage, dailyBefore)
	if ctx.Err() != nil { // which may be why the lineage or the input is unknown
		return context.Cause(ctx)
	}
	if err := r.destination.finish(&r.checkpoint); err != nil {
		return publishingError{err}
	}
	return nil
}

// resumable reports whether a run that ended with err leaves something to go on from.
// A wrong trailer puts all that its response brought in doubt, checkpoints included.
func (r *exportRun) resumable(err error) bool {
	if err == nil || errors.Is(err, errRejected) || errors.Is(err, fetch.ErrWrongTrailer) {
		return false
	}
	return r.checkpoint.Sealed || r.checkpoint.hasWork()
}

func (r *exportRun) runLanes(ctx context.Context) error {
	var lanes []*lane
	for _, i := range r.checkpoint.unfinished() {
		lanes = append(lanes, r.newLane(i, r.checkpoint.Lanes[i]))
	}
	group, ctx := errgroup.WithContext(ctx)
	atOnce := min(len(lanes), MaxParallel) // a checkpoint of an in-cluster run can have more
	if r.checkpoint.Stems != nil {
		atOnce = min(atOnce, max(r.Parallel, 1))
	}
	start := func(l *lane, among int) {
		encoders := max(2, (min(runtime.GOMAXPROCS(0), maxEncoders)+among-1)/among)
		group.Go(func() error { return l.run(ctx, encoders) })
	}
	if len(lanes) == 1 && len(r.checkpoint.Lanes) == 1 && r.checkpoint.Stems == nil && r.splitsLater() {
		s := newSplitter(lanes[0], func(i int, state laneState) { start(r.newLane(i, state), r.Parallel) })
		lanes[0].intake.splitter = s
		defer s.surveying.Wait()
	} else {
		group.SetLimit(atOnce)
	}
	for _, l := range lanes {
		start(l, atOnce)
	}
	return group.Wait()
}

func (r *exportRun) report(more Progress) {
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
func (r *exportRun) save(index int, state laneState, origin fetch.Origin) error {
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	state.Through = r.checkpoint.Lanes[index].Through // which a splitter may have moved
	r.checkpoint.Lanes[index] = state
	r.checkpoint.noteOrigin(origin)
	if err := cmp.Or(r.checkReplaces(r.earlier), r.checkpoint.checkUnexpired()); err != nil { // now, and not after hours
		return err
	}
	return r.destination.save(&r.checkpoint)
}
