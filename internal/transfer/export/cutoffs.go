package export

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
)

// cutoffLag is how far the cutoffs of two shards differ around midnight.
const cutoffLag = 24 * time.Hour

// checkCutoffs fails if the export has followed one shard's retention cutoff, and so lacks samples that another
// shard still keeps. A survey shows those, as each shard lists its series from its own cutoff.
func (r *run) checkCutoffs(ctx context.Context) error {
	from := r.checkpoint.WholeFrom
	if from == nil || r.Query.PromQL != "" {
		return nil
	}
	skipped := r.query()
	// With a step, the export begins at the first one after the cutoff.
	skipped.End = *from - cutoffLag.Milliseconds() - r.Query.Step - 1
	skipped.Step, skipped.Agg, skipped.Zone, skipped.Lookback = 0, "", "", 0
	if skipped.End < skipped.Start {
		return nil
	}
	kept, err := r.Client.Survey(ctx, skipped, 1)
	switch {
	case err != nil && fault.From(err).EarliestStart == nil:
		return err
	case kept.Series == 0:
		return nil
	}
	if lineage, err := r.Client.Lineage(ctx); err == nil && lineage.Generated { // such series never expire
		return nil
	}
	return reject("one shard's retention cutoff is %s, but others keep samples from days before it, which this export would lack; "+
		"give all storage nodes the same retention (sluice status shows their cutoffs), or choose a --start",
		result.FormatTime(*from))
}
