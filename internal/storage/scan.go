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
	// backgroundWait is how long a long stream queues as Background, before it joins the
	// queue of new streams. A refill can hold up the Background queue for seconds.
	backgroundWait = 500 * time.Millisecond
)

// A scan is one stream's source. A small node has memory for only a few open scans,
// so the pump parks each at the end of its time slice while others wait.
type scan struct {
	ctx    context.Context
	server *Server
	out    feed.Outlet
	pump   *feed.Pump
	filter selector.Filter // picks nothing once ctx has ended
	costly bool            // the filter may take long over each series
	held   time.Duration   // how long it has had memory, in all

	req     stream.Scan
	memory  *flow.Reservation
	lent    *flow.Reservation // beyond memory, to a scan of many days
	opened  time.Time
	source  stream.Source // nil until the first Next
	written stream.Source // the part of source that is not generated

	total            int // the samples of the times that it has been open before
	samples, skipped int
	fruitless        int // Progress records in a row
	progress         stream.Record
	begun            bool // it has yielded a record
}

// open is the scan's feed.Opener. A stream that has used up a time slice is not a small query.
func (s *scan) open(rest stream.Request) (_ stream.Source, err error) {
	s.memory, err = s.server.awaitScan(s.ctx, s.held >= feed.MinSlice)
	s.req.Request, s.opened = rest, time.Now()
	return s, err
}

// borrow is the stream.Scan's Borrow. It leaves half of what is free to others. If a claim waits, the scan is parked, which gives all back.
func (s *scan) borrow(bytes int64) int64 {
	ledger := s.server.cfg.Ledger
	s.lent.Release()
	s.lent, _ = ledger.Reserve(flow.Elastic, min(bytes, ledger.Free(flow.Elastic)/2)) // it can do without
	return s.lent.Bytes()
}

// awaitScan reserves the memory of one scan. A long one queues as Background, where it does not hold up new streams.
func (s *Server) awaitScan(ctx context.Context, isLong bool) (*flow.Reservation, error) {
	if isLong {
		if memory, err := s.await(ctx, flow.Background, backgroundWait); err == nil {
			return memory, nil
		}
	}
	return s.await(ctx, flow.Small, scanWait)
}

func (s *Server) await(ctx context.Context, pool flow.Pool, limit time.Duration) (*flow.Reservation, error) {
	ledger, bytes := s.cfg.Ledger, s.cfg.ScanBytes+synthetic.ScanBytes
	if s.cfg.MoreScanBytes != nil {
		bytes += s.cfg.MoreScanBytes()
	}
	if memory, err := ledger.Try(ctx, pool, bytes); err == nil { // which needs no timer
		return memory, nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	return ledger.Await(ctx, pool, bytes)
}

// Next implements stream.Source. It thins a listing, if the request asks for that.
func (s *scan) Next() (stream.Record, error) {
	if cfg := &s.server.cfg; s.source == nil { // here and not in open, so that the pump can time the start
		source, err := cfg.Scan(s.ctx, s.req, s.filter)
		if err != nil {
			return nil, err
		}
		s.source, s.written = source, source
		s.server.noteOverride(s.out, s.req.Start)
		if cfg.Generator != nil {
			s.source = merge.New(source, cfg.Generator.Scan(s.req, s.filter))
		}
	}
	for {
		record, err := s.source.Next()
		if s.ctx.Err() != nil {
			return nil, context.Cause(s.ctx) // the source may have passed over series
		}
		if err != nil {
			return nil, err
		}
		if waitsForArchive(s.req.Archive, record) {
			return record, s.awaitArchive()
		}
		if s.req.Archive.HasFetched() {
			s.pump.Starved(time.Microsecond, time.Now()) // by which the leaf knows that the archive sets the pace
		}
		if s.costly {
			s.reportCostly(record)
		}
		if record.Kind() == stream.Edit && s.begun {
			continue // the scan was parked and opened again, and the leaf has had its Edit record
		}
		s.begun = true
		s.samples += record.Summary().Count
		if record.Kind() != stream.Name || s.req.Keeps(record.Key()) {
			return record, nil
		}
		s.skipped++
		if s.skipped%4096 == 0 {
			s.progress = stream.AppendProgress(s.progress[:0], record.Key())
			return s.progress, nil
		}
	}
}

// Fill implements stream.Filler. A costly filter must be followed record by record.
func (s *scan) Fill(dst []byte) stream.Batch {
	if s.costly || s.req.Archive.HasFetched() {
		return stream.Batch{Bytes: dst}
	}
	batch := stream.Fill(s.source, dst)
	if s.ctx.Err() != nil {
		return stream.Batch{Bytes: dst} // the source may have passed over series
	}
	s.samples += batch.Samples
	return batch
}

func (s *scan) awaitArchive() (err error) {
	s.lent.Release()
	s.memory.Release()
	s.out.WaitsFor(feed.WaitsForArchive)
	defer s.out.WaitsFor("")
	if err = awaitArchive(s.req.Archive, s.pump.Working); err == nil {
		s.memory, err = s.server.awaitScan(s.ctx, true)
	}
	return err
}

// noteOverride tells the leaf of an override after a request's start, since what that gave up may have been in the range.
func (s *Server) noteOverride(out feed.Outlet, start int64) {
	if cfg := &s.cfg; cfg.Overridden != nil {
		if last := cfg.Overridden(); last > max(0, start) {
			out.Overridden(stream.Overrides{Shards: []int{cfg.Shard}, Last: last})
		}
	}
}

// reportCostly keeps the leaf informed during a scan with a costly filter.
func (s *scan) reportCostly(record stream.Record) {
	s.pump.Starved(0, time.Now()) // a frame would take too long to fill
	if record.Kind() != stream.Progress {
		s.fruitless = 0
		return
	}
	// Results that are this far apart have no steady rate, so the leaf must not try spares against it.
	const longSearch = 16
	if s.fruitless++; s.fruitless >= longSearch {
		_ = s.pump.Working() // it fails only when s.ctx has ended
	}
}

// Close implements stream.Source. The scan can be opened again.
func (s *scan) Close() {
	if s.source != nil {
		s.source.Close()
	}
	s.memory.Release()
	s.lent.Release()
	s.server.samples.Add(int64(s.samples))
	s.held += time.Since(s.opened)
	s.total += s.samples
	s.source, s.written, s.samples = nil, nil, 0
}
