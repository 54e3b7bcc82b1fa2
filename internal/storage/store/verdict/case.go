package verdict

import (
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A Case is the samples of one item that have met no saved one yet. They lie in one day. The first value that
// a sample meets settles it, as a repeat or a conflict. So a case is compared with the newest source first.
type Case struct {
	Number uint64

	index, count, runBytes int // of the item
	samples                chunk.Samples
	expired, conflicts     batch.Refusal

	runs    batch.Decoder
	codec   piece.Codec
	loaded  head.Series
	scratch head.Scratch
}

// A Source is the part of a piece.Layer that a comparison needs. Of a summary, it uses only whether
// there is one, and its times. Those may be wider than the samples.
type Source interface {
	At(t int64) (chunk.Summary, error)
	Samples(*piece.Codec) (chunk.Samples, error)
}

// load returns the times of all samples of the item.
func (c *Case) load(index int, item *command.Item, cutoff int64) (piece.Range, error) {
	c.samples.Reset()
	if item.Value != nil {
		c.samples.Append(item.Time, value.ReadScaled(item.Value).Float())
	} else {
		run, err := c.runs.Decode(item.Run)
		if err != nil {
			return noTimes, err
		}
		c.keep(run)
	}
	all := c.Span()
	c.Number, c.index, c.count, c.runBytes = item.Number, index, c.samples.Len(), len(item.Run.Data)
	c.expired.Count, c.conflicts.Count = 0, 0
	if all.Start < cutoff {
		c.keep(c.samples.Between(cutoff, series.MaxTime))
		c.expired = batch.Refusal{Item: index, Reason: batch.Expired, Count: c.count - c.samples.Len(), Time: all.Start}
	}
	return all, nil
}

// keep copies samples, which may be a part of the case's own, into their place.
func (c *Case) keep(s chunk.Samples) {
	c.samples.Times, c.samples.Values = append(c.samples.Times[:0], s.Times...), append(c.samples.Values[:0], s.Values...)
}

// Span returns the times of the samples that are left. If none are, it overlaps nothing.
func (c *Case) Span() piece.Range {
	if times := c.samples.Times; len(times) > 0 {
		return piece.Range{Start: times[0], End: times[len(times)-1]}
	}
	return noTimes
}

// Index returns the item's place in its write.
func (c *Case) Index() int { return c.index }

// Times returns a copy of the times of the samples that are left.
func (c *Case) Times() []int64 { return slices.Clone(c.samples.Times) }

// meet settles the sample at an index.
func (c *Case) meet(i int, saved float64) {
	t := c.samples.Times[i]
	switch {
	case math.Float64bits(c.samples.Values[i]) == math.Float64bits(saved):
	case c.conflicts.Count == 0:
		c.conflicts = batch.Refusal{Item: c.index, Reason: batch.Conflict, Count: 1, Time: t}
	default:
		c.conflicts.Count, c.conflicts.Time = c.conflicts.Count+1, min(c.conflicts.Time, t)
	}
}

// Compare settles the samples for which a source has a value, outside the times that are deleted from it.
// It reads only the fragments that they lie in. After an error, the case is of no use.
func (c *Case) Compare(source Source, deleted []piece.Range) error {
	var (
		fragment = chunk.Summary{MaxTime: math.MinInt64}
		saved    chunk.Samples // of fragment, from the last time on
		isRead   bool
		left     int
		err      error
	)
	for i, t := range c.samples.Times {
		isShown := !slices.ContainsFunc(deleted, piece.Range{Start: t, End: t}.Overlaps)
		if isShown && t > fragment.MaxTime {
			if fragment, err = source.At(t); err != nil {
				return err
			}
			if isRead = false; fragment.Count == 0 {
				fragment.MinTime, fragment.MaxTime = math.MaxInt64, math.MaxInt64
			}
		}
		if isShown && t >= fragment.MinTime {
			if !isRead {
				if saved, err = source.Samples(&c.codec); err != nil {
					return err
				}
			}
			if saved, isRead = skipTo(saved, t), true; saved.Len() > 0 && saved.Times[0] == t {
				c.meet(i, saved.Values[0])
				continue
			}
		}
		c.samples.Times[left], c.samples.Values[left] = t, c.samples.Values[i]
		left++
	}
	c.samples = c.samples.Slice(0, left)
	return nil
}

// skipTo returns the samples from t on. In a run that is sent again, the next one is at t.
func skipTo(s chunk.Samples, t int64) chunk.Samples {
	i := 1
	if s.Len() < 2 || s.Times[1] != t {
		i, _ = slices.BinarySearch(s.Times, t)
	}
	return s.Slice(i, s.Len())
}

// CompareHead is Compare for a head, in which the series has the given number.
func (c *Case) CompareHead(h *head.Head, number uint64, deleted []piece.Range) error {
	if !h.Times.Overlaps(c.Span()) {
		return nil
	}
	if c.samples.Len() == 1 && len(deleted) == 0 {
		saved, found, err := h.ValueAt(number, c.samples.Times[0], &c.scratch)
		if found {
			c.meet(0, saved)
			c.samples.Reset()
		}
		return err
	}
	for _, layer := range slices.Backward(h.Load(number, &c.loaded)) {
		if err := c.Compare(layer, deleted); err != nil {
			return err
		}
	}
	return nil
}

// CompareEach narrows the case to each of its samples in turn, and calls compare. If that returns
// false, the sample is given up: neither accepted nor refused.
func (c *Case) CompareEach(compare func() (isCompared bool)) {
	all := chunk.Samples{Times: slices.Clone(c.samples.Times), Values: slices.Clone(c.samples.Values)}
	var left chunk.Samples
	for i, t := range all.Times {
		if c.keep(all.Slice(i, i+1)); compare() && c.samples.Len() > 0 {
			left.Append(t, all.Values[i])
		}
	}
	c.keep(left)
}
