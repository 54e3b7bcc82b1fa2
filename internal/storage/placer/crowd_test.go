package placer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
)

type requestCounter struct {
	outlet
	requests atomic.Int32
}

func (c *requestCounter) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if method == requestCall {
		c.requests.Add(1)
	}
	return c.outlet.Call(ctx, to, method, request)
}

// Who answers first is left open. Once another is asked, the two overtake each other's rounds, and pause at random.
func TestACrowdWaitsForABusyFirstPlacer(t *testing.T) {
	const shards = 300
	cases := map[string]struct {
		request   Request
		busyFor   time.Duration
		asksOther bool
	}{
		"in a crowd":           {Request{InCrowd: true}, shards * crowdWait, false},
		"alone":                {Request{}, shards * crowdWait, true},
		"in a crowd, too long": {Request{InCrowd: true}, shards*crowdWait + 2*callTimeout, true},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := onThreeMachines(shards)
				site, _ := startPlacers(t, cluster)
				time.Sleep(moveAfter)
				idleAt := time.Now().Add(c.busyFor)
				site.onCall.Store("storage-0-a", func(ctx context.Context) { timing.Sleep(ctx, time.Until(idleAt)) })
				network := &requestCounter{outlet: outlet{site, cluster.Node("storage-9-b")}}
				client := &Client{Topology: topology.Hold(cluster), Network: network}
				if _, err := client.Do(t.Context(), c.request); err != nil {
					t.Fatal(err)
				}
				if asked := network.requests.Load(); (asked > 1) != c.asksOther {
					t.Errorf("it has asked %d placers", asked)
				}
			})
		})
	}
}

func TestAPlacerThatStopsCallsNoQueryServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(1)
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		synctest.Wait() // for the calls that the first placer makes every second
		var calls atomic.Int32
		site.onCall.Store("root-0", func(context.Context) { calls.Add(1) })
		if placers["storage-0-b"].Leave(); calls.Load() > 0 {
			t.Errorf("the root has had %d calls", calls.Load())
		}
	})
}
