package compact

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// TickInterval paces the work that is due by time, and not by size. A store ticks while it has any: that is, from a
// command until a few ticks after the last one. Clocks decide only how the files are laid out.
const TickInterval = 2 * time.Minute

// spread returns a part of d that differs from replica to replica, since many may share a machine.
func spread(id version.Identity, d time.Duration) time.Duration {
	return time.Duration(series.Mix(uint64(id.Shard*3+id.Replica)) % uint64(d))
}

// ArmTimer makes sure that a tick will come.
func (q *Scheduler) ArmTimer() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.armTimerLocked()
}

func (q *Scheduler) armTimerLocked() {
	if q.timer == nil && q.versions.Err() == nil {
		q.timer = time.AfterFunc(TickInterval-spread(q.versions.ID, TickInterval/4), q.host.Tick)
	}
}

// BeginTick returns the calendar as of now, given the samples since the last tick and the starts of the store's days.
func (q *Scheduler) BeginTick(recent *version.DayCounts, days []int64) Calendar {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.calendar.next(time.Now(), recent, days)
}

// EndTick adopts the calendar of BeginTick, and retries what has failed. Another tick follows if the calendar or the host needs one.
func (q *Scheduler) EndTick(now Calendar, isNeededAgain bool) {
	q.Update(func() {
		q.calendar, q.timer = now, nil
		q.retryLocked()
		if isNeededAgain || !now.IsIdle() || now.waiting {
			q.armTimerLocked()
		}
	})
}
