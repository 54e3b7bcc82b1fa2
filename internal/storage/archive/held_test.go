package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A partlyOffNetwork has some nodes that never answer. Each other replica reads one list.
type partlyOffNetwork struct{ isOff func(*topology.Node) bool }

func (partlyOffNetwork) Handle(string, transport.CallHandler) {}

func (n partlyOffNetwork) Call(ctx context.Context, to *topology.Node, method string, _ []byte) ([]byte, error) {
	if n.isOff(to) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return []byte(map[string]string{appliedCall: "1", heldCall: `["list"]`, overriddenCall: "{}"}[method]), nil
}

func TestSparesThatAreSwitchedOffAreWaitedForTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, began := topology.New(topology.Shape{Shards: 1, Spares: 220, Tiers: []int{1}}), time.Now()
		lists, err := Held(t.Context(), cluster, partlyOffNetwork{(*topology.Node).IsSpare})
		if err != nil || len(lists) != 1 || time.Since(began) > heldTimeout {
			t.Errorf("got %v and %v after %v", lists, err, time.Since(began))
		}
	})
}

func TestOneSilentReplicaEndsTheQuestionWhatIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, began := topology.New(topology.Shape{Shards: 100, Tiers: []int{1}}), time.Now()
		_, err := Held(t.Context(), cluster, partlyOffNetwork{func(n *topology.Node) bool { return n.Is(cluster.Replicas(n.Shard)[1]) }})
		if fault.ReasonOf(err) != fault.ReplicaAway || time.Since(began) > heldTimeout {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
	})
}
