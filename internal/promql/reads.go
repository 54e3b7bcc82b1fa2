package promql

import (
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Selectors lists what the query reads.
func (p *Plan) Selectors() []selector.Selector { return p.scope.Narrow(p.selectors) }

// SelectorsSize returns the size of Selectors, without the memory that those take.
func (p *Plan) SelectorsSize() selector.Size {
	return p.scope.NarrowedSize(selector.SizeOf(p.selectors))
}

// Reads returns a request for the samples behind each of the plan's selectors, when it answers req. It comes before Open.
func (p *Plan) Reads(req stream.Query) (reads []stream.Request) {
	selections := p.origins
	if req.PromQL == "" {
		selections = []*origin{{selectors: p.result.selectors, stage: p.result.stage}}
	}
	for _, o := range selections {
		if w := o.stage.Operations[0].Window; w.Grid.Steps > 0 {
			read := templateOf(req.Request)
			read.Selectors = p.scope.Narrow(o.selectors)
			read.Start, read.End = p.timesOf(w)
			reads = append(reads, read)
		}
	}
	return reads
}

// templateOf returns the fields of a client's request that all of its plan's reads share.
func templateOf(req stream.Request) stream.Request {
	return stream.Request{Shards: req.Shards, AllowPartial: req.AllowPartial, AllowUnconfirmed: req.AllowUnconfirmed, ShardWait: req.ShardWait}
}

// timesOf returns the range of the samples that are read for a selector's window.
func (p *Plan) timesOf(w *window) (first, last int64) {
	first, last = w.needs()
	if p.checksLookback && w.selectsNewest() {
		first = w.watchedAfter() + 1
	}
	// A day's last step lies a step before its end. To stop there would make both replicas cut every series' piece.
	if w.selectsNewest() && last < p.latest && p.latest < last+w.Range {
		last = p.latest
	}
	return first, last
}

// readStored asks the tree for req, cut to the times and the scope that the plan may read.
func (ev *evaluation) readStored(req stream.Request, emit func(stream.Record) error) error {
	req.Start, req.End = max(req.Start, series.MinTime), min(req.End, ev.plan.latest)
	if req.Start > req.End {
		return nil
	}
	req.Selectors = ev.plan.scope.Narrow(req.Selectors)
	return ev.read(ev.tree, req)(emit)
}
