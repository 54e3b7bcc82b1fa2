package lineage

import (
	"context"
	"encoding/json"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// peers answer with the time that each knows, or not at all if it is negative.
type peers struct {
	known [2]atomic.Int64
	calls atomic.Int64
}

func (*peers) Handle(string, transport.CallHandler) {}

func (p *peers) Call(ctx context.Context, to *topology.Node, _ string, _ []byte) ([]byte, error) {
	p.calls.Add(1)
	if known := p.known[to.Replica].Load(); known >= 0 {
		return json.Marshal(content{known, known})
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestADiskLearnsTheTimeOfAnOverrideFromItsPeers(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		network := new(peers)
		network.known[1].Store(-1)
		k := NewKeeper(In(dir), network, []*topology.Node{{Replica: 0}, {Replica: 1}}, slog.New(slog.DiscardHandler))
		require := func(why string, era uint64, want, calls int64, wait time.Duration) {
			t.Helper()
			began := time.Now()
			got := k.LastOverride(t.Context(), era)
			if synctest.Wait(); got != want || network.calls.Swap(0) != calls || time.Since(began) != wait {
				t.Errorf("%s: got %d after %v; want %d after %v and %d calls", why, got, time.Since(began), want, wait, calls)
			}
		}
		require("no override", 0, 0, 0, 0)
		require("the only disk that knows is silent", 1, stream.Undated, 2, firstWait)
		require("soon after", 1, stream.Undated, 0, 0)
		time.Sleep(askAgain)
		require("a repeat holds up no scan", 1, stream.Undated, 2, 0)
		network.known[1].Store(100)
		time.Sleep(askAgain)
		k.LastOverride(t.Context(), 1)
		time.Sleep(2 * askAgain)
		network.calls.Store(0)
		require("it has answered", 1, 100, 0, 0)
		network.known[0].Store(200)
		require("this disk has missed a later override", 2, 200, 2, 0)
	})
	restarted := In(dir)
	if err := restarted.Load(); err != nil || restarted.Overridden() != 200 {
		t.Errorf("the disk has %d, %v", restarted.Overridden(), err)
	}
}

func TestABlankDiskAsksItsPeersUntilItHasTheirLineage(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		network := new(peers)
		network.known[1].Store(-1)
		k := NewKeeper(In(dir), network, []*topology.Node{{Replica: 0}, {Replica: 1}}, slog.New(slog.DiscardHandler))
		go k.Run(t.Context())
		time.Sleep(time.Hour)
		network.known[1].Store(100)
		time.Sleep(3 * askAgain)
		network.calls.Store(0)
		k.Inherit(t.Context())
		if time.Sleep(time.Hour); network.calls.Load() > 0 {
			t.Error("it still asks")
		}
	})
	restarted := In(dir)
	if err := restarted.Load(); err != nil || restarted.Began() != 100 {
		t.Errorf("the disk has %d, %v", restarted.Began(), err)
	}
}
