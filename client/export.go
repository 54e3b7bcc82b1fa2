package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A Query selects what to export.
type Query struct {
	// Match holds one or more PromQL selectors. A series is exported if any picks it.
	Match []string
	// PromQL is an expression to evaluate at each Step, in place of Match.
	PromQL string
	// Start and End are both inclusive, to the millisecond. A zero time is no bound.
	Start, End time.Time

	// Step, if set, replaces the raw samples by points at Start + i×Step. Each is
	// what PromQL gives there, or, with Agg (min, max, avg, sum, count or last),
	// that function of the samples up to the next point. The Agg twa is the
	// time-weighted mean, in which a sample holds until the next, for up to Lookback.
	// It counts no time that has not come, so its range ends at the present at the latest.
	Step time.Duration
	Agg  string
	// Months, in place of Step, makes each step of Agg so many months of Zone's calendar: 1, or 12 for years.
	// Start must begin a month there.
	Months int
	// Zone, such as Europe/Oslo, makes a Step of whole days follow that zone's calendar, as this machine's tzdata has it.
	// The days begin at Start's time of day there, or at midnight if there is no Start.
	Zone string
	// Lookback is how far a step looks back for a series' newest sample. The default is the cluster's.
	Lookback time.Duration

	// AllowPartial leaves out shards that have no quorum, and names them in the trailer.
	AllowPartial bool
	// AllowUnconfirmed reads those shards from one surviving replica instead, if they have any. It implies AllowPartial.
	AllowUnconfirmed bool
	// ShardWait is how long to wait for a shard's quorum. The default is 15 s, or 3 s with AllowUnconfirmed.
	ShardWait time.Duration

	// Shards, ShardCount and After narrow the export, to fetch what a MissingShard names.
	// Once the cluster has grown, Shards without a ShardCount are refused.
	Shards     []int
	ShardCount int
	After      Position
}

// A Position is a place in the order of all samples. The zero Position lies before them all.
type Position struct {
	// Labels names a series. The position is at its end, unless Timestamp is set.
	Labels    map[string]string
	Timestamp *int64
}

// A Trailer sums up an export. Anyone can recompute it from the samples.
type Trailer struct {
	Series, Samples int64
	Checksum        uint64
	// MissingShards is empty unless the query allowed a partial result and got one.
	MissingShards []MissingShard
	// UnconfirmedShards may lack later writes, and show samples that were since deleted or replaced.
	UnconfirmedShards []int
	// Warnings says why the result may not be what was meant, as when Lookback is too short for some series.
	Warnings []string
}

// A MissingShard is a shard whose data is whole only up to After.
type MissingShard struct {
	Shard int
	// ShardCount is how many shards the cluster had then. A number means other series once its shard has been split.
	ShardCount int
	After      Position
}

// IsStale reports whether v is Prometheus's staleness marker, which is one of the NaNs.
func IsStale(v float64) bool { return series.IsStale(v) }

// Export passes the samples that query selects to visit, in order of labels and
// then of time, each exactly once and only after it has been verified. A series
// comes in one call, or in several in a row if it has more than 65,536 samples.
// The Series' slices are valid only during the call. An error from visit ends the export.
//
// A slow visit slows the export down. It does not make anything pile up.
func (c *Client) Export(ctx context.Context, query Query, visit func(Series) error) (Trailer, error) {
	request, err := query.request()
	if err != nil {
		return Trailer{}, err
	}
	if request.Lookback, err = c.conn.Lookback(ctx, request); err != nil {
		return Trailer{}, publicError(err)
	}
	count, err := c.conn.CountShards(ctx, request)
	if err != nil {
		return Trailer{}, publicError(err)
	}
	request.ShardCount = count.Now
	if request.Cutoff, request.Unchecked, err = c.conn.Cutoff(ctx, request); err != nil {
		return Trailer{}, publicError(err)
	}
	c.conn.AnnounceCutoff(request)
	frames := c.conn.Open(request, nil, 0)
	defer frames.Close()
	var (
		batcher = result.Batcher{Frames: frames, Eager: true}
		state   = result.State{Position: request.After.Clone()}
		decoder result.Decoder
		records []byte
		run     seriesBuilder
	)
	for {
		// A batch of this size is one run.
		records, err = batcher.Next(ctx, records, result.Size{Samples: 1, Bytes: 1})
		if errors.Is(err, io.EOF) {
			if err := state.CheckWholeFrom(frames.Origin().WholeFrom); err != nil {
				return Trailer{}, publicError(err)
			}
			return newTrailer(state.Trailer(), request.ShardCount, frames.Origin().Warnings), nil
		}
		run = run.emptied()
		if err := cmp.Or(request.OrOvertaken(err), state.Add(records), decoder.Each(records, run.add)); err != nil {
			return Trailer{}, publicError(err)
		}
		if len(run.Timestamps) == 0 {
			continue
		}
		if err := visit(Series(run)); err != nil {
			return Trailer{}, err
		}
	}
}

