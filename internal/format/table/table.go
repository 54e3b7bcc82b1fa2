// Package table holds what Parquet, Arrow and CSV exports have in common: a row
// a sample, under one set of columns.
//
// Rows are in the order of series and time, so all [Columns] but the time, the value and its staleness are constant
// along a series. [Runs] records them once for each series. For example, a day of 1,440 samples of one meter is 1,440
// rows, and one run.
//
// A [Source] is the other direction: any table that import reads, as blocks of typed columns.
package table

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/model/series"
)

// The columns of every table, in order. Label columns follow them.
const (
	Labels    = "labels"    // all labels, as a JSON object
	Timestamp = "timestamp" // UTC, to the millisecond
	Value     = "value"
	Stale     = "stale"     // whether the value is a staleness marker
	SeriesID  = "series_id" // see ID
)

// A file's metadata holds the version of these columns' meaning under VersionKey.
const (
	VersionKey = "sluice.version"
	Version    = "1"
)

// ComputedKey is the key in a file's metadata that says how its values were computed. A file of raw samples lacks it.
const ComputedKey = "sluice.computed"

// MaxLabelColumns is the most labels that can have a column of their own.
const MaxLabelColumns = 64

// maxNameBytes limits their names together, since each row group repeats them.
const maxNameBytes = 8 << 10

// Columns lists the labels that get a column of their own.
type Columns []string

// NewColumns checks that the labels can be columns. SQL engines ignore the case
// of column names, so names must differ in more than that.
func NewColumns(labels []string) (Columns, error) {
	if len(labels) > MaxLabelColumns {
		return nil, fmt.Errorf("%d label columns; the limit is %d", len(labels), MaxLabelColumns)
	}
	if length := len(strings.Join(labels, "")); length > maxNameBytes {
		return nil, fmt.Errorf("the label columns' names have %d bytes together; the limit is %d", length, maxNameBytes)
	}
	taken := Columns(nil).Names()
	for _, label := range labels {
		if label == "" || !utf8.ValidString(label) || strings.ContainsAny(label, "\r\n") {
			return nil, fmt.Errorf("label column %q is not a label name on one line", label)
		}
		if i := slices.IndexFunc(taken, func(name string) bool { return strings.EqualFold(name, label) }); i >= 0 {
			return nil, fmt.Errorf("label column %q collides with the column %q, since column names ignore case; "+
				"leave it out, and read it from the %s column", label, taken[i], Labels)
		}
		taken = append(taken, label)
	}
	return slices.Clone(labels), nil
}

// Names returns the names of all columns, in order.
func (c Columns) Names() []string {
	return append([]string{Labels, Timestamp, Value, Stale, SeriesID}, c...)
}

// ID returns the series' identifier, which is the same in every export. It is
// signed because some readers refuse unsigned integers.
func ID(key series.Key) int64 { return int64(key.Hash()) }

// MarkStale returns the sample's value, given the value of a row that is flagged stale.
func MarkStale(v float64) (float64, error) {
	if !math.IsNaN(v) {
		return 0, errors.New("a row that is marked stale must have the value NaN")
	}
	return math.Float64frombits(series.StaleNaN), nil
}
