package export

import (
	"context"
	"encoding/json"
	"errors"
	"path"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/transfer/export/bucket"
)

const (
	// windDown is how long a run that has failed or was cancelled may take to save its work and tidy up.
	windDown = 5 * time.Second
	// A client has this many parts in memory, which are being filled or sent.
	sharedBuffers, buffersPerLane = 6, 2
)

// A bucketDestination builds the output as multipart uploads, and has a bucket.Place publish them.
type bucketDestination struct {
	job     Job
	format  format
	store   *s3.Bucket
	at      s3.Location
	place   *bucket.Place
	buffers s3.Buffers
	stems   *[]string // the checkpoint's
	// partLimit is that of the last checkpoint that was saved, for a single file. reserveParts raises it.
	partLimit    atomic.Int32
	reserveParts func(last int32) error
	// ctx outlasts the run's by windDown.
	ctx    context.Context
	cancel context.CancelFunc
}

// openBucket makes sure that the job can run before it takes the place over from another.
func (r *exportRun) openBucket(ctx context.Context) (_ *bucketDestination, err error) {
	b, err := newBucketDestination(ctx, r.Job, r.format, r.id)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			b.cancel()
		}
	}()
	if r.InCluster {
		if err := r.findWorkers(ctx, b); err != nil {
			return nil, err
		}
	}
	found, err := b.earlier()
	if err != nil {
		return nil, err
	}
	if err := checkNotNestedInBucket(ctx, b.store, b.at); err != nil {
		return nil, err
	}
	if err := r.divide(ctx); err != nil {
		return nil, err
	}
	if err := r.checkReplaces(found); err != nil {
		return nil, err
	}
	if err := b.takeOver(ctx, &r.checkpoint); err != nil {
		return nil, err
	}
	b.reserveParts, b.stems = r.reserveParts, &r.checkpoint.Stems
	b.partLimit.Store(r.checkpoint.partLimit())
	lanes := min(max(r.Parallel, len(r.checkpoint.unfinished())), MaxParallel)
	b.buffers = s3.NewBuffers(sharedBuffers+buffersPerLane*lanes, s3.PartBytes)
	return b, nil
}

// newBucketDestination sends nothing to the store yet.
func newBucketDestination(ctx context.Context, job Job, format format, run string) (*bucketDestination, error) {
	at, store, err := job.openStore(ctx, job.Out)
	if err != nil {
		return nil, err
	}
	if err := store.CheckWritable(); err != nil {
		return nil, err
	}
	b := &bucketDestination{job: job, format: format, store: store, at: at}
	b.place = bucket.New(bucket.Config{
		Store: store, At: at, Folder: format.folder, Run: run, Incidental: files.IsIncidental, Notify: job.Notify,
	})
	b.ctx, b.cancel = context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(windDown, b.cancel) })
	return b, nil
}

// openStore returns the location and the bucket of a URL.
func (j Job) openStore(ctx context.Context, url string) (s3.Location, *s3.Bucket, error) {
	at, err := s3.Parse(url)
	if err != nil {
		return at, nil, err
	}
	store, err := j.days.openStore(ctx, at.Bucket, s3.Link{Transport: j.Store, Patience: j.Client.RetryFor()})
	return at, store, err
}

// takeOver makes the run the owner, and deals with what an earlier run has left. It replaces c if the job resumes.
func (b *bucketDestination) takeOver(ctx context.Context, c *checkpoint) error {
	var saved *checkpoint
	found, err := b.place.Take(ctx, func(found bucket.Work) (err error) {
		saved, err = b.accept(found, c.Cluster)
		return err
	})
	if err != nil {
		return err
	}
	resumes, err := b.job.resumes(saved, found.Saved, b.at.String(), func() (lost, err error) { return b.checkWork(ctx, saved) })
	if err != nil {
		return err
	}
	if !resumes {
		begun, err := bucket.NewWork(c, nil)
		if err != nil {
			return err
		}
		return b.place.Start(ctx, begun)
	}
	*c = *saved
	if !b.format.folder {
		c.skipParts()
	}
	// The work is no newer for being taken up, so it keeps its age.
	if found.Checkpoint, err = json.Marshal(c); err != nil {
		return err
	}
	return b.place.Start(ctx, found)
}

// checkWork says why the uploads of saved can never be completed, if that is so.
func (b *bucketDestination) checkWork(ctx context.Context, saved *checkpoint) (lost, err error) {
	if err = b.place.CheckUploads(ctx, saved.uploads()); errors.Is(err, s3.ErrUploadLost) {
		return err, nil
	}
	if err != nil || b.format.folder || saved.uploads() == nil {
		return nil, err
	}
	// The earlier run has sent parts since its checkpoint, or may yet, and this one would leave them out.
	wantsAll, err := b.store.WantsAllParts(ctx, b.at.Key)
	if wantsAll {
		lost = errors.New("this store completes an upload only with every part that it was sent, so it can resume only Parquet")
	}
	return lost, err
}

