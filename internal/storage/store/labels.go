package store

import (
	"bytes"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/table"
)

// keysPerProgress is how many series a labelScan reads between two records.
const keysPerProgress = 1 << 14

// A pass lists passBytes of fields. But a scan that goes on at a cursor has likely been parked, and will be again after
// a frame, which wastes the rest of its pass. So its passes begin at resumedPassBytes, and double.
const (
	passBytes        = 256 << 10
	resumedPassBytes = 16 << 10
)

// A labelScan lists label names or values. Series do not come in that order, so each pass over them keeps
// the least fields that fit in memory, and the next pass starts after those. A pass learns of its fields from the
// postings, and then reads only series whose field has shown no sample in the range yet: about one for each.
type labelScan struct {
	store   *Store
	req     stream.Request // its After moves up with each field
	filter  selector.Filter
	listing table.Listing

	pass   stream.Source // nil between passes
	least  leastFields
	next   int // in least, between passes
	record stream.Record
}

func newLabelScan(s *Store, req stream.Request, filter selector.Filter) (stream.Source, error) {
	l := &labelScan{store: s, req: req, filter: filter}
	l.listing.Lacks = l.lacks
	if req.Content == stream.LabelValues {
		l.listing.Label = series.AppendField(nil, req.Label)
	}
	limit := passBytes
	if !req.After.IsZero() {
		limit = resumedPassBytes
	}
	if err := l.startPass(limit); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *labelScan) startPass(limit int) error {
	l.least.reset(limit)
	l.listing.From, l.listing.Before = l.req.After.Key, nil // After does not move during a pass
	pass := newScan(l.store, stream.Request{Start: l.req.Start, End: l.req.End, Content: stream.Keys, Archive: l.req.Archive}, l.filter)
	pass.listing = &l.listing
	pass.sharePages()
	if err := pass.start(); err != nil {
		return err
	}
	l.pass, l.next = pass.source(), 0
	return nil
}

// Next implements stream.Source.
func (l *labelScan) Next() (stream.Record, error) {
	if l.pass != nil {
		if done, err := l.collect(); err != nil {
			return nil, err
		} else if !done {
			return l.progress(), nil
		}
	}
	for l.next < len(l.least.fields) {
		f := l.least.fields[l.next]
		l.next++
		l.req.After.Set(series.Cursor{Key: l.least.key(f), Time: series.EndOfSeries})
		if f.hasSample {
			l.record = stream.AppendName(l.record[:0], l.least.key(f))
			return l.record, nil
		}
	}
	if len(l.least.cutoff) == 0 {
		return nil, io.EOF
	}
	if err := l.startPass(min(2*l.least.limit, passBytes)); err != nil {
		return nil, err
	}
	return l.progress(), nil
}

func (l *labelScan) progress() stream.Record {
	l.record = stream.AppendProgress(l.record[:0], l.listed())
	return l.record
}

// listed returns a field up to which nothing more will come. It may be empty.
func (l *labelScan) listed() series.Key {
	if l.req.After.Time != series.EndOfSeries {
		return nil
	}
	return l.req.After.Key
}

// collect goes on with the pass for a while, and reports whether it has ended.
func (l *labelScan) collect() (done bool, err error) {
	for range keysPerProgress {
		r, err := l.pass.Next()
		if errors.Is(err, io.EOF) {
			l.Close()
			l.least.sort()
			return true, nil
		}
		if err != nil || r.Kind() == stream.Progress {
			return false, err
		}
		l.listing.Fields(r.Key(), func(key series.Key) bool {
			if f := l.note(key); f != nil {
				f.hasSample = true
			}
			return true
		})
	}
	return false, nil
}

func (l *labelScan) lacks(key series.Key) bool {
	f := l.note(key)
	return f != nil && !f.hasSample
}

// note returns a field of the pass, or nil if it belongs to another.
func (l *labelScan) note(key series.Key) *field {
	if l.req.After.Covers(series.Cursor{Key: key, Time: series.EndOfSeries}) || len(l.req.Through) > 0 && bytes.Compare(key, l.req.Through) > 0 {
		return nil
	}
	f := l.least.note(key)
	l.listing.Before = l.least.cutoff
	return f
}

// Close implements stream.Source.
func (l *labelScan) Close() {
	if l.pass != nil {
		l.pass.Close()
		l.pass = nil
	}
}
