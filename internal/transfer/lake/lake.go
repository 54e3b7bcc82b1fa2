// Package lake derives what a lake's readers need from the nights that `sluice export` has published:
// a list of each night's series, and Apache Iceberg tables of the samples and the series.
//
// It needs nothing but the published export, and brings the rest up to that. So it does not matter who wrote the
// night, or when, and whatever a run has left undone, the next one does.
//
//	err := l.Check(ctx, night) // before the export
//	err = l.Update(ctx, night) // after it
package lake

import (
	"cmp"
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/files"
)

// A Lake is what the nights of one command share. Its zero value is ready, and it is safe for concurrent use.
type Lake struct {
	// Keep, if set, becomes the time for which the tables keep a snapshot once another has followed it.
	Keep *time.Duration
	// Link is the way to object storage.
	Link s3.Link

	mu      sync.Mutex
	buckets map[string]*s3.Bucket
	tables  map[string]*table
}

// A Night is one export, and what is to be derived from it. Paths are local, or s3://BUCKET/PREFIX.
type Night struct {
	// Out is the export's folder, and Date its day, as in 2027-01-03. Only tables need a Date.
	Out, Date string
	// Period is "month" or "year" if the export covers the one that begins with Date, and otherwise empty.
	Period string
	// Asked describes the export that the job makes: its query, its zone and its label columns.
	Asked *files.Manifest
	// Table and SeriesOut may be empty. With both, SeriesOut is a table too.
	Table, SeriesOut string
	// IsFresh reports whether the cluster has just shown that it agrees with an export.
	IsFresh func(context.Context, *files.Manifest) (bool, error)
	// Draft may be nil.
	Draft *Draft

	// IfChanged keeps the files that a table has of the export already.
	IfChanged bool
	// Overwrite allows replacing what another query or cluster has made, and MayEmpty replacing samples by none.
	Overwrite, MayEmpty bool
	Notify              func(message string)
}

// An output is one thing that is derived from a night.
type output interface {
	// check fails if update would refuse the export that is asked for.
	check(ctx context.Context, night Night) error
	// update does nothing if the output already has what the night's folder holds.
	update(ctx context.Context, night Night, from folder) error
}

// Check finds what would keep Update from taking an export that is still to be made.
func (l *Lake) Check(ctx context.Context, night Night) error {
	outputs, err := l.outputs(ctx, night)
	for _, o := range outputs {
		err = cmp.Or(err, o.check(ctx, night))
	}
	return err
}

// Update brings the night's series and tables up to its export.
func (l *Lake) Update(ctx context.Context, night Night) error {
	outputs, err := l.outputs(ctx, night)
	if err != nil {
		return err
	}
	from, err := l.open(ctx, night.Out)
	for _, o := range outputs {
		if err == nil {
			err = o.update(ctx, night, from)
		}
	}
	return err
}

// outputs puts the series first. A reader that finds a new night's samples then finds its series too.
func (l *Lake) outputs(ctx context.Context, night Night) (outputs []output, _ error) {
	if night.SeriesOut != "" {
		at, err := l.open(ctx, night.SeriesOut)
		if err != nil {
			return nil, err
		}
		if outputs = []output{seriesFolder{at}}; night.Table != "" {
			outputs[0] = l.table(at, seriesRows{})
		}
	}
	if night.Table != "" {
		at, err := l.open(ctx, night.Table)
		if err != nil {
			return nil, err
		}
		outputs = append(outputs, l.table(at, sampleRows{}))
	}
	return outputs, nil
}

func (l *Lake) table(at folder, rows rows) *table {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.tables == nil {
		l.tables = make(map[string]*table)
	}
	if l.tables[at.String()] == nil {
		l.tables[at.String()] = &table{rows: rows, catalog: newCatalog(at, l.Keep)}
	}
	return l.tables[at.String()]
}

func (l *Lake) open(ctx context.Context, path string) (folder, error) {
	return l.openIf(ctx, path, (*s3.Bucket).CheckWritable)
}

func (l *Lake) openToRead(ctx context.Context, path string) (folder, error) {
	return l.openIf(ctx, path, func(*s3.Bucket) error { return nil })
}

func (l *Lake) openIf(ctx context.Context, path string, isFit func(*s3.Bucket) error) (folder, error) {
	if !s3.IsURL(path) {
		return objects.OpenDisk(path)
	}
	at, err := s3.Parse(path)
	if err != nil {
		return nil, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.buckets[at.Bucket] == nil {
		bucket, err := s3.Open(ctx, at.Bucket, l.Link)
		if err != nil {
			return nil, err
		}
		if l.buckets == nil {
			l.buckets = make(map[string]*s3.Bucket)
		}
		l.buckets[at.Bucket] = bucket
	}
	return objects.InBucket(l.buckets[at.Bucket], at), isFit(l.buckets[at.Bucket])
}
