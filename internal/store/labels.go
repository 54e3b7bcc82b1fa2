package store

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"kestrelgrid.example/sluice/internal/selector"
	"kestrelgrid.example/sluice/internal/series"
	"kestrelgrid.example/sluice/internal/stream"
)

// keysPerProgress is how many series a labelScan reads between two records.
const keysPerProgress = 1 << 14

// A labelScan lists label names or values. Series do not come in that order, so
// each pass over them keeps the least fields that fit in memory, and the next
// pass starts after those.
type labelScan struct {
	store  *Store
	req    stream.Request // its After moves up with each record
	filter selector.Filter
	label  series.Key // req.Label as a field

	pass   stream.Source // nil between passes
	least  leastFields
	next   int // in least, between passes
	record stream.Record
}

func newLabelScan(s *Store, req stream.Request, filter selector.Filter) (stream.Source, error) {
	l := &labelScan{store: s, req: req, filter: filter, label: series.AppendField(nil, req.Label)}
	if err := l.startPass(); err != nil {
		return nil, err
	}
	return l, nil
}

func (l *labelScan) startPass() (err error) {
	l.least.reset()
	l.next = 0
	l.pass, err = l.store.Scan(stream.Request{Start: l.req.Start, End: l.req.End, Content: stream.Keys}, l.filter)
	return err
}

// Next implements stream.Source.
func (l *labelScan) Next() (stream.Record, error) {
	if l.pass == nil && l.next == len(l.least.fields) && l.least.overflowed() {
		if err := l.startPass(); err != nil {
			l.pass = failedSource{err}
		}
	}
	if l.pass != nil {
		if done, err := l.collect(); err != nil {
			return nil, err
		} else if !done {
			l.record = stream.AppendProgress(l.record[:0], l.req.After.Key)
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
		for key := r.Key(); len(key) > 0; {
			var name, value series.Key
			name, key = cutField(key)
			value, key = cutField(key)
			if l.req.Content == stream.LabelNames {
				l.offer(name)
			} else if bytes.Equal(name, l.label) {
				l.offer(value)
				break
			}
		}
	}
	return false, nil
}

func (l *labelScan) offer(field series.Key) {
	position := series.Cursor{Key: field, Time: series.EndOfSeries}
	if !l.req.After.Covers(position) && (len(l.req.Through) == 0 || bytes.Compare(field, l.req.Through) <= 0) {
		l.least.add(field)
	}
}

// Close implements stream.Source.
func (l *labelScan) Close() {
	if l.pass != nil {
		l.pass.Close()
		l.pass = nil
	}
}

type failedSource struct{ err error }

func (f failedSource) Next() (stream.Record, error) { return nil, f.err }
func (failedSource) Close()                         {}

// cutField splits off the first field, still encoded.
func cutField(key series.Key) (field, rest series.Key) {
	n := bytes.IndexByte(key, 0) + 1
	if n == 0 {
		return key, nil
	}
	return key[:n], key[n:]
}

// leastFields keeps the least of the distinct fields that it is given.
type leastFields struct {
	text, spare []byte
	fields      []span
	sorted      int        // this many of fields are in order, and distinct
	cutoff      series.Key // this field and all greater ones did not fit
}

type span struct{ start, end uint32 }

// keptFieldBytes is what a pass lists at most. Up to half as much again waits to be sorted in.
const keptFieldBytes = 256 << 10

func (f *leastFields) reset() {
	f.text, f.fields, f.sorted, f.cutoff = f.text[:0], f.fields[:0], 0, f.cutoff[:0]
}

func (f *leastFields) overflowed() bool    { return len(f.cutoff) > 0 }
func (f *leastFields) at(i int) series.Key { return f.of(f.fields[i]) }
func (f *leastFields) of(s span) []byte    { return f.text[s.start:s.end] }
func (f *leastFields) bytes() int          { return len(f.text) + 8*len(f.fields) }

func (f *leastFields) add(field series.Key) {
	if f.overflowed() && bytes.Compare(field, f.cutoff) >= 0 || len(f.fields) > 0 && bytes.Equal(f.at(len(f.fields)-1), field) {
		return
	}
	if _, known := slices.BinarySearchFunc(f.fields[:f.sorted], field, func(s span, field series.Key) int {
		return bytes.Compare(f.of(s), field)
	}); known {
		return
	}
	f.fields = append(f.fields, span{uint32(len(f.text)), uint32(len(f.text) + len(field))})
	f.text = append(f.text, field...)
	if f.bytes() > keptFieldBytes*3/2 || len(f.fields) > 2*f.sorted+64 {
		f.compact()
	}
}

func (f *leastFields) compact() {
	slices.SortFunc(f.fields, func(a, b span) int { return bytes.Compare(f.of(a), f.of(b)) })
	f.fields = slices.CompactFunc(f.fields, func(a, b span) bool { return bytes.Equal(f.of(a), f.of(b)) })
	text := f.spare[:0]
	for i, s := range f.fields {
		if len(text)+8*i > keptFieldBytes {
			f.fields, f.cutoff = f.fields[:i], append(f.cutoff[:0], f.of(s)...)
			break
		}
		f.fields[i] = span{uint32(len(text)), uint32(len(text)) + s.end - s.start}
		text = append(text, f.of(s)...)
	}
	f.text, f.spare, f.sorted = text, f.text, len(f.fields)
}
