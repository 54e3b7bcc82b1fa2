package store

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A colocation divides the series into those that match Options.Colocate and the others. Each
// half of a day has segments of its own, so an export of the first reads nothing of the second.
// For the same reason, each file of the table has an excerpt of the first.
type colocation struct {
	filter selector.Filter
	name   string // empty without a filter
}

// A half says which series a segment may hold. The zero value stands for all. So does the half of any
// other colocation than the store's own, since only its name is known.
type half struct {
	Colocation string
	Matching   bool
}

func newColocation(filter selector.Filter) *colocation {
	if len(filter) == 0 {
		return new(colocation)
	}
	hash := sha256.New()
	for _, matchers := range filter {
		for _, m := range matchers {
			_, _ = fmt.Fprintf(hash, "%q%s%q,", m.Name, m.Type, m.Value)
		}
		_, _ = fmt.Fprintln(hash)
	}
	return &colocation{filter, base64.RawStdEncoding.EncodeToString(hash.Sum(nil)[:12])}
}

// halfOfSeries returns the half that a series belongs to.
func (c *colocation) halfOfSeries(key series.Key) half { return half{c.name, c.filter.Matches(key)} }

// halfOfAll returns the half that every series of a filter is known to belong to.
func (c *colocation) halfOfAll(filter selector.Filter) half {
	if c.name == "" || !filter.Implies(c.filter) {
		return half{}
	}
	return half{c.name, true}
}

// halfOfSegment returns what is known of f's series.
func (c *colocation) halfOfSegment(f *segmentFile) half {
	if f.Half.Colocation != c.name {
		return half{}
	}
	return f.Half
}

// includes reports whether a segment of this half may hold a series of the other.
func (h half) includes(other half) bool { return h.Colocation == "" || h == other }
