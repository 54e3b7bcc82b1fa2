package placer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// lookTimeout is how long a Look waits for nodes that are silent.
const lookTimeout = 1500 * time.Millisecond

// A View is the map as its placers have it. It is for operators: no replica may act on one.
type View struct {
	clustermap.Map
	// Revision rises with every round, and so with every change. It is 0 if no node that has answered has a map.
	Revision uint64
	// While the map moves, it needs the Former placers too.
	Placers, Former []string
	// Lack says what the map waits for, if it has no quorum. The View may then be old.
	Lack *register.QuorumError
}

// Look asks the placers for the map. Unlike Do it writes nothing, and needs no quorum. It may return a ForkError.
func (p *Placer) Look(ctx context.Context) (View, error) {
	v, err := p.look(ctx, lookTimeout)
	if errors.As(err, new(*register.QuorumError)) && p.hasMovedFrom(v, p.canvassAll(ctx)) {
		v, err = p.look(ctx, lookTimeout)
	}
	if errors.Is(err, register.ErrForked) {
		return View{}, cmp.Or(p.canvassAll(ctx).fork(), err)
	}
	view := View{Revision: v.Ballot.Number, Placers: v.Members, Former: v.Former}
	view.Lack, _ = errors.AsType[*register.QuorumError](err)
	if len(v.Data) == 0 {
		return view, nil
	}
	if view.Lack == nil {
		p.Remember(v.Members)
	}
	view.Map, err = p.coder.decode(v.Data)
	return view, err
}

// hasMovedFrom reports whether some copies lead to a later map than v. The next look then finds that.
func (p *Placer) hasMovedFrom(v register.Value, found copies) bool {
	return p.follow(found).Ballot.Compare(v.Ballot) > 0
}

func (p *Placer) look(ctx context.Context, timeout time.Duration) (register.Value, error) {
	asking, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	onlooker := register.Proposer{Network: members{p}, Founders: p.proposer.Founders}
	// A canvass has its own timeout, since the placers may have used up theirs.
	onlooker.FindRivals = func(_ context.Context, v register.Value) (_, _ []string) { return p.findRivals(ctx, v) }
	return onlooker.Look(asking, p.order())
}

var quorumGauge = prometheus.NewDesc("sluice_map_quorum", "Whether this placer reaches a quorum, and knows of no other map.", nil, nil)

// Describe implements prometheus.Collector.
func (*Placer) Describe(ch chan<- *prometheus.Desc) { ch <- quorumGauge }

// Collect implements prometheus.Collector. Only a node that keeps the map has a sample.
func (p *Placer) Collect(ch chan<- prometheus.Metric) {
	t := &p.tender
	t.mu.Lock()
	defer t.mu.Unlock()
	var value float64
	if !t.lacksQuorum && len(t.rivals) == 0 {
		value = 1
	}
	if t.keepsMap {
		ch <- prometheus.MustNewConstMetric(quorumGauge, prometheus.GaugeValue, value)
	}
}
