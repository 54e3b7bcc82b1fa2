package store

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/output"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Past is live writes that a store is to hold without having applied them. Benchmarks make one up.
type Past struct {
	// Numbers has each series' number, in key order. They count from 1, in the order in which the series began.
	Numbers []uint32
	Seals   []PastSeal
	// Open returns a reader for one goroutine.
	Open func() PastReader
}

// A PastSeal is what a seal took of one day.
type PastSeal struct {
	Times piece.Range
	// Samples need only be in proportion to those of the other seals.
	Samples int64
	// LastNumber is that of the newest series so far.
	LastNumber uint32
}

// A PastReader computes series by their index in Past.Numbers. A result is valid until the next call of its kind.
type PastReader interface {
	Key(index int) series.Key
	// Samples returns at most chunk.MaxSamples. The times are those of a segment.
	Samples(index int, times piece.Range) chunk.Samples
}

// SealInterval returns about how often a node of 2 GiB seals, if so many series report each minute and memory is ample.
func SealInterval(seriesCount int64) time.Duration {
	const commandBytes = 6 // of a live sample
	const workers = 4      // that replay a memtable, in a node of 2 GiB
	minutes := workers * maxReplayCost * bytesPerCost / (bytesPerCost + commandBytes) / max(seriesCount, 1)
	return min(time.Duration(max(minutes, 1))*time.Minute, maxMemtableAge)
}

// FilledIndex is where a filled store opens. Its log must begin after that: a peer with
// an empty disk would otherwise apply the whole log, and take itself to have caught up.
const FilledIndex = 1

// Fill gives an empty store the files that the seals of p, and the merges between them, would have left.
// It writes each sample once. Every day but the last has had its last merge. It returns the segments' times.
// The store must then be closed.
func (s *Store) Fill(ctx context.Context, p Past) ([]piece.Range, error) {
	if s.versions.Current().State.NextNumber != 1 {
		return nil, errors.New("only an empty store can be filled")
	}
	if err := s.fillTables(ctx, p); err != nil {
		return nil, err
	}
	spans := mergedSpans(p.Seals)
	written := make([][]*version.SegmentFile, len(spans))
	var writers errgroup.Group
	writers.SetLimit(runtime.GOMAXPROCS(0))
	for i, span := range spans {
		writers.Go(func() (err error) {
			written[i], err = output.WriteSegments(s.versions, nil, func(w *output.SegmentWriter) error { return p.copy(ctx, w, span) })
			return err
		})
	}
	err := writers.Wait()
	segments := slices.Concat(written...)
	if err != nil {
		s.versions.DiscardAll(version.FilesOf(segments))
		return nil, err
	}
	return spans, s.versions.Commit(version.FilesOf(segments), nil, func(c *version.Contents) { c.Segments, c.State.Index = segments, FilledIndex })
}

// fillTables writes each seal's new series, and waits for the merges that follow.
func (s *Store) fillTables(ctx context.Context, p Past) error {
	var sealed uint32
	for _, seal := range p.Seals {
		if seal.LastNumber == sealed {
			continue
		}
		tables, err := output.WriteTable(s.versions, p.rows(version.NumberRange{First: uint64(sealed) + 1, Last: uint64(seal.LastNumber)}))
		if err != nil {
			return err
		}
		sealed = seal.LastNumber
		err = s.versions.Commit(version.FilesOf(tables), nil, func(c *version.Contents) {
			c.Tables, c.State.NextNumber = append(c.Tables, tables...), uint64(sealed)+1
		})
		if err := cmp.Or(err, s.jobs.AwaitOrIdle(ctx, func(*version.View) bool { return false })); err != nil {
			return err
		}
	}
	return nil
}

func (p Past) rows(numbers version.NumberRange) read.RowSource {
	return func(visit func(table.Row) error) error {
		reader := p.Open()
		for i, number := range p.Numbers {
			if !numbers.Has(uint64(number)) {
				continue
			}
			if err := visit(table.Row{Key: reader.Key(i), Number: uint64(number)}); err != nil {
				return err
			}
		}
		return nil
	}
}

func (p Past) copy(ctx context.Context, w *output.SegmentWriter, span piece.Range) error {
	var (
		reader  = p.Open()
		encoder chunk.Encoder
		encoded []byte
	)
	for i, number := range p.Numbers {
		samples := reader.Samples(i, span)
		if samples.Len() == 0 {
			continue
		}
		encoded = encoder.Append(encoded[:0], samples)
		err := w.Add(table.Row{Key: reader.Key(i), Number: uint64(number)}, samples.Summarize(), encoded)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// mergedSpans plays the merges through on segments that have only their times and counts.
func mergedSpans(seals []PastSeal) (spans []piece.Range) {
	outline := func(times piece.Range, samples int64) []*version.SegmentFile {
		var f version.SegmentFile
		f.Times, f.Samples, f.Handle = times, samples, new(version.Handle)
		return []*version.SegmentFile{&f}
	}
	var day []*version.SegmentFile
	for _, seal := range seals {
		if len(day) > 0 && version.PeriodOf(seal.Times) != version.PeriodOf(day[0].Times) {
			spans, day = append(spans, version.TimesOf(day)), nil
		}
		day = append(day, outline(seal.Times, seal.Samples)...)
		for inputs := compact.Similar(day); inputs != nil; inputs = compact.Similar(day) {
			inputs = slices.Clone(inputs)
			day = version.ReplaceFiles(day, inputs, outline(version.TimesOf(inputs), version.SamplesOf(inputs)))
		}
	}
	for _, f := range day {
		spans = append(spans, f.Times)
	}
	return spans
}
