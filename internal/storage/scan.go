package storage

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/merge"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

const (
	// scanWait is how long a stream queues for a scan's memory.
	scanWait = 5 * time.Second
	// apartWait is how long a stream that has had a turn first queues with the long work.
	apartWait = 500 * time.Millisecond
	// While others queue, a scan keeps its memory for minTurn, or for turnPerStart
	// times as long as it took to get going, which it will have to spend again.
	minTurn      = 10 * time.Millisecond
	turnPerStart = 4
)

// A scan is one stream's source. A small node has memory for only a few, so they
// take turns: each can be closed at any record, and opened again after it.
type scan struct {
	ctx    context.Context
	server *Server
	pump   *feed.Pump
	filter selector.Filter // picks nothing once ctx has ended
	costly bool            // the filter may take long over each series
	req    stream.Request
	held   time.Duration // in all turns so far

	source  stream.Source // nil between turns
	memory  *flow.Reservation
	opened  time.Time
	turnEnd time.Time     // zero until the turn has moved the cursor
	last    stream.Record // if it moved the cursor

	samples, skipped int
	progress         stream.Record
}

// awaitTurn queues a stream that has had a turn apart, so as not to hold up new ones.
// Repair can keep that queue still for seconds, so the stream does not stay in it for long.
func (s *scan) awaitTurn() (*flow.Reservation, error) {
	if s.held >= minTurn {
		if memory, err := s.await(flow.Background, apartWait); err == nil {
			return memory, nil
		}
	}
	return s.await(flow.Work, scanWait)
}

func (s *scan) await(class flow.Class, limit time.Duration) (*flow.Reservation, error) {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	return s.server.cfg.Ledger.Await(ctx, class, s.server.cfg.ScanBytes+synthetic.ScanBytes)
}

// open starts a turn.
func (s *scan) open() error {
	cfg := &s.server.cfg
	memory, err := s.awaitTurn()
	if err != nil {
		return err
	}
	s.opened, s.turnEnd, s.last = time.Now(), time.Time{}, nil
	source, err := cfg.Scan(s.req, s.filter)
	if err != nil {
		memory.Release()
		return err
	}
	if cfg.Generator != nil {
		source = merge.New(source, cfg.Generator.Scan(s.req, s.filter))
	}
	s.source, s.memory = source, memory
	return nil
}

// turn is the scan's feed.Parking.Turn.
func (s *scan) turn() (end time.Time, crowded <-chan struct{}) {
	ledger := s.server.cfg.Ledger
	if crowded := ledger.Crowded(); !ledger.IsCrowded() {
		return time.Time{}, crowded
	}
	return s.turnEnd, nil
}

// Next implements stream.Source.
func (s *scan) Next() (stream.Record, error) {
	if s.last != nil && s.server.cfg.Ledger.IsCrowded() && !time.Now().Before(s.turnEnd) {
		s.req.After = s.last.Position().Clone()
		s.Close()
		s.pump.Stalled()
		if err := s.open(); err != nil {
			return nil, err
		}
	}
	record, err := s.read()
	if err != nil {
		return nil, err
	}
	s.last = record
	if record.Kind() == stream.Edit || record.Kind() == stream.Progress && !s.resumable(record) {
		s.last = nil
	} else if s.turnEnd.IsZero() {
		s.turnEnd = s.opened.Add(max(minTurn, turnPerStart*time.Since(s.opened)))
	}
	return record, nil
}

// resumable reports whether a scan that is opened after a Progress record keeps the work
// done so far. A list of labels does not: it is in the middle of a pass over the series.
func (s *scan) resumable(progress stream.Record) bool {
	listsLabels := s.req.Content == stream.LabelNames || s.req.Content == stream.LabelValues
	return !listsLabels && len(progress.Key()) > 0 && !s.req.After.Covers(progress.Position())
}

// read thins a listing, if the request asks for that.
func (s *scan) read() (stream.Record, error) {
	for {
		record, err := s.source.Next()
		if s.ctx.Err() != nil {
			return nil, context.Cause(s.ctx) // the source may have passed over series
		}
		if err != nil {
			return nil, err
		}
		if s.costly {
			s.pump.Starved(0, time.Now()) // a frame would take too long to fill
		}
		if s.samples += record.Summary().Count; record.Kind() != stream.Name || s.req.Keeps(record.Key()) {
			return record, nil
		}
		if s.skipped++; s.skipped%4096 == 0 {
			s.progress = stream.AppendProgress(s.progress[:0], record.Key())
			return s.progress, nil
		}
	}
}

// Close ends the turn, if one is under way.
func (s *scan) Close() {
	if s.source == nil {
		return
	}
	s.source.Close()
	s.memory.Release()
	s.server.samples.Add(int64(s.samples))
	s.source, s.last, s.samples, s.held = nil, nil, 0, s.held+time.Since(s.opened)
}
