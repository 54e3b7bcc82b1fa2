// Package peer says how the parts of a replica reach the other replicas of its shard.
//
// A peer is addressed by its seat, from 0 to 2, so callers need not know which node holds that now:
//
//	reply, err := peer.Ask(ctx, peers, seat, method, request, time.Second)
package peer

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// SlowestLink is the rate, in bytes a second, for which timeouts between replicas allow.
const SlowestLink = 512 << 10

// ErrOtherStore refuses a call that was meant for another store than the one that the replica has.
var ErrOtherStore = fault.New(fault.Unavailable, "its store is of another shard or history")

// A Set is the other replicas of a shard, each addressed by its slot, from 0 to 2. Any goroutine may use it.
type Set interface {
	Call(ctx context.Context, slot int, method string, request []byte) ([]byte, error)
	// Name is for messages to operators.
	Name(slot int) string
	// Sources returns the slots whose stores may be copied, the best first. The caller may change the slice.
	Sources() []int
	// Check says why a slot is not among the Sources, or returns nil.
	Check(slot int) error
}

// Ask sends a request as JSON, and returns the reply as it came.
func Ask(ctx context.Context, peers Set, slot int, method string, request any, timeout time.Duration) ([]byte, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return peers.Call(ctx, slot, method, encoded)
}
