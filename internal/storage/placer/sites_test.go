package placer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// inSites returns a cluster with so many machines in the sites x, y and z. The machines are named x0, x1 and so on.
func inSites(shards int, machines ...int) *topology.Topology {
	cluster := topology.New(topology.Shape{Shards: shards, Tiers: []int{3}})
	cluster.Sites = topology.Sites{"x", "y", "z"}
	for i, n := range cluster.Nodes {
		n.Rack = cluster.Sites[i%3]
		n.Address = fmt.Sprintf("%s%d:%d", n.Rack, n.Shard%machines[i%3], 9400+i)
	}
	return cluster
}

// A threeSites runs the placers of such a cluster, on a simulated clock.
type threeSites struct {
	t       *testing.T
	cluster *topology.Topology
	network *site
	placers map[string]*Placer
}

// settleTime is ample for the placers to notice a fault and move.
const settleTime = 3 * moveAfter

func runInSites(t *testing.T, cluster *topology.Topology, story func(*threeSites)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		s := &threeSites{t: t, cluster: cluster}
		s.network, s.placers = startPlacers(t, cluster)
		time.Sleep(settleTime)
		story(s)
	})
}

// nodesOn returns the nodes of some sites, such as x, or machines, such as x1.
func (s *threeSites) nodesOn(places ...string) []*topology.Node {
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *topology.Node) bool {
		return !slices.Contains(places, n.Rack) && !slices.Contains(places, n.Host())
	})
}

func (s *threeSites) powerOff(places ...string) {
	for _, n := range s.nodesOn(places...) {
		s.network.dead.Store(n.Host(), true)
	}
}

// powerOn starts new processes on the nodes' disks, with a topology file.
func (s *threeSites) powerOn(file *topology.Topology, places ...string) {
	nodes := s.nodesOn(places...)
	for _, n := range nodes {
		s.placers[n.Name].Close()
	}
	for _, n := range nodes {
		s.placers[n.Name] = s.network.start(s.t, file, n, s.network.disks[n.Name])
	}
	for _, n := range nodes {
		s.network.dead.Delete(n.Host())
	}
}

// require fails unless a request from a node passes, and the placers are on the given machines, in any order.
// A site's name stands for any of its machines.
func (s *threeSites) require(from, want string) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), requestTimeout)
	defer cancel()
	reply, err := s.placers[from].Do(ctx, Request{Voids: true})
	var got []string
	for _, name := range reply.Placers {
		got = append(got, s.cluster.Node(name).Host())
	}
	slices.Sort(got)
	if err != nil || len(slices.Compact(slices.Clone(got))) < len(got) || !slices.EqualFunc(got, strings.Fields(want), strings.HasPrefix) {
		s.t.Fatalf("the placers are on %v, want %s: %v", got, want, err)
	}
}

const nine = "x x x y y y z z z"

func TestEachSiteGetsAsManySeatsAsKeepAnyTwoAQuorum(t *testing.T) {
	long.Only(t)
	for machines, want := range map[[3]int]string{
		{3, 3, 3}: nine,
		{6, 4, 5}: nine,
		{3, 2, 4}: "x x x y y z z z",
		{3, 2, 2}: "x x y y z z",
		{2, 2, 2}: "x x y y z z",
		{3, 3, 1}: "x y z",
		{1, 1, 1}: "x y z",
	} {
		for lost, from := range map[string]string{"x": "root-1", "y": "root-2", "z": "root-0"} {
			t.Run(fmt.Sprint(machines, " without ", lost), func(t *testing.T) {
				runInSites(t, inSites(6, machines[:]...), func(s *threeSites) {
					s.require(from, want)
					if slices.Contains(machines[:], 1) { // it takes the map a moment to do without a site
						s.powerOff(lost)
						time.Sleep(settleTime)
					}
					s.powerOff("x", "y", "z")
					s.powerOn(s.cluster, s.cluster.Sites.Without(s.nodesOn(lost))...)
					time.Sleep(settleTime)
					if _, err := s.placers[from].Do(s.t.Context(), Request{Voids: true}); err != nil {
						s.t.Errorf("after a blackout: %v", err)
					}
					s.powerOn(s.cluster, lost)
					time.Sleep(settleTime)
					s.require(from, want)
				})
			})
		}
	}
}

// Had the map moved into the two sites that were left, it would now lack half of its placers.
func TestASiteThatWasDarkMakesAQuorumWhenAnotherDies(t *testing.T) {
	runInSites(t, inSites(12, 3, 3, 3), func(s *threeSites) {
		s.powerOff("y")
		time.Sleep(settleTime)
		s.require("root-0", nine)
		s.powerOff("z")
		time.Sleep(settleTime)
		s.powerOn(s.cluster, "y")
		s.require("root-0", nine)
	})
}

func TestTheMapOutlastsASiteAndAMachine(t *testing.T) {
	for machines, want := range map[int]string{3: "x x x y1 y2 z z z", 40: nine} {
		runInSites(t, inSites(machines, machines, machines, machines), func(s *threeSites) {
			s.powerOff("x", "y0")
			s.require("root-2", "x x x y0 y y z z z")
			time.Sleep(settleTime)
			s.require("root-2", want)
			s.powerOff("y", "z")
			s.powerOn(s.cluster, "z")
			for machine := 1; machine < machines; machine++ {
				s.powerOn(s.cluster, fmt.Sprint("y", machine))
			}
			s.require("root-2", want)
		})
	}
}

