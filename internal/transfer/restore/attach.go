package restore

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/model/calendar"
)

// attachedAtOnce days keep each shard's log busy, while others wait for the store or for their slowest shard.
const attachedAtOnce = 8

// takeAttachable divides the days into those that the cluster can read where they are, and those that must be written.
// It has the catalog keep the first kind for the cluster.
func (r *restoreRun) takeAttachable(ctx context.Context, days []catalog.Day) (attachable, others []catalog.Day, _ error) {
	for _, day := range days {
		end := day.Start + calendar.Day
		if r.action() == task.Restore && r.selectsAll(day.Start, end-1) && r.cutoff <= day.Start && end <= r.report.Backup.Began.UnixMilli() {
			attachable = append(attachable, day)
		} else {
			others = append(others, day)
		}
	}
	if len(attachable) == 0 || r.cluster.Shards == 0 || !r.isListed {
		return nil, days, nil
	}
	holder, err := r.Client.ArchiveHolder(ctx, r.From)
	if holder == "" {
		return nil, days, err
	}
	_, err = r.From.Update(ctx, func(head *catalog.Head) error {
		run := r.report.Backup.Run
		if head.Hold(holder, run); !slices.ContainsFunc(head.Backups, func(b catalog.Backup) bool { return b.Run == run }) {
			return fault.New(fault.BadRequest, "the backup has just been removed")
		}
		return nil
	})
	if err != nil {
		return nil, nil, fmt.Errorf("%v is the cluster's archive, and must record that the cluster reads its files: %w", r.From, err)
	}
	if isElsewhere, err := r.Client.ReadsElsewhere(ctx, r.From); isElsewhere || err != nil { // a mirror has differed only since then
		return nil, days, err
	}
	return attachable, others, nil
}

// attach has the cluster read days from its archive, the newest first. It returns the days that must
// be written as well, because the cluster has other samples for some series, a file is lost, or the token is not the admin's.
// Once the client's retries have run out, it returns all further days too: writes get past a stream of deletions
// and a leader without the bucket, and they fail soon if the cluster is down.
func (r *restoreRun) attach(ctx context.Context, days []catalog.Day) (left []catalog.Day, _ error) {
	var hasGivenUp atomic.Bool
	leave := func(day catalog.Day) {
		r.mu.Lock()
		defer r.mu.Unlock()
		left = slices.Insert(left, 0, day)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(attachedAtOnce)
	for _, day := range slices.Backward(days) {
		calls.Go(func() error {
			if hasGivenUp.Load() {
				leave(day)
				return nil
			}
			counts, err := r.Client.Attach(ctx, catalog.Attachment{Run: r.report.Backup.Run, Day: day})
			switch {
			case err != nil && (ctx.Err() != nil || fault.ReasonOf(err) == fault.Unwithdrawn):
				return fmt.Errorf("attaching %s: %w", catalog.Date(day.Start), err)
			case err != nil && !fault.Is(err, fault.Unauthorized) && !catalog.IsUnusable(err) && !r.lacksFiles(ctx, day):
				if leave(day); !hasGivenUp.Swap(true) {
					r.Notify(fmt.Sprintf("writing the remaining days, which is slower, since %s cannot be attached: %v", catalog.Date(day.Start), err))
				}
			case err == nil && counts.Left == 0:
				r.note(day.Samples, task.Restored{Saved: day.Samples})
				r.days[day.Start].End()
			default:
				leave(day)
			}
			return nil
		})
	}
	err := calls.Wait()
	return left, err
}

// lacksFiles reports whether a day's list or one of its files is known to be lost.
// A storage node may not know, since Amazon only denies a missing object to a reader who may not list.
func (r *restoreRun) lacksFiles(ctx context.Context, day catalog.Day) bool {
	list, err := r.From.List(ctx, day)
	if err != nil {
		return catalog.IsLost(err)
	}
	missing, _ := r.From.Missing(ctx, list)
	return len(missing) > 0
}

// checkAttached reads the samples of days that are attached, since attaching has read only their indexes.
func (r *restoreRun) checkAttached(ctx context.Context, days []catalog.Day) error {
	if len(days) == 0 {
		return nil
	}
	r.Notify("the cluster now answers for all days; reading the attached files, to find any damage")
	slices.Reverse(days)
	return r.From.Checker(r.runner, func(int64) {}).Check(ctx, &r.asked, days...)
}
