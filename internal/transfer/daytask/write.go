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

// write makes a whole file in one scan. A patch takes one of digests, and then one of each stretch of keys that differ.
func (j *Job) write(ctx context.Context) (outcome task.DayOutcome, err error) {
	w := &fileWriter{job: j, file: dayfile.NewWriter(j.Out, j.Start)}
	if len(j.Files) == 0 {
		err = j.eachSeries(ctx, stream.Samples, stream.Bounds{}, w.add, func(_ series.Key, tally stream.Tally) error {
			outcome.Tally = outcome.Tally.Plus(tally)
			return nil
		})
	} else if outcome.Tally, err = j.patch(ctx, w); errors.Is(err, errNeedsWhole) || catalog.IsLost(err) {
		return task.DayOutcome{NeedsWhole: true}, nil
	}
	if err == nil {
		outcome.File, err = w.finish()
	}
	return outcome, err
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
