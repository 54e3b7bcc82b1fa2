package backup

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// staleFiles returns the indexes of the files that may hold deleted samples, by what a patch has found.
// A sample that was deleted and then written anew looks like a corrected one. So a changed value
// may stay beneath a patch only if its shard has deleted nothing since the last backup began.
func (d dayRun) staleFiles(ctx context.Context, shard int, patch task.DayOutcome) ([]int, error) {
	if len(patch.Replaced) == 0 {
		return patch.Stale, nil
	}
	now, err := d.lineage.fresh(ctx, d.Client) // since the patch may have met a deletion that followed the run's start
	if err != nil || len(now.Logs) == d.cluster.Shards && now.Logs[shard].DeletedThrough() <= d.backedUpDeletions(shard) {
		return nil, err
	}
	return patch.Replaced, nil
}

// backedUpDeletions returns the index of a shard's log up to which the last backup is known to have the day's deletions.
func (d dayRun) backedUpDeletions(shard int) uint64 {
	hasSameLogs := !d.TakeOver && len(d.latest.DeletedThrough) == d.cluster.Shards
	if !hasSameLogs || slices.Contains(d.latest.Behind, catalog.Date(d.start)) {
		return 0
	}
	return d.latest.DeletedThrough[shard]
}

func deletedThrough(l result.Lineage) (indexes []uint64) {
	for _, log := range l.Logs {
		indexes = append(indexes, log.DeletedThrough())
	}
	return indexes
}

// A sharedLineage lets one request serve all who have waited for it, since it reaches every storage node.
type sharedLineage struct {
	mu     sync.Mutex
	asked  time.Time
	answer result.Lineage
}

// fresh returns a lineage that was asked for after the call began.
func (s *sharedLineage) fresh(ctx context.Context, client *fetch.Client) (result.Lineage, error) {
	began := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.asked.After(began) {
		return s.answer, nil
	}
	asked := time.Now()
	answer, err := lineageOf(ctx, client, result.Lineage.IsWhole)
	if err == nil {
		s.asked, s.answer = asked, answer
	}
	return answer, err
}
