package lake

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	columns "kestrelgrid.example/sluice/internal/format/table"
)

var errDraftDiffers = errors.New("the draft does not list the export's files")

// A Draft is a list of series that grows while its export runs, from the lists that workers make of their files.
// It only saves time: if it fails, or the export has other files in the end, Update reads the series from those.
type Draft struct {
	labelColumns columns.Columns
	spool        *os.File // has no name
	changed      chan struct{}
	// uploaded, if set, yields the end of an upload to a seriesFolder, which began with the export.
	uploaded chan error
	cancel   context.CancelFunc

	mu     sync.Mutex
	lists  []draftedList
	size   int64 // of the spool
	err    error
	source *source // once the export is published
}

// A draftedList is where the spool has the series of a file, which had no name yet.
type draftedList struct {
	file         columns.File
	offset, size int64
}

// NewDraft is for a night with a SeriesOut that has passed Check. The caller closes the draft after Update.
func (l *Lake) NewDraft(ctx context.Context, night Night) (*Draft, error) {
	at, err := l.open(ctx, night.SeriesOut)
	if err != nil {
		return nil, err
	}
	d := &Draft{labelColumns: night.Asked.LabelColumns, changed: make(chan struct{}, 1)}
	if d.spool, d.err = os.CreateTemp("", "sluice-series-"); d.err == nil {
		d.err = os.Remove(d.spool.Name())
	}
	ctx, d.cancel = context.WithCancel(ctx)
	// A table names its file only at the commit, and a local folder is locked while it is written.
	if !objects.IsDisk(at) && night.Table == "" {
		d.uploaded = make(chan error, 1)
		go d.upload(ctx, at)
	}
	return d, nil
}

// Add takes the blocks that list a file's series, if there are any. It does not wait for the store.
func (d *Draft) Add(file columns.File, blocks []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.err != nil || len(blocks) == 0 {
		return
	}
	_, d.err = d.spool.Write(blocks)
	d.lists, d.size = append(d.lists, draftedList{file, d.size, int64(len(blocks))}), d.size+int64(len(blocks))
	flow.Signal(d.changed)
}

// Close drops what Update has not used.
func (d *Draft) Close() {
	if d.cancel(); d.uploaded != nil {
		_ = <-d.uploaded //nolint:staticcheck // nobody wants the upload any more
	}
	_ = d.spool.Close() // nobody reads it again
}

func (d *Draft) upload(ctx context.Context, at folder) {
	defer close(d.uploaded)
	list, _, err := d.await(ctx, 0) // so that a fresh night costs no request
	if list != nil {
		err = at.Replace(ctx, files.SeriesList, func(w io.Writer) error {
			_, err := d.write(ctx, w)
			return err
		})
	}
	d.uploaded <- err
}

// await returns list number i, or else the export once no more will come.
func (d *Draft) await(ctx context.Context, i int) (*draftedList, *source, error) {
	for {
		d.mu.Lock()
		lists, from, err := d.lists, d.source, d.err
		d.mu.Unlock()
		switch {
		case err == nil && i < len(lists):
			return &lists[i], nil, nil
		case err != nil || from != nil:
			return nil, from, err
		}
		select {
		case <-d.changed:
		case <-ctx.Done():
			return nil, nil, context.Cause(ctx)
		}
	}
}

// write is writeSeries, in the order in which the files were finished. It returns only after settle.
func (d *Draft) write(ctx context.Context, out io.Writer) (*parquet.Writer, error) {
	file := parquet.NewSeriesWriter(out, d.labelColumns)
	var blocks []byte
	for i := 0; ; i++ {
		list, from, err := d.await(ctx, i)
		if err != nil {
			return nil, err
		} else if list == nil {
			return file, finishSeries(file, *from)
		}
		blocks = slices.Grow(blocks[:0], int(list.size))[:list.size]
		if _, err := d.spool.ReadAt(blocks, list.offset); err != nil {
			return nil, err
		}
		if err := file.Add(blocks); err != nil {
			return nil, err
		}
	}
}

// settle reports whether d, which may be nil, lists just the files of an export. It does so only once.
func (d *Draft) settle(from source) bool {
	if d == nil {
		return false
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	published := withRows(from.Files)
	isUnlisted := func(file columns.File) bool {
		file.Name = ""
		return !slices.ContainsFunc(d.lists, func(list draftedList) bool { return list.file == file })
	}
	if d.source != nil || len(published) != len(d.lists) || len(published) == 0 || slices.ContainsFunc(published, isUnlisted) {
		d.err = cmp.Or(d.err, errDraftDiffers)
	}
	d.source = &from
	flow.Signal(d.changed)
	return d.err == nil
}
