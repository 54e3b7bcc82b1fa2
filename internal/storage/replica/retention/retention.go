// Package retention decides when a shard's cutoff moves, and when the samples before it go for good.
//
// Retention is the one thing that deletes by itself, so it trusts no single clock and no single setting.
// Each replica tells its peers which cutoff it finds due, and the leader logs the one that two of them reach.
//
// All three may share one wrong clock or one typing error, and a small error looks like the daily step. So every step
// only hides its samples at first. It is taken back if two replicas no longer find it due, and otherwise becomes final.
//
// For example, if two replicas find 1 January [Due], and the third has a clock that is a year ahead, the cutoff moves
// to 1 January. The [Keeper] makes that final after the shard has run for 24 hours.
package retention

import (
	"log/slog"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
)

const day = 24 * time.Hour

// NoVote stands for the cutoff of a replica that does not know its shard's retention yet.
const NoVote = series.MinTime - 1

// Due returns the cutoff by one replica's clock and setting: a midnight in UTC.
func Due(now time.Time, keep time.Duration) int64 {
	if keep <= 0 {
		return series.MinTime
	}
	return max(series.MinTime, now.Add(-keep).Truncate(day).UnixMilli())
}

// Votes are what a replica that has caught up knows of its shard's retention.
type Votes struct {
	// Due holds the cutoff that each peer finds due, or nil for one that is away.
	Due [raft.Size]*int64
	// Agreed is the cutoff that two replicas have reached, or series.MinTime.
	// One that is final stays without any retention, so it does not count.
	Agreed int64
}

// A Keeper times the steps of the cutoff. It belongs to the log's goroutine.
type Keeper struct {
	log   *wal.Log
	holds holds
}

// NewKeeper returns one that goes on with the hold which the log has saved.
func NewKeeper(log *wal.Log) *Keeper {
	return &Keeper{log: log, holds: holds{steps: []wal.Hold{log.Hold()}}}
}

// Count keeps the holds up to date. Every replica that has caught up does, since any may lead when one ends.
func (k *Keeper) Count(now time.Time, source *store.Store) error {
	h := &k.holds
	if now.Sub(h.counted) < holdCountEvery {
		return nil
	}
	h.count(now, source.Cutoff(), source.Retreat(), max(source.Purged(), source.Stats().MinTime))
	if first, saved := h.first(), k.log.Hold(); first.Cutoff != saved.Cutoff || first.Retreat != saved.Retreat ||
		(first.For-saved.For).Abs() >= holdSaveEvery {
		return k.log.SetHold(first)
	}
	return nil
}

// Next returns the command with which a leader moves the cutoff or makes it final, or nil.
// due holds the cutoff that each replica which answers finds due. Next changes it.
func (k *Keeper) Next(source *store.Store, due []int64) []byte {
	due = slices.DeleteFunc(due, func(cutoff int64) bool { return cutoff == NoVote })
	if len(due) < 2 {
		return nil
	}
	slices.Sort(due)
	// The latest cutoff that two replicas reach, and the earliest that two do not pass, differ only while one is away.
	forward, back := due[len(due)-2], due[1]
	cutoff, purged, final := source.Cutoff(), source.Purged(), k.holds.final(source.Retreat())
	switch {
	case forward > cutoff:
		return store.CutoffCommand(forward)
	case max(back, purged) < cutoff:
		return store.CutoffCommand(max(back, purged))
	case forward == cutoff && final > purged:
		return store.PurgeCommand(final)
	default:
		return nil
	}
}

// Marks are the times before which a store hides samples, and has deleted them.
type Marks struct{ cutoff, purged int64 }

// MarksOf returns those of a store.
func MarksOf(source *store.Store) Marks { return Marks{source.Cutoff(), source.Purged()} }

// LogChange reports how they have moved.
func (m Marks) LogChange(log *slog.Logger, before Marks) {
	date := func(t int64) string { return time.UnixMilli(t).UTC().Format(time.DateOnly) }
	switch {
	case m.cutoff > before.cutoff:
		log.Info("the retention cutoff has moved; earlier samples are hidden and refused", "cutoff", date(m.cutoff))
	case m.cutoff < before.cutoff:
		log.Warn("the retention cutoff is taken back", "cutoff", date(m.cutoff), "from", date(before.cutoff))
	}
	if m.purged != before.purged {
		log.Info("the samples before the retention cutoff are deleted for good", "cutoff", date(m.purged))
	}
}