// accept returns the checkpoint of found, if it has one. It fails if a job on that cluster must leave it alone.
func (b *bucketDestination) accept(found bucket.Work, cluster string) (saved *checkpoint, err error) {
	if found.Checkpoint == nil || !b.job.Resume {
		return nil, nil
	}
	if err := json.Unmarshal(found.Checkpoint, &saved); err != nil {
		return nil, fault.New(fault.BadRequest, "the checkpoint of %v: %v; leave out --resume to start again", b.at, err)
	}
	reason, err := b.job.obstacle(saved, found.Saved, b.at.String())
	if err == nil && reason == "" && b.job.wants(saved) && saved.Cluster != cluster {
		err = fault.New(fault.BadRequest, "%v is an unfinished export of another cluster, %.64q; "+
			"leave out --resume to start again", b.at, saved.Cluster)
	}
	return saved, err
}

// begin is not cut short with its attempt, since an upload whose id is unknown cannot be aborted.
func (b *bucketDestination) begin(key string) (s3.Upload, error) { return b.place.Begin(b.ctx, key) }

func (b *bucketDestination) partKey(lane, number int) string {
	if stems := *b.stems; stems != nil {
		return b.place.KeyAfter(stems[lane], number)
	}
	return b.place.PartKey(lane, number)
}

func (b *bucketDestination) open(lane int, was stored) (sink, error) {
	if b.format.folder {
		return &partsSink{destination: b, lane: lane, stored: was, next: len(was.Parts), marked: time.Now()}, nil
	}
	return b.openObjectSink(was)
}

func (b *bucketDestination) save(c *checkpoint) error {
	if !b.format.folder && !c.Lanes[0].Done { // an objectSink may run only so far ahead of the record
		return b.saveNow(c)
	}
	work, err := bucket.NewWork(c, c.uploads())
	if err != nil {
		return err
	}
	return b.place.SaveSoon(b.ctx, work)
}

func (b *bucketDestination) saveNow(c *checkpoint) error {
	work, err := bucket.NewWork(c, c.uploads())
	if err == nil {
		err = b.place.Save(b.ctx, work)
	}
	if err == nil {
		b.partLimit.Store(c.partLimit())
	}
	return err
}

func (b *bucketDestination) earlier() (earlier, error) {
	found, err := b.place.Earlier(b.ctx)
	if found.Manifest != nil {
		was := earlierOf(found.Manifest)
		was.isUnsettled = found.Unsettled
		was.has = func(f table.File) bool {
			if b.format.folder {
				return f.Bytes == found.Sizes[f.Name]
			}
			return f.Bytes == found.Bytes
		}
		return was, err
	}
	return earlier{unreadable: found.Unreadable, holdsData: found.Bytes > 0}, err
}

func (b *bucketDestination) finish(c *checkpoint) error {
	assemble := b.assembleObject
	if b.format.folder {
		assemble = b.assembleParts
	}
	uploads, content, err := assemble(c)
	if err != nil {
		return err
	}
	return b.place.Publish(b.ctx, c.manifest(content), uploads)
}

// assembleParts returns a folder's uploads and files.
func (b *bucketDestination) assembleParts(c *checkpoint) ([]s3.Upload, []table.File, error) {
	if len(c.parts()) > 0 {
		return c.uploads(), c.parts(), nil
	}
	empty := partsSink{destination: b} // a part without rows gives readers the schema
	defer empty.close()
	if err := empty.begin(); err != nil {
		return nil, nil, err
	}
	only, err := empty.mark()()
	return only.Uploads, only.Parts, err
}

// assembleObject appends the footer to a single file, and returns its upload.
func (b *bucketDestination) assembleObject(c *checkpoint) ([]s3.Upload, []table.File, error) {
	object, err := b.openObjectSink(c.Lanes[0].Stored)
	if err != nil {
		return nil, nil, err
	}
	defer object.close()
	whole, err := object.finish(b.format.footer(c.trailer()))
	file := table.File{Name: path.Base(b.at.Key), Bytes: whole.Bytes, Rows: c.trailer().Samples, CRC32C: whole.CRC}
	return whole.Uploads, []table.File{file}, err
}

func (b *bucketDestination) close(keep bool) error {
	defer b.cancel()
	defer time.AfterFunc(windDown, b.cancel).Stop()
	return b.place.Close(b.ctx, keep)
}
