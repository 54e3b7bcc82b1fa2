package export

import (
	"context"
	"fmt"
	"os"

	"kestrelgrid.example/sluice/internal/fetch"
	"kestrelgrid.example/sluice/internal/files"
	"kestrelgrid.example/sluice/internal/result"
	"kestrelgrid.example/sluice/internal/series"
)

const planVersion = 1

// A Plan cuts one job into key ranges, for several clients. Its borders are chosen
// once, so the parts meet exactly, whatever is written afterwards.
type Plan struct {
	Cluster string      `json:"cluster"`
	Query   files.Query `json:"query"`
	// Series is an estimate for all parts together.
	Series  int64        `json:"estimated_series"`
	Borders []series.Key `json:"borders"`
}

// NewPlan cuts query into parts with about the same number of series.
func NewPlan(ctx context.Context, client *fetch.Client, query fetch.Query, parts int) (Plan, error) {
	survey, err := client.Survey(ctx, query, parts)
	return Plan{survey.Cluster, describe(query), survey.Series, survey.Borders}, err
}

// LoadPlan reads what Save wrote.
func LoadPlan(path string) (Plan, error) {
	var p Plan
	text, err := os.ReadFile(path)
	if err != nil {
		return p, err
	}
	if err = openEnvelope(text, planVersion, &p); err == nil {
		err = result.CheckBorders(p.Borders, p.Parts())
	}
	if err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// Save writes p to path.
func (p Plan) Save(path string) error { return writeEnvelope(path, planVersion, p) }

// Parts returns the number of parts.
func (p Plan) Parts() int { return len(p.Borders) + 1 }

// Part returns the query of part i, from 0.
func (p Plan) Part(i int) (fetch.Query, error) {
	if i < 0 || i >= p.Parts() {
		return fetch.Query{}, fmt.Errorf("the plan has parts 0 to %d", p.Parts()-1)
	}
	q := p.Query
	query := fetch.Query{
		Match: q.Match, Start: q.Start, End: q.End, Step: q.Step, Agg: q.Agg,
		Shards: q.Shards, Through: q.Through, Cluster: p.Cluster,
	}
	if len(q.After) > 0 {
		query.After = series.Cursor{Key: q.After, Time: series.EndOfSeries}
	}
	return keyRange(query, p.Borders, i), nil
}
