package export

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// An estimate cuts the result into equal ranges, and encodes the start of each.
// Single series from all over would not do: neighbours are alike, and compress together.
const (
	probes       = 48
	probesAtOnce = 4
	// rangeSeries is the least that a range should have, to fill a block. Fewer ranges are probed further.
	rangeSeries  = 1000
	probeSamples = 100_000
	// bytesPerSample ends a probe of series that are nearly all labels.
	bytesPerSample = 8
	batchBytes     = 16 << 20
	// longSeries ends a probe inside a series, whose rest is then guessed from its start.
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
	survey, err := job.Client.Survey(ctx, job.Query, probes)
	if err != nil || survey.Series == 0 {
		return Estimate{}, err
	}

	samples := int64(max(format.batch.Samples, probeSamples) * probes / rangesToProbe(survey))
	found, err := probeRanges(ctx, job.Client, job.Query, survey, format, samples)
	if err != nil {
		return Estimate{}, err
	}

	found = slices.DeleteFunc(found, func(e Estimate) bool { return e.Series == 0 })
	scale := func(figure func(Estimate) int64) int64 {
		var total float64
		for _, e := range found {
			total += float64(figure(e)) / float64(e.Series) * float64(survey.Series) / float64(len(found))
		}
		return int64(math.Round(min(total, 1<<62)))
	}
	return Estimate{
		Series:    survey.Series,
		Samples:   scale(func(e Estimate) int64 { return e.Samples }),
		Bytes:     scale(func(e Estimate) int64 { return e.Bytes }),
		WireBytes: scale(func(e Estimate) int64 { return e.WireBytes }),
	}, nil
}

// rangesToProbe is the number of a survey's parts, or fewer if they are small.
func rangesToProbe(survey result.Survey) int {
	return int(min(max(survey.Series/rangeSeries, 1), int64(len(survey.Borders)+1)))
}

// probeRanges probes rangesToProbe ranges with equal numbers of series, on the survey's shards.
func probeRanges(
	ctx context.Context, client *fetch.Client, query fetch.Query, survey result.Survey, format format, samples int64,
) ([]Estimate, error) {
	query.Shards = survey.Shards
	found := make([]Estimate, rangesToProbe(survey))
	var borders []series.Key
	for i := 1; i < len(found); i++ {
		borders = append(borders, survey.Borders[i*(len(survey.Borders)+1)/len(found)-1])
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(probesAtOnce)
	for i := range found {
		group.Go(func() (err error) {
			found[i], err = probe(ctx, client.Open(keyRange(query, borders, i), nil, i), query.End, format, samples)
			return err
		})
	}
	return found, group.Wait()
}

// probe measures the first whole series of source, until they have enough samples. Its range ends at end.
func probe(
	ctx context.Context, source *fetch.Stream, end int64, format format, enough int64,
) (found Estimate, err error) {
	defer source.Close()
	count := func(block []byte) error {
		found.Bytes += int64(len(block))
		return nil
	}
	var (
		encode      = format.newEncoder(count)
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
			return found, err
		}
		totals := state.Tally.Totals()
		if totals.Series > found.Series && (found.Samples >= enough || recordBytes >= enough*bytesPerSample) {
			more = false
		} else {
			found.Series, found.Samples = totals.Series, totals.Samples
			recordBytes += int64(len(run))
			batch = append(batch, run...)
			switch count := state.Tally.Count; {
			case count <= longSeries/2:
				halfway.Set(state.Position)
			case count >= longSeries:
				more, unread = false, float64(count-longSeries/2)*restOf(halfway, state.Position, end)
			}
		}
		if !more || len(batch) >= batchBytes {
			last, err := encode(batch)
			if err != nil {
				return found, err
			}
			found.Bytes += int64(len(last))
			_, packed := native.Pack(batch)
			found.WireBytes += int64(len(packed))
			batch = batch[:0]
		}
	}
	return found.extended(unread), nil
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
