package override

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// darkSite is a network on which the first replica of every shard is silent.
type darkSite struct{ wire.Network }

func (darkSite) Call(ctx context.Context, to *topology.Node, _ string, _ []byte) ([]byte, error) {
	if to.Replica == 0 {
		<-ctx.Done()
	}
	return []byte("{}"), ctx.Err()
}

// An override takes four surveys, and its client waits for a minute.
func TestASurveyOfManyShardsWaitsForADarkSiteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := topology.New(topology.Shape{Shards: 800, Tiers: []int{1}})
		began := time.Now()
		Troubles(t.Context(), Config{Topology: cluster, Network: darkSite{}, Memory: 1 << 30}, cluster.AllShards())
		if took := time.Since(began); took > callTimeout {
			t.Errorf("it took %v", took)
		}
	})
}

// refusingOnce is a node that has moved to another shard. Its survey of that one waits for a dead peer.
type refusingOnce struct {
	wire.Network
	hasRefused bool
}

func (n *refusingOnce) Call(ctx context.Context, to *topology.Node, _ string, _ []byte) ([]byte, error) {
	if !n.hasRefused {
		n.hasRefused = true
		return nil, &fault.Error{Code: fault.Unavailable, Node: to.Name, Message: "it has another seat"}
	}
	timing.Sleep(ctx, recallTimeout+time.Millisecond)
	return nil, ctx.Err()
}

func TestANodeThatHasRefusedACallGetsItsFullTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, node := &rollCall{Network: new(refusingOnce)}, &topology.Node{Name: "storage-0-a"}
		if _, err := network.Call(t.Context(), node, SurveyCall, nil); err == nil {
			t.Fatal("it has not refused")
		}
		if _, err := network.Call(t.Context(), node, SurveyCall, nil); err != nil {
			t.Error(err)
		}
	})
}
