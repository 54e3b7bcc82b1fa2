package archive

import (
	"context"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A loopback gives every call to its one handler.
type loopback struct{ handler transport.CallHandler }

func (l *loopback) Handle(_ string, h transport.CallHandler) { l.handler = h }

func (l *loopback) Call(ctx context.Context, to *topology.Node, _ string, request []byte) ([]byte, error) {
	return l.handler(ctx, to, request)
}

func TestOnlyASpareWhoseWholeDiskFailsIsPassedOver(t *testing.T) {
	cluster := topology.New(topology.Shape{Shards: 1, Spares: 1, Tiers: []int{1}})
	for _, node := range []*topology.Node{cluster.Spares()[0], cluster.Replicas(0)[0]} {
		for _, probed := range []error{nil, syscall.EIO} {
			var network loopback
			Bucket{}.ServeOverridden(&network, func() (map[string]int64, error) { return nil, syscall.EIO }, func() error { return probed })
			if _, err := heldByOverridden(t.Context(), &network, node); (err == nil) != (node.IsSpare() && probed != nil) {
				t.Errorf("%s, whose probe gives %v, gives %v", node.Name, probed, err)
			}
		}
	}
}