// A seriesBuilder gathers a series' pieces.
type seriesBuilder Series

func (r seriesBuilder) emptied() seriesBuilder {
	return seriesBuilder{Timestamps: r.Timestamps[:0], Values: r.Values[:0]}
}

func (r *seriesBuilder) add(key series.Key, samples chunk.Samples) error {
	if r.Labels == nil {
		r.Labels = key.Map()
	}
	r.Timestamps, r.Values = append(r.Timestamps, samples.Times...), append(r.Values, samples.Values...)
	return nil
}

func (q Query) request() (fetch.Query, error) {
	request := fetch.Query{
		Match: q.Match, PromQL: q.PromQL, Start: millis(q.Start, series.MinTime), End: millis(q.End, series.MaxTime),
		Step: q.Step.Milliseconds(), Agg: q.Agg, Shards: q.Shards,
		AllowPartial: q.AllowPartial || q.AllowUnconfirmed, AllowUnconfirmed: q.AllowUnconfirmed,
		ShardCount: q.ShardCount, Zone: q.Zone, Lookback: q.Lookback.Milliseconds(),
	}.WithZoneRules()
	if q.Step%time.Millisecond != 0 || q.Lookback%time.Millisecond != 0 {
		return request, fmt.Errorf("the step %v or the look-back %v is not a whole number of milliseconds", q.Step, q.Lookback)
	}
	if q.Months != 0 {
		if q.Step != 0 || q.Months < 0 || q.Months > calendar.MaxMonths {
			return request, fmt.Errorf("a step of months takes no Step, and from 1 to %d Months", calendar.MaxMonths)
		}
		request.Months, request.Step = q.Months, int64(q.Months)*calendar.MeanMonth
	}
	if request.Start == series.MinTime {
		zone, err := calendar.Load(request.Zone, request.ZoneRules)
		if err != nil {
			return request, fmt.Errorf("the zone: %w", err)
		}
		if request.Start = zone.FirstStep(series.MinTime, request.Step); q.Months != 0 {
			request.Start = zone.FirstYear(series.MinTime)
		}
	}
	var err error
	if request.End, err = stream.Agg(q.Agg).End(request.Start, request.End, time.Now()); err != nil {
		return request, publicError(err)
	}
	if q.ShardWait != 0 {
		request.ShardWait = &q.ShardWait
	}
	if len(q.After.Labels) > 0 || q.After.Timestamp != nil {
		key, err := series.ResultKeyFromMap(q.After.Labels)
		if err != nil {
			return request, fmt.Errorf("the position to start after: %w", err)
		}
		request.After = series.After(key, q.After.Timestamp)
	}
	return request, nil
}

// millis returns t, or none if it is zero. A time outside the years 1 to 9999 becomes the nearest one inside.
func millis(t time.Time, none int64) int64 {
	switch seconds := t.Unix(); { // UnixMilli could overflow
	case t.IsZero():
		return none
	case seconds > series.MaxTime/1000:
		return series.MaxTime
	case seconds < series.MinTime/1000:
		return series.MinTime
	}
	return t.UnixMilli()
}

func newTrailer(t result.Trailer, shardCount int, warnings []string) Trailer {
	trailer := Trailer{Series: t.Series, Samples: t.Samples, Checksum: t.Checksum, UnconfirmedShards: t.Unconfirmed, Warnings: warnings}
	for _, gap := range t.Missing {
		missing := MissingShard{Shard: gap.Shard, ShardCount: shardCount}
		if !gap.After.IsZero() {
			missing.After = Position{Labels: gap.After.Key.Map(), Timestamp: gap.After.AfterTime()}
		}
		trailer.MissingShards = append(trailer.MissingShards, missing)
	}
	return trailer
}
