package table

import (
	"bytes"
	"iter"

	"kestrelgrid.example/sluice/internal/model/series"
)

// MaxKeyBytes bounds a block of very short series, which its rows alone would not.
const MaxKeyBytes = 4 << 20

// Runs records which series each row of a block belongs to. Every column but
// the samples' own is constant along a run, and costs nothing by the row.
type Runs struct {
	keys []byte
	runs []keyRun
	rows int
}

type keyRun struct{ keyStart, keyEnd, rows int }

// Add appends rows of a series.
func (r *Runs) Add(key series.Key, rows int) {
	r.rows += rows
	if n := len(r.runs); n > 0 && bytes.Equal(key, r.keys[r.runs[n-1].keyStart:]) {
		r.runs[n-1].rows += rows
		return
	}
	r.runs = append(r.runs, keyRun{len(r.keys), len(r.keys) + len(key), rows})
	r.keys = append(r.keys, key...)
}

// All yields each series and its number of rows.
func (r *Runs) All() iter.Seq2[series.Key, int] {
	return func(yield func(series.Key, int) bool) {
		for _, run := range r.runs {
			if !yield(r.keys[run.keyStart:run.keyEnd], run.rows) {
				return
			}
		}
	}
}

// Len returns the number of series.
func (r *Runs) Len() int { return len(r.runs) }

// Rows returns the number of rows.
func (r *Runs) Rows() int { return r.rows }

// KeyBytes returns the size of all series' keys.
func (r *Runs) KeyBytes() int { return len(r.keys) }

// Full reports whether a block that should hold at most maxRows must end.
func (r *Runs) Full(maxRows int) bool { return r.rows >= maxRows || len(r.keys) >= MaxKeyBytes }

// Reset empties r and keeps its memory.
func (r *Runs) Reset() { *r = Runs{keys: r.keys[:0], runs: r.runs[:0]} }
