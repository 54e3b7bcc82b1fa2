package driver

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const (
	// Each task has a scan and a link to most storage nodes, so many cost those more than they gain. Unless the job says
	// otherwise, machines get a second task only up to defaultTasks in all, and a first up to defaultMachines.
	defaultTasks, defaultMachines = 32, 64
	// A worker gets at most one task for each leastTaskCores, however many the job asks for.
	leastTaskCores = 4
	// An attempt whose polls get no answer for silentAfter is taken for lost. It goes on, in case it is not.
	// If one answers after all, the job waits longer from then on, up to longestSilence.
	silentAfter, longestSilence = 1500 * time.Millisecond, 6 * time.Second

	// A worker rests after a failure, and for twice as long after each further one.
	firstRest, longestRest = 100 * time.Millisecond, 2 * time.Second
	// suspectFor is how long a failure makes the worker's machine the last choice.
	suspectFor = 10 * time.Second
	// budgetPatience is how long a worker is asked again that has no memory to spare.
	budgetPatience = 30 * time.Minute
	// maxTooSmall is how often a worker is asked that has too little by itself. Other work may just have ended.
	maxTooSmall = 3
	// maxBreaks is how often a file may be begun and not finished, since it may be what breaks the workers.
	maxBreaks = 8
)

// A schedule decides which worker attempts the next file of which lane, and when. It has no clock, and does no I/O.
//
// A lane whose attempt is slow gets a rival, and one whose attempts have all failed or gone silent gets a new one.
// Both come before the lanes that have not begun. The first attempt to end well wins.
type schedule struct {
	tasks int // at once
	// overlaps lets a machine begin its next task while the last one ends, beyond that number.
	overlaps bool
	// patience is how long a worker may keep failing before it is no longer asked.
	patience time.Duration
	workers  []*workerState
	lanes    []*laneSchedule // that are not done
	running  []*taskAttempt
	reports  map[report]*testimony
	// heard is the last sign of life in an attempt that then failed.
	heard    time.Time
	recalled bool // since the last win
	// lostWork says that an attempt has been ended for the silence of a root or of this driver, which were only slow. Busy
	// cores or links would do that to attempt after attempt, so from then on none is watched. The polls read it too.
	lostWork atomic.Bool
	// silence is how long an attempt may go without an answer before it is taken for lost.
	silence time.Duration
	wins    winHistory
}

type workerState struct {
	task.Worker
	// slots is how many tasks it gets at once: as many as it has the cores, and has shown the memory, for.
	slots int
	// failing is when its failures began, since it last won.
	failing, failed, restsUntil time.Time
	rest                        time.Duration
	retired                     bool
	// lost is when it last proved dead or frozen, since it last won.
	lost time.Time
	// tooSmall counts its refusals with that reason, since it last won.
	tooSmall int
	// shunnedUntil makes it the last resort, after a report that no other worker has confirmed.
	shunnedUntil time.Time
}

type laneSchedule struct {
	index  int
	breaks int
	// doubted has made a report on the lane's next file, which another worker is to confirm.
	doubted *workerState
	// patient says that the next file needs the whole wait for shards.
	patient bool
}

// A taskAttempt is one worker's try at a lane's next file.
type taskAttempt struct {
	lane         *laneSchedule
	worker       *workerState
	began, heard time.Time
	written      task.Written
	// start is how long it is known to have written nothing.
	start time.Duration
	// marks are its reports of the last paceWindow, and one before those.
	marks []mark
	// ending says that it has received nearly all of its range. It is relieved once its place has gone to a successor.
	ending, relieved bool
	predecessor      *taskAttempt
	// givenUp, if not nil, lists the shards for whose sake its wait is short.
	givenUp []int
	watched bool // as in task.Task
}

func (s *schedule) isSilent(a *taskAttempt, now time.Time) bool { return now.Sub(a.heard) >= s.silence }

