package export

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const planVersion = 1

// A Plan cuts one job into key ranges, for several clients. Its borders are chosen
// once, so the parts meet exactly, whatever is written afterwards.
type Plan struct {
	// Made tells the parts of this plan from those of another for the same query. Earlier releases wrote none.
	Made    time.Time   `json:"made,omitzero"`
	Cluster string      `json:"cluster"`
	Query   files.Query `json:"query"`
	// Day is the date that the query's range stands for, if it was given as one.
	Day string `json:"day,omitempty"`
	// DateZone is a Job's.
	DateZone string `json:"date_tz,omitempty"`
	// Minimum is what the parts must hold together.
	Minimum files.Minimum `json:"minimum,omitzero"`
	// Series is an estimate for all parts together.
	Series  int64        `json:"estimated_series"`
	Borders []series.Key `json:"borders"`
}

// NewPlan cuts query into parts of about the same number of bytes, since each is bound by its client's link.
func NewPlan(ctx context.Context, client *fetch.Client, query fetch.Query, parts int) (Plan, error) {
	survey, err := client.SurveyBy(ctx, query, parts, result.ByBytes)
	return Plan{
		Made: time.Now().UTC(), Cluster: survey.Cluster, Query: describe(query), Series: survey.Series, Borders: survey.Borders,
	}, err
}

// LoadPlan reads what Save wrote.
func LoadPlan(path string) (Plan, error) {
	var p Plan
	text, err := os.ReadFile(path)
	if err != nil {
		return p, err
	}
	if err = envelope.Unmarshal(text, planVersion, &p); err == nil {
		err = result.CheckBorders(p.Borders, p.Parts())
	}
	if err != nil {
		return p, fmt.Errorf("%s: %w", path, err)
	}
	return p, nil
}

// Save writes p to path, and makes the folders that are missing.
func (p Plan) Save(path string) error {
	path, err := ospath.Target(path)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return err
	}
	if err := envelope.WriteFile(path, planVersion, p); err != nil {
		return err
	}
	return ospath.SyncDir(filepath.Dir(path)) // or a power cut could bring the last plan back
}

// Parts returns the number of parts.
func (p Plan) Parts() int { return len(p.Borders) + 1 }

// Part returns the query of part i, from 0.
func (p Plan) Part(i int) (fetch.Query, error) {
	if i < 0 || i >= p.Parts() {
		return fetch.Query{}, fmt.Errorf("the plan has parts 0 to %d", p.Parts()-1)
	}
	query := queryOf(p.Query)
	query.Cluster = p.Cluster
	return keyRange(query, p.Borders, i), nil
}
