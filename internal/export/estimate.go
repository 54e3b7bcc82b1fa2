package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/fetch"
	"kestrelgrid.example/sluice/internal/result"
	"kestrelgrid.example/sluice/internal/series"
)

const (
	// probes is how many series an estimate fetches, from all over the key order.
	// With a day of minutes they fill a Parquet row group, and so compress as one does.
	probes       = 640
	probesAtOnce = 8
	// probeSamples ends the probing early, where series are long.
	probeSamples = 4 << 20
)

// An Estimate is the size that an export will have, roughly.
type Estimate struct {
	Series  int64 `json:"series"`
	Samples int64 `json:"samples"`
	// Bytes is the size of the output, in the job's format.
	Bytes     int64 `json:"bytes"`
	WireBytes int64 `json:"wire_bytes"`
	// Probed is the number of series that the sizes are scaled up from.
	Probed int64 `json:"probed_series"`
}

// EstimateSize counts a sample of the job's series, and encodes a few of them.
func EstimateSize(ctx context.Context, job Job) (Estimate, error) {
	format, err := newFormat(job.Format, job.Compression, job.LabelColumns)
	if err != nil {
		return Estimate{}, err
	}
	survey, err := job.Client.Survey(ctx, job.Query, probes+1)
	if err != nil || survey.Series == 0 {
		return Estimate{}, err
	}

	keys := slices.CompactFunc(survey.Borders, func(a, b series.Key) bool { return bytes.Equal(a, b) })
	rand.Shuffle(len(keys), func(i, j int) { keys[i], keys[j] = keys[j], keys[i] }) // so that an early end is fair

	p := &prober{}
	p.encode = format.newEncoder(func(block []byte) error {
		p.total.Bytes += int64(len(block))
		return nil
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(probesAtOnce)
	for _, key := range keys {
		query := job.Query
		query.After, query.Through, query.Shards = series.Cursor{Key: key, Time: series.MinTime - 1}, key, survey.Shards
		group.Go(func() error { return p.probe(ctx, job.Client.Open(query, nil, 0)) })
	}
	if err := cmp.Or(group.Wait(), p.encode(p.batch)); err != nil {
		return Estimate{}, err
	}
	scale := func(n int64) int64 { return int64(float64(n) * float64(survey.Series) / float64(p.total.Probed)) }
	return Estimate{survey.Series, scale(p.total.Samples), scale(p.total.Bytes), scale(p.total.WireBytes), p.total.Probed}, nil
}

// A prober adds up the sizes of single series.
type prober struct {
	mu     sync.Mutex
	total  Estimate
	encode encoder
	batch  []byte // holds several series, since a block of one would compress badly
}

func (p *prober) probe(ctx context.Context, stream *fetch.Stream) error {
	defer stream.Close()
	if !p.begin() {
		return nil
	}
	batcher := result.Batcher{Frames: stream}
	var run []byte
	for {
		var err error
		if run, err = batcher.Next(ctx, run, result.Size{Samples: 1, Bytes: 1}); errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = p.add(run)
		}
		if err != nil {
			return err
		}
	}
}

func (p *prober) begin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.total.Samples >= probeSamples {
		return false
	}
	p.total.Probed++
	return true
}

func (p *prober) add(run []byte) error {
	const batchBytes = 8 << 20
	var state result.State
	if err := state.Add(run); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.total.Samples += state.Trailer().Samples
	p.total.WireBytes += int64(len(run))
	if p.batch = append(p.batch, run...); len(p.batch) < batchBytes {
		return nil
	}
	batch := p.batch
	p.batch = batch[:0]
	return p.encode(batch)
}
