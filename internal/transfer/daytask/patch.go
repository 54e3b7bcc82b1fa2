package daytask

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A stretch of keys may span maxGapSeries unchanged series. Reading them costs about as much as opening another scan.
	maxGapSeries = 64
	// Beyond maxStretchBytes, the last stretch takes in all further series that differ.
	maxStretchBytes = 2 << 20
	stretchBytes    = 64
	// maxChanged is how many series a patch may have. A set of so many hashes takes changedBytes.
	maxChanged, changedBytes = 1 << 18, 3 << 20
)

var errNeedsWhole = errors.New("the day must be written whole")

// changes are what a scan of digests has found.
type changes struct {
	// stretches hold all series that differ, and hashes has the hashes of their keys.
	stretches []stream.Bounds
	hashes    []uint64
	bytes     int
	// unchanged counts the series since the last difference, and last is the key of the previous series.
	unchanged int
	last      series.Key
	// before is the tally of the earlier files. Of their samples, superseded belong to series that differ.
	before     stream.Tally
	superseded int64
}

func (c *changes) note(key series.Key, was, now stream.Tally) {
	c.before = c.before.Plus(was)
	if c.unchanged++; was != now {
		if len(c.stretches) == 0 || c.unchanged > maxGapSeries && c.bytes < maxStretchBytes {
			c.stretches = append(c.stretches, stream.Bounds{After: series.After(bytes.Clone(c.last), nil)})
			c.bytes += stretchBytes + len(c.last)
		}
		through := &c.stretches[len(c.stretches)-1].Through
		c.bytes += len(key) - len(*through)
		*through, c.hashes, c.unchanged = bytes.Clone(key), append(c.hashes, xxhash.Sum64(key)), 0
		if now != doubted {
			c.superseded += was.Samples
		}
	}
	c.last = append(c.last[:0], key...)
}

func (j *Job) findChanges(ctx context.Context) (*changes, error) {
	c, files := new(changes), j.openEarlier()
	ignore := func(stream.Record) error { return nil }
	err := j.eachSeries(ctx, stream.Digests, stream.Bounds{}, ignore, func(key series.Key, now stream.Tally) error {
		was, err := files.take(key, now, difference{})
		if c.note(key, was, now); len(c.hashes) > maxChanged {
			return errNeedsWhole
		}
		return err
	})
	if err := cmp.Or(err, files.endAt(nil)); err != nil {
		return nil, err
	}
	if c.superseded > c.before.Samples/2 {
		return nil, errNeedsWhole
	}
	slices.Sort(c.hashes)
	return c, nil
}

func (c *changes) has(key series.Key) bool {
	_, found := slices.BinarySearch(c.hashes, xxhash.Sum64(key))
	return found
}

// patch writes the series that differ from the earlier files, as they are at the second scan.
func (j *Job) patch(ctx context.Context, w *fileWriter) (task.DayOutcome, error) {
	changed, err := j.findChanges(ctx)
	if err != nil {
		return task.DayOutcome{}, err
	} else if len(changed.stretches) == 0 {
		return task.DayOutcome{Tally: changed.before}, nil
	}
	tally, files, samples := changed.before, j.openEarlier(), j.openSamples(changed.has)
	defer samples.stop()
	add := func(piece stream.Record) error {
		if !changed.has(piece.Key()) {
			return nil
		}
		return cmp.Or(samples.pass(piece), w.add(piece))
	}
	end := func(key series.Key, now stream.Tally) error {
		was, err := files.take(key, now, samples.endSeries(key))
		if changed.has(key) {
			tally = tally.Minus(was).Plus(now)
		}
		return err
	}
	for _, stretch := range changed.stretches {
		files.skipThrough(stretch.After.Key)
		if err := cmp.Or(j.eachSeries(ctx, stream.Samples, stretch, add, end), files.endAt(stretch.Through)); err != nil {
			return task.DayOutcome{}, err
		}
	}
	return task.DayOutcome{Tally: tally, Replaced: slices.Sorted(maps.Keys(files.replaced))}, nil
}
