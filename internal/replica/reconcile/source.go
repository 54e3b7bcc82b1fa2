package reconcile

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/replica/wire"
	"kestrelgrid.example/sluice/internal/store/digest"
	"kestrelgrid.example/sluice/internal/topology"
)

// A Source is one replica's samples. Each answer is bounded, and none leaves
// anything open. The requests' pins are the Source's own business.
type Source interface {
	Cells(ctx context.Context, req wire.DigestsRequest) ([]digest.Cell, error)
	// Buckets returns 8 bytes for each bucket.
	Buckets(ctx context.Context, req wire.BucketsRequest) ([]byte, error)
	Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error)
}

// How long a peer may take. Buckets reads a whole span; the others read a page.
const (
	pageTimeout    = 10 * time.Second
	bucketsTimeout = 5 * time.Minute
)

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

// Buckets implements Source.
func (r Remote) Buckets(ctx context.Context, req wire.BucketsRequest) ([]byte, error) {
	req.Pin = r.Pin
	sums, err := r.call(ctx, bucketsTimeout, wire.Buckets, req)
	if err == nil && len(sums) != req.Count*binary.Size(uint64(0)) {
		err = fmt.Errorf("%s sent %d bytes for %d buckets", r.Node.Name, len(sums), req.Count)
	}
	return sums, err
}

// Read implements Source.
func (r Remote) Read(ctx context.Context, req wire.ReadRequest) (wire.Page, error) {
	req.Pin = r.Pin
	encoded, err := r.call(ctx, pageTimeout, wire.Read, req)
	if err != nil {
		return wire.Page{}, err
	}
	return wire.ParsePage(encoded)
}

func (r Remote) call(ctx context.Context, timeout time.Duration, method string, req any) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	encoded, err := json.Marshal(req)
	if err != nil {
		return nil, err
	}
	return r.Network.Call(ctx, r.Node, method, encoded)
}
