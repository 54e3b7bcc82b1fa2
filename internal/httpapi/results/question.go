package results

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/query"
)

const (
	// minSpan is the least time before today that a query must read. A tally saves too little of a shorter one.
	minSpan = 2 * calendar.Day
	// maxSelectors bounds the tallies that a query waits for, one after the other.
	maxSelectors = 8
)

// A question is a client's query.
type question struct {
	req     stream.Query
	who     query.Client
	compile Compiler
}

// steps are a query's from one time to another, both inclusive. If more may follow, the next lies just after last.
type steps struct{ first, last int64 }

// A key is the same for the questions that can use one another's results.
type key struct {
	query, zone, scope string
	step, lookback     int64
	// A range that may slide has its first step modulo the step here, and the day of its last settled one.
	steps
	// firstDay keeps apart a range that begins much later, in which a series may have another pace, and so other warnings.
	firstDay int64
	// span is the length of a recent range, and otherwise 0.
	span int64
}

// knowsItsRange finds whatever makes a step's value depend on the query's other steps, and some harmless words too.
var knowsItsRange = regexp.MustCompile(`(?i)@|\b(start|end|range|step)\b`)

// settled returns the steps that read nothing of today, if they are worth remembering.
func (q question) settled() (_ key, _ steps, isWorthIt bool) {
	req, reads := q.req, q.who.Plan.Reads(q.req)
	today := chunk.WindowStart(time.Now().UnixMilli())
	oldest, newest := timesOf(reads)
	if min(newest, today)-oldest < minSpan || len(reads) > maxSelectors {
		return key{}, steps{}, false
	}
	s := steps{req.Start, req.End}
	if !q.maySlide() {
		return q.key(s), s, newest < today
	}
	s = q.stepsBefore(today)
	return q.key(steps{s.first % req.Step, chunk.WindowStart(s.last - req.Step + 1)}), s, s.first <= s.last
}

// key clones its texts, or it would keep their whole form.
func (q question) key(s steps) key {
	req := q.req
	return key{
		query: strings.Clone(req.PromQL), zone: strings.Clone(req.Zone), scope: q.who.Scope.String(),
		step: req.Step, lookback: req.Lookback, steps: s, firstDay: chunk.WindowStart(req.Start),
	}
}

func (q question) maySlide() bool { return q.req.Step > 0 && !q.dependsOnItsRange() }

// dependsOnItsRange is false only if each step's value is the same in any range that has the step.
func (q question) dependsOnItsRange() bool {
	return q.who.Plan.Zone != nil || knowsItsRange.MatchString(q.req.PromQL)
}

// stepsBefore returns the steps of a range that may slide which read nothing from some time on.
func (q question) stepsBefore(unsettled int64) steps {
	step, s := q.req.Step, steps{q.req.Start, q.req.End}
	s.last -= (s.last - s.first) % step
	if _, newest := timesOf(q.who.Plan.Reads(q.req)); newest >= unsettled {
		s.last -= ((newest-unsettled)/step + 1) * step
	}
	s.last += step - 1
	return s
}

func timesOf(reads []stream.Request) (oldest, newest int64) {
	oldest, newest = series.MaxTime, series.MinTime
	for _, read := range reads {
		oldest, newest = min(oldest, read.Start), max(newest, read.End)
	}
	return oldest, newest
}

// wantedOf returns the times of the points that the question takes from a result.
func (q question) wantedOf(known steps) steps {
	if q.req.Step == 0 { // a range selector gives points at any time
		return steps{series.MinTime, series.MaxTime}
	}
	return steps{q.req.Start, min(q.req.End, known.last)}
}

// during returns the question for other steps.
func (q question) during(s steps) (_ question, err error) {
	q.req.Start, q.req.End = s.first, s.last
	q.who.Plan, err = q.compile(&q.req)
	return q, err
}

// reads returns the requests for the samples behind some steps.
func (q question) reads(s steps) (_ []stream.Request, err error) {
	if isOwn := s.first == q.req.Start && q.req.End <= s.last && s.last < q.req.End+max(q.req.Step, 1); !isOwn {
		if q, err = q.during(s); err != nil {
			return nil, err
		}
	}
	reads := q.who.Plan.Reads(q.req)
	for i := range reads {
		reads[i].Selectors = slices.Clone(reads[i].Selectors) // which the plan narrows when it runs
	}
	return reads, nil
}
