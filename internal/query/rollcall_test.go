package query

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
)

func TestARollCallWaitsWhileAnswersCome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}})
		network := transport.NewNetwork(transport.Config{
			Topology: topology.Hold(cluster), Self: cluster.Nodes[0], Ledger: flow.NewLedger(1 << 30),
			Dial: func(context.Context, *topology.Node) (net.Conn, error) {
				<-t.Context().Done()
				return nil, net.ErrClosed
			},
		})
		defer network.Close()
		silent := network.Open(cluster.Nodes[1], nil, flow.Grant{})
		defer silent.Close()
		r := &streamRun{Engine: &Engine{health: hedge.NewHealth(nil)}, attempts: make(map[*streamAttempt]struct{})}
		for range 1000 {
			r.attempts[&streamAttempt{node: cluster.Nodes[1], stream: silent, input: &input{hedge: new(hedge.Machine)}}] = struct{}{}
		}

		r.callRoll(time.Now(), cluster.Nodes[1])
		for tick := range 2 * hedge.SilentTicks(0) {
			answers := len(r.rollCall.missing) / 4
			for a := range r.rollCall.missing {
				if answers--; answers >= 0 {
					r.rollCall.missing[a]++ // as if its link had heard something
				}
			}
			if r.tickRollCall(time.Now()); r.rollCall.missing == nil {
				t.Fatalf("late nodes are blamed at tick %d, in which a quarter of them have answered", tick)
			}
		}
		if r.tickRollCall(time.Now()); r.rollCall.missing != nil {
			t.Error("the roll call outlasts a tick without answers")
		}
	})
}
