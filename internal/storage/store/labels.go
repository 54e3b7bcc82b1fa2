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

// A labelScan lists label names or values. Series do not come in that order, so
// each pass over them keeps the least fields that fit in memory, and the next
// pass starts after those. A pass skips the series that would add nothing to its list. So
// it reads about one series for each field, to see that this has a sample in the range.
type labelScan struct {
	store   *Store
	req     stream.Request // its After moves up with each record
	filter  selector.Filter
	listing table.Listing

	pass   *scan // nil between passes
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
	if err := l.startPass(); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *labelScan) startPass() error {
	l.least.reset()
	l.listing.From, l.listing.Before = l.req.After.Key, nil // After does not move during a pass
	pass := newScan(l.store, stream.Request{Start: l.req.Start, End: l.req.End, Content: stream.Keys}, l.filter)
	pass.listing = &l.listing
	if err := pass.start(); err != nil {
		return err
	}
	l.pass, l.next = pass, 0
	return nil
}

// Next implements stream.Source.
func (l *labelScan) Next() (stream.Record, error) {
	if l.pass == nil && l.next == len(l.least.fields) && l.least.overflowed() {
		if err := l.startPass(); err != nil {
			return nil, err
		}
	}
	if l.pass != nil {
		if done, err := l.collect(); err != nil {
			return nil, err
		} else if !done {
			l.record = stream.AppendProgress(l.record[:0], l.listed())
			return l.record, nil
		}
	}
	if l.next == len(l.least.fields) {
		return nil, io.EOF
	}
	l.record = stream.AppendName(l.record[:0], l.least.at(l.next))
	l.req.After.Set(l.record.Position())
	l.next++
	return l.record, nil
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
			l.least.compact()
			return true, nil
		}
		if err != nil || r.Kind() == stream.Progress {
			return false, err
		}
		l.listing.Fields(r.Key(), func(field series.Key) bool {
			if l.lacks(field) {
				l.least.add(field)
				l.listing.Before = l.least.cutoff
			}
			return true
		})
	}
	return false, nil
}

func (l *labelScan) lacks(field series.Key) bool {
	return !l.req.After.Covers(series.Cursor{Key: field, Time: series.EndOfSeries}) &&
		(len(l.req.Through) == 0 || bytes.Compare(field, l.req.Through) <= 0) && l.least.lacks(field)
}

// Close implements stream.Source.
func (l *labelScan) Close() {
	if l.pass != nil {
		l.pass.Close()
		l.pass = nil
	}
}
