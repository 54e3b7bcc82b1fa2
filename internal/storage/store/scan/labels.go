package scan

import (
	"bytes"
	"io"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A pass lists passBytes of fields. But a scan that goes on at a cursor has likely been parked, and will be again after
// a frame, which wastes the rest of its pass. So its passes begin at resumedPassBytes, and double.
const (
	passBytes        = 256 << 10
	resumedPassBytes = 16 << 10
)

// A labelScan lists label names or values. Series do not come in that order, so each
// pass over them keeps the least fields that fit in memory, and the next pass starts after those.
type labelScan struct {
	scanner *Scanner
	req     stream.Scan
	filter  selector.Filter

	pass   *labelPass
	unsent []field    // of the pass, once it has ended
	listed series.Key // a field up to which nothing more will come, if any
	vain   int64      // counts the fields without samples, since the last pass that went by series
	record stream.Record
}

func newLabelScan(s *Scanner, req stream.Scan, filter selector.Filter) (_ stream.Source, err error) {
	l, limit := &labelScan{scanner: s, req: req, filter: filter}, passBytes
	if !req.After.IsZero() {
		limit = resumedPassBytes
	}
	if l.pass, err = l.startPass(req.After.Key, limit); err != nil {
		return nil, err
	}
	return l, nil
}

// Next implements stream.Source.
func (l *labelScan) Next() (stream.Record, error) {
	p := l.pass
	if p.result == nil {
		if err := p.advance(); err != nil {
			return nil, err
		} else if p.result == nil {
			return l.progress(), nil
		}
		l.unsent = p.result.fields
	}
	for len(l.unsent) > 0 {
		f := l.unsent[0]
		if l.unsent, l.listed = l.unsent[1:], p.result.key(f); f.Shows(p.span) {
			l.record = stream.AppendName(l.record[:0], l.listed)
			return l.record, nil
		}
		l.vain++
	}
	if len(p.result.cutoff) == 0 {
		return nil, io.EOF
	}
	next, err := l.startPass(p.result.cutoff, min(2*p.least.limit, passBytes))
	if err != nil {
		return nil, err
	}
	l.pass = next
	return l.progress(), nil
}

func (l *labelScan) progress() stream.Record {
	l.record = stream.AppendProgress(l.record[:0], l.listed)
	l.listed = bytes.Clone(l.listed) // which lets go of its pass
	return l.record
}

// Close implements stream.Source.
func (l *labelScan) Close() { l.pass.source.Close() }
