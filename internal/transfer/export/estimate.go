package export

import (
	"context"
	"errors"
	"io"
	"math"
	"math/bits"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// An estimate encodes a thinned copy of the result. It begins with pilotSeries,
// which show how many more it can afford: enough to fill blocks as the export will.
const (
	pilotSeries    = 64
	parallelProbes = 4
	blindThin      = 1 << 18
	// An estimate reads about estimateBlocks of its format, each taken for blockSamples at least.
	estimateBlocks = 48
	blockSamples   = 100_000
	// bytesPerSample makes series that are nearly all labels count as much as their samples would.
	bytesPerSample = 8
	batchBytes     = 16 << 20
	// longSeries ends the reading of a series, whose rest is then guessed from its start.
	longSeries = 1 << 20
)

// An Estimate is the size that an export will have, roughly.
type Estimate struct {
	Series  int64 `json:"series"`
	Samples int64 `json:"samples"`
	// Bytes is the size of the output, in the job's format.
	Bytes     int64 `json:"bytes"`
	WireBytes int64 `json:"wire_bytes"`
}

// EstimateSize counts a sample of the job's series, and encodes some of them.
func EstimateSize(ctx context.Context, job Job) (Estimate, error) {
	format, err := newFormat(job)
	if err != nil {
		return Estimate{}, err
	}
	survey, err := job.Client.Survey(ctx, job.Query, 1)
	if err != nil || survey.Series == 0 && (survey.Exact || job.Query.Step == 0) {
		return Estimate{}, err
	}
	query, budget := job.Query, int64(max(format.blocks.Batch.Samples, blockSamples)*estimateBlocks)
	query.Shards, query.ShardCount, query.Thin = survey.Shards, survey.ShardCount, powerOfTwo(survey.SeriesOnShards/pilotSeries)
	if survey.Series == 0 && survey.Separable { // it may have missed a result of any size
		query.Thin = blindThin
	}
	for {
		var p probe
		if err := p.measure(ctx, job.Client, query, format); err != nil {
			return Estimate{}, err
		}
		affordable := powerOfTwo(budget / max(p.cost, 1))
		if p.cost == 0 {
			affordable = pilotSeries
		}
		if query.Thin == 1 || affordable <= 2 {
			estimate := p.found.scaled(countSeries(survey, p.found.Series, query))
			if format.folder && query.Thin > 1 && (survey.Separable || job.Query.PromQL == "") {
				return withNeighbours(ctx, job, format, estimate)
			}
			return estimate, nil
		}
		query.Thin = max(query.Thin/affordable, 1)
	}
}

// withNeighbours corrects e's bytes for Parquet, where the series of a row group share dictionaries. Those
// of a thinned result have less in common than neighbours do, so it encodes a row group from each stretch of keys.
func withNeighbours(ctx context.Context, job Job, format format, e Estimate) (Estimate, error) {
	blocks := int(min(e.Samples/int64(format.blocks.Batch.Samples)+1, estimateBlocks))
	survey, err := job.Client.Survey(ctx, job.Query, blocks)
	if err != nil {
		return e, err
	}
	probes := make([]probe, blocks)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelProbes)
	for i := range probes {
		group.Go(func() error {
			probes[i].limit = int64(format.blocks.Batch.Samples)
			_, err := probes[i].read(ctx, job.Client.Open(keyRange(job.Query, survey.Borders, i), nil, i), job.Query.End, format)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return e, err
	}
	var all Estimate
	for _, p := range probes {
		all = all.plus(p.found.scaled(e.Series)) // the stretches have equally many series
	}
	if all.Samples > 0 {
		e.Bytes = int64(float64(e.Samples) * float64(all.Bytes) / float64(all.Samples))
	}
	return e, nil
}

// countSeries returns the size of a result in which the thinned query has found so many series.
//
// A survey has the larger sample. But where there are steps, it goes by a query's last one, or by raw
// samples. So the query's count stands if it is exact, or differs by more than chance can explain.
func countSeries(survey result.Survey, found int64, thinned fetch.Query) int64 {
	weight := float64(thinned.Thin)
	if survey.SeriesOnShards > 0 {
		weight *= float64(survey.Series) / float64(survey.SeriesOnShards)
	}
	const deviations = 4
	count, expected := float64(found), float64(survey.Series)/weight
	differs := math.Abs(count-expected) > deviations*math.Sqrt(max(count, expected))
	if thinned.Step != 0 && (weight == 1 || survey.Separable && (differs || survey.Series == 0)) {
		return int64(count * weight)
	}
	return survey.Series
}

// powerOfTwo rounds n down to one, or up to 1. Storage is fastest at such a thinning.
func powerOfTwo(n int64) int { return 1 << (bits.Len64(uint64(min(max(n, 1), 1<<30))) - 1) }

// A probe measures a thinned result.
type probe struct {
	found Estimate
	cost  int64 // what was read, in samples
	limit int64 // if set, read stops when it has cost about that
}

func (p *probe) measure(ctx context.Context, client *fetch.Client, query fetch.Query, format format) error {
	for {
		cut, err := p.read(ctx, client.Open(query, nil, 0), query.End, format)
		if err != nil || cut == nil {
			return err
		}
		query.After = series.After(cut, nil)
	}
}

// read adds the series of source, whose range ends at end. It stops inside the first long one, and returns its key.
func (p *probe) read(ctx context.Context, source *fetch.Stream, end int64, format format) (cut series.Key, err error) {
	defer source.Close()
	var found Estimate
	count := func(block []byte) error {
		found.Bytes += int64(len(block))
		return nil
	}
	var (
		encode      = format.blocks.NewEncoder(count)
		batcher     = result.Batcher{Frames: source}
		state       result.State
		run, batch  []byte
		recordBytes int64
		halfway     series.Cursor // where the present series was when it had half of longSeries
		unread      float64       // samples
	)
	for more := true; more; {
		run, err = batcher.Next(ctx, run, result.Size{Samples: 1, Bytes: 1})
		if err == nil {
			err = state.Add(run)
		} else if errors.Is(err, io.EOF) {
			more, err = false, nil
		}
		if err != nil {
			return nil, err
		}
		recordBytes += int64(len(run))
		batch = append(batch, run...)
		switch count := state.Tally.Count; {
		case count <= longSeries/2:
			halfway.Set(state.Position)
		case count >= longSeries:
			more, cut = false, state.Position.Key
			unread = float64(count-longSeries/2) * restOf(halfway, state.Position, end)
		}
		if p.limit > 0 && max(state.Tally.Totals().Samples, recordBytes/bytesPerSample) >= p.limit {
			more = false
		}
		if len(batch) > 0 && (!more || len(batch) >= batchBytes) {
			last, err := encode(batch)
			if err != nil {
				return nil, err
			}
			found.Bytes += int64(len(last))
			_, packed := native.Pack(batch)
			found.WireBytes += int64(len(packed))
			batch = batch[:0]
		}
	}
	totals := state.Tally.Totals()
	found.Series, found.Samples = totals.Series, totals.Samples
	p.cost += max(found.Samples, recordBytes/bytesPerSample)
	p.found = p.found.plus(found.extended(unread))
	return cut, nil
}

// restOf guesses how long a series goes on after reached, as a multiple of the time from before.
// A generated series never ends, and any other is taken to be still written.
func restOf(before, reached series.Cursor, end int64) float64 {
	if !reached.Key.Generated() {
		end = min(end, time.Now().UnixMilli())
	}
	return float64(max(end-reached.Time, 0)) / float64(reached.Time-before.Time)
}

// extended returns e as it would be with more samples of the same kind.
func (e Estimate) extended(samples float64) Estimate {
	if samples == 0 {
		return e
	}
	factor := 1 + samples/float64(e.Samples)
	grow := func(n int64) int64 { return int64(float64(n) * factor) }
	return Estimate{e.Series, grow(e.Samples), grow(e.Bytes), grow(e.WireBytes)}
}

func (e Estimate) plus(other Estimate) Estimate {
	return Estimate{
		e.Series + other.Series, e.Samples + other.Samples, e.Bytes + other.Bytes, e.WireBytes + other.WireBytes,
	}
}

// scaled returns e as it would be with so many series of the same kind.
func (e Estimate) scaled(series int64) Estimate {
	factor := float64(series) / float64(max(e.Series, 1))
	scale := func(n int64) int64 { return int64(math.Round(min(float64(n)*factor, 1<<62))) }
	return Estimate{series, scale(e.Samples), scale(e.Bytes), scale(e.WireBytes)}
}
