package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
)

// daysAtOnce is how many days are compared with the cluster side by side. A quiet day's time is all round trips.
const daysAtOnce = 8

// A Day is one job of RunDays, and how it has ended.
type Day struct {
	Job
	Trailer result.Trailer
	Err     error
}

// RunDays runs one job for several days, given the newest first, and reports them to a server as one.
// One day's failure does not stop the others. It returns the days, but for those from before the cluster's data begins,
// and the trailer of the newest that is partial, or else of the newest.
func RunDays(ctx context.Context, jobs []Job) ([]Day, result.Trailer, error) {
	began, shared := time.Now(), &days{writing: make(turn, 1), computing: make(turn, 1), stores: make(map[string]*s3.Bucket)}
	ended := make([]Day, len(jobs))
	var group errgroup.Group
	group.SetLimit(daysAtOnce)
	for i, job := range jobs {
		job.days = shared
		group.Go(func() error {
			day := Day{Job: job, Err: context.Cause(ctx)}
			if day.Err == nil {
				day.Trailer, day.Err = Run(ctx, job)
			}
			ended[i] = day
			return nil
		})
	}
	_ = group.Wait() // the errors are in ended
	if ctx.Err() != nil {
		return nil, result.Trailer{}, fault.New(fault.Cancelled, "%v", context.Cause(ctx))
	}
	ended = withoutDaysBeforeData(ended)
	trailer, err := sumUpDays(ended)
	err = cmp.Or(err, jobs[0].upgradeTables(ctx))
	jobs[0].reportEnd(ctx, began, trailer, err)
	jobs[0].reportDaily(ctx, len(jobs), ended[0].Trailer, ended[0].Err)
	return ended, trailer, err
}

// withoutDaysBeforeData leaves out the days that have expired, and the oldest ones that are too small for being empty.
// The newest always stays.
func withoutDaysBeforeData(ended []Day) (kept []Day) {
	hasBegun := false
	for i, day := range slices.Backward(ended) {
		_, isEmpty := errors.AsType[emptyError](day.Err)
		if i > 0 && (isExpired(day.Err) || isEmpty && !hasBegun) {
			day.Notify(day.Out + " is not exported, since the cluster's data begins later")
		} else {
			kept, hasBegun = append(kept, day), true
		}
	}
	slices.Reverse(kept)
	return kept
}

func sumUpDays(ended []Day) (result.Trailer, error) {
	failed := slices.DeleteFunc(slices.Clone(ended), func(d Day) bool { return d.Err == nil })
	if len(failed) > 0 {
		return result.Trailer{}, fmt.Errorf("%d of %d days have failed, such as %s: %w", len(failed), len(ended), failed[0].Out, failed[0].Err)
	}
	partial := slices.IndexFunc(ended, func(d Day) bool { return d.Trailer.Partial() })
	return ended[max(partial, 0)].Trailer, nil
}

// days is what the jobs of RunDays share. It is nil for a job that runs alone.
type days struct {
	// Writing a day takes all that the client or the cluster has, and so can computing its steps to compare them.
	writing, computing turn

	mu     sync.Mutex
	stores map[string]*s3.Bucket
}

// A turn is full while a job has it. A nil one never makes anybody wait.
type turn chan struct{}

func (t turn) await(ctx context.Context) (end func(), _ error) {
	if t == nil {
		return func() {}, nil
	}
	select {
	case t <- struct{}{}:
		return func() { <-t }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (d *days) turns() (writing, computing turn) {
	if d == nil {
		return nil, nil
	}
	return d.writing, d.computing
}

// openStore lets all days use the same credentials and connections.
func (d *days) openStore(ctx context.Context, name string, link s3.Link) (_ *s3.Bucket, err error) {
	if d == nil {
		return s3.Open(ctx, name, link)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stores[name] == nil {
		d.stores[name], err = s3.Open(ctx, name, link)
	}
	return d.stores[name], err
}
