// Package write saves samples on two of their shard's three replicas. It runs on
// every query server, and keeps nothing that must survive.
package write

import (
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Series is samples to write to one series. They may come in any order and repeat.
type Series struct {
	Key series.Key // must be valid
	chunk.Samples
}

// MaxRefusals is the most refused samples that a Result names.
const MaxRefusals = 10

// A Result accounts for every sample of a write: each is saved or refused for good.
type Result struct {
	Saved, Refused int
	// Expired counts those of the refused that lie before their shard's retention
	// cutoff. If there are any, Cutoff is the latest such cutoff.
	Expired int
	Cutoff  int64
	// Refusals names the first few that were refused.
	Refusals []Refusal
}

// A Refusal names a sample that will never be saved, and says why.
type Refusal struct {
	Key    series.Key
	Time   int64
	Value  float64
	Reason string
}

func (r Refusal) String() string {
	return fmt.Sprintf("%.300s at %d with value %v: %s", r.Key.String(), r.Time, r.Value, r.Reason)
}

// String says what was saved and names what was refused, for a 400's body.
func (r Result) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d samples saved, %d refused", r.Saved, r.Refused)
	for _, refusal := range r.Refusals {
		fmt.Fprintf(&text, "; %v", refusal)
	}
	if more := r.Refused - len(r.Refusals); more > 0 {
		fmt.Fprintf(&text, "; and %d more", more)
	}
	return text.String()
}
