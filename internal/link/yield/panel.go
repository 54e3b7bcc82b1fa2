package yield

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A panel has storage nodes, which every export loads, and roots, which take the writes and the small queries.
const panelStorage, panelRoots = 12, 4

// A panel is the nodes whose delay stands for the cluster's. It has no clock, and does no I/O.
type panel struct {
	members []*member
	// ignored is how many of the slowest don't count: as many as one machine has. An export must not
	// crawl for the sake of a sick machine, since the tree would then never find it slow, and route around it.
	ignored int
}

type member struct {
	node *topology.Node
	// known says that it has answered its last call.
	known bool

	asked time.Time // zero while no call is under way
	// These are about the period so far.
	total time.Duration
	calls int
}

func newPanel(t *topology.Topology, self *topology.Node, random *rand.Rand) *panel {
	var storage []*topology.Node
	for shard := range t.Shards {
		replicas := t.Replicas(shard)
		storage = append(storage, replicas[:]...)
	}
	roots := slices.DeleteFunc(slices.Clone(t.Tier(t.Height())), func(n *topology.Node) bool { return n == self })

	p, onHost := new(panel), make(map[string]int)
	for _, node := range slices.Concat(spread(storage, panelStorage, random), spread(roots, panelRoots, random)) {
		p.members = append(p.members, &member{node: node})
		onHost[node.Host()]++
	}
	// If one machine has most of them, there is no other to go by. A few may still be frozen.
	p.ignored = min(slices.Max(slices.Collect(maps.Values(onHost))), len(p.members)/2)
	if len(onHost) < topology.Replicas {
		p.ignored = max(1, len(p.members)/6)
	}
	return p
}

// spread picks up to n of the nodes at random, from as many machines as it can.
func spread(nodes []*topology.Node, n int, random *rand.Rand) []*topology.Node {
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	topology.SortAcrossHosts(nodes)
	return nodes[:min(n, len(nodes))]
}

// answered ends a member's call. The first after a failure is not timed, since it may have had to connect.
func (m *member) answered(now time.Time, load Load) {
	if m.known {
		m.total += now.Sub(m.asked)
		if m.calls++; load.Idle < quietTime {
			m.total += load.SyncTime
		}
	}
	m.asked, m.known = time.Time{}, true
}

func (m *member) failed() { m.asked, m.known = time.Time{}, false }

// delay ends a period, and returns the mean time of a call in it, or zero if no node answers.
func (p *panel) delay(now time.Time) (mean time.Duration) {
	var delays []time.Duration
	for _, m := range p.members {
		if m.calls > 0 {
			delays = append(delays, m.total/time.Duration(m.calls))
		} else if m.known && !m.asked.IsZero() {
			delays = append(delays, now.Sub(m.asked))
		}
		m.total, m.calls = 0, 0
	}
	slices.Sort(delays)
	// The dead are among those that are ignored.
	counted := delays[:min(len(delays), len(p.members)-p.ignored)]
	for _, delay := range counted {
		mean += delay / time.Duration(len(counted))
	}
	return mean
}
