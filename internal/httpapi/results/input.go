package results

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// An input stands for the samples that some steps are computed from.
//
// At first it has the versions of their days, which cost nothing. But a late sample of any series changes a version.
// So once a result has gone stale, its successor's input has tallies.
// They cost a sixth of the query, and only the selected series change them.
//
// Equal tallies alone would not do. A sample may come during a query, count in its result, and be deleted again.
// So the shards' last edits must be equal too: without an edit, samples only come, and the tallies show that none has.
type input struct {
	isTallied bool
	cutoff    int64                           // of retention: no earlier sample counts
	tallies   [maxSelectors]stream.ShardTally // of each selector, on all its shards
}

var errUnconfirmed = errors.New("two replicas differ")

// versionOf returns the request for the versions behind a tally. It spares the replicas the selectors.
func versionOf(t *topology.Topology, tally stream.Query) stream.Query {
	tally.Shards, tally.ShardCount = query.ShardsOf(t, tally.Request), t.Shards
	tally.Selectors, tally.EveryShard, tally.Version = nil, true, true
	return tally
}

// inputOf returns the present input of some reads.
func (c *Cache) inputOf(ctx context.Context, reads []stream.Request, isTallied bool, who query.Client) (in input, err error) {
	who.Purpose, who.Plan, who.Overhead = "tally", nil, 0
	in = input{isTallied: isTallied, cutoff: series.MinTime}
	for i := 0; i < len(reads); i++ {
		read := backend.TallyOf(reads[i])
		if !isTallied {
			read = versionOf(c.topology.Snapshot(), read)
		}
		if read.Start = max(read.Start, in.cutoff); read.Start > read.End {
			continue
		}
		in.tallies[i], err = c.engine.Tally(ctx, read, who)
		switch cutoff, isExpired := read.PastCutoff(err); {
		case isExpired:
			in, i = input{isTallied: isTallied, cutoff: cutoff}, -1 // all selectors count from the same time
		case err != nil:
			return in, err
		case in.tallies[i].Unconfirmed:
			return in, errUnconfirmed
		}
	}
	for _, read := range reads {
		if err := c.engine.CheckCutoff(ctx, c.topology.Snapshot(), read, in.cutoff, who); err != nil {
			return in, err
		}
	}
	return in, nil
}
