package files

import (
	"cmp"

	"kestrelgrid.example/sluice/internal/format/result"
)

// Computed returns the word of [result.Computed] for q.
func (q Query) Computed() string { return result.Computed(q.PromQL, q.Agg, q.HasSteps()) }

// Computed returns the word of [result.Computed] that the manifest has, or else the input's own bytes.
// Those may tell it only at their end. Parquet tells it once Table has opened the file, and CSV has no place for it.
func (r *Reader) Computed() string {
	word := r.tableComputed
	if marked, ok := r.runs.(interface{ Computed() string }); ok {
		word = marked.Computed()
	}
	if r.Manifest != nil {
		return cmp.Or(r.Manifest.Query.Computed(), word)
	}
	return word
}
