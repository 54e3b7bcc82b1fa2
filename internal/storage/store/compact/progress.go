package compact

import (
	"sync/atomic"
	"time"
)

// A sealProgress counts how much of a seal is done, in series.
type sealProgress struct {
	jobs                *Scheduler
	total, bytesAtStart int64
	done                atomic.Int64
}

const (
	// Writing a new series' key counts as so many series, and so does all of its indexing at the end of the table.
	keyWeight, indexWeight = 4, 2
	// progressStep series take some milliseconds. After each step, the calls that wait for the seal look again.
	progressStep = 8 << 10
)

func (q *Scheduler) beginProgress(total int) *sealProgress {
	v := q.versions.Current()
	p := &sealProgress{jobs: q, total: int64(total)}
	for _, f := range v.Frozen {
		p.bytesAtStart += f.Bytes.Load()
	}
	// The active memtable may have had its first write by now, or not.
	p.bytesAtStart += max(v.Active.Bytes.Load(), v.Frozen[len(v.Frozen)-1].Samples.SuccessorBytes())
	q.progress.Store(p)
	return p
}

// counter returns a function with which one goroutine reports its work.
func (p *sealProgress) counter() func(series int) {
	unreported := 0
	return func(series int) {
		if unreported += series; unreported >= progressStep {
			p.done.Add(int64(unreported))
			unreported = 0
			p.jobs.progressedAt.Store(new(time.Now()))
			p.jobs.mu.Lock()
			defer p.jobs.mu.Unlock()
			close(p.jobs.progressed)
			p.jobs.progressed = make(chan struct{})
		}
	}
}

// Progress says how far a seal is.
type Progress struct {
	// Done is from 0 to 1. It is 1 if no seal runs.
	Done float64
	// BytesAtStart is what all memtables held when the seal began, with the index that the active one takes at its first write.
	BytesAtStart int64
}

// SealProgress returns that of the running seal.
func (q *Scheduler) SealProgress() Progress {
	p := q.progress.Load()
	if p == nil {
		return Progress{Done: 1}
	}
	return Progress{min(float64(p.done.Load()+progressStep)/float64(max(p.total, 1)), 1), p.bytesAtStart}
}

// IsAdvancingSeal reports whether a large seal has made progress in the last seconds. Those cover its last step, which syncs its files.
func (q *Scheduler) IsAdvancingSeal() bool {
	const lastStep = 3 * time.Second
	at := q.progressedAt.Load()
	return at != nil && time.Since(*at) < lastStep
}
