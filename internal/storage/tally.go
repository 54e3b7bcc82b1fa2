package storage

import (
	"errors"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// recordsPerReport is a millisecond's work or less, for which a tally neither reports to its leaf nor yields.
const recordsPerReport = 256

// A rememberedTally spares a scan for as long as nothing has changed its days.
type rememberedTally struct {
	stream.Tally
	isUnchanged func() bool
}

// A tallyScan answers a request with a Tally by summing up a scan's digests. A sum has no cursor at which the
// pump could park it, so the tallyScan keeps its own, and itself takes turns with those that wait for memory.
type tallyScan struct {
	scan        *scan
	rest        stream.Request
	isOpen      bool
	isAnswered  bool
	isUnchanged func() bool
	question    []byte // nil if the tally is not to be remembered
}

// open is the feed.Opener.
func (t *tallyScan) open(req stream.Request) (stream.Source, error) {
	t.isAnswered = req.After.Covers(stream.TalliedAt(t.scan.server.cfg.Shard))
	t.rest, t.isUnchanged = req, t.scan.server.cfg.Watch(req.Start, req.End)
	t.rest.Content, t.rest.After, t.rest.Through = stream.Digests, req.Tally.After.Clone(), req.Tally.Through
	if t.rest.After.IsZero() && len(t.rest.Through) == 0 { // a stale night's many ranges would crowd out the quiet nights
		t.question = (&feed.OpenRequest{Request: stream.Request{Selectors: req.Selectors, Start: req.Start, End: req.End}}).Encode()
	}
	return t, nil
}

// Next implements stream.Source.
func (t *tallyScan) Next() (stream.Record, error) {
	if t.isAnswered {
		return nil, io.EOF
	}
	// The scan opens even for a tally that is remembered, since it waits for the log, and refuses expired time.
	record, err := t.nextOfScan()
	switch {
	case err == nil && record.Kind() == stream.Edit:
		return record, nil
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	}
	tallies := &t.scan.server.tallies
	known, isKnown := tallies.Get(t.question)
	if !isKnown || !known.isUnchanged() {
		known = rememberedTally{isUnchanged: t.isUnchanged}
		if known.Tally, err = t.sumUp(record, err); err != nil {
			return nil, err
		}
		if t.question != nil {
			tallies.Put(t.question, known)
		}
	}
	t.isAnswered = true
	return stream.AppendTallied(nil, t.scan.server.cfg.Shard, stream.ShardTally{Tally: known.Tally}), nil
}

// sumUp reads the scan to its end, given the outcome of its last call.
func (t *tallyScan) sumUp(record stream.Record, err error) (tally stream.Tally, _ error) {
	for n := 1; err == nil; n++ {
		if record.Kind() == stream.Digest {
			tally.Add(record.Key(), record.Summary())
		}
		if record.Kind() == stream.Progress || n%recordsPerReport == 0 {
			if err := t.scan.pump.Working(); err != nil {
				return tally, err
			}
			if t.scan.server.cfg.Ledger.IsCrowded() && time.Since(t.scan.opened) >= feed.MinSlice && len(record.Key()) > 0 {
				t.rest.After = record.Position().Clone()
				t.Close()
			}
		}
		record, err = t.nextOfScan()
	}
	if errors.Is(err, io.EOF) {
		return tally, nil
	}
	return tally, err
}

func (t *tallyScan) nextOfScan() (stream.Record, error) {
	if !t.isOpen {
		if _, err := t.scan.open(t.rest); err != nil {
			return nil, err
		}
		t.isOpen = true
	}
	return t.scan.Next()
}

// Close implements stream.Source.
func (t *tallyScan) Close() {
	if t.isOpen {
		t.scan.Close()
	}
	t.isOpen = false
}
