package export

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/transfer/driver"
	"kestrelgrid.example/sluice/internal/transfer/export/bucket"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

func (r *exportRun) findWorkers(ctx context.Context, b *bucketDestination) error {
	address, err := b.store.Address(ctx, b.place.PartKey(0, 0))
	if err != nil {
		return err
	}
	found, err := r.Client.Workers(ctx, address)
	r.workers, r.checkpoint.Cluster = found.Workers, cmp.Or(r.Query.Cluster, found.Cluster)
	return err
}

func (r *exportRun) driverJob() driver.Job {
	return driver.Job{
		ID: r.id, Client: r.Client, Query: r.query(), Workers: r.workers, Tasks: r.Parallel,
		LabelColumns: r.LabelColumns, PlainValues: r.PlainValues, Layout: r.Layout, List: r.draft != nil, Notify: r.Notify,
		Progress: func(series, samples int64) {
			more := Progress{Series: series - r.progress.Series, Samples: samples - r.progress.Samples}
			if more != (Progress{}) {
				r.report(more)
			}
		},
	}
}

// drive has the servers do the lanes that are not done. However it ends, the checkpoint has the finished files.
func (r *exportRun) drive(ctx context.Context) error {
	var ranges []driver.Range
	for _, lane := range r.checkpoint.Lanes {
		ranges = append(ranges,
			driver.Range{Through: lane.Through, State: lane.State, Files: len(lane.Stored.Parts), Done: lane.isDone()})
	}
	output := &driverOutput{bucket: r.bucket, checkpoint: &r.checkpoint, draft: r.draft}
	err := r.driverJob().Run(ctx, ranges, output)
	if save := output.Snapshot(); save != nil && err != nil && !errors.Is(err, bucket.ErrTakenOver) {
		_ = save() // a failure costs only work, and err says why the run has ended
	}
	return err
}

// A driverOutput is a driver.Output that enters files in a checkpoint.
type driverOutput struct {
	bucket     *bucketDestination
	checkpoint *checkpoint
	draft      *lake.Draft // may be nil
	unsaved    bool
}

func (o *driverOutput) Begin(lane, file int) (s3.Upload, s3.Signer, error) {
	upload, err := o.bucket.begin(o.bucket.partKey(lane, file))
	return upload, o.bucket.store.Signer(upload), err
}

func (o *driverOutput) ChecksTrailers(upload s3.Upload) bool {
	return o.bucket.store.ChecksTrailers(o.bucket.ctx, upload.Key)
}

func (o *driverOutput) Add(index int, file driver.File) {
	lane := &o.checkpoint.Lanes[index]
	if file.File.Rows > 0 {
		lane.Stored = lane.Stored.withFile(file.Upload, file.File, file.Parts)
	}
	if o.draft != nil {
		o.draft.Add(file.File, file.List)
	}
	lane.State, lane.Columns, lane.Done = file.State, lane.Columns|file.Columns, file.Done
	if file.BetweenSeries {
		lane.noteCut()
	}
	o.checkpoint.noteOrigin(fetch.Origin{Cluster: o.checkpoint.Cluster, WholeFrom: file.WholeFrom, Warnings: file.Warnings})
	o.unsaved = true
}

func (o *driverOutput) Snapshot() (save func() error) {
	if !o.unsaved {
		return nil
	}
	snapshot := o.checkpoint.clone()
	o.unsaved = false
	return func() error { return o.bucket.save(snapshot) }
}

func (o *driverOutput) WindDown() { time.AfterFunc(windDown, o.bucket.cancel) }
