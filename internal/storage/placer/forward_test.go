package placer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const largeShards = 3 * maxShardsUnforwarded / 2

// runInLargeSites gives every call a round trip.
func runInLargeSites(t *testing.T, story func(*threeSites)) {
	t.Helper()
	long.Only(t)
	runInSites(t, inSites(largeShards, 4, 4, 4), func(s *threeSites) {
		for _, n := range s.cluster.Nodes {
			s.network.onCall.Store(n.Name, func(ctx context.Context) { timing.Sleep(ctx, 30*time.Millisecond) })
		}
		s.askAll("x", "y", "z") // so that all know the placers
		story(s)
	})
}

// askAll has every replica in some sites raise its shard's revision at once, and returns how long that took.
// Each must be shown a later revision than any before.
func (s *threeSites) askAll(sites ...string) time.Duration {
	s.t.Helper()
	began := time.Now()
	var asking sync.WaitGroup
	for _, n := range s.nodesOn(sites...) {
		if n.Role != topology.Storage {
			continue
		}
		asking.Go(func() {
			before, _ := s.placers[n.Name].Do(s.t.Context(), Request{Shard: n.Shard}) // a placer that has just lost its quorum may fail it
			reply, err := s.placers[n.Name].Do(s.t.Context(), Request{Shard: n.Shard, Voids: true})
			if err != nil || reply.Row.Revision <= before.Row.Revision {
				s.t.Errorf("%s has revision %d after %d: %v", n.Name, reply.Row.Revision, before.Row.Revision, err)
			}
		})
	}
	asking.Wait()
	return time.Since(began)
}

// A tally counts the calls of a site's network.
type tally struct {
	mu sync.Mutex
	// callers holds who has sent requests to each node, and proposers who has sent values.
	callers   map[string][]*topology.Node
	proposers map[string]bool
}

func (s *threeSites) tally() *tally {
	counts := &tally{callers: map[string][]*topology.Node{}, proposers: map[string]bool{}}
	s.network.onAnyCall.Store(new(func(from, to *topology.Node, method string) {
		counts.mu.Lock()
		defer counts.mu.Unlock()
		if method == requestCall && !slices.Contains(counts.callers[to.Name], from) {
			counts.callers[to.Name] = append(counts.callers[to.Name], from)
		}
		if method == acceptCall {
			counts.proposers[from.Name] = true
		}
	}))
	return counts
}

func TestALargeSiteAsksOnlyItsOwnPlacers(t *testing.T) {
	runInLargeSites(t, func(s *threeSites) {
		counts := s.tally()
		took := s.askAll("x", "y", "z")
		counts.mu.Lock()
		defer counts.mu.Unlock()
		for name, callers := range counts.callers {
			if own := topology.InSite(s.cluster.Node(name).Rack, callers); len(own) < len(callers) || len(own) > largeShards/2 {
				s.t.Errorf("%d nodes have asked %s, %d of them in its site", len(callers), name, len(own))
			}
		}
		if len(counts.proposers) != 1 || took > time.Second {
			s.t.Errorf("after %v, these have run rounds: %v", took, counts.proposers)
		}
	})
}

func TestNodesThatKnowNoPlacerAskTheFounderInTheirSite(t *testing.T) {
	runInLargeSites(t, func(s *threeSites) {
		for _, n := range s.nodesOn("y") {
			s.placers[n.Name].Remember(nil) // as on a new disk
		}
		counts := s.tally()
		s.askAll("y")
		counts.mu.Lock()
		defer counts.mu.Unlock()
		if counts.callers["storage-0-a"] != nil || len(counts.proposers) != 1 {
			s.t.Errorf("%d nodes have asked the first founder, and these have run rounds: %v", len(counts.callers["storage-0-a"]), counts.proposers)
		}
	})
}

func TestForwardedRequestsOutlastFaults(t *testing.T) {
	for name, test := range map[string]struct {
		begin func(*threeSites)
		limit time.Duration
	}{
		"the first site dies":  {func(s *threeSites) { s.powerOff("x") }, 3 * time.Second},
		"a link to it is cut":  {func(s *threeSites) { s.network.cutLinks.Store([2]string{"x", "y"}, true) }, 2 * moveAfter},
		"it cannot call":       {func(s *threeSites) { s.barCalls("x", "y", "z") }, 2 * moveAfter},
		"a near placer is off": {func(s *threeSites) { s.network.refusing.Store("storage-0-b", true) }, time.Second},
		"all restart but the first": {func(s *threeSites) {
			s.powerOff("x", "y", "z")
			s.powerOn(s.cluster, "y", "z")
		}, moveAfter},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runInLargeSites(t, func(s *threeSites) {
				test.begin(s)
				took := s.askAll("y", "z")
				if s.t.Log(took); took > test.limit {
					s.t.Errorf("the requests took %v", took)
				}
			})
		})
	}
}

// The first site stays dead, so three quarters of the other nodes must answer the canvass. But each misses every other call.
func TestACanvassOfManyNodesKeepsItsAnswersWhenItAsksAgain(t *testing.T) {
	runInLargeSites(t, func(s *threeSites) {
		placers := s.placers["storage-9-c"].Placers()
		s.powerOff("x", "y", "z")
		for i, n := range s.nodesOn("y", "z") {
			if slices.Contains(placers, n.Name) {
				continue
			}
			var calls atomic.Int64
			s.network.onCall.Store(n.Name, func(ctx context.Context) {
				if (calls.Add(1)+int64(i))%2 == 0 {
					timing.Sleep(ctx, 2*callTimeout)
				}
			})
		}
		s.powerOn(s.cluster, "y", "z")
		if took := s.askAll("y"); took > moveAfter {
			s.t.Errorf("the requests took %v", took)
		}
	})
}

func (s *threeSites) barCalls(from string, to ...string) {
	for _, site := range to {
		s.network.barredCalls.Store([2]string{from, site}, true)
	}
}

// The placers have restarted, and wait for most storage nodes. Were the request to go on, each placer would canvass them all.
func TestARequestEndsWhereTheFirstPlacerWaits(t *testing.T) {
	runInLargeSites(t, func(s *threeSites) {
		placers := s.placers["storage-9-c"].Placers()
		for _, n := range s.cluster.Nodes {
			s.network.refusing.Store(n.Name, true)
		}
		s.powerOn(s.cluster, "x", "y", "z")
		for _, name := range placers {
			s.network.refusing.Delete(name)
		}
		asker := s.placers["storage-9-c"]
		time.Sleep(2 * tendEvery)
		network := &requestCounter{outlet: outlet{s.network, asker.Self}}
		client := &Client{Topology: asker.Topology, Network: network, Self: asker.Self}
		client.Remember(placers)
		if _, err := client.Do(s.t.Context(), Request{}); fault.ReasonOf(err) != fault.MapWaits || network.requests.Load() != 1 {
			s.t.Errorf("it has asked %d placers: %v", network.requests.Load(), err)
		}
	})
}
