package admin

import (
	"context"
	"encoding/json"
	"log/slog"
	"slices"
	"sync"
	"testing"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// oneTaker is a network on which only one replica takes an override.
type oneTaker struct {
	wire.Network
	taker string

	mu   sync.Mutex
	told []string // to begin a lineage
}

func (n *oneTaker) Call(_ context.Context, to *topology.Node, method string, _ []byte) ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch method {
	case wire.Override:
		return json.Marshal(wire.OverrideReply{Taken: to.Name == n.taker})
	case wire.Lineage:
		n.told = append(n.told, to.Name)
	}
	return []byte("{}"), nil
}

func TestThePeersOfAnOverriddenReplicaBeginALineage(t *testing.T) {
	network := &oneTaker{taker: "storage-1-b"}
	cfg := Config{Topology: topology.Hold(topology.New(topology.Shape{Shards: 2, Tiers: []int{1}})), Network: network, Log: slog.New(slog.DiscardHandler)}
	if _, err := cfg.override(t.Context(), OverrideRequest{All: true}); err != nil {
		t.Fatal(err)
	}
	if slices.Sort(network.told); !slices.Equal(network.told, []string{"storage-1-a", "storage-1-c"}) {
		t.Errorf("%q were told", network.told)
	}
}
