package export

import (
	"context"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

// Up to shortStretch days are tallied one by one, talliesAtOnce at a time.
const shortStretch, talliesAtOnce = 32, 8

// serveDailyInput is serveTally for each day that an export looks back at.
func (s *server) serveDailyInput(w http.ResponseWriter, r *http.Request, form *params.Form, q question) error {
	if err := form.RefuseUnread(); err != nil {
		return err
	}
	first, own := series.MinTime, midnightBefore(q.req.Start)
	if q.req.Cutoff != nil {
		first = midnightBefore(*q.req.Cutoff)
	}
	t := dailyTally{s.open, r, q.client("tally"), tallyReads(q.req, q.plan), q.req.ShardWait}
	return AnswerJSON(w, r, func() (any, error) {
		days, err := t.daysWithSamples(first, own)
		if err != nil {
			return nil, err
		}
		input, err := t.inputOf(append(days, own))
		return result.DailyAnswer{Days: input}, err
	})
}

func midnightBefore(t int64) int64 { return t - (t-series.MinTime)%calendar.Day }

type dailyTally struct {
	open    backend.Opener
	request *http.Request
	who     query.Client
	reads   []stream.Query
	// shardWait is the export's own, since no later request can make up for this one.
	shardWait time.Duration
}

// daysWithSamples returns those between two midnights that may have any. It halves the time, so that empty years cost one tally.
func (t dailyTally) daysWithSamples(from, to int64) (days []int64, _ error) {
	reads := t.readsBetween(from, to)
	first, last := series.MaxTime, series.MinTime
	for _, read := range reads {
		first, last = min(first, midnightBefore(read.Start)), max(last, midnightBefore(read.End))
	}
	if first < last {
		if _, isEmpty, err := t.sum(t.request.Context(), reads); err != nil || isEmpty {
			return nil, err
		}
	}
	if last-first < shortStretch*calendar.Day {
		for day := first; day <= last; day += calendar.Day {
			days = append(days, day)
		}
		return days, nil
	}
	middle := midnightBefore(first + (last-first)/2)
	days, err := t.daysWithSamples(first, middle)
	if err != nil {
		return nil, err
	}
	later, err := t.daysWithSamples(middle, to)
	return append(days, later...), err
}

// inputOf lets the last day stand for all later ones.
func (t dailyTally) inputOf(days []int64) (result.DailyInput, error) {
	var (
		mu    sync.Mutex
		input = result.DailyInput{}
	)
	group, ctx := errgroup.WithContext(t.request.Context())
	group.SetLimit(talliesAtOnce)
	for i, day := range days {
		end := day + calendar.Day
		if i == len(days)-1 {
			end = series.MaxTime + 1
		}
		group.Go(func() error {
			tally, isEmpty, err := t.sum(ctx, t.readsBetween(day, end))
			mu.Lock()
			defer mu.Unlock()
			if !isEmpty {
				input[day] = tally
			}
			return err
		})
	}
	return input, group.Wait()
}

func (t dailyTally) readsBetween(from, to int64) (reads []stream.Query) {
	for _, read := range t.reads {
		if read.Start, read.End = max(read.Start, from), min(read.End, to-1); read.Start <= read.End {
			reads = append(reads, read)
		}
	}
	return reads
}

// sum returns a tally of nothing, which is not empty, if two replicas differ.
func (t dailyTally) sum(ctx context.Context, reads []stream.Query) (sum stream.Tally, isEmpty bool, _ error) {
	for _, read := range reads {
		read.ShardWait = t.shardWait
		all, err := t.open.Tally(ctx, read, t.who)
		if err != nil || all.Unconfirmed {
			return stream.Tally{}, false, err
		}
		sum = withRead(sum, all.Tally)
	}
	return sum, sum.Samples == 0, nil
}
