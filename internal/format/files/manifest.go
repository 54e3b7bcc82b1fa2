// Package files reads exports back, whatever their format, and proves them whole.
//
// The content decides the format, and not the name. An export counts as whole only if its samples are in order, and
// their counts and checksum equal its trailer's. A [Manifest] adds each file's size and CRC, and says which cluster and
// query the export is of. Its fields are a public format.
//
//	export, err := files.Open(ctx, "night/2027-01-03")
//	...
//	defer export.Close()
//	err = export.Visit(ctx, func(key series.Key, s chunk.Samples) error { ... })
package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const manifestVersion = 1

// A Manifest says what an export was asked for, and what it must hold.
type Manifest struct {
	Version int    `json:"version"` // set by Text
	Cluster string `json:"cluster,omitempty"`
	// Began is the start of the job's first run, or of a later one that compared the earlier work with the cluster.
	// The export holds every write that was saved before then.
	Began        time.Time      `json:"began,omitzero"`
	Finished     time.Time      `json:"finished,omitzero"`
	Format       string         `json:"format"`
	Compression  string         `json:"compression,omitempty"`
	Query        Query          `json:"query"`
	LabelColumns []string       `json:"label_columns,omitempty"`
	PlainValues  bool           `json:"plain_values,omitempty"`
	Layout       table.Layout   `json:"layout,omitzero"`
	Trailer      result.Trailer `json:"trailer"`
	Files        []table.File   `json:"files"`
	// NativeVersion is that of a native file.
	NativeVersion int `json:"native_version,omitempty"`
	// BeganMillis is Began to the millisecond, which orders backups that began in the same second.
	BeganMillis int64 `json:"began_ms,omitempty"`
	// WholeFrom is the query's start, or the retention cutoff if the export skipped expired time.
	// The releases before wrote neither of the two.
	WholeFrom *int64 `json:"whole_from_ms,omitempty"`
	// Cutoff is the retention cutoff that all steps were computed from, or series.MinTime if they needed no expired time.
	Cutoff *int64 `json:"cutoff_ms,omitempty"`
	// Lineage is when the cluster last had `sluice init` or an override, and so may have lost data. 0 means that it names none.
	Lineage int64 `json:"lineage_ms,omitempty"`
	// LineageUnknown says that the cluster could not tell, so it may have lost data at any time before.
	LineageUnknown bool `json:"lineage_unknown,omitempty"`
	// History is set for raw samples, if the cluster could tell.
	History *History `json:"history,omitempty"`
	// Warnings are the servers', from all of the job's runs.
	Warnings []string `json:"warnings,omitempty"`
	// DateZone is the time zone of the dates that gave the query's range, if any did.
	DateZone string `json:"date_tz,omitempty"`
	// Planned is when the plan was made, if the export is a part of a split job. It identifies the plan.
	Planned time.Time `json:"planned,omitzero"`
	// JobMinimum is what the parts of a split job must hold together.
	JobMinimum Minimum `json:"job_minimum,omitzero"`
	// JobKeys is what they must cover together.
	JobKeys KeyRange `json:"job_keys,omitzero"`
	// Ranges divide a complete export, so that a refresh can tell which files are stale. fd531f7c wrote none.
	Ranges []Range `json:"ranges,omitempty"`
	// Input is what a complete export was made from, if that is known. It spares a check the result.
	Input *result.Input `json:"input,omitempty"`
	// DailyInput is recorded for a result with steps that is kept fresh.
	DailyInput result.DailyInput `json:"daily_input,omitzero"`
}

// A Range is the series of an export that follow the range before it.
type Range struct {
	// Through is its last key. In the last range it is the query's.
	Through series.Key `json:"through,omitempty"`
	// Files is how many of a folder's files hold it, and nothing else.
	Files   int            `json:"files,omitempty"`
	Trailer result.Trailer `json:"trailer"` // with its NaNSum
	// Tally is its share of the Input, in an export of raw samples that has one.
	Tally stream.Tally `json:"tally,omitzero"`
}

// A KeyRange is the series after one key, up to and with another. An empty key is no bound.
type KeyRange struct {
	After   series.Key `json:"after,omitempty"`
	Through series.Key `json:"through,omitempty"`
}

