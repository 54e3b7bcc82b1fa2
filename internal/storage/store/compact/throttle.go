package compact

import (
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A Throttle keeps a job from the room that seals need, and from the time that writes and scans need.
type Throttle struct {
	jobs *Scheduler
	kind Kind
	// borrowed is how much more than Store.JobRoom it may take.
	borrowed int64
	// cores is how many the job keeps busy. It rests that much longer.
	cores int

	resumed time.Time
	applied uint64 // by then
}

const (
	// Turn is how long a job works between two rests.
	Turn = 10 * time.Millisecond
	// A job that yields rests for so many turns if a scan is open, or else if writes have come.
	restForScan  = 9
	restForWrite = 1
	// All replicas on a machine may seal and merge at once, as at midnight. With this rest, 16 take under one core.
	restAtLeisure = 19
	// maxLeisure ends before the night's export starts.
	maxLeisure = 5 * time.Minute
)

// NewThrottle returns the throttle for a job that begins now.
func (q *Scheduler) NewThrottle(kind Kind) *Throttle {
	t := &Throttle{jobs: q, kind: kind, cores: 1, resumed: time.Now(), applied: q.host.Applied()}
	// On a disk that is as good as full, a purge may be all that can make room, and it may wait for a mend.
	if (kind == Purge || kind == Mend) && q.versions.JobRoom() < q.versions.Budget.DiskMargin() {
		t.borrow()
	}
	return t
}

// throttleOf is NewThrottle for a job that writes segments anew.
func (q *Scheduler) throttleOf(j Job) *Throttle {
	t := q.NewThrottle(j.Kind)
	if j.freesADay {
		t.borrow()
	}
	return t
}

// borrow lets the job take all room but that for sealing the memtables.
func (t *Throttle) borrow() {
	t.borrowed = t.jobs.versions.KeptBytes() + t.jobs.versions.StoppingBytes()
}

// Room returns how much more the job may write.
func (t *Throttle) Room() int64 { return t.jobs.versions.JobRoom() + t.borrowed }

// Pause is called before each PauseBytes that the job writes.
func (t *Throttle) Pause() error {
	if t.Room() < 0 {
		return fmt.Errorf("%w: what is left is kept for the memtables", disk.ErrFull)
	}
	return t.rest()
}

// rest is pause for a seal, which may take all the room.
func (t *Throttle) rest() error {
	s, worked := t.jobs, time.Since(t.resumed)
	if worked < Turn {
		return nil
	}
	var (
		turns int64
		hurry <-chan struct{}
	)
	switch {
	case len(s.versions.Current().Tombstones) > 0: // their purges wait for this job
	case t.kind.followsWrites() && s.isAtLeisure():
		turns, hurry = restAtLeisure, s.nextUpdate()
	case t.kind.yields() && s.host.IsScanned():
		turns = restForScan
	case t.kind.yields() && s.host.Applied() != t.applied:
		turns = restForWrite
	}
	select {
	case <-time.After(time.Duration(turns*int64(t.cores)) * min(worked, 10*Turn)):
	case <-hurry:
	case <-s.versions.Life.Done():
	}
	t.resumed, t.applied = time.Now(), s.host.Applied()
	return s.versions.Stopped()
}

// isAtLeisure reports whether seals and merges have time: nothing waits for them, and memory is not running out.
func (q *Scheduler) isAtLeisure() bool {
	v, ends := q.versions.Current(), q.leisureEnds.Load()
	return ends != nil && time.Now().Before(*ends) && q.waiting.Load() == 0 &&
		len(v.Frozen) <= 1 && q.host.HasSpareMemory(v)
}
