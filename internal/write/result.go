package write

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/model/series"
)

// MaxRefusals is the most refused samples that a Result names.
const MaxRefusals = 10

// A Result accounts for every sample of a write: each is saved or refused for good.
type Result struct {
	Saved, Refused int
	// Expired counts those of the refused that lie before their shard's retention
	// cutoff. If there are any, Cutoff is the latest such cutoff.
	Expired int
	Cutoff  int64
	// Conflicts counts those of the refused for which another value is saved.
	Conflicts int
	// Refusals names a few that were refused.
	Refusals []Refusal
}

// A Refusal names a sample that will never be saved, and says why.
type Refusal struct {
	Key  series.Key
	Time int64
	// Value is the one that was sent. The saved one is never told, since the writer may hold no read token.
	Value  float64
	Reason string
}

const (
	reasonReserved  = `series with source="synthetic" are generated, and cannot be written`
	reasonTime      = "the time is outside the years 1 to 9999; it must be in milliseconds"
	reasonContested = "this NaN is reserved for replicas' own use"
	reasonRetention = "the time is older than the cluster's retention"
	reasonConflict  = "another value is already saved for this series and time"
)

func (r Refusal) String() string {
	return fmt.Sprintf("%.300s at %d with value %v: %s", r.Key.String(), r.Time, r.Value, r.Reason)
}
