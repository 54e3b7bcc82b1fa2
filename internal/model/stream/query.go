package stream

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
)

// A Query is a client's question to a root. Without PromQL and Step it asks for the stored
// samples that its Request describes. Otherwise the root compiles it into a plan, and the
// plan makes the requests that go down the tree.
type Query struct {
	// Request has the selectors, the range of times and keys, and what to do about missing shards.
	Request

	// PromQL is an expression to evaluate, in place of Selectors. Without a Step it is an instant query at Start.
	PromQL string
	// Step, in milliseconds, replaces the raw samples by points at Start + i×Step.
	Step int64
	// Months, if set, makes each step so many months of Zone's calendar. It needs an Agg. Step is then their mean length.
	Months int
	// Agg says how the samples of each step become its point.
	Agg Agg
	// Zone names the time zone whose calendar is followed by steps, ranges and offsets of whole days.
	Zone string
	// ZoneRules, if set, are the rules of Zone, as calendar.Zone gives them. Otherwise the root looks them up.
	ZoneRules string

	// Lookback, in milliseconds, is how long a sample stands for its series, if not the usual five minutes.
	Lookback int64
	// CheckLookback reads enough of a short range to tell whether Lookback is too short for some series.
	CheckLookback bool
	// LastStepOnly evaluates PromQL at its last step alone. start(), end() and range() still mean the whole range.
	LastStepOnly bool

	// SkipExpired takes what retention has deleted as empty. Otherwise a Start in that time is an error.
	SkipExpired bool
	// Cutoff, if set, is the retention cutoff to compute the steps from. A result that
	// takes several queries gives all of them the same one.
	Cutoff *int64

	// IsRetried says that the caller asks again without any shard that has no quorum, and so wants to hear of one soon.
	IsRetried bool

	// EveryShard reads all of Shards, and not only those on which the Selectors can find a series.
	EveryShard bool
}

// Agg names how the samples of one step are combined: min, max, avg, sum, count,
// last or twa. Empty means the newest sample within the look-back, as in PromQL.
type Agg string

// TimeWeighted is the Agg for the time-weighted mean.
const TimeWeighted Agg = "twa"

// LooksBack reports whether a step's point can depend on samples from before the step.
func (a Agg) LooksBack() bool { return a == "" || a == TimeWeighted }

// End returns where a range from start to end stops, if it is asked for now. A time-weighted
// mean stops at the present, or each series' last sample would hold in time that has not come.
func (a Agg) End(start, end int64, now time.Time) (int64, error) {
	switch present := now.UnixMilli(); {
	case a != TimeWeighted:
		return end, nil
	case start > present:
		return 0, fault.New(fault.BadRequest, "agg twa counts only time that has passed, and the range begins in the future; use avg for a forecast")
	default:
		return min(end, present), nil
	}
}

// Ticks returns the times of q's steps, given its zone.
func (q Query) Ticks(zone *calendar.Zone) calendar.Ticks {
	if q.Months != 0 {
		return calendar.MonthTicks(q.Start, q.Months, zone)
	}
	return calendar.NewTicks(q.Start, q.Step, zone)
}