func TestNoRequestWaitsForASiteThatIsDark(t *testing.T) {
	runInSites(t, inSites(3, 3, 3, 3), func(s *threeSites) {
		s.powerOff("x")
		time.Sleep(settleTime)
		s.require("root-1", nine)
		time.Sleep(settleTime)
		began := time.Now()
		if s.require("root-1", nine); time.Since(began) >= pingEvery {
			s.t.Errorf("a request takes %v", time.Since(began))
		}
	})
}

// Each of the two sites takes the other for dark, and has a quorum with the third. So at first both lead.
func TestACutLinkLeavesOnePlacerLeading(t *testing.T) {
	for _, link := range [][2]string{{"x", "y"}, {"x", "z"}, {"y", "z"}} {
		runInSites(t, inSites(3, 3, 3, 3), func(s *threeSites) {
			for _, n := range s.cluster.Nodes {
				s.network.onCall.Store(n.Name, func(context.Context) { time.Sleep(30 * time.Millisecond) })
			}
			s.network.cutLinks.Store(link, true)
			time.Sleep(moveAfter + 8*callTimeout)
			leading := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *topology.Node) bool { return !s.placers[n.Name].Leads() })
			if len(leading) != 1 {
				s.t.Errorf("without the link %s, %d placers lead", link, len(leading))
			}
			for _, root := range s.cluster.Tier(1) {
				s.require(root.Name, nine)
			}
		})
	}
}

// Until then it would not count after another restart, and its node would not be ready.
func TestAPlacerThatCannotReachTheFirstBecomesSure(t *testing.T) {
	runInSites(t, inSites(3, 3, 3, 3), func(s *threeSites) {
		s.network.cutLinks.Store([2]string{"x", "y"}, true)
		time.Sleep(settleTime)
		for _, machine := range []string{"x1", "y1"} {
			s.powerOn(s.cluster, machine)
			time.Sleep(settleTime)
			for _, n := range s.nodesOn(machine) {
				if s.placers[n.Name].LacksMap() {
					s.t.Errorf("%s lacks the map", n.Name)
				}
			}
		}
	})
}

func TestSitesAreTakenUpAndGivenUpByARollingRestart(t *testing.T) {
	with, without := inSites(4, 3, 3, 3), inSites(4, 3, 3, 3)
	without.Cluster, without.Sites = with.Cluster, nil
	machines := strings.Fields("x0 y0 z0 x1 y1 z1 x2 y2 z2")
	runInSites(t, without, func(s *threeSites) {
		roll := func(file *topology.Topology, machines ...string) {
			for _, machine := range machines {
				s.powerOn(file, machine)
				time.Sleep(moveAfter / 2)
			}
			time.Sleep(settleTime)
		}
		s.powerOff("z")
		time.Sleep(settleTime)
		s.require("root-0", "x x x y y y")
		s.powerOn(without, "z")
		roll(with, machines...)
		s.require("root-0", nine)

		roll(without, machines[:8]...)
		s.require("root-0", nine)
		if sites := s.placers["root-0"].Topology.Snapshot().Sites; !slices.Equal(sites, with.Sites) {
			s.t.Errorf("a node with a stale file has the sites %q", sites)
		}
		roll(without, machines[8])
		s.require("root-0", "x x y y z z")
	})
}

func TestAPlacerThatTheFirstCannotCallBecomesReady(t *testing.T) {
	for _, isEmptied := range []bool{false, true} {
		runInSites(t, inSites(3, 3, 3, 3), func(s *threeSites) {
			s.network.barredCalls.Store([2]string{"x", "y"}, true)
			time.Sleep(settleTime)
			name := s.nodesOn("y1")[0].Name
			if isEmptied {
				s.network.emptied.Store(name, true)
				s.network.disks[name] = vfs.NewCrashableMem()
			}
			s.powerOn(s.cluster, "y1")
			time.Sleep(settleTime)
			if _, isSure := s.placers[name].member.Accepted(); !isSure || s.placers[name].LacksMap() {
				s.t.Errorf("%s lacks the map (emptied: %t)", name, isEmptied)
			}
		})
	}
}

func TestTheMapRestsWhileARollingRestartChangesTheOrderOfSites(t *testing.T) {
	before, after := inSites(3, 3, 3, 3), inSites(3, 3, 3, 3)
	after.Cluster, after.Sites = before.Cluster, topology.Sites{"y", "x", "z"}
	runInSites(t, before, func(s *threeSites) {
		var last register.Value
		for _, site := range []string{"x", "z", "y"} {
			s.powerOn(after, site)
			time.Sleep(settleTime)
			last, _ = s.placers["storage-0-c"].member.Accepted()
			time.Sleep(settleTime)
			if now, _ := s.placers["storage-0-c"].member.Accepted(); now.Ballot != last.Ballot {
				s.t.Fatalf("after the restart of %s, the map has gone from round %d to %d", site, last.Ballot.Number, now.Ballot.Number)
			}
		}
		if first := after.Node(last.Members[0]); first.Rack != "y" {
			s.t.Errorf("%s leads the map", first.Name)
		}
	})
}
