package fetch

import (
	"bytes"
	"context"
	"errors"
	"net/url"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

// briefShardWait leaves the long wait for a shard to a partial export itself. If the shard does come, CheckSkipped asks it.
const briefShardWait = time.Second

// Cutoff returns the retention cutoff that all of query's steps are to be computed from. The times of points do not
// show which samples lie behind them, so a query with steps keeps to one cutoff, where one of raw samples follows it.
// It is nil for the latter. isProvisional is for Query's field of that name.
func (c *Client) Cutoff(ctx context.Context, query Query) (cutoff *int64, isProvisional bool, err error) {
	if query.Step == 0 {
		return nil, false, nil
	}
	if query.AllowPartial && (query.ShardWait == nil || *query.ShardWait > briefShardWait) {
		query.ShardWait = new(briefShardWait)
	}
	millis, err := c.askCutoff(ctx, query.ofAllShards().values(), nil)
	if isProvisional = query.AllowPartial && fault.Is(err, fault.ShardUnavailable); isProvisional {
		millis, err = c.askCutoff(ctx, query.values(), fault.From(err).Shards)
	}
	switch {
	case err != nil:
		return nil, false, err
	case millis > query.Start && !query.canFollow(millis):
		return nil, false, fault.Expired(millis)
	}
	return &millis, isProvisional, nil
}

func (c *Client) askCutoff(ctx context.Context, values url.Values, skip []int) (int64, error) {
	if len(skip) > 0 {
		values.Set("skip_shards", list(skip))
	}
	var cutoff result.Cutoff
	err := c.ask(ctx, 0, Form(result.CutoffPath, values), &cutoff)
	return cutoff.Millis, err
}

// ofAllShards returns q for a question that no shard may miss.
func (q Query) ofAllShards() Query {
	q.AllowPartial = false
	return q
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

// CheckSkipped fails if query's result was read from a retention cutoff, and lacks earlier samples that one of its shards
// keeps, or if a provisional cutoff was wrong. wholeFrom is its Origin's, and missing its trailer's.
func (c *Client) CheckSkipped(ctx context.Context, query Query, wholeFrom int64, missing []result.MissingShard) error {
	cutoff := wholeFrom - query.Step // the first step may lie that far after it
	switch {
	case query.Cutoff == nil && cutoff > query.Start:
	case query.Cutoff != nil && query.IsProvisional: // or else Cutoff has asked all shards
		cutoff, query.Cutoff = *query.Cutoff, nil // which would move the start past the time to be checked
	default:
		return nil
	}
	var named, absent []int
	for _, gap := range missing {
		named = append(named, gap.Shard)
		if query.After.Covers(gap.After) && (len(gap.Through) == 0 || bytes.Equal(gap.Through, query.Through)) {
			absent = append(absent, gap.Shard)
		}
	}
	// A shard that the result does not name must answer. One that it has in part is asked too, in case it is back.
	err := c.checkCutoff(ctx, query.ofAllShards(), cutoff, named)
	if err == nil && len(absent) < len(named) {
		err = c.checkCutoff(ctx, query, cutoff, absent)
	}
	return err
}

// checkCutoff fails if some shard's samples do not begin where a result that was read from cutoff has taken them to.
func (c *Client) checkCutoff(ctx context.Context, query Query, cutoff int64, skip []int) error {
	values := query.values()
	if cutoff > series.MinTime {
		values.Set("skipped_before", seconds(cutoff))
	}
	present, err := c.askCutoff(ctx, values, skip)
	if err == nil && cutoff == series.MinTime && present > cutoff {
		return result.ExpiredMidway(present)
	}
	return err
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
	ticks := calendar.NewTicks(q.Start, max(q.Step, 1), zone)
	return ticks.Time(ticks.Through(cutoff - 1))
}