// A Query is what an export was asked for. Times are in milliseconds.
type Query struct {
	Match  []string `json:"match"`
	PromQL string   `json:"promql,omitempty"` // in place of Match
	// Scope has the selectors to which a token or a proxy has limited the export, if any.
	Scope string `json:"scope,omitempty"`
	Start int64  `json:"start_ms"`
	End   int64  `json:"end_ms"` // inclusive
	Step  int64  `json:"step_ms,omitempty"`
	// Months takes the place of Step, so that an earlier release finds no step, and refuses the query.
	Months int    `json:"step_months,omitempty"`
	Agg    string `json:"agg,omitempty"`
	// Zone is set if the steps are days of its calendar.
	Zone     string `json:"tz,omitempty"`
	Lookback int64  `json:"lookback_ms,omitempty"`
	Shards   []int  `json:"shards,omitempty"`
	// ShardCount is a result.MissingShard's, for Shards.
	ShardCount int `json:"shard_count,omitempty"`
	// After and Through bound one part of a job that was split by key: it holds the
	// series after the first, up to and with the second. Empty means no bound.
	After   series.Key `json:"after,omitempty"`
	Through series.Key `json:"through,omitempty"`
	// AfterTime is set if the export begins inside the series After, after this time.
	AfterTime *int64 `json:"after_time,omitempty"`
	// ZoneRules are those that Zone was given, as calendar.Zone writes them. Earlier releases wrote none.
	ZoneRules string `json:"tz_rules,omitempty"`
}

// Selectors returns those of the series that an export without PromQL has asked for, within its Scope.
func (q Query) Selectors() ([]selector.Selector, error) {
	scope, err := selector.ScopeFromString(q.Scope)
	if err != nil {
		return nil, err
	}
	return scope.Parse(q.Match...)
}

// HasSteps is false for raw samples.
func (q Query) HasSteps() bool { return q.Step != 0 || q.Months != 0 }

// ManifestPath returns where the manifest of the export at path lies: inside a
// folder, or beside a file.
func ManifestPath(path string) string {
	info, err := os.Stat(path)
	return ManifestOf(path, err == nil && info.IsDir())
}

// ManifestOf is ManifestPath for a caller that knows what the export is.
func ManifestOf(path string, isFolder bool) string {
	if isFolder {
		return filepath.Join(path, FolderManifest)
	}
	return path + ManifestSuffix
}

// Text returns m as it is stored.
func (m Manifest) Text() ([]byte, error) {
	m.Version = manifestVersion
	text, err := json.MarshalIndent(m, "", "  ")
	return append(text, '\n'), err
}

// Save writes m to path, whole or not at all.
func (m Manifest) Save(path string) error {
	text, err := m.Text()
	if err != nil {
		return err
	}
	file, err := os.Create(path + ".tmp")
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return os.Rename(file.Name(), path)
}

// LoadManifest reads what Save wrote.
func LoadManifest(path string) (*Manifest, error) { return loadManifest(table.Disk{}, path) }

func loadManifest(fsys fs.FS, path string) (*Manifest, error) {
	text, err := fs.ReadFile(fsys, path)
	if err != nil {
		return nil, err
	}
	m, err := ParseManifest(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return m, nil
}

type placeholder struct {
	ReplacedBy string `json:"being_replaced_by"`
}

// Placeholder returns what stands in a manifest's place while the upload with the given token replaces its file.
func Placeholder(token string) []byte {
	text, _ := json.Marshal(placeholder{token}) // strings always marshal
	return append(text, '\n')
}

// ErrPlaceholder is what ParseManifest makes of a Placeholder.
var ErrPlaceholder = errors.New("an export is replacing this file, or was stopped while it did so; the next one finishes that")

// ParseManifest reads what Text returned.
func ParseManifest(text []byte) (*Manifest, error) {
	var outline struct {
		Version int
		Trailer *json.RawMessage
		placeholder
	}
	switch err := json.Unmarshal(text, &outline); {
	case err != nil:
		return nil, err
	case outline.ReplacedBy != "":
		return nil, ErrPlaceholder
	case outline.Version != manifestVersion:
		return nil, fmt.Errorf("the manifest is in version %d, and this program reads version %d",
			outline.Version, manifestVersion)
	case outline.Trailer == nil:
		return nil, errors.New("the manifest has no trailer")
	}
	m := new(Manifest)
	return m, json.Unmarshal(text, m)
}
