package export

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/encode"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const checkpointVersion = 1

// A checkpoint is how far a job has come. It names only bytes that are already durable.
type checkpoint struct {
	Spec    spec        `json:"spec"`
	Cluster string      `json:"cluster"`
	Began   time.Time   `json:"began,omitzero"`
	Lanes   []laneState `json:"lanes"`
	// ShardCount is the count of shards by which the lanes' gaps are numbered.
	ShardCount int `json:"shard_count,omitempty"`
	// Before is what the cluster said before the first sample was read, if it answered.
	Before result.Lineage `json:"before,omitzero"`
	// unchecked says that this run has kept an earlier one's series without comparing them with the cluster.
	unchecked bool
	// These are the manifest's.
	WholeFrom      *int64            `json:"whole_from_ms,omitempty"`
	Cutoff         *int64            `json:"cutoff_ms,omitempty"`
	Lineage        int64             `json:"lineage_ms,omitempty"`
	LineageUnknown bool              `json:"-"`
	History        *files.History    `json:"-"`
	Input          *result.Input     `json:"-"`
	DailyInput     result.DailyInput `json:"-"`
	Warnings       []string          `json:"warnings,omitempty"`
	DateZone       string            `json:"-"`
	Planned        time.Time         `json:"planned,omitzero"`
	JobMinimum     files.Minimum     `json:"job_minimum,omitzero"`
	JobKeys        files.KeyRange    `json:"-"`

	// Stems has the start of each lane's file names, if the lanes are the ranges of an export that is being refreshed.
	Stems []string `json:"stems,omitempty"`
	// Tag ends the names of a folder's files on a disk, if they replace others. A reader opens one file
	// after the other by its name, and must not find the next export's there.
	Tag string `json:"tag,omitempty"`

	// PartLimit lies above all part numbers that a run may have used for a single file in a bucket.
	PartLimit int32 `json:"part_limit,omitempty"`
	// Sealed says that the output is whole, and lacks at most its final name.
	Sealed bool `json:"sealed,omitempty"`
}

type laneState struct {
	Through series.Key       `json:"through"`
	State   result.State     `json:"state"`
	Stored  stored           `json:"stored"`
	Columns encode.ColumnSet `json:"columns,omitempty"`
	Done    bool             `json:"done,omitempty"`
	Cuts    []cut            `json:"cuts,omitempty"`
	// kept, if set, stands for all the rest. It is not saved, since a later run must compare it with the cluster again.
	kept *keptRange
}

// trailer includes the NaNSum.
func (l laneState) trailer() result.Trailer {
	if l.kept != nil {
		return l.kept.Trailer
	}
	trailer := l.State.Trailer().Through(l.Through)
	trailer.NaNSum = l.State.NaNSum
	return trailer
}

func (l laneState) tally() stream.Tally {
	if l.kept != nil {
		return l.kept.Tally
	}
	return l.State.Written
}

func (l laneState) isDone() bool { return l.Done || l.kept != nil }

func (l laneState) parts() []table.File {
	if l.kept != nil {
		return l.kept.files
	}
	return l.Stored.Parts
}

// A spec is what decides an export's content.
type spec struct {
	Format        string       `json:"format"`
	Compression   string       `json:"compression,omitempty"`
	Query         files.Query  `json:"query"`
	LabelColumns  []string     `json:"label_columns,omitempty"`
	PlainValues   bool         `json:"plain_values,omitempty"`
	Layout        table.Layout `json:"layout,omitzero"`
	NativeVersion int          `json:"native_version,omitempty"`
}

func (j Job) spec() spec {
	return spec{j.Format, j.Compression, describe(j.Query), j.LabelColumns, j.PlainValues, j.Layout, j.nativeVersion()}
}

func specOf(m *files.Manifest) spec {
	return spec{m.Format, m.Compression, m.Query, m.LabelColumns, m.PlainValues, m.Layout, m.NativeVersion}
}

func (j Job) newCheckpoint() checkpoint {
	return checkpoint{
		Spec: j.spec(), Cluster: j.Query.Cluster, Began: time.Now().UTC(), WholeFrom: new(j.Query.Start), Planned: j.Planned,
	}
}

func describe(q fetch.Query) files.Query {
	if len(q.Shards) == 0 { // it then says nothing of the content
		q.ShardCount = 0
	}
	if q.Months != 0 {
		q.Step = 0
	}
	return files.Query{
		Match: q.Match, PromQL: q.PromQL, Scope: q.Scope, Start: q.Start, End: q.End, Step: q.Step, Months: q.Months, Agg: q.Agg,
		Zone: q.Zone, ZoneRules: q.ZoneRules, Lookback: q.Lookback,
		Shards: q.Shards, ShardCount: q.ShardCount, After: q.After.Key, AfterTime: q.After.AfterTime(), Through: q.Through,
	}
}

