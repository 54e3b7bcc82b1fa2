package hedge_test

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// In a rolling restart, a's stream has ended long ago, b serves the other vote, and c is down.
func TestAReplicaThatFailedLongAgoIsAskedAgain(t *testing.T) {
	a, b, c := &topology.Node{Name: "a"}, &topology.Node{Name: "b"}, &topology.Node{Name: "c"}
	now, down := time.Unix(100, 0), fault.New(fault.Unavailable, "down")
	m := hedge.New(hedge.Config{
		Route: hedge.Route{Nodes: []*topology.Node{a, b, c}}, Health: hedge.NewHealth(func(hedge.Suspect) {}), Patience: 15 * time.Second,
		Barred: func(node *topology.Node) bool { return node == b }, Answered: func(*topology.Node) bool { return false },
	}, now)
	if err := m.Dry(now); err != nil {
		t.Fatal(err)
	}
	m.Backdate(a, now.Add(-16*time.Second))
	for _, node := range []*topology.Node{a, c} {
		if err := m.Failed(now, node, down, true); err != nil {
			t.Fatalf("the shard is given up before a is dialled: %v", err)
		}
	}
	if m.Primary() != a {
		t.Fatalf("the input is on %v", m.Primary())
	}
	if err := m.Failed(now, a, down, true); !fault.Is(err, fault.ShardUnavailable) {
		t.Errorf("if a is still down, the wait is over, but got %v", err)
	}
}

func TestAServersOwnPauseUsesUpNoPatience(t *testing.T) {
	only, now := &topology.Node{Name: "a"}, time.Unix(100, 0)
	m := hedge.New(hedge.Config{
		Route: hedge.Route{Nodes: []*topology.Node{only}}, Health: hedge.NewHealth(func(hedge.Suspect) {}), Patience: 2 * time.Second,
		Barred: func(*topology.Node) bool { return false }, Answered: func(*topology.Node) bool { return false },
	}, now)
	if err := m.Dry(now); err != nil {
		t.Fatal(err)
	}
	if err := m.Failed(now.Add(6*time.Second), only, fault.New(fault.Unavailable, "it has closed the link"), true); err != nil {
		t.Errorf("the shard is given up before the node is dialled again: %v", err)
	}
}
