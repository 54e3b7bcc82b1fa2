package yield

import (
	"context"
	"encoding/binary"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// loadMethod is the call that a Brake times. A node of an earlier release refuses it, and so doesn't count.
const loadMethod = "yield.load"

// A Load is what a node says about the work that comes before large results.
type Load struct {
	// Idle is the time since it last served a write or a small query.
	Idle time.Duration
	// SyncTime is how long its disk took to save that write.
	SyncTime time.Duration
}

// Serve answers the Brakes of other nodes. load must be quick.
func Serve(network wire.Network, load func() Load) {
	network.Handle(loadMethod, func(context.Context, *topology.Node, []byte) ([]byte, error) {
		return binary.Append(nil, binary.LittleEndian, load())
	})
}

func askLoad(ctx context.Context, network wire.Network, node *topology.Node) (load Load, _ error) {
	reply, err := network.Call(ctx, node, loadMethod, nil)
	if err == nil {
		_, err = binary.Decode(reply, binary.LittleEndian, &load)
	}
	return load, err
}
