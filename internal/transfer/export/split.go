package export

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// splitsLater reports whether the job begins as one lane, although it may have several.
// A PromQL query does not wait, since it may need its ranges to fit the servers' memory.
func (r *exportRun) splitsLater() bool {
	return r.Parallel > 1 && r.SplitAfter > 0 && r.Query.PromQL == "" && (r.format.folder || !r.toBucket())
}

// keptShare is how much of its rate a lane keeps beside a second, at least, if the cluster has room for more.
// Two lanes that share their bottleneck get half each.
const keptShare = 0.6

// A splitter watches a job's only lane, and gives most of its rest to further lanes if that proves worth it.
// A survey costs more than a small export takes in all, and where cores are the limit, each range only adds work.
// journal/ranges-only-where-they-pay.md has the figures.
//
// So it waits, surveys, tries the last range beside the lane, and only then starts the others. The lane goes on
// meanwhile, and keeps its output. The methods belong to the goroutine that reads its stream.
type splitter struct {
	job    *exportRun
	stream *fetch.Stream
	start  func(index int, state laneState)
	// step is called before each frame, and is nil once all is decided.
	step func(context.Context) error

	began     time.Time
	waited    time.Duration // for frames
	surveyed  chan []series.Key
	surveying sync.WaitGroup

	borders   []series.Key
	flowing   time.Time // since the first frame, of the lane or of the trial
	bytes     int       // since then
	rateAlone float64
}

func newSplitter(l *lane, start func(int, laneState)) *splitter {
	s := &splitter{job: l.job, stream: l.intake.stream, start: start, began: time.Now(), surveyed: make(chan []series.Key, 1)}
	s.step = s.beginSurvey
	return s
}

// next is the stream's Next.
func (s *splitter) next(ctx context.Context) (*flow.Buffer, error) {
	if s.step != nil {
		if err := s.step(ctx); err != nil {
			return nil, err
		}
	}
	asked := time.Now()
	frame, err := s.stream.Next(ctx)
	if s.waited += time.Since(asked); s.flowing.IsZero() {
		s.flowing = time.Now()
	} else if err == nil {
		s.bytes += len(frame.Bytes)
	}
	return frame, err
}

func (s *splitter) rate() float64 { return float64(s.bytes) / float64(time.Since(s.flowing)+1) }

func (s *splitter) beginSurvey(ctx context.Context) error {
	// If the stream waits for the client, and not the reverse, further streams would only wait too.
	if elapsed := time.Since(s.began); elapsed >= s.job.SplitAfter && s.waited > elapsed/2 {
		rest := s.stream.Rest()
		s.surveying.Go(func() { s.surveyed <- s.survey(ctx, rest) })
		s.step = s.beginTrial
	}
	return nil
}

// survey returns borders if most is still to come.
func (s *splitter) survey(ctx context.Context, rest fetch.Query) []series.Key {
	r := s.job
	survey, err := r.Client.SurveyBy(ctx, rest, r.Parallel, result.ByWork)
	r.reporting.Lock()
	defer r.reporting.Unlock()
	if err != nil && ctx.Err() == nil {
		r.Notify(fmt.Sprintf("going on as one range, since the survey for --parallel has failed: %v", err))
	}
	if err != nil || survey.Series <= r.progress.Series {
		return nil
	}
	return survey.Borders
}

func (s *splitter) beginTrial(context.Context) error {
	select {
	case s.borders = <-s.surveyed:
	default:
		return nil
	}
	if s.step = nil; s.passed() == len(s.borders) {
		return nil
	}
	s.step, s.rateAlone = s.judgeTrial, s.rate()
	s.flowing, s.bytes = time.Time{}, 0
	return s.handOver(len(s.borders)-1, len(s.borders))
}

func (s *splitter) judgeTrial(context.Context) error {
	r, tried := s.job, len(s.borders)
	var isOver bool
	select {
	case r.saving <- struct{}{}:
		isOver = r.checkpoint.Lanes[tried].Done
		<-r.saving
	default: // a checkpoint is on its way to the disk
	}
	if s.bytes == 0 || !isOver && time.Since(s.flowing) < r.SplitAfter {
		return nil
	}
	hasRoom := s.rate() >= keptShare*s.rateAlone
	if hasRoom || isOver {
		s.step = nil
	}
	if !hasRoom || s.passed() >= tried-1 {
		return nil
	}
	return s.handOver(s.passed(), tried-1)
}

// passed counts the borders that the lane has reached.
func (s *splitter) passed() int {
	at := s.stream.Rest().After.Key
	return sort.Search(len(s.borders), func(i int) bool { return bytes.Compare(s.borders[i], at) > 0 })
}

// handOver ends the lane at one border, and starts a lane after each from there up to, but without, another.
// Lanes lie in the order of their keys, so those that may yet start are recorded as empty.
func (s *splitter) handOver(from, to int) error {
	r, c := s.job, &s.job.checkpoint
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	c.Lanes = append(c.Lanes, make([]laneState, len(s.borders)+1-len(c.Lanes))...)
	borders := slices.Concat(slices.Repeat(s.borders[from:from+1], from), s.borders[from:])
	for i := 1; i <= to; i++ {
		c.Lanes[i] = newLaneState(keyRange(r.Query, borders, i))
		c.Lanes[i].Done = i <= from
	}
	c.Lanes[0].Through = keyRange(r.Query, borders, 0).Through
	s.stream.EndWith(c.Lanes[0].Through)
	c.noteOrigin(s.stream.Origin()) // so that only this cluster may answer the new lanes
	if err := r.destination.save(c); err != nil {
		return err
	}
	for i := from + 1; i <= to; i++ {
		s.start(i, c.Lanes[i])
	}
	return nil
}
