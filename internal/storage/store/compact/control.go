package compact

// These calls let tests and benchmarks decide when jobs run. A serving store makes none of them.

// Hold keeps jobs from starting, or ends that. Seals go on.
func (q *Scheduler) Hold(isHeld bool) { q.Update(func() { q.isHeld = isHeld }) }

// Restrict takes rewrites only from the given queues from now on, beginning with the first.
func (q *Scheduler) Restrict(queues ...Queue) { q.Update(func() { q.turns = queues }) }

// FinishDay makes the last merge of the day with the given start due, as the ticks do some hours after its end.
func (q *Scheduler) FinishDay(start int64) {
	q.Update(func() { q.calendar.due = map[int64]bool{start: true} })
}

// Settle waits until no seal and no job runs, and reports whether a tick is due later.
func (q *Scheduler) Settle() (isTicking bool) {
	q.running.Wait()
	q.mu.Lock() // which also shows the race detector that the jobs of a later tick come after that wait
	defer q.mu.Unlock()
	return q.timer != nil
}

// SealInParallelFrom gives seals a worker for each so many series. It must be called before the first seal.
func (q *Scheduler) SealInParallelFrom(series int) { q.seriesPerWorker = series }
