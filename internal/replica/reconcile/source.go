package reconcile

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/replica/wire"
	"kestrelgrid.example/sluice/internal/store/digest"
	"kestrelgrid.example/sluice/internal/topology"
)

// A Source is one replica's samples. Each answer is bounded, and none leaves
// anything open. The requests' pins are the Source's own business.
type Source interface {
	Cells(ctx context.Context, req wire.DigestsRequest) ([]digest.Cell, error)
	Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error)
}

// pageTimeout is how long a peer may take over one answer.
const pageTimeout = 10 * time.Second

// Remote is a peer, for as long as it fits the pin.
type Remote struct {
	Network wire.Network
	Node    *topology.Node
	Pin     wire.Pin
}

// Cells implements Source.
func (r Remote) Cells(ctx context.Context, req wire.DigestsRequest) ([]digest.Cell, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	req.Pin = r.Pin
	return wire.CallJSON[[]digest.Cell](ctx, r.Network, r.Node, wire.Digests, req)
}

// Read implements Source.
func (r Remote) Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	req.Pin = r.Pin
	encoded, err := json.Marshal(req)
	if err != nil {
		return wire.Page{}, err
	}
	if encoded, err = r.Network.Call(ctx, r.Node, wire.Read, encoded); err != nil {
		return wire.Page{}, err
	}
	return wire.ParsePage(encoded)
}
