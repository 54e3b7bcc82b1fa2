package wire

import (
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Matcher holds a label to one of some values, or to none of them.
type Matcher struct {
	Name   string
	Values []string // without characters that are special in a regular expression, if there are several
	Not    bool
}

// Is returns a matcher for any of the values.
func Is(name string, values ...string) Matcher { return Matcher{Name: name, Values: values} }

func (m Matcher) String() string {
	return strconv.Quote(m.Name) + m.operator() + strconv.Quote(strings.Join(m.Values, "|"))
}

func (m Matcher) operator() string {
	switch several := len(m.Values) > 1; {
	case several && m.Not:
		return "!~"
	case several:
		return "=~"
	case m.Not:
		return "!="
	}
	return "="
}

// A Selector picks the series that satisfy all its matchers.
type Selector []Matcher

func (s Selector) String() string {
	texts := make([]string, len(s))
	for i, m := range s {
		texts[i] = m.String()
	}
	return "{" + strings.Join(texts, ",") + "}"
}

// A Query asks for an export. Times are in milliseconds.
type Query struct {
	Match      []Selector
	PromQL     string // in place of Match
	Start, End int64
	Step       int64
	Agg        string
	LookBack   int64          // 0 for the default
	Zone       *time.Location // in which Step is whole days, or nil
	Partial    bool
	ShardWait  time.Duration
	Shard      *int // nil for all
	ShardCount int  // by which Shard is numbered, as in a Gap
	From       Position
	Through    Labels
}

// Selects reports whether a series matches, and is not beyond Through.
func (q Query) Selects(labels Labels) bool {
	refuses := func(m Matcher) bool { return slices.Contains(m.Values, labels.Get(m.Name)) == m.Not }
	return slices.ContainsFunc(q.Match, func(s Selector) bool { return !slices.ContainsFunc(s, refuses) }) &&
		(q.Through == nil || labels.Compare(q.Through) <= 0)
}

// StepFrom returns the first step at or after a time.
func (q Query) StepFrom(from int64) int64 {
	if q.Zone == nil {
		return q.Start + (from-q.Start+q.Step-1)/q.Step*q.Step
	}
	const day = 24 * 60 * 60 * 1000
	for days := 0; ; days += int(q.Step / day) {
		if t := time.UnixMilli(q.Start).In(q.Zone).AddDate(0, 0, days).UnixMilli(); t >= from {
			return t
		}
	}
}

// Form returns the parameters of /api/v1/export.
func (q Query) Form() url.Values {
	form := url.Values{}
	for _, s := range q.Match {
		form.Add("match[]", s.String())
	}
	if q.PromQL != "" {
		form.Set("query", q.PromQL)
	}
	form.Set("start", time.UnixMilli(q.Start).UTC().Format(time.RFC3339Nano))
	form.Set("end", time.UnixMilli(q.End).UTC().Format(time.RFC3339Nano))
	if q.Step != 0 {
		form.Set("step", fmt.Sprint(q.Step, "ms"))
	}
	if q.Agg != "" {
		form.Set("agg", q.Agg)
	}
	if q.LookBack != 0 {
		form.Set("lookback_delta", fmt.Sprint(q.LookBack, "ms"))
	}
	if q.Zone != nil {
		form.Set("tz", q.Zone.String())
	}
	if q.Partial {
		form.Set("allow_partial", "true")
	}
	if q.ShardWait != 0 {
		form.Set("shard_wait", fmt.Sprint(q.ShardWait.Milliseconds(), "ms"))
	}
	if q.Shard != nil {
		form.Set("shards", strconv.Itoa(*q.Shard))
		form.Set("shard_count", strconv.Itoa(q.ShardCount))
	}
	if q.From.After != nil {
		form.Set("after", q.From.After.String())
	}
	if q.From.AfterTime != nil {
		form.Set("after_time", strconv.FormatInt(*q.From.AfterTime, 10))
	}
	if q.Through != nil {
		form.Set("through", q.Through.String())
	}
	return form
}

// Flags returns the same as flags of `sluice export`.
func (q Query) Flags() []string {
	var flags []string
	for name, values := range q.Form() {
		name = strings.NewReplacer("[]", "", "_delta", "", "_", "-").Replace(name)
		for _, value := range values {
			flags = append(flags, "--"+name+"="+value)
		}
	}
	slices.Sort(flags)
	return flags
}
