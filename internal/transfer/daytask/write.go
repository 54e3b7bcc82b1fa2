package daytask

import (
	"bytes"
	"context"
	"errors"
	"math"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// write makes a slice in one scan. A patch takes a scan of digests, and then a scan of each stretch of keys that differ.
func (j *Job) write(ctx context.Context) (outcome task.DayOutcome, err error) {
	w := &fileWriter{job: j, file: dayfile.NewWriter(j.Out, j.Start)}
	switch {
	case j.Action == task.Rewrite:
		outcome, err = j.rewrite(ctx, w)
	case len(j.Files) == 0:
		outcome, err = j.slice(ctx, w, stream.Bounds{After: series.After(j.After, nil)}, j.SliceBytes)
	default:
		outcome, err = j.patch(ctx, w)
	}
	if stale, ok := errors.AsType[staleError](err); ok {
		return task.DayOutcome{Stale: stale}, nil
	} else if errors.Is(err, errNeedsWhole) || len(j.Files) > 0 && catalog.IsUnusable(err) {
		return task.DayOutcome{NeedsWhole: true}, nil
	}
	if err == nil {
		outcome.File, err = w.finish()
	}
	return outcome, err
}

var errFull = errors.New("the slice is full")

// slice writes the series of some keys, until the file has reached a size.
func (j *Job) slice(ctx context.Context, w *fileWriter, keys stream.Bounds, size int64) (outcome task.DayOutcome, _ error) {
	err := j.eachSeries(ctx, stream.Samples, keys, w.add, func(key series.Key, tally stream.Tally) error {
		if outcome.Tally = outcome.Tally.Plus(tally); w.file.Size() < size {
			return nil
		}
		outcome.Through = bytes.Clone(key)
		return errFull
	})
	if errors.Is(err, errFull) {
		return outcome, nil
	}
	return outcome, err
}

// rewrite finds the keys of a slice in its index, so that the catalog need not have them.
func (j *Job) rewrite(ctx context.Context, w *fileWriter) (task.DayOutcome, error) {
	old := j.openEarlier()
	if old.row == nil {
		return task.DayOutcome{}, old.err
	}
	keys := stream.Bounds{After: series.Cursor{Key: bytes.Clone(old.row.Key), Time: j.Start - 1}}
	for ; old.row != nil; old.advance() {
		keys.Through = append(keys.Through[:0], old.row.Key...)
	}
	if old.err != nil {
		return task.DayOutcome{}, old.err
	}
	return j.slice(ctx, w, keys, math.MaxInt64)
}

// doubted is the tally of a series on whose digests the replicas differ. It equals no other, and has lost no sample.
var doubted = stream.Tally{Samples: math.MaxInt64}

// eachSeries scans some keys. It shows add each piece or digest, and end each series that is then whole.
func (j *Job) eachSeries(
	ctx context.Context, content stream.Content, keys stream.Bounds, add func(stream.Record) error, end func(series.Key, stream.Tally) error,
) error {
	var (
		key   series.Key
		tally stream.Tally
	)
	for record, err := range j.Scan(ctx, content, keys) {
		if err != nil {
			return err
		} else if record.Kind() == stream.Progress {
			continue
		}
		if !bytes.Equal(record.Key(), key) {
			if key != nil {
				if err := end(key, tally); err != nil {
					return err
				}
			}
			key, tally = append(key[:0], record.Key()...), stream.Tally{}
		}
		if record.Kind() == stream.Name {
			tally = doubted
			continue
		}
		summary := record.Summary()
		tally.Add(key, summary)
		j.Progress(summary.Count, 0)
		if err := add(record); err != nil {
			return err
		}
	}
	if key == nil {
		return nil
	}
	return end(key, tally)
}
