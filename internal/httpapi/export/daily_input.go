package export

import (
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/query"
)

// serveDailyInput is serveTally for each day that an export looks back at.
func (s *server) serveDailyInput(w http.ResponseWriter, r *http.Request, form *params.Form, req stream.Request, plan *promql.Plan) error {
	if err := form.RefuseUnread(); err != nil {
		return err
	}
	first, own := series.MinTime, midnightBefore(req.Start)
	if req.Cutoff != nil {
		first = midnightBefore(*req.Cutoff)
	}
	t := dailyTally{s.open, r, tallyReads(req, plan), req.ShardWait, result.DailyInput{}}
	return AnswerJSON(w, r, func() (any, error) {
		if err := t.addDays(first, own); err != nil {
			return nil, err
		}
		tally, isEmpty, err := t.sum(t.readsBetween(own, series.MaxTime+1))
		if !isEmpty {
			t.days[own] = tally
		}
		return result.DailyAnswer{Days: t.days}, err
	})
}

func midnightBefore(t int64) int64 { return t - (t-series.MinTime)%calendar.Day }

type dailyTally struct {
	open    backend.Opener
	request *http.Request
	reads   []stream.Request
	// shardWait is the export's own, since no later request can make up for this one.
	shardWait time.Duration
	days      result.DailyInput
}

// addDays halves the time between two midnights, so that years without a sample cost one tally.
func (t dailyTally) addDays(from, to int64) error {
	reads := t.readsBetween(from, to)
	tally, isEmpty, err := t.sum(reads)
	if err != nil || isEmpty {
		return err
	}
	first, last := series.MaxTime, series.MinTime
	for _, read := range reads {
		first, last = min(first, midnightBefore(read.Start)), max(last, midnightBefore(read.End))
	}
	if first == last {
		t.days[first] = tally
		return nil
	}
	middle := midnightBefore(first+(last-first)/2) + calendar.Day
	if err := t.addDays(first, middle); err != nil {
		return err
	}
	return t.addDays(middle, to)
}

func (t dailyTally) readsBetween(from, to int64) (reads []stream.Request) {
	for _, read := range t.reads {
		if read.Start, read.End = max(read.Start, from), min(read.End, to-1); read.Start <= read.End {
			reads = append(reads, read)
		}
	}
	return reads
}

// sum returns a tally of nothing, which is not empty, if two replicas differ.
func (t dailyTally) sum(reads []stream.Request) (sum stream.Tally, isEmpty bool, _ error) {
	for _, read := range reads {
		read.ShardWait = t.shardWait
		all, err := t.open.Tally(t.request.Context(), read, query.Client{Address: t.request.RemoteAddr, Purpose: "tally"})
		if err != nil || all.Unconfirmed {
			return stream.Tally{}, false, err
		}
		sum = withRead(sum, all.Tally)
	}
	return sum, sum.Samples == 0, nil
}
