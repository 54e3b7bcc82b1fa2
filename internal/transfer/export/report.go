package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
)

// RunAndReport is Run. Then it tells a server how the job has ended, for its log and its alerts.
func RunAndReport(ctx context.Context, job Job) (result.Trailer, error) {
	began := time.Now()
	trailer, err := Run(ctx, job)
	err = cmp.Or(err, job.upgradeTables(ctx))
	job.reportEnd(ctx, began, trailer, err)
	job.reportDaily(ctx, 1, trailer, err)
	return trailer, err
}

// reportEnd reports an export to a stream only if it has a name, since its request is counted anyway.
func (j Job) reportEnd(ctx context.Context, began time.Time, trailer result.Trailer, err error) {
	if ctx.Err() != nil || j.Name == "" && j.streams() {
		return
	}
	ended := result.Job{
		Name: j.Name, Out: j.Out, Outcome: trailer.Status(),
		Series: trailer.Series, Samples: trailer.Samples, Seconds: time.Since(began).Seconds(),
	}
	if err != nil {
		ended.Outcome, ended.Error = outcomeOf(err), fmt.Sprintf("%.1000v", err)
	}
	j = j.withDefaults()
	switch unheard := j.Client.Report(ctx, ended); {
	case fault.Is(unheard, fault.BadRequest): // every run will be refused, so even a quiet one says so
		j.Warn(fmt.Sprintf("warning: no alert follows this job: %v", unheard))
	case unheard != nil && err == nil && j.Name != "":
		j.Notify(fmt.Sprintf("warning: no server has noted this run, so an alert may take it for missing: %v", unheard))
	}
}

// minDailySeries is the size from which an export without a name is worth the cluster's preparing for it.
const minDailySeries = 1000

// reportDaily tells the cluster of a job that has exported a whole day, so that it has excerpts ready for the next.
// It does so at the end, since making them would slow this run.
func (j Job) reportDaily(ctx context.Context, days int, trailer result.Trailer, err error) {
	length := time.UnixMilli(j.Query.End).Sub(time.UnixMilli(j.Query.Start))
	isOneDay := j.DateZone != "" && (length-24*time.Hour).Abs() <= 2*time.Hour
	if err == nil && isOneDay && j.Query.Thin <= 1 && (j.Name != "" || trailer.Series >= minDailySeries) {
		_ = j.Client.ReportDaily(ctx, j.Query, j.DateZone, days, j.Name) // the next run is then only as slow as this one
	}
}

// A publishingError is a destination's failure with a whole result.
type publishingError struct{ error }

func (e publishingError) Unwrap() error { return e.error }

// outcomeOf keeps bad_request for a user's mistakes, which raise no alert. A store's
// final refusals have that code too, as of a quota or a lost upload, since no retry helps.
func outcomeOf(err error) string {
	failure := fault.From(err)
	_, whilePublishing := errors.AsType[publishingError](err)
	switch {
	case errors.Is(err, errRejected):
		return result.Rejected
	case failure.Code == fault.BadRequest && (whilePublishing || failure.Store || s3.IsRefusal(err)):
		return string(fault.Unavailable)
	}
	return string(failure.Code)
}
