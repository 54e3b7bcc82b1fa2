// Package bucket publishes exports in object storage, which has neither locks nor renames.
//
// A run builds its files as multipart uploads, which no reader sees. A record names the one run that owns a
// place (ownership.go), and holds that run's unfinished work (work.go) or the commit that publishes it (commit.go).
// The newest run always takes over, so any request of an older one may arrive late, and must then be harmless.
//
// Of the store it needs only conditional PUTs, and uploads that can be completed just once.
//
//	place := bucket.New(config)
//	work, err := place.Take(ctx, accept)
//	... // Start, and then Begin and Save for each file
//	err = place.Publish(ctx, manifest, uploads)
package bucket

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// A Config describes a place, and the run that is to write there.
type Config struct {
	Store *s3.Bucket
	At    s3.Location
	// Folder says that At is a prefix for Parquet files, and not the key of one file.
	Folder bool
	// Run is from NewID.
	Run string
	// Incidental picks the names in a folder that are other programs', and that readers pass over.
	Incidental func(name string) bool
	Notify     func(message string)
}

// A Place is one run's view of where an export goes. The run calls Take and Start, does its work with Begin and
// Save, and calls Publish. Once Start has succeeded, it ends with Close. A Place is safe for concurrent use.
type Place struct {
	config      Config
	manifestKey string
	recordAt    s3.Location

	// turn is full while a goroutine uses the fields below it. That can take as long as the store does.
	turn      chan struct{}
	owner     ownership
	lastSave  time.Time
	laterSave *time.Timer // nil unless a save is waiting
	published bool
	completed []s3.Upload // by the commits that the run has carried out

	mu sync.Mutex
	// known holds the uploads that the run has begun or found in the record. Not every store lists them by prefix.
	known []s3.Upload
}

// New sends nothing to the store yet.
func New(config Config) *Place {
	at := config.At
	p := &Place{config: config, manifestKey: at.Key + files.ManifestSuffix, recordAt: at, turn: make(chan struct{}, 1)}
	p.recordAt.Key += files.RecordSuffix
	if config.Folder {
		p.manifestKey, p.recordAt.Key = at.Child(files.FolderManifest), at.Child(files.FolderRecord)
	}
	p.owner = ownership{store: config.Store, at: p.recordAt, run: config.Run}
	return p
}

func (p *Place) lock() (unlock func()) {
	p.turn <- struct{}{}
	return func() { <-p.turn }
}

// Take makes the run the owner, unless accept objects to the work that it would take from an earlier run.
// It returns that work. If the earlier run was publishing, Take first brings that to its end.
func (p *Place) Take(ctx context.Context, accept func(found Work) error) (Work, error) {
	defer p.lock()()
	if err := p.checkNoFile(ctx); err != nil {
		return Work{}, err
	}
	if err := p.owner.take(ctx, func(found record) error { return accept(found.Work) }); err != nil {
		return Work{}, err
	}
	found := p.owner.record
	p.remember(found.uploads()...)
	if found.Commit == nil {
		return found.Work, nil
	}
	p.config.Notify(fmt.Sprintf("finishing an earlier run, which was publishing %v", p.config.At))
	err := p.carryOut(ctx, found.Commit)
	if errors.Is(err, errUndone) {
		p.config.Notify(err.Error())
		return Work{}, nil
	}
	return Work{}, err
}

// Publish replaces the export at the place by the one that manifest describes. uploads make its files, but for those
// that it keeps of the earlier export, as the run has found that since Take.
// The earlier export's other files are deleted: those that its manifest or the record names, and no others.
func (p *Place) Publish(ctx context.Context, manifest files.Manifest, uploads []s3.Upload) error {
	defer p.lock()()
	c, err := p.newCommit(ctx, manifest, uploads)
	if err != nil {
		return err
	}
	if err := p.carryOut(ctx, c); err != nil {
		return err
	}
	p.published = true
	if err := p.keepOnly(ctx, Work{}); errors.Is(err, ErrTakenOver) {
		return err
	} else if err != nil { // the next run does the same
		p.config.Notify(fmt.Sprintf("warning: tidying up failed: %v", err))
	}
	return nil
}

// Close aborts the run's uploads. With keep, it leaves the work that was last saved for a later run.
//
// It fails only with ErrTakenOver, which is then the cause of the run's other failures. What it cannot
// tidy up harms nothing, and the next run or the bucket's lifecycle rule removes it.
func (p *Place) Close(ctx context.Context, keep bool) error {
	defer p.lock()()
	if p.laterSave != nil {
		p.laterSave.Stop()
	}
	if p.published {
		return nil
	}
	if !keep {
		p.owner.record.Work = Work{}
	}
	// After this write, or a successor's, no earlier one can land. So an upload that the record lacks stays out of it.
	err := p.owner.write(ctx)
	if err != nil && !errors.Is(err, ErrTakenOver) {
		return nil
	}
	_ = p.abort(ctx, p.unneeded(nil))
	return err
}
