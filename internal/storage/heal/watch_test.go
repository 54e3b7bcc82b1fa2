package heal

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// A switchboard passes calls between spreaders, and counts them.
type switchboard struct {
	handlers       map[string]transport.CallHandler
	calls, layouts atomic.Int64
}

type line struct {
	*switchboard
	self *topology.Node
}

func (l line) Handle(method string, h transport.CallHandler) { l.handlers[l.self.Name+method] = h }

func (l line) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if l.calls.Add(1); bytes.Contains(request, []byte("Layout")) {
		l.layouts.Add(1)
	}
	return l.handlers[to.Name+method](ctx, l.self, request)
}

func TestTheSchedulerTellsFewOfManySpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := topology.New(topology.Shape{Shards: 40, Spares: 3 * maxIdleCalls, Tiers: []int{1}})
		board, spreaders := &switchboard{handlers: map[string]transport.CallHandler{}}, map[string]Spreader{}
		disk := WatchDisk(t.Context(), func() error { return nil }, nil)
		for _, n := range file.Nodes {
			spreaders[n.Name] = Spreader{Self: n, Disk: disk, Placers: &placer.Client{Topology: topology.Hold(file), Network: line{board, n}}}
			spreaders[n.Name].Register()
		}
		s, m := &Scheduler{Spreader: spreaders["storage-0-a"]}, new(clustermap.Map)
		s.look(t.Context(), file, m)

		m.Relayout(func(l *topology.Layout) {
			for shard := range file.Shards {
				l.Learners[shard] = topology.Learner{Node: topology.NewSpare(shard).Name}
			}
		})
		s.Placers.Adopt(m.Layout)
		board.calls.Store(0)
		now := s.Placers.Topology.Snapshot()
		seen, concerned := s.look(t.Context(), now, m), int64(0)
		for _, n := range now.Nodes {
			if n.Role == topology.Storage && seen[n.Name].Holds == nil {
				t.Fatalf("%s is out of sight", n.Name)
			}
			if !n.IsSpare() {
				if concerned++; spreaders[n.Name].Placers.Topology.Snapshot() == file {
					t.Fatalf("%s is not told", n.Name)
				}
			}
		}
		if layouts, calls := board.layouts.Load(), board.calls.Load(); layouts > concerned || calls-layouts > concerned+maxIdleCalls {
			t.Errorf("%d calls with %d layouts, for %d nodes that it concerns", calls, layouts, concerned)
		}
	})
}
