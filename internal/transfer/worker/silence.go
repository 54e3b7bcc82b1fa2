package worker

import (
	"context"
	"runtime"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
)

const (
	// A driver's next poll is due within watchedGap of the answer to its last, if its task is watched.
	watchedGap = 600 * time.Millisecond
	// unwatchedSilence ends any other task.
	unwatchedSilence = 10 * time.Second
	// queueTurns is how many goroutines handle a poll in turn, between the socket and the task.
	queueTurns = 4
)

// A driverWatch ends a task whose driver is frozen, or cut off with its connections open.
//
// A watched task is free within a second, since a driver that had only paused repeats it and blames nobody.
// One that saves is not cut so soon, since its count of what it has saved would be lost.
//
// A worker has the lowest priority, so it is often the one that is late. That is no silence of the driver's,
// which cannot poll again until the worker has answered.
type driverWatch struct {
	saves  bool
	cancel context.CancelCauseFunc

	mu      sync.Mutex
	watched bool
	timer   *time.Timer
	due     time.Time // of the next poll
	held    int       // polls that wait for their answers
}

func watchDriver(t task.Task, cancel context.CancelCauseFunc) *driverWatch {
	w := &driverWatch{saves: t.Day != nil && t.Day.Action.Saves(), cancel: cancel, watched: t.Watched}
	w.mu.Lock()
	defer w.mu.Unlock()
	limit, _ := w.limit()
	w.due, w.timer = time.Now().Add(limit), time.AfterFunc(limit, w.expire)
	return w
}

// limit returns the longest time from one poll to the next, and the reason with which the task then ends.
func (w *driverWatch) limit() (time.Duration, fault.Reason) {
	if w.watched && !w.saves {
		return task.PollWait + watchedGap, fault.CallerPaused
	}
	return unwatchedSilence, ""
}

// notePoll returns a function to call when the poll is answered.
func (w *driverWatch) notePoll(unwatch bool) (answered func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watched, w.held = w.watched && !unwatch, w.held+1
	came := time.Now()
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		limit, _ := w.limit()
		left := limit - min(time.Since(came), task.PollWait)
		w.due, w.held = time.Now().Add(left), w.held-1
		if w.timer != nil {
			w.timer.Reset(left)
		}
	}
}

func (w *driverWatch) expire() {
	for range queueTurns { // a timer's goroutine passes all that wait for a core, and a poll may be among those
		runtime.Gosched()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if limit, reason := w.limit(); w.held == 0 && !time.Now().Before(w.due) {
		w.cancel(fault.New(fault.Unavailable, "the task's driver was silent for %v", limit).Because(reason))
	}
}

func (w *driverWatch) isWatched() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.watched
}

func (w *driverWatch) stop() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.timer.Stop()
	w.timer = nil
}
