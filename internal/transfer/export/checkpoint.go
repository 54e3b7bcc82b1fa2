package export

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const checkpointVersion = 1

// A checkpoint is how far a job has come. It names only bytes that are already durable.
type checkpoint struct {
	Spec    spec        `json:"spec"`
	Cluster string      `json:"cluster"`
	Lanes   []laneState `json:"lanes"`
	// Sealed says that the output is whole, and lacks at most its final name.
	Sealed bool `json:"sealed,omitempty"`
}

type laneState struct {
	Through series.Key   `json:"through"`
	State   result.State `json:"state"`
	Stored  stored       `json:"stored"`
	Done    bool         `json:"done,omitempty"`
}

// A spec is what decides an export's content.
type spec struct {
	Format       string      `json:"format"`
	Compression  string      `json:"compression,omitempty"`
	Query        files.Query `json:"query"`
	LabelColumns []string    `json:"label_columns,omitempty"`
	PlainValues  bool        `json:"plain_values,omitempty"`
}

func (j Job) spec() spec {
	return spec{j.Format, j.Compression, describe(j.Query), j.LabelColumns, j.PlainValues}
}

func describe(q fetch.Query) files.Query {
	return files.Query{
		Match: q.Match, Start: q.Start, End: q.End, Step: q.Step, Agg: q.Agg,
		Shards: q.Shards, After: q.After.Key, AfterTime: q.After.AfterTime(), Through: q.Through,
	}
}

func (s spec) String() string {
	var text strings.Builder
	_ = json.NewEncoder(&text).Encode(s) // a spec always marshals
	return strings.TrimSpace(text.String())
}

// mayResume reports why j cannot go on from what an earlier job left at path.
func (j Job) mayResume(path string, earlier spec, trailer result.Trailer) error {
	if earlier.String() != j.spec().String() {
		return fault.New(fault.BadRequest, "%s belongs to another query: %.1000v; repeat that one, or leave out --resume to start again", path, earlier)
	}
	if trailer.Partial() && !j.Query.AllowPartial {
		return fault.New(fault.BadRequest, "%s lacks shard %d; add --allow-partial, or leave out --resume to start again", path, trailer.Missing[0].Shard)
	}
	return nil
}

// trailer returns the trailer of all that c covers.
func (c *checkpoint) trailer() result.Trailer {
	var whole result.Trailer
	for _, lane := range c.Lanes {
		whole.Join(lane.State.Trailer())
	}
	return whole
}

// parts lists a folder's files, in order.
func (c *checkpoint) parts() (parts []table.File) {
	for _, lane := range c.Lanes {
		parts = append(parts, lane.Stored.Parts...)
	}
	return parts
}

func (c *checkpoint) manifest(content []table.File) files.Manifest {
	return files.Manifest{
		Format: c.Spec.Format, Compression: c.Spec.Compression, Query: c.Spec.Query,
		LabelColumns: c.Spec.LabelColumns, PlainValues: c.Spec.PlainValues, Trailer: c.trailer(), Files: content,
	}
}

func (c *checkpoint) load(path string) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var saved checkpoint
	if err := openEnvelope(text, checkpointVersion, &saved); err != nil {
		return fmt.Errorf("%s: %w; run without --resume to start again", path, err)
	}
	*c = saved
	return nil
}

func (c *checkpoint) store(path string) error {
	return writeEnvelope(path, checkpointVersion, c)
}
