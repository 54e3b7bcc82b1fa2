package transport

import (
	"context"
	"net/http/httptest"
	"testing"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The link outlasts the moment in which its listener did not know the dialler, or knew it in another seat.
func TestAHandlerGetsItsCallerAsTheTopologyHasItNow(t *testing.T) {
	file, added := small(), topology.NewSpare(0)
	grown := file.With(topology.Layout{Revision: 1, Added: []*topology.Node{added}})
	storage, spare := newTestNetwork(t, file, "storage-0-a"), newTestNetwork(t, grown, added.Name)
	for _, n := range []*Network{storage, spare} {
		server := httptest.NewServer(n)
		t.Cleanup(server.Close)
		n.cfg.Self.Address = server.Listener.Addr().String()
	}
	spare.Handle("ping", func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, nil })
	storage.Handle("call back", func(ctx context.Context, from *topology.Node, _ []byte) ([]byte, error) {
		return storage.Call(ctx, from, "ping", nil)
	})
	receivers := make(chan *topology.Node, 1)
	storage.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
		receivers <- out.Receiver()
		return nil
	})
	callAndOpen := func() (*topology.Node, error) {
		defer spare.Open(storage.cfg.Self, nil, flow.Grant{Bytes: 1 << 10, Frame: 1 << 10}).Close()
		_, err := spare.Call(t.Context(), storage.cfg.Self, "call back", nil)
		return <-receivers, err
	}

	if receiver, err := callAndOpen(); err == nil || receiver.Name != added.Name {
		t.Fatalf("an unknown node is called back with %v, and reads as %+v", err, receiver)
	}
	if err := storage.cfg.Topology.Replace(grown); err != nil {
		t.Fatal(err)
	}
	if receiver, err := callAndOpen(); err != nil || receiver.Role != topology.Storage {
		t.Errorf("once it is known, it is called back with %v, and reads as %+v", err, receiver)
	}
}
