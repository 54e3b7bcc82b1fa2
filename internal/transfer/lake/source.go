package lake

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/transfer/reach"
)

// contests bounds the tries of a step that other jobs can undo. Each but the first means that one of them has succeeded.
const contests = 1000

// A source is a published export, as its manifest described it at one moment.
type source struct {
	folder
	*files.Manifest
	// digest is that of the manifest's text.
	digest string
}

func (n Night) loadSource(ctx context.Context, at folder) (source, error) {
	text, tag, err := at.Get(ctx, files.FolderManifest)
	if err != nil {
		return source{}, err
	} else if tag == "" {
		return source{}, fault.New(fault.Unavailable, "%v has lost its manifest; another export may be replacing it", at)
	}
	m, err := files.ParseManifest(text)
	if err != nil {
		return source{}, fmt.Errorf("%v: %w", at, err)
	}
	if describeJob(m) != describeJob(n.Asked) || m.Query.Start != n.Asked.Query.Start || !slices.Equal(m.LabelColumns, n.Asked.LabelColumns) {
		return source{}, fault.New(fault.BadRequest, "%v now holds an export of another query, day or time zone", at)
	}
	for _, file := range m.Files {
		if !filepath.IsLocal(file.Name) {
			return source{}, fault.New(fault.BadRequest, "%v: %q is not a file of the export", at, file.Name)
		}
	}
	return source{at, m, fmt.Sprintf("%016x", xxhash.Sum64(text))}, nil
}

// describeJob returns what all nights of one job have in common, in the words of its flags.
func describeJob(m *files.Manifest) string {
	q := m.Query
	text, _ := json.Marshal(struct { // texts and numbers always marshal
		Match      []string `json:"match,omitempty"`
		PromQL     string   `json:"query,omitempty"`
		Step       int64    `json:"step_ms,omitempty"`
		Months     int      `json:"step_months,omitempty"`
		Agg        string   `json:"agg,omitempty"`
		Shards     []int    `json:"shards,omitempty"`
		ShardCount int      `json:"shard_count,omitempty"`
		Zone       string   `json:"tz,omitempty"`
		Scope      string   `json:"scope,omitempty"`
	}{slices.Sorted(slices.Values(q.Match)), q.PromQL, q.Step, q.Months, q.Agg, slices.Sorted(slices.Values(q.Shards)), q.ShardCount, m.DateZone, q.Scope})
	return string(text)
}

// checkSameJob keeps one job from replacing another's work. was is empty if there is none.
func (n Night) checkSameJob(at folder, was string) error {
	if was == "" || was == describeJob(n.Asked) || n.Overwrite {
		return nil
	}
	return fault.New(fault.BadRequest, "%v was made by another export, of %.400s; choose another path, or add --overwrite", at, was)
}

// checkKeepsData keeps a table's night from an export that may have lost some of it. The export's own guards
// cannot, if its earlier folder has been removed.
func (n Night) checkKeepsData(at folder, was, now *files.Manifest) error {
	var doubt string
	lineage := now.LineageAtEnd()
	switch broken := cmp.Or(
		was.CheckContinuity(now.Cluster, reach.ExcuseUnread(now.Query, was, lineage)),
		was.CheckRecordsLogs(lineage, reach.UnreadShards(was.Query, was.LineageAtEnd())...),
	); {
	case n.Overwrite || was.Trailer.Totals == now.Trailer.Totals || was.Trailer.Samples == 0:
		return nil
	case broken != nil:
		doubt = broken.Error()
	case was.LooksBackBeyond(now.Cutoff), was.WholeFrom != nil && now.WholeFrom != nil && *now.WholeFrom > max(*was.WholeFrom, now.Query.Start):
		doubt = "the new export lacks time that has expired"
	case now.Trailer.Samples == 0 && !n.MayEmpty:
		doubt = "the new export is empty"
	default:
		return nil
	}
	return fault.New(fault.BadRequest, "%v keeps its %s, which may be the better copy: %s; add --overwrite to replace it", at, n.Date, doubt)
}

func errRestless(at folder) error {
	return fault.New(fault.Unavailable, "other jobs keep changing %v", at)
}
