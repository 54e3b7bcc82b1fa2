package compact

import (
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// sealPause is the least time between two seals that SealFailure starts.
const sealPause = 5 * time.Second

// A failedSeal is one that has not just lacked room.
type failedSeal struct {
	err     error
	retryAt time.Time
}

func failureOfSeal(err error) *failedSeal {
	if err == nil || errors.Is(err, disk.ErrFull) || errors.Is(err, version.ErrClosed) {
		return nil
	}
	return &failedSeal{err, time.Now().Add(sealPause)}
}

// SealFailure returns why the last seal has failed, unless the disk was only full. Such a store soon refuses
// deletions, and later all commands. If that was a while ago, the seal is tried again.
func (q *Scheduler) SealFailure() error {
	failed := q.failedSeal.Load()
	if failed == nil {
		return nil
	}
	if !time.Now().Before(failed.retryAt) && q.failedSeal.CompareAndSwap(failed, failureOfSeal(failed.err)) {
		q.Update(func() { q.sealErr = nil })
	}
	return failed.err
}
