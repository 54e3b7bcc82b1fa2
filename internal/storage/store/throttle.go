package store

import (
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A throttle keeps a job from the room that seals need, and from the time that writes and scans need.
type throttle struct {
	store *Store
	kind  jobKind
	// borrowed is how much more than Store.JobRoom it may take.
	borrowed int64

	resumed time.Time
	applied uint64 // by then
}

const (
	// After a turn of work, a job that yields rests for so many turns if a scan is open, or else if writes have come.
	turn         = 10 * time.Millisecond
	restForScan  = 9
	restForWrite = 1
	// All replicas on a machine may seal and merge at once, as at midnight. With this rest, 16 take under one core.
	restAtLeisure = 19
	// maxLeisure ends before the night's export starts.
	maxLeisure = 5 * time.Minute
)

func (s *Store) newThrottle(kind jobKind) *throttle {
	t := &throttle{store: s, kind: kind, resumed: time.Now(), applied: s.Applied()}
	// On a disk that is as good as full, a purge may be all that can make room, and it may wait for a mend.
	if (kind == purge || kind == repair) && s.versions.JobRoom() < s.versions.Budget.DiskMargin() {
		t.borrow()
	}
	return t
}

// throttleOf is newThrottle for a job that writes segments anew.
func (s *Store) throttleOf(j fileJob) *throttle {
	t := s.newThrottle(j.kind)
	if j.freesADay {
		t.borrow()
	}
	return t
}

// borrow lets the job take all room but that for sealing the memtables.
func (t *throttle) borrow() {
	t.borrowed = t.store.versions.KeptBytes() + t.store.versions.StoppingBytes()
}

// room returns how much more the job may write.
func (t *throttle) room() int64 { return t.store.versions.JobRoom() + t.borrowed }

// pause is called before each PauseBytes that the job writes.
func (t *throttle) pause() error {
	if t.room() < 0 {
		return fmt.Errorf("%w: what is left is kept for the memtables", ErrFull)
	}
	return t.rest()
}

// rest is pause for a seal, which may take all the room.
func (t *throttle) rest() error {
	s, worked := t.store, time.Since(t.resumed)
	if worked < turn {
		return nil
	}
	var (
		turns int64
		hurry <-chan struct{}
	)
	switch {
	case len(s.versions.Current().Tombstones) > 0: // their purges wait for this job
	case t.kind.followsWrites() && s.isAtLeisure():
		turns, hurry = restAtLeisure, s.jobs.nextUpdate()
	case t.kind.yields() && s.isScanned():
		turns = restForScan
	case t.kind.yields() && s.Applied() != t.applied:
		turns = restForWrite
	}
	select {
	case <-time.After(time.Duration(turns) * min(worked, 10*turn)):
	case <-hurry:
	case <-s.versions.Life.Done():
	}
	t.resumed, t.applied = time.Now(), s.Applied()
	return s.versions.Stopped()
}

// pace pauses between the rows of a table that is being written.
func (t *throttle) pace(rows read.RowSource) read.RowSource {
	return func(add func(table.Row) error) error {
		unpaused := 0
		return rows(func(row table.Row) error {
			if unpaused += len(row.Key) + segment.RowBytes; unpaused > version.PauseBytes {
				unpaused = 0
				if err := t.pause(); err != nil {
					return err
				}
			}
			return add(row)
		})
	}
}

// isAtLeisure reports whether seals and merges have time: nothing waits for them, and memory is not running out.
func (s *Store) isAtLeisure() bool {
	v, ends := s.versions.Current(), s.jobs.leisureEnds.Load()
	freeze, wait := s.memtableLimits(v)
	return ends != nil && time.Now().Before(*ends) && s.jobs.waiting.Load() == 0 &&
		len(v.Frozen) <= 1 && v.MemtableBytes() < (freeze+wait)/2
}

func (s *Store) isScanned() bool {
	for range s.scans.Range {
		return true
	}
	return false
}
