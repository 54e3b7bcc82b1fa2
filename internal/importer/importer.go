// Package importer writes files into a cluster.
//
// Nothing is sent until all input has been read and found sound. Exports are in order
// and have a trailer, so they are verified and then read again, from a copy if they came through a pipe.
// Everything else goes through a spool, which sorts it, and so brings any two values for one time together.
//
// Package mapping decides how a table is read, from its header and what the user states. The checks here can only refuse:
// tables that disagree with each other (tableSet), and tables that disagree with what the cluster holds (comparison).
//
//	preview, report, err := importer.DryRun(ctx, cfg) // needs no cluster
//	report, err = importer.Run(ctx, cfg)
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Stdin is the path that stands for Config.Stdin.
const Stdin = "-"

// Config describes an import.
type Config struct {
	Cluster *fetch.Client
	Paths   []string
	Stdin   io.Reader
	// Mapping says how to read tables. Its Labels are set on the series of any input.
	Mapping mapping.Options
	// Lost says what becomes of samples that a later backup lacks, where that need not be a deletion.
	// Empty means Fail.
	Lost string
	// InOrder says that Paths has the backups from the oldest to the newest. That orders those whose manifests do not.
	InOrder bool
	// Replace makes the values replace saved ones. Where exports overlap, the later path wins, unless
	// they are backups of one cluster. Tables come last.
	Replace bool
	// NewSeries says that the tables' series are meant, even if Replace finds nothing to replace in them.
	NewSeries bool
	// AllowShift lets Replace go on although a table's values look like saved ones that have moved in time.
	AllowShift bool
	// Respell saves the tables' names in their letter case even if the cluster has them in another.
	Respell bool
	// AsRaw lets an export of steps, aggregates or a query, or one that may be such, go in under its own labels.
	AsRaw bool
	// Requests is how many may be under way at once.
	Requests int
	// RetryFor is how long a request to a bucket that keeps failing is tried. Zero means the default.
	RetryFor time.Duration
	// Unchecked imports an export without comparing it with its trailer.
	Unchecked bool
	// AllowPartial accepts an export that lacks some shards, and a split job that lacks some parts.
	AllowPartial bool
	// Note, if set, is told what a person should know about how a file is read.
	Note func(string)
	// Progress is told of each number of samples saved, from any goroutine.
	Progress func(samples int64)
}

// An importJob is an import under way.
type importJob struct {
	Config
	report  Report
	spool   *spool
	origins origins
	notes   notes
	tables  tableSet
	// isTrial limits the job to the first rows of each table.
	isTrial bool
	inputs  []*input
	backups []*backup
	// unmarked are the exports that only the cluster can tell from raw samples.
	// unmarkedInSpool has those that are spooled, by their names.
	unmarked        []*unmarkedExport
	unmarkedInSpool map[string]*unmarkedExport
	view            clusterView
	// parts are the exports that hold a range of keys. They have only their names and manifests.
	parts []files.Verified
	// afterExport, if set, is called when an export that is not in the spool has been delivered.
	afterExport func() error
}

// Run imports the files. A bad file saves nothing.
func Run(ctx context.Context, cfg Config) (Report, error) {
	j := &importJob{Config: cfg, spool: newSpool()}
	defer j.close()
	if err := j.check(ctx); err != nil {
		return Report{}, err
	}
	out := newSender(ctx, cfg)
	if cfg.Replace { // requests under way at once may land in any order
		j.afterExport = out.drain
	}
	err := j.deliver(ctx, out.add)
	// What was read before a fault is sent too, so that the count says where to go on.
	if sendErr := out.finish(&j.report); err == nil || errors.Is(err, errStopped) {
		err = sendErr
	}
	j.report.Partial = j.report.Partial || j.report.Saved == 0 && j.report.Expired > 0
	return j.report, cmp.Or(err, j.checkRestored(j.report.Saved+j.report.Expired))
}

// DryRun does all that Run does but send. It needs no Cluster.
func DryRun(ctx context.Context, cfg Config) (Preview, Report, error) {
	j := &importJob{Config: cfg, spool: newSpool()}
	defer j.close()
	if err := j.check(ctx); err != nil {
		return Preview{}, Report{}, err
	}
	var p previewer
	if len(j.inputs) > 1 {
		p.seen = newSpool()
		defer p.seen.close()
	}
	err := j.deliver(ctx, p.add)
	if err == nil && p.seen != nil {
		err = p.recount(ctx)
	}
	return p.Preview, j.report, cmp.Or(err, j.checkRestored(p.Samples))
}

