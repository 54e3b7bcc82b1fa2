package export

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// parallelChecks is how many lanes are compared with the cluster at once. Each opens a scan on most storage nodes.
const parallelChecks = 16

// recheck has a resumed job begin those lanes again whose data has changed since they were saved.
// The export is then as fresh as one that began now, unless its range of time had not ended.
func (r *exportRun) recheck(ctx context.Context) error {
	c, began := &r.checkpoint, time.Now().UTC()
	if r.Query.End >= c.Began.UnixMilli() { // it changes all the time, so such a job would never resume
		return r.keepUnchecked(ctx)
	}
	before, err := r.lineageBefore(ctx)
	if err != nil {
		return err
	}
	changed, err := r.changedLanes(ctx)
	if err != nil {
		return err
	}
	// The lanes of a single file are joined in place, once all are done.
	joined := !r.format.folder && len(c.unfinished()) == 0 && slices.Contains(changed, true)
	redone := 0
	for i := range c.Lanes {
		if changed[i] || joined {
			c.Lanes[i] = laneState{State: result.State{Position: r.startOf(i)}, Through: c.Lanes[i].Through}
			c.Sealed, redone = false, redone+1
		}
	}
	if c.Began, c.Before = began, before; redone == 0 { // a checkpoint's age counts from its last progress
		return nil
	}
	r.Notify(fmt.Sprintf("the data has changed since then, or cannot be compared; doing %d of %d ranges again", redone, len(c.Lanes)))
	return r.destination.save(c)
}

func (r *exportRun) keepUnchecked(ctx context.Context) error {
	r.checkpoint.unchecked = true
	r.Warn(fmt.Sprintf("warning: the series that are kept may lack what was written or deleted after %s, "+
		"and are not compared with the cluster: its range had not ended", r.checkpoint.Began.Format(time.RFC3339)))
	if len(r.checkpoint.unfinished()) > 0 {
		return nil
	}
	r.Client.Heed(r.checkpoint.Warnings) // since nothing will show that they no longer hold
	// Nothing is left to fetch, so nothing else would show that this is the cluster that the checkpoint names.
	_, err := r.Client.Survey(ctx, r.query(), 1)
	return err
}

// changedLanes compares each lane's totals with those that the cluster has now, up to the lane's position.
// If partial results are allowed, a lane counts as changed while a shard that it has read is away. The shard may be back
// before the export ends, so that no gap would show that the lane is stale.
func (r *exportRun) changedLanes(ctx context.Context) ([]bool, error) {
	changed, warnings := make([]bool, len(r.checkpoint.Lanes)), make([][]string, len(r.checkpoint.Lanes))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	for i, lane := range r.checkpoint.Lanes {
		query, last := r.query(), lane.State.Position
		query.After, query.Through, query.AllowPartial = r.startOf(i), lane.Through, false
		switch {
		case lane.Done:
			last = series.Cursor{}
		case query.After.Covers(last): // it has not begun
			continue
		}
		group.Go(func() error {
			now, err := r.Client.Trailer(ctx, query, last, lane.State.MissingShards(), i)
			if r.Query.AllowPartial && fault.Is(err, fault.ShardUnavailable) {
				changed[i] = true
				return nil
			}
			changed[i] = now.Totals != lane.State.Trailer().Totals || now.NaNSum != lane.State.NaNSum
			warnings[i] = now.Warnings
			return err
		})
	}
	err := group.Wait()
	said := result.WithWarnings(nil, slices.Concat(warnings...)...)
	r.Client.Heed(said)
	r.checkpoint.Warnings = result.WithWarnings(r.checkpoint.Warnings, said...)
	return changed, err
}

// startOf returns the position of a lane that has not begun.
func (r *exportRun) startOf(lane int) series.Cursor {
	if lane == 0 {
		return r.Query.After.Clone()
	}
	return keyRange(r.Query, []series.Key{r.checkpoint.Lanes[lane-1].Through}, 1).After.Clone()
}
