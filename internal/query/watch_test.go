package query

import (
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The review then finds it silent anew, which starts the watch from within itself.
func TestANodeMayBeClearedDuringItsReview(t *testing.T) {
	cluster, ledger := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}}), flow.NewLedger(1<<30)
	self, node := cluster.Nodes[0], cluster.Nodes[1]
	network := transport.NewNetwork(transport.Config{
		Topology: topology.Hold(cluster), Self: self, Ledger: ledger,
		Dial: func(context.Context, *topology.Node) (net.Conn, error) { return nil, errors.New("refused") },
	})
	defer network.Close()
	e := NewEngine(Config{Topology: topology.Hold(cluster), Self: self, Network: network, Ledger: ledger})
	e.health.Silent(time.Now(), node)
	e.watch.pings = map[string]func() bool{node.Name: func() bool {
		e.health.HeardFrom(node)
		return false
	}}
	reviewed := make(chan struct{})
	go func() {
		e.watch.review()
		close(reviewed)
	}()
	select {
	case <-reviewed:
		e.Close()
	case <-time.After(time.Minute):
		t.Fatal("the review waits for itself")
	}
}
