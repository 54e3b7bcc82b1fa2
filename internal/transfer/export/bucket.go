package export

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

const (
	// The jobRecord lies inside a folder, or beside a file.
	folderRecord, recordSuffix = "_job.json", ".job.json"
	// windDown is how long a run that has failed or was cancelled may take to save its work and tidy up.
	windDown = 5 * time.Second
	// A client has this many parts in memory, which are being filled or sent.
	sharedBuffers, buffersPerLane = 6, 2
)

var uploadedPart = regexp.MustCompile(`^part-\d+-\d+-[a-z2-7]{10}\.parquet$`)

// A bucketDestination builds the output as multipart uploads, which no reader sees, and publishes them in a commit.
type bucketDestination struct {
	job         Job
	format      format
	bucket      *s3.Bucket
	at          s3.Location
	manifestKey string
	owner       ownership
	// ctx outlasts the run's by windDown.
	ctx    context.Context
	cancel context.CancelFunc

	buffers s3.Buffers
	// tidy says that the record is as the run leaves it, and that no upload is left over.
	tidy bool

	mu    sync.Mutex
	begun []s3.Upload // by this run, or by the one that it goes on from
}

// newBucketDestination changes nothing in the bucket yet.
func newBucketDestination(ctx context.Context, job Job, format format, run string) (*bucketDestination, error) {
	at, err := s3.Parse(job.Out)
	if err != nil {
		return nil, err
	}
	bucket, err := s3.Open(ctx, at.Bucket, s3.Link{Transport: job.Store, Patience: job.Client.RetryFor()})
	if err != nil {
		return nil, err
	}
	b := &bucketDestination{job: job, format: format, bucket: bucket, at: at}
	b.manifestKey, b.owner = at.Key+files.ManifestSuffix, ownership{bucket: bucket, at: at, run: run}
	b.owner.at.Key += recordSuffix
	if format.folder {
		b.manifestKey, b.owner.at.Key = at.Child(files.FolderManifest), at.Child(folderRecord)
	}
	b.ctx, b.cancel = context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(windDown, b.cancel) })
	return b, nil
}

