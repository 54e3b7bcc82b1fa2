package fetch

import (
	"context"
	"errors"
	"net/url"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Each shard has its own retention cutoff, and a result is read from the latest. That is checked before the reading: no shard
// may keep samples that the result would skip. A shard that misses the check is missing from a partial result, even if it comes back.

// Cutoff returns the retention cutoff that all of query's steps are to be computed from. The times of points do not
// show which samples lie behind them, so a query with steps keeps to one cutoff, where one of raw samples follows it.
// It is nil for the latter. unchecked is for Query's field of that name.
func (c *Client) Cutoff(ctx context.Context, query Query) (cutoff *int64, unchecked []int, err error) {
	if query.Step == 0 {
		return nil, query.Unchecked, nil
	}
	millis, unchecked, err := c.askCutoff(ctx, query, query.values())
	switch {
	case err != nil:
		return nil, nil, err
	case millis > query.Start && !query.canFollow(millis):
		return nil, nil, fault.Expired(millis)
	}
	return &millis, unchecked, nil
}

// CheckCutoff fails if some shard keeps samples that query would skip by following cutoff. It returns query's new Unchecked.
func (c *Client) CheckCutoff(ctx context.Context, query Query, cutoff int64) (unchecked []int, err error) {
	values := query.values()
	values.Set("skipped_before", seconds(cutoff))
	_, unchecked, err = c.askCutoff(ctx, query, values)
	return unchecked, err
}

// askCutoff asks as for a whole result, since only the failure names the shards that did not answer.
func (c *Client) askCutoff(ctx context.Context, query Query, values url.Values) (millis int64, unchecked []int, _ error) {
	if query.AllowPartial {
		values.Set("allow_partial", "false")
	}
	for unchecked = query.Unchecked; ; {
		if len(unchecked) > 0 {
			values.Set("skip_shards", list(unchecked))
		}
		var cutoff result.Cutoff
		err := c.ask(ctx, 0, query.form(result.CutoffPath, values), &cutoff)
		if !query.AllowPartial || !fault.Is(err, fault.ShardUnavailable) {
			return cutoff.Millis, unchecked, err
		}
		more := stream.UnionOfShards(unchecked, fault.From(err).Shards)
		if len(more) == len(unchecked) {
			return 0, nil, err
		}
		unchecked = more
	}
}

// AnnounceCutoff tells the user if the cutoff that query keeps to makes it skip time. It does so once, however many streams meet that cutoff.
func (c *Client) AnnounceCutoff(query Query) {
	if query.Cutoff == nil {
		return
	}
	cutoff, start := *query.Cutoff, query.StartFrom(*query.Cutoff)
	if start == query.Start || c.cutoff.Swap(cutoff) == cutoff {
		return
	}
	notice := "samples before " + result.FormatTime(cutoff) + " have expired, and are skipped"
	if start > cutoff && query.Agg != "" {
		notice += ", with the rest of their step; the first whole step begins at " + result.FormatTime(start)
	}
	c.config.Notify(notice)
}

// OrOvertaken returns err, or a result.ErrExpiredMidway if it says that q's Cutoff can no longer be read from.
func (q Query) OrOvertaken(err error) error {
	if refusal, ok := errors.AsType[*fault.Error](err); ok && refusal.EarliestStart != nil && q.Cutoff != nil {
		return result.ExpiredMidway(*refusal.EarliestStart)
	}
	return err
}

// FollowCutoff reports whether err names a retention cutoff after known that query can live with, and returns it.
// The cutoff moves every midnight, so that may happen at any point of an export.
//
// A start at or before the Unix epoch means "from the beginning", and moves up to the cutoff.
// Any other range must be whole. But the server may have lost only a step's look-back.
func (c *Client) FollowCutoff(query Query, known int64, err error) (cutoff int64, ok bool) {
	named := fault.From(err).EarliestStart
	if named == nil || *named <= known || query.Cutoff != nil || !query.canFollow(*named) {
		return known, false
	}
	query.Cutoff = named
	c.AnnounceCutoff(query)
	return *named, true
}

// canFollow reports whether q may start from a cutoff, and then has some time left.
func (q Query) canFollow(cutoff int64) bool {
	start := q.StartFrom(cutoff)
	return cutoff <= start && start <= q.End
}

// StartFrom returns the first time to ask for, given a cutoff. With a step, it stays on the query's grid.
func (q Query) StartFrom(cutoff int64) int64 {
	if q.Cutoff != nil {
		cutoff = *q.Cutoff
	}
	if q.Start > 0 || q.Start >= cutoff {
		return q.Start
	}
	// A zone that is unknown here counts as UTC, and the server then refuses or follows it.
	zone, _ := calendar.Load(q.Zone, q.ZoneRules)
	ticks := stream.Query{Request: stream.Request{Start: q.Start}, Step: max(q.Step, 1), Months: q.Months}.Ticks(zone)
	return ticks.Time(ticks.Through(cutoff - 1))
}