// hear takes the answer to a poll. An answer after a silence shows that live workers are that slow, as on busy cores.
func (s *schedule) hear(a *taskAttempt, status task.Status, now time.Time) {
	if s.isSilent(a, now) {
		s.silence = min(2*now.Sub(a.heard), longestSilence)
	}
	a.heard, a.ending = now, a.ending || status.Ending
	a.noteProgress(status.Written, now)
}

func newSchedule(workers []task.Worker, lanes []*laneSchedule, tasks int, patience time.Duration) *schedule {
	s := &schedule{tasks: tasks, patience: patience, lanes: lanes, silence: silentAfter, reports: make(map[report]*testimony)}
	for _, w := range workers {
		s.workers = append(s.workers, &workerState{Worker: w, slots: slots(w, leastTaskCores)})
	}
	return s
}

// slots returns how many tasks of so many cores w has the cores for.
func slots(w task.Worker, taskCores int) int { return max(1, w.Cores/taskCores) }

// preferred returns the workers that are no standbys, or all if there are none.
func preferred(workers []task.Worker) []task.Worker {
	if some := slices.DeleteFunc(slices.Clone(workers), func(w task.Worker) bool { return w.Standby }); len(some) > 0 {
		return some
	}
	return workers
}

// tasksFor returns how many tasks of so many cores keep the workers' machines busy.
func tasksFor(workers []task.Worker, taskCores int) (tasks int) {
	busy := make(map[string]int)
	for _, w := range preferred(workers) {
		for range slots(w, taskCores) {
			if busy[w.Machine] < w.MachineCores {
				busy[w.Machine] += min(w.Cores, taskCores)
				tasks++
			}
		}
	}
	if tasks > defaultTasks { // all get as many, since tasks that share a link take that much longer
		return min(max(defaultTasks/len(busy), 1)*len(busy), defaultMachines)
	}
	return max(tasks, 1)
}

// add puts one more lane behind the others.
func (s *schedule) add() *laneSchedule {
	s.lanes = append(s.lanes, new(laneSchedule))
	return s.lanes[len(s.lanes)-1]
}

func (s *schedule) done() bool { return len(s.lanes) == 0 }

// next returns an attempt to start now, or nil.
func (s *schedule) next(now time.Time) *taskAttempt {
	answering, counted, lost := 0, 0, s.lostSites(now)
	for _, a := range s.running {
		if a.relieved || lost[a.worker.Site] && s.isSilent(a, now) {
			continue
		}
		if counted++; !s.isSilent(a, now) {
			answering++
		}
	}
	// Overload makes every attempt look silent, so only a few are replaced at a time.
	if answering >= s.tasks || counted >= s.tasks+max(2, s.tasks/8) {
		return s.relieve(now)
	}
	return s.assign(now, func(*workerState) bool { return true })
}

// relieve starts the successor of an attempt that is ending. The one needs little but cores now, and the other little but
// the link until it has heard every shard. A task takes most of a server's memory, so this needs a second on that machine.
func (s *schedule) relieve(now time.Time) *taskAttempt {
	for _, a := range s.running {
		if !s.overlaps || !a.ending || a.relieved || s.isSilent(a, now) || s.isRunning(a.predecessor) {
			continue
		}
		successor := s.assign(now, func(w *workerState) bool {
			return w.Machine == a.worker.Machine && w.Cores >= a.worker.Cores &&
				!slices.ContainsFunc(s.running, func(other *taskAttempt) bool { return other.worker == w })
		})
		if successor != nil {
			a.relieved, a.predecessor, successor.predecessor = true, nil, a
			return successor
		}
	}
	return nil
}

// assign starts the most urgent lane on the best worker that suits, if there are both.
func (s *schedule) assign(now time.Time, suits func(*workerState) bool) *taskAttempt {
	lanes := s.unattended(now)
	if slow := s.slowest(len(lanes) > 0, now); slow != nil {
		lanes = slices.Insert(lanes, 0, slow)
	}
	for _, lane := range lanes {
		if worker := s.pick(lane, now, suits); worker != nil {
			return s.start(lane, worker, now)
		}
		if lane.doubted == nil { // only a second opinion must wait for certain workers
			break
		}
	}
	return nil
}

