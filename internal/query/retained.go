package query

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A retention keeps all reads of a plan to one cutoff, although each shard has its own, and moves it every midnight.
// Otherwise some series of a result would count a day that others do not.
type retention struct {
	// cutoff is the time before which nothing is read. It only rises as far as readFrom, where reads have already begun.
	cutoff, readFrom int64
	// mustCover is the latest that the cutoff may be.
	mustCover int64
	// isGiven says that the client has chosen the cutoff, and has had it checked.
	isGiven bool
	// isUnknown says that the result is part of a larger one, and that the client has not given that one's cutoff.
	isUnknown bool
	// isOvertaken says that a shard's cutoff has passed this one. From then on, reads ask for Grace.
	isOvertaken bool
	// probes are to be sent before the first read, if that may not meet the cutoffs that the others will.
	probes []stream.Query
}

func newRetention(t *topology.Topology, req stream.Query, who Client) *retention {
	r := &retention{cutoff: series.MinTime, readFrom: series.MaxTime, mustCover: series.MaxTime}
	r.isUnknown = who.Continues && req.Cutoff == nil
	switch {
	case req.Cutoff != nil:
		r.cutoff, r.readFrom, r.isGiven = *req.Cutoff, series.MinTime, true
	case req.LastStepOnly:
		r.mustCover = req.End
	case !req.SkipExpired:
		r.mustCover = req.Start
	}
	if who.Plan != nil && t.ShardBy != "" && !r.isGiven {
		reads := who.Plan.Reads(req)
		lacksShards := func(read stream.Request) bool { return len(ShardsOf(t, read)) < len(req.Shards) }
		if slices.ContainsFunc(reads, lacksShards) {
			r.probes = CutoffProbes(t, reads)
		}
	}
	if who.Plan != nil && r.isUnknown { // the series before may have met a cutoff that is gone, since retention was raised
		isUncut := func(read stream.Request) bool { return read.Start >= chunk.WindowStart(r.mustCover) }
		for _, probe := range CutoffProbes(t, slices.DeleteFunc(who.Plan.Reads(req), isUncut)) {
			probe.NeverExpired = true
			r.probes = append(r.probes, probe)
		}
	}
	return r
}

// probe raises the cutoff to the latest that the probes meet, so that it does not depend on the order of the reads.
func (r *retention) probe(first func(stream.Query) (series.Key, error)) error {
	for len(r.probes) > 0 {
		probe := r.probes[0]
		probe.Start = max(probe.Start, r.cutoff)
		_, err := first(probe)
		if err == nil {
			r.probes = r.probes[1:]
		} else if cutoff, isRefused := probe.PastCutoff(err); !isRefused {
			return err
		} else if fault.ReasonOf(err) == fault.FormerCutoff {
			return errCutoffNeeded
		} else if err := r.follow(cutoff, err, false); err != nil {
			return err
		}
	}
	return nil
}

var errCutoffNeeded = fault.New(fault.BadRequest, "the steps look back into time that is or was expired, so a request with after needs "+
	"the cutoff that the series before it were computed from; ask %s before the first request, "+
	"and add its time to each as cutoff", result.CutoffPath)

// follow returns nil if a read that a shard has refused for its cutoff should be tried again.
func (r *retention) follow(cutoff int64, refusal error, hadGrace bool) error {
	switch {
	case r.isUnknown && cutoff <= r.mustCover:
		return errCutoffNeeded
	case cutoff <= min(r.readFrom, r.mustCover):
		r.cutoff = cutoff
		return nil
	case cutoff <= r.readFrom, cutoff-calendar.Day > r.mustCover, hadGrace, r.isUnknown:
		return refusal
	case cutoff-calendar.Day <= r.readFrom:
		r.cutoff = max(r.cutoff, cutoff-calendar.Day)
	}
	r.isOvertaken = true
	return nil
}

// errOvertaken ends a read that the cutoff has passed midway. It cannot go on from its last record,
// since other shards may have more of that group. But the plan's result can.
var errOvertaken = errors.New("the retention cutoff has moved")

// A retainedResult is a plan's result, which is opened again after errOvertaken.
type retainedResult struct {
	stream.Source
	rest stream.Request
	open func(stream.Request) stream.Source
}

