package driver

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/task"
)

// A slow attempt gets a rival, which begins its file again on another worker. That wastes the work of one of the two,
// on the storage nodes and links too.
//
// A task writes nothing until it has the first frame of every shard. With 800 shards that start is half of its time,
// so a start is compared with other starts, and only what follows it with the usual rate.

const (
	// remembered is how many of the last wins set the usual rate. A first backup may have a million.
	remembered = 256
	// raceAfter is the least age of an attempt that counts as slow.
	raceAfter = time.Second
	// slowStart is how many times as long as usual an attempt may take to write anything.
	slowStart = 4
	// paceWindow is the time over which an attempt's present rate is taken.
	paceWindow = 2 * time.Second
)

// A mark is the work that an attempt had done at some time.
type mark struct {
	at   time.Time
	work int64
}

// work is in the units of result.ByWork. Samples alone go four times as fast for one metric as for another.
func (a *taskAttempt) work() int64 { return a.written.Samples/2 + a.written.Bytes }

func (a *taskAttempt) noteProgress(written task.Written, now time.Time) {
	if written.Samples > a.written.Samples {
		a.written = written
	}
	if a.work() == 0 {
		a.start, a.marks = now.Sub(a.began), nil
	}
	a.marks = append(a.marks, mark{now, a.work()})
	for len(a.marks) > 1 && now.Sub(a.marks[1].at) >= paceWindow {
		a.marks = a.marks[1:]
	}
}

func (a *taskAttempt) rateSince(m mark, now time.Time) float64 {
	return float64(a.work()-m.work) / max(now.Sub(m.at), time.Millisecond).Seconds()
}

func (a *taskAttempt) rate(now time.Time) float64 { return a.rateSince(mark{at: a.began}, now) }

// pace is the present rate. The mean would long hide that a worker has slowed down.
func (a *taskAttempt) pace(now time.Time) float64 {
	if len(a.marks) == 0 || now.Sub(a.marks[0].at) < paceWindow {
		return a.rateSince(mark{at: a.began.Add(a.start)}, now)
	}
	return a.rateSince(a.marks[0], now)
}

// A winHistory describes the last attempts that have won.
type winHistory struct {
	starts, durations []time.Duration
	rates             []float64
}

func (h *winHistory) add(a *taskAttempt, now time.Time) {
	if a.written.Samples == 0 {
		return
	}
	h.durations, h.rates = remember(h.durations, now.Sub(a.began)), remember(h.rates, a.rate(now))
	h.starts = remember(h.starts, a.start)
}

func remember[T any](values []T, latest T) []T {
	return append(values[max(len(values)-remembered+1, 0):], latest)
}

func median[T cmp.Ordered](values []T) T { return slices.Sorted(slices.Values(values))[len(values)/2] }

// canJudge reports whether a has run for long enough to count as slow.
func (h *winHistory) canJudge(a *taskAttempt, now time.Time) bool {
	age := now.Sub(a.began)
	if age < max(median(h.durations)/2, raceAfter) {
		return false
	}
	return a.work() > 0 && age-a.start >= raceAfter || age >= slowStart*median(h.starts)
}

// slowest returns the lane whose only attempt is furthest below half the usual rate. One that is merely
// long is left alone, since a rival would have as far to go.
//
// While other lanes wait, a race takes a worker from them. Then the attempt must be twice as slow again,
// and slower than those beside it too, since writes or the store may have slowed them all.
func (s *schedule) slowest(othersWait bool, now time.Time) (lane *laneSchedule) {
	if len(s.wins.rates) == 0 || len(s.running) == 0 {
		return nil
	}
	least := median(s.wins.rates) / 2
	if othersWait {
		var present []float64
		for _, a := range s.running {
			present = append(present, a.pace(now))
		}
		least = min(median(s.wins.rates), median(present)) / 4
	}
	for _, a := range s.running {
		pace := a.pace(now)
		if pace < least && s.wins.canJudge(a, now) && len(s.attemptsAt(a.lane)) == 1 {
			lane, least = a.lane, pace
		}
	}
	return lane
}
