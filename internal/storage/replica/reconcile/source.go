package reconcile

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/topology"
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
	req.Pin = r.Pin
	encoded, err := r.call(ctx, wire.Digests, req)
	if err != nil {
		return nil, err
	}
	return wire.ParseCells(encoded)
}

// Read implements Source.
func (r Remote) Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error) {
	req.Pin = r.Pin
	encoded, err := r.call(ctx, wire.Read, req)
	if err != nil {
		return wire.Page{}, err
	}
	return wire.ParsePage(encoded)
}

func (r Remote) call(ctx context.Context, method string, req any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	encoded, err := json.Marshal(req)
	if err != nil {
		return nil, err
	}
	return r.Network.Call(ctx, r.Node, method, encoded)
}
