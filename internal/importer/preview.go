package importer

import (
	"bytes"
	"context"
	"slices"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// previewSeries is how many series a Preview shows.
const previewSeries = 10

// A Preview describes what an import would save.
type Preview struct {
	Series, Samples  int64
	MinTime, MaxTime int64
	// First has the first sample of each of the first series.
	First []FirstSample
}

// A FirstSample is the oldest of its series.
type FirstSample struct {
	Key   series.Key
	Time  int64
	Value float64
}

// A previewer makes a Preview of what it is shown.
type previewer struct {
	Preview
	key series.Key
	// seen sorts the keys, if a series may come from several inputs. Otherwise it is nil.
	seen *spool
}

func (p *previewer) add(key series.Key, samples chunk.Samples) error {
	if p.Samples == 0 {
		p.MinTime, p.MaxTime = series.MaxTime, series.MinTime
	}
	p.Samples += int64(samples.Len())
	p.MinTime = min(p.MinTime, samples.Times[0])
	p.MaxTime = max(p.MaxTime, samples.Times[samples.Len()-1])
	switch at := slices.IndexFunc(p.First, func(first FirstSample) bool { return bytes.Equal(first.Key, key) }); {
	case at >= 0 && samples.Times[0] < p.First[at].Time:
		p.First[at].Time, p.First[at].Value = samples.Times[0], samples.Values[0]
	case at < 0 && len(p.First) < previewSeries:
		p.First = append(p.First, FirstSample{bytes.Clone(key), samples.Times[0], samples.Values[0]})
	}
	if !p.count(key) || p.seen == nil {
		return nil
	}
	return p.seen.add([]series.Key{key}, []mapping.Sample{{}}, 0)
}

// count reports whether key begins another series.
func (p *previewer) count(key series.Key) bool {
	if bytes.Equal(key, p.key) {
		return false
	}
	p.key = append(p.key[:0], key...)
	p.Series++
	return true
}

// recount counts each series once, however many inputs have it.
func (p *previewer) recount(ctx context.Context) error {
	if err := p.seen.endInput(); err != nil {
		return err
	}
	p.Series, p.key = 0, nil
	return p.seen.each(ctx, func(key series.Key, _ []mapping.Sample) error {
		p.count(key)
		return nil
	})
}