func (s *schedule) start(lane *laneSchedule, worker *workerState, now time.Time) *taskAttempt {
	a := &taskAttempt{lane: lane, worker: worker, began: now, heard: now, watched: !s.lostWork.Load()}
	if !lane.patient {
		a.givenUp = s.givenUp()
	}
	s.running = append(s.running, a)
	return a
}

// unattended returns the lanes without an attempt that answers.
func (s *schedule) unattended(now time.Time) (lanes []*laneSchedule) {
	attended := make(map[*laneSchedule]bool, len(s.running))
	for _, a := range s.running {
		attended[a.lane] = attended[a.lane] || !s.isSilent(a, now)
	}
	for _, lane := range s.lanes {
		if !attended[lane] {
			lanes = append(lanes, lane)
		}
	}
	return lanes
}

func (s *schedule) attemptsAt(lane *laneSchedule) []*taskAttempt {
	return slices.DeleteFunc(slices.Clone(s.running), func(a *taskAttempt) bool { return a.lane != lane })
}

// pick returns a free worker on the least busy machine, and there one with the cores and the memory to spare.
// Among equals it takes the first, so the same few get task after task, and keep their links to the storage nodes.
func (s *schedule) pick(lane *laneSchedule, now time.Time, suits func(*workerState) bool) *workerState {
	onWorker, onMachine, suspect := map[*workerState]int{}, map[string]int{}, map[string]int{}
	for _, a := range s.running {
		onWorker[a.worker]++
		if !a.relieved {
			onMachine[a.worker.Machine]++
		}
		if s.isSilent(a, now) || a.lane == lane {
			onWorker[a.worker], suspect[a.worker.Machine] = a.worker.slots, 1
		}
	}
	for _, w := range s.workers {
		if now.Sub(w.failed) < suspectFor {
			suspect[w.Machine] = 1
		}
	}
	free := slices.DeleteFunc(s.bestChoices(s.trusted(lane, now), now), func(w *workerState) bool {
		return now.Before(w.restsUntil) || onWorker[w] >= w.slots || !suits(w)
	})
	if len(free) == 0 {
		return nil
	}
	cores := func(w *workerState) int { return min(w.Cores/(onWorker[w]+1), task.Cores) }
	return slices.MinFunc(free, func(a, b *workerState) int {
		return cmp.Or(cmp.Compare(suspect[a.Machine], suspect[b.Machine]), cmp.Compare(a.rest, b.rest),
			cmp.Compare(onMachine[a.Machine]*b.MachineCores, onMachine[b.Machine]*a.MachineCores),
			cmp.Compare(cores(b), cores(a)), cmp.Compare(onWorker[a], onWorker[b]))
	})
}

// isLost reports whether a worker seems dead or frozen. One that is slow, or has no memory to spare, is worth waiting for.
func (s *schedule) isLost(w *workerState, now time.Time) bool {
	return now.Sub(w.lost) < suspectFor || slices.ContainsFunc(s.running, func(a *taskAttempt) bool { return a.worker == w && s.isSilent(a, now) })
}

// isRunning is false for an attempt that has lost.
func (s *schedule) isRunning(a *taskAttempt) bool { return slices.Contains(s.running, a) }

// excuse ends an attempt whose failure is not its worker's.
func (s *schedule) excuse(a *taskAttempt) {
	s.drop(a)
	a.worker.retired = false
}

func (s *schedule) drop(a *taskAttempt) {
	s.running = slices.DeleteFunc(s.running, func(other *taskAttempt) bool { return other == a })
}

