package yield

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// panelOn returns the panel of a root in a cluster of 48 shards and 8 roots.
func panelOn(machines int) *panel {
	cluster := topology.New(topology.Shape{Shards: 48, Tiers: []int{8}})
	for i, n := range cluster.Nodes {
		n.Address = fmt.Sprintf("db%d:%d", i%machines, 9000+i)
	}
	return newPanel(cluster, cluster.Node("root-0"), rand.New(rand.NewPCG(1, 2)))
}

// round calls each member once. A delay of a period or more gets no answer within the period.
func round(p *panel, load Load, delay func(*topology.Node) time.Duration) time.Duration {
	start := time.Unix(1_800_000_000, 0)
	for _, m := range p.members {
		m.asked = start
		if d := delay(m.node); d < period {
			m.answered(start.Add(d), load)
		}
	}
	return p.delay(start.Add(period)).Round(time.Microsecond)
}

func always(d time.Duration) func(*topology.Node) time.Duration {
	return func(*topology.Node) time.Duration { return d }
}

func TestOneSickMachineDoesNotCount(t *testing.T) {
	for _, machines := range []int{3, 4, 8, 200} {
		p := panelOn(machines)
		round(p, Load{}, always(0))
		for _, first := range p.members {
			for _, slow := range []time.Duration{period / 2, time.Hour} {
				delay := round(p, Load{}, func(n *topology.Node) time.Duration {
					if n.Host() == first.node.Host() {
						return slow
					}
					return time.Millisecond
				})
				if delay != time.Millisecond {
					t.Errorf("of %d machines %s is sick, and the delay is %v", machines, first.node.Host(), delay)
				}
			}
		}
		healthy := p.members[0].node.Host()
		delay := round(p, Load{}, func(n *topology.Node) time.Duration {
			if n.Host() == healthy {
				return time.Millisecond
			}
			return time.Hour
		})
		if delay < period/10 {
			t.Errorf("of %d machines only one answers, and the delay is %v", machines, delay)
		}
	}
}

func TestACallsTimeIncludesTheDisks(t *testing.T) {
	p := panelOn(1)
	if delay := round(p, Load{}, always(time.Millisecond)); delay != 0 {
		t.Errorf("the calls that may have had to connect give %v", delay)
	}
	for idle, want := range map[time.Duration]time.Duration{0: 5 * time.Millisecond, time.Hour: time.Millisecond} {
		if delay := round(p, Load{Idle: idle, SyncTime: 4 * time.Millisecond}, always(time.Millisecond)); delay != want {
			t.Errorf("a sync of 4 ms, %v ago, gives %v", idle, delay)
		}
	}
	for _, m := range p.members { // as nodes of an earlier release do
		m.failed()
	}
	if delay := p.delay(time.Now()); delay != 0 {
		t.Errorf("calls that fail give %v", delay)
	}
}
