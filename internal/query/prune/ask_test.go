package prune

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

// A frozenNetwork answers no call.
type frozenNetwork struct{ pending atomic.Int64 }

func (*frozenNetwork) Handle(string, transport.CallHandler) {}

func (n *frozenNetwork) Call(ctx context.Context, _ *topology.Node, _ string, _ []byte) ([]byte, error) {
	n.pending.Add(1)
	defer n.pending.Add(-1)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCallsThatOutliveTheirRoundAreOnTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, ledger := new(frozenNetwork), flow.NewLedger(8<<20)
		p := New(Config{Network: network, Ledger: ledger, Health: hedge.NewHealth(func(hedge.Suspect) {})})
		route := hedge.Route{Nodes: []*topology.Node{{Name: "frozen"}}}
		ended, end := context.WithCancel(t.Context())
		end()
		for range 1000 {
			for range ask[findings](ended, p, route, 1, subtreeMethod, nil) {
				t.Fatal("a frozen node has replied")
			}
		}
		if synctest.Wait(); network.pending.Load() == 0 || network.pending.Load()*childBytes > ledger.Lent() {
			t.Errorf("%d calls are pending on %d bytes", network.pending.Load(), ledger.Lent())
		}
		time.Sleep(callTime)
		if synctest.Wait(); ledger.Lent() > 0 || p.stragglers.stateOf(time.Now(), route.Nodes[0]) != silent {
			t.Errorf("%d bytes are still lent, or the node is not known to be silent", ledger.Lent())
		}
	})
}
