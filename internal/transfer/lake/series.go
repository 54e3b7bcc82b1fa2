package lake

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"runtime"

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
type seriesFolder struct{ folder }

func (f seriesFolder) check(ctx context.Context, night Night) error {
	has, err := f.listing(ctx)
	if err != nil && night.Overwrite && fault.Is(err, fault.BadRequest) {
		err = nil
	}
	if err == nil && has.job == "" {
		err = checkOnly(ctx, f, "a list of series", files.SeriesList)
	}
	return errors.Join(err, night.checkSameJob(f, has.job), f.checkSamePart(night, has))
}

func (f seriesFolder) checkSamePart(night Night, has listing) error {
	if night.Overwrite || !has.isBeside(listingOf("", night.Asked)) {
		return nil
	}
	return fault.New(fault.BadRequest, "%v lists another part of this job; give each part its own --series-out, or add --overwrite", f)
}

// listing returns that of the folder's file, if there is one.
func (f seriesFolder) listing(ctx context.Context) (has listing, _ error) {
	size, err := f.Size(ctx, files.SeriesList)
	if errors.Is(err, fs.ErrNotExist) {
		return has, nil
	} else if err != nil {
		return has, err
	}
	footer, err := readFooter(ctx, f, files.SeriesList, size)
	if fault.Is(err, fault.Unavailable) {
		return has, err
	}
	if err == nil {
		has = parseListing(footer.SeriesOf())
	}
	if has.job == "" {
		return listing{}, fault.New(fault.BadRequest, "%v/%s is damaged, or not Sluice's; choose another path, or add --overwrite", f, files.SeriesList)
	}
	return has, nil
}

// replace looks for another part's list at the last moment, since the parts of a job begin together.
func (f seriesFolder) replace(ctx context.Context, night Night, write func(io.Writer) (*parquet.Writer, error)) error {
	return f.Replace(ctx, files.SeriesList, func(w io.Writer) error {
		if _, err := write(w); err != nil || !listingOf("", night.Asked).isPart() {
			return err
		}
		has, err := f.listing(ctx)
		if fault.Is(err, fault.Unavailable) {
			return err
		}
		return f.checkSamePart(night, has)
	})
}

// update looks at the export again after each write. So of two jobs, the one that writes last leaves the newest list.
func (f seriesFolder) update(ctx context.Context, night Night, from folder) error {
	listed, _ := f.listing(ctx) // check has passed, so what cannot be read is to be replaced
	has := listed.digest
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
		if failure = f.write(ctx, night, s); failure == nil {
			has = s.digest
		}
	}
	return errRestless(from)
}

func (f seriesFolder) write(ctx context.Context, night Night, from source) error {
	draft := night.Draft
	if draft != nil && draft.uploaded != nil && draft.settle(from) && <-draft.uploaded == nil {
		return nil
	}
	return f.replace(ctx, night, func(w io.Writer) (*parquet.Writer, error) { return writeSeries(ctx, w, from, draft) })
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
	return file.FinishSeries(listingOf(from.digest, from.Manifest).String())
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