// takeOver makes the run the owner, and deals with what an earlier run has left. It loads c if the job resumes.
func (b *bucketDestination) takeOver(ctx context.Context, c *checkpoint) error {
	err := b.owner.take(ctx, func(found jobRecord) error {
		_, err := b.job.obstacle(found.Checkpoint, found.Saved, b.at.String())
		return err
	})
	if err != nil {
		return err
	}
	open, err := b.openUploads(ctx)
	if err != nil {
		return err
	}
	found := b.owner.record
	if found.Commit != nil {
		b.job.Notify(fmt.Sprintf("finishing an earlier run, which was publishing %v", b.at))
		if err := b.carryOut(ctx, found.Commit, open); errors.Is(err, errUnfinishable) {
			b.job.Notify(err.Error())
		} else if err != nil {
			return err
		}
	}
	resumes, err := b.job.resumes(found.Checkpoint, found.Saved, b.at.String(), func() error {
		if lost := without(found.Checkpoint.uploads(), open); len(lost) > 0 {
			return fmt.Errorf("the upload of %s is gone", lost[0].Key)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if !resumes {
		return b.keepOnly(ctx, nil, open)
	}
	*c, b.begun = *found.Checkpoint.clone(), found.Checkpoint.uploads()
	if first := &c.Lanes[0].Stored; !b.format.folder {
		first.NextPart += skippedParts
	}
	return b.keepOnly(ctx, c.clone(), open)
}

// keepOnly records saved, which may be nil, and aborts those of the open uploads that it does not name.
// They were listed before that write, so if it succeeds, none of them is a successor's.
func (b *bucketDestination) keepOnly(ctx context.Context, saved *checkpoint, open []s3.Upload) error {
	if err := b.owner.write(ctx, saved, nil); err != nil {
		return err
	}
	return forEach(ctx, without(open, saved.uploads()), b.bucket.Abort)
}

// openUploads returns the uploads of any run to this place that have not ended.
func (b *bucketDestination) openUploads(ctx context.Context) ([]s3.Upload, error) {
	prefix := b.at.Key
	if b.format.folder {
		prefix = b.at.Child("")
	}
	uploads, err := b.bucket.Uploads(ctx, prefix)
	return slices.DeleteFunc(uploads, func(u s3.Upload) bool {
		name := strings.TrimPrefix(u.Key, prefix)
		return b.format.folder && !uploadedPart.MatchString(name) || !b.format.folder && name != ""
	}), err
}

// partKey names a file of a lane. No two runs share a name.
func (b *bucketDestination) partKey(lane, number int) string {
	return b.at.Child(fmt.Sprintf("part-%04d-%05d-%s%s", lane, number, b.owner.run, parquet.Extension))
}

// begin is not cut short with its attempt, since an upload whose id is unknown cannot be aborted.
func (b *bucketDestination) begin(key string) (s3.Upload, error) {
	upload, err := b.bucket.Begin(b.ctx, key)
	if err == nil {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.begun = append(b.begun, upload)
	}
	return upload, err
}

func (b *bucketDestination) open(lane int, was stored) (sink, error) {
	if b.format.folder {
		return &partsSink{destination: b, lane: lane, stored: was, next: len(was.Parts), marked: time.Now()}, nil
	}
	return b.openObjectSink(was)
}

func (b *bucketDestination) save(c *checkpoint) error {
	return b.owner.write(b.ctx, c.clone(), nil)
}

// A bucketOccupant is what a new export would replace in a bucket.
type bucketOccupant struct {
	earlier
	// parts lists the keys of a folder's files.
	parts []string
}

// findEarlier fails if the place is taken by anything but an object or an earlier export's folder.
func (b *bucketDestination) findEarlier(ctx context.Context) (found bucketOccupant, err error) {
	var object s3.Object
	if b.at.Key != "" {
		if object, err = b.bucket.Head(ctx, b.at.Key); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return found, err
		}
	}
	text, _, err := b.bucket.Get(ctx, b.manifestKey)
	if err != nil {
		return found, err
	}
	names, err := b.bucket.List(ctx, b.at.Child(""))
	switch {
	case err != nil:
		return found, err
	case b.format.folder && object.Size > 0:
		return found, fault.New(fault.BadRequest, "%v is a file, and this format writes a folder", b.at)
	case !b.format.folder && len(names) > 0:
		return found, fault.New(fault.BadRequest,
			"%v is a folder, and this format writes a file; name a file inside it", b.at)
	}
	found.holdsData = object.Size > 0
	listed := map[string]bool{}
	if manifest, err := files.ParseManifest(text); err == nil {
		found.earlier = earlierOf(manifest)
		for _, file := range manifest.Files {
			listed[file.Name] = true
		}
	}
	interrupted := slices.Contains(names, folderRecord) // a commit may have removed the manifest that listed them
	for _, name := range names {
		switch {
		case name == files.FolderManifest || name == folderRecord || isIncidental(name):
		case uploadedPart.MatchString(name), partName.MatchString(name) && (listed[name] || interrupted):
			found.parts = append(found.parts, b.at.Child(name))
		default:
			return found, fault.New(fault.BadRequest,
				"%v holds %q, which is no part of an export; choose a new or an empty prefix", b.at, name)
		}
	}
	return found, nil
}

func (b *bucketDestination) earlier() (earlier, error) {
	found, err := b.findEarlier(b.ctx)
	return found.earlier, err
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
	old, err := b.findEarlier(b.ctx)
	if err != nil {
		return err
	}
	open, err := b.openUploads(b.ctx)
	if err != nil {
		return err
	}
	manifest, err := c.manifest(content).Text()
	if err != nil {
		return err
	}
	pending := &commit{Complete: uploads, Delete: old.parts, Manifest: string(manifest)}
	if err = b.owner.write(b.ctx, nil, pending); err == nil {
		err = b.carryOut(b.ctx, pending, open)
	}
	switch {
	case errors.Is(err, errUnfinishable):
		return errors.Join(err, b.keepOnly(b.ctx, nil, open))
	case errors.Is(err, errTakenOver):
		return err
	case err != nil:
		return fmt.Errorf("%w; the export may be half published, and the next run to %v finishes that first", err, b.at)
	}
	b.tidy = true
	if err := b.keepOnly(b.ctx, nil, without(open, uploads)); errors.Is(err, errTakenOver) {
		return err
	} else if err != nil { // the export is published, and the next run does the same
		b.job.Notify(fmt.Sprintf("warning: tidying up failed: %v", err))
	}
	return nil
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

// close fails only to say that the run was taken over, which is then the cause of its other failures.
// What it fails to tidy up harms nothing, and the next run or the bucket's lifecycle rule removes it.
func (b *bucketDestination) close(keep bool) error {
	defer b.cancel()
	if b.tidy {
		return nil
	}
	defer time.AfterFunc(windDown, b.cancel).Stop()
	last := b.owner.record
	if !keep {
		last.Checkpoint = nil
	}
	// After this write, or a successor's, no earlier one can land. So an upload that the record lacks stays out of it.
	err := b.owner.write(b.ctx, last.Checkpoint, last.Commit)
	if err != nil && !errors.Is(err, errTakenOver) {
		return nil
	}
	_ = forEach(b.ctx, without(b.begun, b.owner.record.uploads()), b.bucket.Abort)
	return err
}