func openRetained(req stream.Request, open func(stream.Request) stream.Source) stream.Source {
	s := &retainedResult{Source: open(req), rest: req, open: open}
	s.rest.After = req.After.Clone()
	return s
}

func (s *retainedResult) Next() (stream.Record, error) {
	record, err := s.Source.Next()
	switch {
	case errors.Is(err, errOvertaken):
		s.Close()
		rest := s.rest
		rest.After = rest.After.Clone()
		s.Source = s.open(rest)
		return s.Next()
	case err != nil:
	case record.Kind() == stream.Gap:
		s.rest.DropShard(record.Shard())
	case record.Kind() == stream.Piece:
		s.rest.After.Set(record.Position())
	}
	return record, err
}

// A retainedRead is one of a plan's reads, less the time before the plan's cutoff.
type retainedRead struct {
	run    *streamRun
	req    stream.Request
	sent   stream.Request // what source answers
	source stream.Source
	begun  bool
	// absent are the shards that a partial result has waited for in vain before this read, and whose Gap is yet to come.
	absent []int
}

// readRetained is merge for one of a plan's selectors, which may need fewer shards than they all do.
func (r *streamRun) readRetained(req stream.Request) stream.Source {
	req.Shards = ShardsOf(r.req.topology, req)
	return &retainedRead{run: r, req: req}
}

func (s *retainedRead) Next() (stream.Record, error) {
	for kept := s.run.req.retention; ; s.Close() {
		if s.source == nil {
			if err := s.open(); err != nil {
				return nil, err
			}
		}
		if len(s.absent) > 0 {
			gap := stream.AppendGap(nil, s.absent[0], s.req.After)
			s.absent = s.absent[1:]
			return gap, nil
		}
		record, err := s.source.Next()
		if err == nil && record.Kind() == stream.Gap && !s.begun { // another shard may yet name its cutoff
			s.req.DropShard(record.Shard())
		} else if errors.Is(err, io.EOF) && len(s.req.Shards) > 0 || err == nil && record.Kind() != stream.Progress {
			s.begun, kept.readFrom = true, min(kept.readFrom, s.sent.Start)
		}
		cutoff, isRefused := s.sent.PastCutoff(err)
		if !isRefused {
			return record, err
		}
		if err := kept.follow(cutoff, err, s.sent.Grace); err != nil {
			return nil, err
		}
		if s.begun {
			return nil, errOvertaken
		}
	}
}

func (s *retainedRead) open() error {
	r, kept := s.run, s.run.req.retention
	if err := kept.probe(s.firstSeries); err != nil {
		return err
	}
	// A read that lies wholly before a given cutoff would ask no shard, and so not name those that the client's check lacked.
	// Sluice's own clients name them themselves, but a plain HTTP client may not.
	if !kept.isGiven || s.req.AllowPartial && s.req.End < kept.cutoff {
		selected := s.req
		selected.After, selected.Through = series.Cursor{}, nil // those are the result's series, and not the stored ones
		if err := CheckCutoff(r.req.topology, selected, kept.cutoff, s.firstSeries); err != nil {
			return err
		}
	}
	s.sent = s.req
	s.sent.Start, s.sent.Grace = max(s.req.Start, kept.cutoff), kept.isOvertaken
	if s.sent.Start > s.sent.End {
		if len(s.absent) == 0 {
			return io.EOF
		}
		s.sent.Shards = []int{}
	}
	s.source = r.merge(s.sent)
	return nil
}

func (s *retainedRead) Close() {
	if s.source != nil {
		s.source.Close()
		s.source = nil
	}
}

// firstSeries returns the first series that answers req, or nil. A shard that does not answer is left out of the read,
// which so neither waits for it again, nor takes its series unchecked.
func (s *retainedRead) firstSeries(req stream.Query) (series.Key, error) {
	r := s.run
	req.Shards = slices.DeleteFunc(slices.Clone(req.Shards), func(shard int) bool { return slices.Contains(s.absent, shard) })
	source := r.merge(req.Request)
	defer source.Close()
	for {
		record, err := source.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil, nil
		case err != nil:
			return nil, err
		case record.Kind() == stream.Name:
			return bytes.Clone(record.Key()), nil
		case record.Kind() == stream.Gap:
			s.absent = append(s.absent, record.Shard())
			s.req.DropShard(record.Shard())
		}
		if err := r.pump.Working(); err != nil {
			return nil, err
		}
	}
}
