package lake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/ordered"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
)

const (
	// requestsAtOnce hides a store's latency. Each holds some MiB.
	requestsAtOnce = 64
	maxEncoders    = 16
)

// A seriesFolder lists the series of one export. It has one file, which can be replaced in one step.
// Its footer has the export's digest, a space, and its job.
type seriesFolder struct{ folder }

func (f seriesFolder) check(ctx context.Context, night Night) error {
	_, job, err := f.source(ctx)
	if err != nil && night.Overwrite && fault.Is(err, fault.BadRequest) {
		err = nil
	}
	if err == nil && job == "" {
		err = checkOnly(ctx, f, "a list of series", files.SeriesList)
	}
	return errors.Join(err, night.checkSameJob(f, job))
}

// source returns what the folder's file was made from, if there is one.
func (f seriesFolder) source(ctx context.Context) (digest, job string, _ error) {
	size, err := f.Size(ctx, files.SeriesList)
	if errors.Is(err, fs.ErrNotExist) {
		return "", "", nil
	} else if err != nil {
		return "", "", err
	}
	footer, err := readFooter(ctx, f, files.SeriesList, size)
	if fault.Is(err, fault.Unavailable) {
		return "", "", err
	}
	if err == nil {
		digest, job, _ = strings.Cut(footer.SeriesOf(), " ")
	}
	if job == "" {
		return "", "", fault.New(fault.BadRequest, "%v/%s is damaged, or not Sluice's; choose another path, or add --overwrite", f, files.SeriesList)
	}
	return digest, job, nil
}

// update looks at the export again after each write. So of two jobs, the one that writes last leaves the newest list.
func (f seriesFolder) update(ctx context.Context, night Night, from folder) error {
	if err := f.removeOldClaim(ctx); err != nil {
		return err
	}
	has, _, _ := f.source(ctx) // check has passed, so what cannot be read is to be replaced
	var failure error
	var tried string
	for range contests {
		s, err := night.loadSource(ctx, from)
		switch {
		case err != nil || s.digest == has:
			return err
		case s.digest == tried:
			return failure
		}
		has, tried = "", s.digest
		if failure = f.write(ctx, s, night.Draft); failure == nil {
			has = s.digest
		}
	}
	return errRestless(from)
}

// removeOldClaim removes the file by which release 94bc2de8 reserved the folder for one part of a plan.
// Polars cannot read a folder that has it.
func (f seriesFolder) removeOldClaim(ctx context.Context) error {
	const name = ".part.json"
	// Asking first spares a versioned bucket a delete marker in each run.
	if _, err := f.Size(ctx, name); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return f.Remove(ctx, name)
}

func (f seriesFolder) write(ctx context.Context, from source, draft *Draft) error {
	if draft != nil && draft.uploaded != nil && draft.settle(from) && <-draft.uploaded == nil {
		return nil
	}
	return f.Replace(ctx, files.SeriesList, func(w io.Writer) error {
		_, err := writeSeries(ctx, w, from, draft)
		return err
	})
}

func readFooter(ctx context.Context, at folder, name string, size int64) (*parquet.Footer, error) {
	file, err := at.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return parquet.ReadFooter(file, size)
}

// writeSeries writes a Parquet file with a row for each series of an export. The draft may be nil.
func writeSeries(ctx context.Context, out io.Writer, from source, draft *Draft) (*parquet.Writer, error) {
	if draft.settle(from) {
		return draft.write(ctx, out)
	}
	w := &seriesWriter{from: from, file: parquet.NewSeriesWriter(out, from.LabelColumns)}
	if err := w.run(ctx); err != nil {
		return nil, err
	}
	return w.file, finishSeries(w.file, from)
}

func finishSeries(file *parquet.Writer, from source) error {
	if file.Rows() != from.Trailer.Series {
		return fmt.Errorf("the files of %v hold %d series, but its manifest says %d", from.folder, file.Rows(), from.Trailer.Series)
	}
	return file.FinishSeries(from.digest + " " + describeJob(from.Manifest))
}

// A seriesWriter reads and encodes stretches of an export side by side, and writes them in order.
type seriesWriter struct {
	from source
	file *parquet.Writer
	// A series may span stretches. So in a first line, each stretch learns the last series of the one before.
	borders, blocks ordered.Line
	last            []byte
	encoders        chan *parquet.SeriesEncoder
}

func (w *seriesWriter) run(ctx context.Context) error {
	w.encoders = make(chan *parquet.SeriesEncoder, min(runtime.GOMAXPROCS(0), maxEncoders))
	for range cap(w.encoders) {
		w.encoders <- parquet.NewSeriesEncoder(w.from.LabelColumns)
	}
	group, ctx := errgroup.WithContext(ctx)
	// Footers are read ahead, but only so far: one with many row groups is large.
	footers := make(chan chan []parquet.Stretch, requestsAtOnce/4)
	group.Go(func() error {
		defer close(footers)
		for _, file := range w.from.Files {
			footer := make(chan []parquet.Stretch, 1)
			footers <- footer
			group.Go(func() error {
				defer close(footer)
				stretches, err := w.cut(ctx, file.Name, file.Bytes)
				footer <- stretches
				return w.blame(file.Name, err)
			})
		}
		return nil
	})
	running := make(chan struct{}, requestsAtOnce)
	for _, file := range w.from.Files {
		for _, stretch := range <-<-footers {
			running <- struct{}{}
			border, block := w.borders.Take(), w.blocks.Take()
			group.Go(func() error {
				defer func() { <-running }()
				return w.add(ctx, file.Name, stretch, border, block)
			})
		}
	}
	return group.Wait()
}

func (w *seriesWriter) cut(ctx context.Context, name string, size int64) ([]parquet.Stretch, error) {
	footer, err := readFooter(ctx, w.from.folder, name, size)
	if err != nil {
		return nil, err
	}
	return footer.Stretches()
}

func (w *seriesWriter) add(ctx context.Context, name string, stretch parquet.Stretch, border, block *ordered.Turn) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	file, err := w.from.Open(ctx, name)
	if err != nil {
		return err
	}
	defer file.Close()
	series, err := stretch.Series(file, len(w.from.LabelColumns))
	if err != nil {
		return w.blame(name, err)
	}
	if err := border.Finish(ctx, func() error {
		series, w.last = series.After(w.last), series.Last()
		return nil
	}); err != nil {
		return err
	}
	encoder := <-w.encoders
	encoded := encoder.Encode(series)
	w.encoders <- encoder
	return block.Finish(ctx, func() error {
		if encoded == nil {
			return nil
		}
		return w.file.Add(encoded)
	})
}

func (w *seriesWriter) blame(name string, err error) error {
	if err != nil {
		return fmt.Errorf("%v/%s: %w", w.from.folder, name, err)
	}
	return nil
}
