// Package sitewatch measures, for one query server, how far each other site is and whether it answers.
//
// Twice a second, a server calls three storage nodes of each other site, on different machines. The shortest of the
// recent round trips is the site's distance. If none of the three answers, and no other replica there has been heard, the
// site is silent. The server then asks the third site whether that still hears it, which tells a cut link from a lost site:
//
//	north: "I hear west, 30 ms away. South is silent, but west reaches it."
//
// The results go to the server's hedge.Health. They decide only which node is asked first, so a wrong result may cost
// time or bytes, but never changes an answer. A server in a cluster without sites, or in none of them, sends nothing.
package sitewatch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

const (
	// Period is the time between two measurements, and on an idle cluster the longest that a site may take to answer.
	Period = 500 * time.Millisecond
	// targets is how many nodes of a site are called at once.
	targets = 3
	// A site's round trip is the shortest of its last samples, which leaves out handshakes and queues.
	samples = 20
	// hearsMethod takes the name of a site, and answers with one byte if the server hears that site.
	hearsMethod = "query.hears"
)

// A Watcher measures the other sites for one server.
type Watcher struct {
	Topology *topology.Holder
	Self     *topology.Node
	Network  *transport.Network
	Health   *hedge.Health
	// Turn differs among servers, so that they do not all call the same nodes.
	Turn int
}

// A meter holds what is known of one site.
type meter struct {
	hedge.Site
	replicas, servers []*topology.Node // that are called
	samples           []time.Duration
}

// Start answers the other servers from now on, and measures until stop is called.
func (w Watcher) Start() (stop context.CancelFunc) {
	w.Network.Handle(hearsMethod, func(_ context.Context, _ *topology.Node, name []byte) ([]byte, error) {
		if site, isFar := w.Health.Site(string(name)); isFar && !site.IsSilent && site.RoundTrip > 0 {
			return []byte{1}, nil
		}
		return nil, nil
	})
	ctx, stop := context.WithCancel(context.Background())
	go w.run(ctx)
	return stop
}

// run follows the topology, since a cluster may get its sites while the server runs.
func (w Watcher) run(ctx context.Context) {
	var meters map[string]*meter
	for ctx.Err() == nil {
		changed := w.Topology.Changed()
		meters = w.metersFor(w.Topology.Snapshot(), meters)
		w.report(meters)
		for len(meters) > 0 && ctx.Err() == nil && !flow.IsClosed(changed) {
			w.measure(ctx, meters)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// metersFor returns a meter for each other site in t, which is the one from before if there is one.
func (w Watcher) metersFor(t *topology.Topology, before map[string]*meter) map[string]*meter {
	meters := make(map[string]*meter)
	for _, name := range t.Sites {
		if own := t.SiteOf(w.Self); own == "" || own == name {
			continue
		}
		var replicas []*topology.Node
		for shard := range t.Shards {
			all := t.Replicas(shard)
			replicas = append(replicas, topology.InSite(name, all[:])...)
		}
		m, tree := cmp.Or(before[name], new(meter)), t.TreeIn(name)
		m.replicas, m.servers = w.pick(replicas), append(w.pick(tree.Tier(1)), w.pick(tree.Tier(t.Height()))[0])
		meters[name] = m
	}
	return meters
}

// pick returns a few of some nodes, on different machines if it can.
func (w Watcher) pick(nodes []*topology.Node) []*topology.Node {
	first := max(w.Turn, 0) % max(len(nodes), 1)
	nodes = slices.Concat(nodes[first:], nodes[:first])
	topology.SortAcrossHosts(nodes)
	return slices.Clone(nodes[:min(len(nodes), targets)])
}

// measure takes one Period, or longer for a site that does not answer while answers come late.
func (w Watcher) measure(ctx context.Context, meters map[string]*meter) {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, Period+w.Health.Allowance(began))
	defer cancel()
	var calls sync.WaitGroup
	for name, m := range meters {
		calls.Go(func() {
			// The third site is asked halfway through, so that its answer is there by the time this one counts as silent.
			via := make(chan string, 1)
			timer := time.AfterFunc(Period/2, func() { via <- w.findVia(ctx, name, meters) })
			if w.ping(ctx, name, m); timer.Stop() {
				return
			}
			if answer := <-via; m.IsSilent {
				m.Via = answer
			}
		})
	}
	calls.Wait()
	w.report(meters)
	timing.Sleep(ctx, Period-time.Since(began))
}

func (w Watcher) ping(ctx context.Context, name string, m *meter) {
	began := time.Now()
	roundTrip, answered := firstAnswer(ctx, m.replicas, w.Network.RoundTrip)
	if m.IsSilent, m.Via = !answered && !w.Health.HasHeard(name, began), ""; answered {
		m.samples = append(m.samples[max(0, len(m.samples)+1-samples):], roundTrip)
		m.RoundTrip = slices.Min(m.samples)
	}
}

// findVia returns the third site if that hears the silent one, and otherwise "".
func (w Watcher) findVia(ctx context.Context, silent string, meters map[string]*meter) string {
	ask := func(ctx context.Context, server *topology.Node) ([]byte, error) {
		return w.Network.Call(ctx, server, hearsMethod, []byte(silent))
	}
	for name, m := range meters {
		if name == silent {
			continue
		}
		if hears, _ := firstAnswer(ctx, m.servers, ask); len(hears) > 0 {
			return name
		}
	}
	return ""
}

func (w Watcher) report(meters map[string]*meter) {
	sites := make(map[string]hedge.Site, len(meters))
	for name, m := range meters {
		sites[name] = m.Site
	}
	w.Health.SetSites(sites)
}

// firstAnswer calls all the nodes, and returns the first answer that comes before ctx ends.
func firstAnswer[T any](
	ctx context.Context, nodes []*topology.Node, call func(context.Context, *topology.Node) (T, error),
) (first T, answered bool) {
	answers := make(chan T, len(nodes))
	for _, node := range nodes {
		go func() {
			if answer, err := call(ctx, node); err == nil {
				answers <- answer
			}
		}()
	}
	select {
	case first = <-answers:
		return first, true
	case <-ctx.Done():
		return first, false
	}
}
