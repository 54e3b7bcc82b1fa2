package admin

import (
	"context"
	"log/slog"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// oneExpired is a network on which the certificate of storage-0-c has expired.
type oneExpired struct{ oneTaker }

func (n *oneExpired) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if to.Name == "storage-0-c" {
		return nil, fault.New(fault.Unavailable, "a certificate is refused").Because(fault.CertificateRefused)
	}
	return n.oneTaker.Call(ctx, to, method, request)
}

func TestAShardIsLeftAloneBesideAnExpiredCertificate(t *testing.T) {
	network := &oneExpired{oneTaker{taker: "storage-0-a"}}
	cfg := Config{Topology: topology.Hold(topology.New(topology.Shape{Shards: 1, Tiers: []int{1}})), Network: network, Log: slog.New(slog.DiscardHandler)}
	got, err := cfg.override(t.Context(), OverrideRequest{All: true})
	if err != nil || len(got) != 1 || !strings.Contains(got[0].Waiting, "renew that") || len(network.told) > 0 {
		t.Errorf("got %+v, %v, and %q have begun a lineage", got, err, network.told)
	}
}
