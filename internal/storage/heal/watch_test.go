package heal

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/logid"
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

// connect gives each node a spreader.
func connect(t *testing.T, file *topology.Topology) (*switchboard, map[string]Spreader) {
	t.Helper()
	board, spreaders := &switchboard{handlers: map[string]transport.CallHandler{}}, map[string]Spreader{}
	disk := WatchDisk(t.Context(), func() error { return nil }, nil)
	for _, n := range file.Nodes {
		spreaders[n.Name] = Spreader{Self: n, Disk: disk, Placers: &placer.Client{Topology: topology.Hold(file), Network: line{board, n}}}
		spreaders[n.Name].Register()
	}
	return board, spreaders
}

// Each call may cost a handshake, and the scheduler's node has a shard to serve.
func TestTheSchedulerCallsFewReplicasOfASiteThatHasReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const turns = 3
		file := topology.New(topology.Shape{Shards: turns * maxIdleCalls, Tiers: []int{1}})
		board, spreaders := connect(t, file)
		s, m := &Scheduler{Spreader: spreaders["storage-0-a"]}, &clustermap.Map{Rows: map[int]clustermap.Row{}}
		for shard := range file.Shards {
			m.Rows[shard] = clustermap.Row{Row: logid.Row{Mark: logid.Roster{Term: 1, Index: 1, Seat: 2}}}
		}
		s.look(t.Context(), file, m)
		board.handlers["storage-7-c"+layoutCall] = func(context.Context, *topology.Node, []byte) ([]byte, error) { return nil, io.EOF }
		for range turns {
			board.calls.Store(0)
			if seen := s.look(t.Context(), file, m); len(seen) != file.Shards || board.calls.Load() > maxIdleCalls+2 {
				t.Errorf("it has made %d calls, and sees %d replicas", board.calls.Load(), len(seen))
			}
		}
		if s.seen["storage-7-c"].SilentFor == 0 {
			t.Error("it has not noticed a replica that is silent again")
		}
	})
}

func TestTheSchedulerTellsFewOfManySpares(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := topology.New(topology.Shape{Shards: 40, Spares: 3 * maxIdleCalls, Tiers: []int{1}})
		board, spreaders := connect(t, file)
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
