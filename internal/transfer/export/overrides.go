package export

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// nameOverrides says what the export may lack because an operator has given it up. That is no failure:
// the operator has accepted the loss, and no later run could do better.
func (r *run) nameOverrides(lineage result.Lineage) {
	if warning := overrideWarning(r.Query, lineage.Logs); warning != "" {
		r.Client.Warn([]string{warning})
		r.checkpoint.Warnings = result.WithWarnings(r.checkpoint.Warnings, warning)
	}
}

// overrideWarning is empty unless q reads a time before an override of one of its shards.
func overrideWarning(q fetch.Query, logs []result.Log) string {
	var shards []int
	last, dated := int64(0), true
	earliest := promql.Earliest(stream.Request{Query: q.PromQL, Start: q.Start, End: q.End, Step: q.Step, Lookback: q.Lookback})
	for shard, log := range logs {
		isUndated := log.Era > 0 && log.Overridden == 0
		if (isUndated || log.Overridden > max(0, earliest)) && (len(q.Shards) == 0 || slices.Contains(q.Shards, shard)) {
			shards, last, dated = append(shards, shard), max(last, log.Overridden), dated && !isUndated
		}
	}
	if len(shards) == 0 {
		return ""
	}
	when := "it"
	if dated {
		when = time.UnixMilli(last).UTC().Format(time.RFC3339)
	}
	return fmt.Sprintf("an override has accepted a loss on shards %v, so the result may lack writes and deletions that were saved there before %s", shards, when)
}