// check reads all input, and compares it with the cluster if there is one.
func (j *importJob) check(ctx context.Context) error {
	err := j.checkInput(ctx)
	if err != nil || j.Cluster == nil {
		return err
	}
	if j.tables.count+len(j.unmarked)+len(j.unmarkedInSpool) == 0 {
		return nil
	}
	if err := j.learnView(ctx); err != nil {
		return err
	}
	if err := j.checkUnmarked(ctx); err != nil {
		return err
	}
	return j.checkAgainstCluster(ctx)
}

func (j *importJob) checkInput(ctx context.Context) error {
	if j.Note == nil {
		j.Note = func(string) {}
	}
	j.notes.say = j.Note
	defer j.notes.sumUp()
	if err := j.findInputs(ctx); err != nil {
		return err
	}
	j.Mapping.AmongOthers = len(j.inputs) > 1
	for _, in := range j.inputs {
		if err := j.inspect(ctx, in); err != nil {
			return err
		}
	}
	if err := j.checkParts(); err != nil {
		return err
	}
	if err := j.checkBackups(ctx); err != nil {
		return err
	}
	for _, in := range j.inputs { // only now, since any backup may supersede samples of any other
		if in.spool == nil {
			continue
		}
		if err := in.spool(ctx, in); err != nil {
			return err
		}
	}
	if err := cmp.Or(j.tables.checkStated(), j.spool.endInput()); err != nil {
		return err
	}
	skipped, err := j.newResolver(ignore).run(ctx)
	j.report.Absent += skipped.Absent
	j.report.Duplicates = skipped.Duplicates
	return err
}

func ignore(series.Key, chunk.Samples) error { return nil }

func (j *importJob) deliver(ctx context.Context, visit files.Visitor) error {
	for _, in := range j.inputs {
		if in.spool != nil {
			continue
		}
		labels := relabeler{labels: j.Mapping.Labels}
		if err := j.readCurrent(ctx, in, labels.before(visit)); err != nil {
			return err
		}
		if j.afterExport == nil {
			continue
		}
		if err := j.afterExport(); err != nil {
			return err
		}
	}
	_, err := j.newResolver(visit).run(ctx)
	return err
}

// readCurrent is readExport without the samples that a later backup has superseded.
func (j *importJob) readCurrent(ctx context.Context, in *input, visit files.Visitor) error {
	sieve := j.newSieve(in.backup)
	defer sieve.close()
	err := j.readExport(ctx, in, sieve.before(visit))
	j.report.Superseded += sieve.skipped
	return err
}

// readExport reads an export to its end, and verifies it on the way unless the user said not to.
func (j *importJob) readExport(ctx context.Context, in *input, visit files.Visitor) error {
	if in.held != nil {
		return in.held.each(ctx, visit)
	}
	r, err := in.open()
	if err != nil {
		return err
	}
	defer r.Close()
	defer func() { in.computed = r.Computed() }()
	if j.Unchecked {
		return r.Visit(ctx, visit)
	}
	var visitErr error
	verified, err := r.Verify(ctx, func(key series.Key, samples chunk.Samples) error {
		visitErr = visit(key, samples)
		return visitErr
	})
	if err != nil && visitErr == nil && ctx.Err() == nil && !files.IsReadFailure(err) {
		return fmt.Errorf("%w (if it was changed on purpose, or another program wrote it, "+
			"import it with --unchecked)", err)
	} else if err != nil {
		return err
	}
	if shards := verified.Trailer.Unconfirmed; len(shards) > 0 {
		return fmt.Errorf("%s has unconfirmed samples of shard %d, which may have been deleted or replaced, so it cannot be imported; "+
			"export again once that shard has a quorum", verified.Name, shards[0])
	}
	if verified.Trailer.Partial() && !j.AllowPartial {
		return fmt.Errorf("%s is a partial export, with %d shards missing; --allow-partial accepts that",
			verified.Name, len(verified.Trailer.Missing))
	}
	j.report.Partial = j.report.Partial || verified.Trailer.Partial()
	return nil
}

func (j *importJob) close() {
	j.spool.close()
	for _, in := range j.inputs {
		in.close()
	}
}
