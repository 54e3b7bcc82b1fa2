package export

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// splitsLater reports whether the job begins as one lane, although it may have several.
// A PromQL query does not wait, since it may need its ranges to fit the servers' memory.
func (r *run) splitsLater() bool {
	return r.Parallel > 1 && r.SplitAfter > 0 && r.Query.PromQL == "" && (r.format.folder || !r.toBucket())
}

// A splitter watches a job's only lane, and gives most of its rest to further lanes if that looks worth it.
// A survey, and a tree for each range, cost more than a small export takes in all.
// journal/ranges-only-where-they-pay.md has the figures.
//
// The lane goes on while the survey runs, and keeps its output. The methods belong to the goroutine that reads its stream.
type splitter struct {
	job   *run
	start func(index int, state laneState)

	began     time.Time
	waited    time.Duration      // for frames
	surveyed  chan result.Survey // nil until the survey has begun
	surveying sync.WaitGroup
}

// next is stream.Next, but may first begin the survey, or act on it.
func (s *splitter) next(ctx context.Context, stream *fetch.Stream) (*flow.Buffer, error) {
	// If the stream waits for the client, and not the reverse, further streams would only wait too.
	if elapsed := time.Since(s.began); s.surveyed == nil && elapsed >= s.job.SplitAfter && s.waited > elapsed/2 {
		s.surveyed = make(chan result.Survey, 1)
		rest := stream.Rest()
		s.surveying.Go(func() { s.survey(ctx, rest) })
	}
	select {
	case survey := <-s.surveyed:
		if err := s.split(stream, survey.Borders); err != nil {
			return nil, err
		}
	default:
	}
	asked := time.Now()
	defer func() { s.waited += time.Since(asked) }()
	return stream.Next(ctx)
}

func (s *splitter) survey(ctx context.Context, rest fetch.Query) {
	r := s.job
	survey, err := r.Client.SurveyBy(ctx, rest, r.Parallel, result.ByWork)
	r.reporting.Lock()
	defer r.reporting.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		r.Notify(fmt.Sprintf("going on as one range, since the survey for --parallel has failed: %v", err))
	case survey.Series > r.progress.Series: // most is still to come
		s.surveyed <- survey
	}
}

// split ends the lane at the first border that it has not reached, and starts a lane after each.
func (s *splitter) split(stream *fetch.Stream, borders []series.Key) error {
	r, rest := s.job, stream.Rest()
	borders = slices.DeleteFunc(borders, func(border series.Key) bool { return bytes.Compare(border, rest.After.Key) <= 0 })
	if len(borders) == 0 {
		return nil
	}
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	c := &r.checkpoint
	c.Lanes[0].Through = keyRange(rest, borders, 0).Through
	stream.EndWith(c.Lanes[0].Through)
	for i := 1; i <= len(borders); i++ {
		c.Lanes = append(c.Lanes, newLaneState(keyRange(rest, borders, i)))
	}
	c.noteOrigin(stream.Origin()) // so that only this cluster may answer the new lanes
	if err := r.destination.save(c); err != nil {
		return err
	}
	for i := 1; i < len(c.Lanes); i++ {
		s.start(i, c.Lanes[i])
	}
	return nil
}
