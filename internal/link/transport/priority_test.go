package transport

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/inflight"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestANodeHearsOnlyOfWritesThatBecameLateBesideALargeResult(t *testing.T) {
	for name, test := range map[string]struct {
		frame         int
		delay         time.Duration
		isWrite, want bool
	}{
		"late":                 {inflight.LargeFrame, 100 * time.Millisecond, true, true},
		"on time":              {inflight.LargeFrame, 5 * time.Millisecond, true, false},
		"beside a small query": {1, 100 * time.Millisecond, true, false},
		"other calls":          {inflight.LargeFrame, 100 * time.Millisecond, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			topo := small()
			root, node := newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
			root.cfg.Dial = func(context.Context, *topology.Node) (net.Conn, error) {
				near, far := net.Pipe()
				go node.Accept(far)
				return near, nil
			}
			node.Handle("sleep", func(_ context.Context, _ *topology.Node, request []byte) ([]byte, error) {
				delay, err := time.ParseDuration(string(request))
				time.Sleep(delay)
				return nil, err
			})
			node.HandleStreams(func(_ context.Context, out *Outbound, _ []byte) error {
				frame := flow.NewBuffer(test.frame)
				frame.Bytes = append(frame.Bytes, 0)
				out.Credit().Spend(frame)
				out.Send(frame, 0)
				return nil
			})
			ctx := t.Context()
			if test.isWrite {
				ctx = ForWrite(ctx, 0)
			}
			calls := func(delay time.Duration) {
				for range 5 {
					if _, err := root.Call(ctx, node.cfg.Self, "sleep", []byte(delay.String())); err != nil {
						t.Fatal(err)
					}
				}
			}
			calls(0)
			defer root.Open(node.cfg.Self, nil, flow.Grant{Bytes: inflight.LargeFrame, Frame: inflight.LargeFrame}).Close()
			calls(test.delay)
			if heard := node.lateFor() > 0; heard != test.want {
				t.Errorf("%s: the node takes writes to be late: %v", name, heard)
			}
		})
	}
}