// won ends a and its rivals, which it returns. The lane now misses the given shards, and may need no further file.
func (s *schedule) won(a *taskAttempt, missing []int, laneDone bool, now time.Time) (losers []*taskAttempt) {
	s.drop(a)
	s.refute(a, missing)
	losers = s.attemptsAt(a.lane)
	for _, loser := range losers {
		s.drop(loser)
		if loser.began.Before(a.began) {
			s.restWorker(loser, now)
			if s.isSilent(loser, now) {
				loser.worker.lost = now
			}
		}
	}
	*a.worker, *a.lane = workerState{Worker: a.worker.Worker, slots: a.worker.slots}, laneSchedule{index: a.lane.index}
	s.recalled = false
	s.wins.add(a, now)
	if laneDone {
		s.lanes = slices.DeleteFunc(s.lanes, func(lane *laneSchedule) bool { return lane == a.lane })
	}
	return losers
}

// failed ends a, and returns the job's error if that cannot go on.
func (s *schedule) failed(a *taskAttempt, err error, now time.Time) error {
	s.drop(a)
	failure, w, patience := fault.From(err), a.worker, s.patience
	if failure.Reason == fault.TooSmall && s.tasksOn(w) == 0 { // whose messages could be the cause
		w.tooSmall++
	}
	switch {
	case failure.Reason == fault.CallerPaused: // neither the worker nor the file is at fault
		s.lostWork.Store(true)
		s.excuse(a)
		return nil
	case errors.Is(err, fetch.ErrCutOff):
		s.excuse(a)
		return nil
	case failure.LimitBytes > 0 && failure.NeededBytes > failure.LimitBytes, w.tooSmall >= maxTooSmall:
		patience = 0
	case failure.Code == fault.MemoryBudget:
		patience = budgetPatience
		s.limitToRunning(w)
	case failure.Code == fault.Cancelled:
		return err
	case failure.Code != fault.Unavailable || failure.Store:
		a.lane.breaks++
		if s.believes(a, now, report{code: failure.Code, store: failure.Store}) || a.lane.breaks >= maxBreaks {
			return err
		}
		return nil
	}
	if failure.Code == fault.Unavailable {
		w.lost = now
	}
	if a.written.Samples > 0 {
		a.lane.breaks++
	}
	if w.failing.IsZero() {
		w.failing = now
	}
	if failure.Code == fault.MemoryBudget && patience > 0 {
		s.heard = now
	} else if a.heard.After(a.began) && a.heard.After(s.heard) {
		s.heard = a.heard
	}
	s.restWorker(a, now)
	w.retired = now.Sub(w.failing) >= patience
	switch {
	case a.lane.breaks >= maxBreaks:
		return fmt.Errorf("%w (gave up after %d attempts at one file)", err, maxBreaks)
	case !slices.ContainsFunc(s.workers, func(w *workerState) bool { return !w.retired }) && len(s.running) == 0:
		if failure.Code != fault.Unavailable || !s.recall() {
			return fmt.Errorf("%w (gave up on all %d servers)", err, len(s.workers))
		}
	}
	return nil
}

// limitToRunning gives a worker no more tasks at once than it has now. Otherwise two would
// compete for its memory whenever one ends, and a large early lane could lose to all later ones.
func (s *schedule) limitToRunning(w *workerState) {
	if others := s.tasksOn(w); others > 0 {
		w.slots = min(w.slots, others)
	}
}

func (s *schedule) tasksOn(w *workerState) int {
	return len(slices.DeleteFunc(slices.Clone(s.running), func(a *taskAttempt) bool { return a.worker != w }))
}

// recall asks the retired workers again, with a patience that begins at the last sign of life: while one
// worked, the others may have come back. It does so once for each win, since the job may be what makes them fail.
func (s *schedule) recall() bool {
	if s.recalled || s.heard.IsZero() {
		return false
	}
	for _, w := range s.workers {
		w.failing, w.retired = s.heard, false
	}
	s.recalled = true
	return true
}

// restWorker keeps the worker of a failed attempt from the next. One that was silent would hold that up too.
func (s *schedule) restWorker(a *taskAttempt, now time.Time) {
	w := a.worker
	w.rest = min(max(2*w.rest, firstRest), longestRest)
	w.failed, w.restsUntil = now, now.Add(w.rest)
	if s.isSilent(a, now) {
		w.restsUntil = now.Add(suspectFor)
	}
}
