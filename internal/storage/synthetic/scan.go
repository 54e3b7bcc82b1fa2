package synthetic

import (
	"io"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// stepsPerProgress is how long a scan searches before it reports progress: about a millisecond.
const stepsPerProgress = 8192

// A seriesScan yields the Piece, Digest or Name records of the selected series.
type seriesScan struct {
	g    *Generator
	req  stream.Scan
	walk walk
	// resumed is the number of the series that the request's cursor lies in, which
	// goes on at resumeAt.
	resumed, resumeAt int64

	series Series
	key    series.Key
	from   int64 // where series goes on; past end when it is finished
	record stream.Record
}

func newSeriesScan(g *Generator, req stream.Scan, patterns []pattern) *seriesScan {
	s := &seriesScan{g: g, req: req, resumed: none, from: req.End + 1}
	first, end := int64(0), g.fleet.size
	var found bool
	if len(patterns) > 0 && len(req.Through) > 0 {
		end, found = g.fleet.search(req.Through)
		if found {
			end++
		}
	}
	if len(patterns) > 0 && !req.After.IsZero() {
		first, found = g.fleet.search(req.After.Key)
		switch {
		case found && req.After.Time == series.EndOfSeries:
			first++
		case found && req.Content != stream.Keys:
			s.resumed, s.resumeAt = first, max(req.Start, req.After.Time+1)
		}
	}
	s.walk = newWalk(g.placementFor(req.Request), patterns, first, end)
	return s
}

func (s *seriesScan) Next() (stream.Record, error) {
	for steps := 0; ; steps += s.walk.weight {
		for s.from <= s.req.End {
			if s.compute() {
				return s.record, nil
			}
		}
		if s.walk.done() {
			return nil, io.EOF
		}
		if steps >= stepsPerProgress {
			s.key = s.g.fleet.AppendKey(s.key[:0], s.g.fleet.Series(s.walk.number-1))
			s.record = stream.AppendProgress(s.record[:0], s.key)
			return s.record, nil
		}
		if next, ok := s.walk.step(); ok {
			s.series, s.key, s.from = next, s.g.fleet.AppendKey(s.key[:0], next), s.req.Start
			switch {
			case !s.req.Wants(s.key):
				s.from = s.req.End + 1
			case next.number == s.resumed:
				s.from = s.resumeAt
			}
		}
	}
}

// compute moves past the current series' next record, and reports whether there was one.
func (s *seriesScan) compute() bool {
	if s.req.Content == stream.Keys {
		s.from, s.record = s.req.End+1, stream.AppendName(s.record[:0], s.key)
		return s.g.hasSample(s.series, s.req.Start, s.req.End)
	}
	space := s.g.scratch.Get().(*scratch)
	defer s.g.scratch.Put(space)
	samples := s.g.fill(&space.day, s.series, s.from, s.req.End)
	s.from = chunk.WindowStart(s.from) + chunk.Window
	if samples.Len() == 0 {
		return false
	}
	if s.req.Content == stream.Samples {
		space.encoded = space.encoder.AppendScaled(space.encoded[:0], &samples)
	}
	// This overwrites the integers, so it comes last.
	summary := samples.Summarize()
	if s.req.Content == stream.Samples {
		s.record = stream.AppendPiece(s.record[:0], s.key, summary, space.encoded)
	} else {
		s.record = stream.AppendDigest(s.record[:0], s.key, summary)
	}
	return true
}

func (s *seriesScan) Close() {}
