package yield

import (
	"context"
	"encoding/binary"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// loadMethod is the call that a Brake times. A node of an earlier release refuses it, and so doesn't count.
const loadMethod = "yield.load"

// A Load is what a node says about the work that comes before large results.
type Load struct {
	// Served changes whenever the node has served a write or a small query.
	Served uint64
	// SyncTime is how long its disk has lately taken to save a write, or zero.
	SyncTime time.Duration
}

// Serve answers the Brakes of other nodes. load must be quick.
func Serve(network wire.Network, load func() Load) {
	network.Handle(loadMethod, func(context.Context, *topology.Node, []byte) ([]byte, error) {
		l := load()
		return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, l.Served), uint64(l.SyncTime)), nil
	})
}

func askLoad(ctx context.Context, network wire.Network, node *topology.Node) (Load, error) {
	reply, err := network.Call(ctx, node, loadMethod, nil)
	if err != nil {
		return Load{}, err
	}
	if len(reply) < 16 {
		return Load{}, fault.New(fault.Internal, "malformed load")
	}
	return Load{binary.LittleEndian.Uint64(reply), time.Duration(binary.LittleEndian.Uint64(reply[8:]))}, nil
}
