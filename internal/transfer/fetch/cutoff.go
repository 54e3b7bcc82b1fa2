package fetch

import (
	"context"
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Cutoff returns the retention cutoff that all of query's steps are to be computed from. The times of points do not
// show which samples lie behind them, so a query with steps keeps to one cutoff, where one of raw samples follows it.
// It is nil for the latter, and if the server runs an older release.
func (c *Client) Cutoff(ctx context.Context, query Query) (*int64, error) {
	if query.Step == 0 {
		return nil, nil
	}
	var cutoff result.Cutoff
	switch err := orOldServer(c.ask(ctx, 0, Form(result.CutoffPath, query.values()), &cutoff)); {
	case errors.Is(err, ErrOldServer):
		return nil, nil
	case err != nil:
		return nil, err
	}
	refusal := fault.Expired(cutoff.Millis)
	if _, ok := c.FollowCutoff(query, series.MinTime, refusal); !ok && cutoff.Millis > query.Start {
		return nil, refusal
	}
	return &cutoff.Millis, nil
}

// CheckSkipped fails if raw samples were read from a cutoff after query's start, and some shard keeps earlier ones.
func (c *Client) CheckSkipped(ctx context.Context, query Query, wholeFrom int64) error {
	if query.Step != 0 || wholeFrom <= query.Start {
		return nil
	}
	values := query.values()
	values.Set("skipped_before", seconds(wholeFrom))
	if err := orOldServer(c.ask(ctx, 0, Form(result.CutoffPath, values), new(result.Cutoff))); !errors.Is(err, ErrOldServer) {
		return err
	}
	return nil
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
	if named == nil || *named <= known || query.Cutoff != nil {
		return known, false
	}
	start := query.StartFrom(*named)
	if start < *named || start > query.End {
		return known, false
	}
	if start > query.Start {
		c.notifyCutoff(*named)
	}
	return *named, true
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