// queryOf is the reverse of describe.
func queryOf(q files.Query) fetch.Query {
	return fetch.Query{
		Match: q.Match, PromQL: q.PromQL, Scope: q.Scope, Start: q.Start, End: q.End, Agg: q.Agg,
		Step: cmp.Or(q.Step, int64(q.Months)*calendar.MeanMonth), Months: q.Months,
		Zone: q.Zone, ZoneRules: q.ZoneRules, Lookback: q.Lookback,
		Shards: q.Shards, ShardCount: q.ShardCount, After: series.After(q.After, q.AfterTime), Through: q.Through,
	}.WithZoneRules()
}

func (s spec) String() string {
	var text strings.Builder
	_ = json.NewEncoder(&text).Encode(s) // a spec always marshals
	return strings.TrimSpace(text.String())
}

func (s spec) withoutTimes() spec {
	s.Query.Start, s.Query.End, s.Query.ZoneRules = 0, 0, ""
	return s
}

func (c *checkpoint) noteOrigin(origin fetch.Origin) {
	c.Cluster, c.Warnings = origin.Cluster, result.WithWarnings(c.Warnings, origin.Warnings...)
	if c.WholeFrom != nil { // or else an earlier release began the job, and kept no record
		c.WholeFrom = new(max(*c.WholeFrom, origin.WholeFrom))
	}
}

// checkUnexpired fails if some lane has samples of a time that has expired before another was read.
func (c *checkpoint) checkUnexpired() error {
	if c.WholeFrom == nil {
		return nil
	}
	for _, lane := range c.Lanes {
		if err := lane.State.CheckWholeFrom(*c.WholeFrom); err != nil {
			return fmt.Errorf("%w; %w", err, errRejected)
		}
	}
	return nil
}

// trailer returns the trailer of all that c covers.
func (c *checkpoint) trailer() result.Trailer {
	var whole result.Trailer
	for _, lane := range c.Lanes {
		whole.Join(lane.trailer())
	}
	whole.Missing = result.Counted(whole.Missing, c.ShardCount)
	return whole
}

// hasWork reports whether any lane has stored samples.
func (c *checkpoint) hasWork() bool {
	return slices.ContainsFunc(c.Lanes, func(l laneState) bool { return l.State.Tally.Totals().Samples > 0 })
}

// unfinished returns the indices of the lanes that are not done.
func (c *checkpoint) unfinished() (lanes []int) {
	for i, lane := range c.Lanes {
		if !lane.isDone() {
			lanes = append(lanes, i)
		}
	}
	return lanes
}

// parts lists a folder's files, in order.
func (c *checkpoint) parts() (parts []table.File) {
	for _, lane := range c.Lanes {
		parts = append(parts, lane.parts()...)
	}
	return parts
}

// uploads lists those of a job in a bucket, in order.
func (c *checkpoint) uploads() (uploads []s3.Upload) {
	for _, lane := range c.Lanes {
		uploads = append(uploads, lane.Stored.Uploads...)
	}
	return uploads
}

// clone returns a copy that stays as it is when c's lanes advance.
func (c *checkpoint) clone() *checkpoint {
	clone := *c
	clone.Lanes = slices.Clone(c.Lanes)
	return &clone
}

func (c *checkpoint) manifest(content []table.File) files.Manifest {
	return files.Manifest{
		Cluster: c.Cluster, Began: manifestTime(c.Began), Finished: manifestTime(time.Now()),
		Format: c.Spec.Format, Compression: c.Spec.Compression, Query: c.Spec.Query,
		LabelColumns: c.Spec.LabelColumns, PlainValues: c.Spec.PlainValues, Trailer: c.trailer(), Files: content,
		Layout: c.Spec.Layout, BeganMillis: max(c.Began.UnixMilli(), 0), WholeFrom: c.WholeFrom, Lineage: c.Lineage,
		LineageUnknown: c.LineageUnknown, History: c.History, Warnings: c.Warnings, DateZone: c.DateZone,
		Planned: c.Planned, JobMinimum: c.JobMinimum, JobKeys: c.JobKeys, Cutoff: c.Cutoff, Ranges: c.ranges(len(content)), Input: c.Input,
		DailyInput: c.DailyInput, NativeVersion: c.Spec.NativeVersion,
	}
}

// manifestTime returns t as a manifest gives it.
func manifestTime(t time.Time) time.Time { return t.UTC().Truncate(time.Second) }

func (c *checkpoint) load(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var saved checkpoint
	if err := envelope.Unmarshal(text, checkpointVersion, &saved); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if saved.Spec.Format == "native" { // dc8c9cd and a9136c6 left out their default
		saved.Spec.NativeVersion = max(saved.Spec.NativeVersion, 1)
	}
	*c = saved
	return nil
}

func (c *checkpoint) store(path string) error {
	return envelope.WriteFile(path, checkpointVersion, c)
}
