package transport

import (
	"context"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// RoundTrip returns how long a node takes to answer a call. That includes the handshake, if the link is new.
// The call names no method, so the node's end of the link refuses it at once, whatever its role and release.
func (n *Network) RoundTrip(ctx context.Context, to *topology.Node) (time.Duration, error) {
	began := time.Now()
	if _, err := n.Call(ctx, to, "", nil); fault.ReasonOf(err) != fault.Unserved {
		return 0, err
	}
	return time.Since(began), nil
}
