package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// maxSitePause is how long writes in the other sites may wait when a site or a link fails.
const maxSitePause = 3 * time.Second

func TestTheFirstSiteThatIsUpLeads(t *testing.T) {
	long.Only(t)
	for name, o := range map[string]options{"with notaries": {}, "without them": {lacksNotaries: true}} {
		t.Run(name, func(t *testing.T) {
			inRegion(t, o, 4, func(r *region) {
				time.Sleep(5 * time.Second)
				wait := r.medianWait(0)
				if r.t.Log("a write in the lead site takes", wait); wait >= 2*siteTrips["xy"] {
					r.t.Error("that is two round trips")
				}
				powerOn := r.powerOff("x")
				r.awaitLeadIn("y")
				time.Sleep(10 * time.Second)
				r.requirePauses("x is off", maxSitePause, "x")
				powerOn()
				r.awaitLeadIn("x")
				r.requirePauses("x returns", time.Second, "x")
			})
		})
	}
}

// The site that leads the map returns from a power cut, and a second site dies after the gap.
// There is next to nothing to catch up with. In the first 200 ms the site's nodes are still starting, and its placers
// count only by their disks, so the map has to wait out the dead site once.
func TestASiteThatHasJustReturnedStandsInQuickly(t *testing.T) {
	long.Only(t)
	const whileStarting = 5 * time.Second
	for gap, limit := range map[time.Duration]time.Duration{
		0: whileStarting, 50 * time.Millisecond: whileStarting, 100 * time.Millisecond: whileStarting,
		300 * time.Millisecond: maxSitePause, 500 * time.Millisecond: maxSitePause, 8 * time.Second: maxSitePause,
	} {
		if testing.Short() && gap > 0 { // as under the race detector
			continue
		}
		t.Run(gap.String(), func(t *testing.T) {
			t.Parallel()
			for seed, second := range []string{"y", "z"} {
				inRegion(t, options{seed: uint64(seed), lacksNotaries: gap%(100*time.Millisecond) == 0}, 12, func(r *region) {
					powerOn := r.powerOff("x")
					r.awaitFences()
					powerOn()
					time.Sleep(gap)
					r.powerOff(second)
					took := r.awaitSaves(0)
					if r.t.Log(took); took > limit {
						r.t.Errorf("%s: %v", writesPause, took)
					}
				})
			}
		})
	}
}

// Site y is cut off, and x dies just before the cut ends. Connections that had stalled come back one by one, as TCP
// tries them again. Here y's own calls get through first, and one more call to y fails after y has said all that it had to.
func TestASiteThatWasCutOffStandsInQuickly(t *testing.T) {
	long.Only(t)
	for seed, stall := range []time.Duration{0, 1500 * time.Millisecond, 2500 * time.Millisecond, 4 * time.Second} {
		t.Run(stall.String(), func(t *testing.T) {
			t.Parallel()
			inRegion(t, options{seed: uint64(seed), lacksNotaries: true}, 12, func(r *region) {
				mend := r.impose(true, place("y").carries)
				mendLast := r.impose(true, func(m route) bool { return m.method == wire.Raft && m.from.Rack == "z" && m.to.Rack == "y" })
				time.Sleep(6 * time.Second)
				r.powerOff("x")
				mend()
				time.Sleep(stall)
				mendLast()
				took := r.awaitSaves(1)
				if r.t.Log(took); took > maxSitePause {
					r.t.Errorf("%s: %v", writesPause, took)
				}
			})
		})
	}
}

// blackOut cuts the power of the sites in an order, and gives it back to all but one.
// It calls tamper while all are dark.
func (r *region) blackOut(order string, gap time.Duration, dead string, tamper func()) (revive func()) {
	powerOn := map[string]func(){}
	for _, site := range order {
		powerOn[string(site)] = r.powerOff(string(site))
		time.Sleep(gap)
	}
	time.Sleep(5 * time.Second)
	tamper()
	for _, site := range r.topology.Sites {
		if site != dead {
			powerOn[site]()
		}
	}
	return powerOn[dead]
}

// rootOutside returns a root that is not in a site.
func (r *region) rootOutside(site string) int {
	return slices.IndexFunc(r.topology.Tier(1), func(n *topology.Node) bool { return n.Rack != site })
}

// Every order of a blackout, with every site dead in turn. The dead site then returns, perhaps with entries that were never
// acknowledged.
func TestABlackoutThatLeavesASiteDeadNeedsNoOperator(t *testing.T) {
	long.Only(t)
	orders := map[time.Duration][]string{0: {"xyz"}} // without a gap, all orders are the same
	for _, gap := range []time.Duration{7 * time.Millisecond, 3 * time.Second, 30 * time.Second} {
		if orders[gap] = []string{"xyz", "xzy", "yxz", "yzx", "zxy", "zyx"}; testing.Short() { // as under the race detector
			orders[gap] = orders[gap][:1]
		}
	}
	for gap, orders := range orders {
		for seed, order := range orders {
			for _, dead := range []string{"x", "y", "z"} {
				t.Run(fmt.Sprintf("%s,%v,%s", order, gap, dead), func(t *testing.T) {
					t.Parallel()
					inRegion(t, options{seed: uint64(seed)}, 3, func(r *region) {
						r.awaitRoundUnderWay()
						revive := r.blackOut(order, gap, dead, func() {})
						took := r.awaitSaves(r.rootOutside(dead))
						if r.t.Logf("writes resume after %v", took.Round(time.Millisecond)); took > maxBlackoutWait {
							r.t.Errorf("%s: %v", writesPause, took)
						}
						r.requireShown()
						revive()
						r.awaitReady(r.seated()...)
					})
				})
			}
		}
	}
}

const maxBlackoutWait = 30 * time.Second

// awaitRoundUnderWay returns at a moment when site x has synced an entry that site y has not.
func (r *region) awaitRoundUnderWay() {
	r.awaitEvery(time.Millisecond, "in a round", func() bool { return r.lastIn("y").Less(r.lastIn("x")) })
}

// replicaIn returns shard 0's replica in a site.
func (r *region) replicaIn(site string) int {
	return slices.IndexFunc(r.machines, func(m *machine) bool { return m.node.Rack == site })
}

func (r *region) lastIn(site string) raft.Position { return r.machines[r.replicaIn(site)].view().Last }

// notaryOf returns the machine of a replica's first notary.
func (r *region) notaryOf(replica int) int {
	name := r.live(replica).notaries.Names()[0]
	return slices.IndexFunc(r.machines, func(m *machine) bool { return m.node.Name == name })
}

// Site x leads and dies. Shard 0's last writes are only there and in y, since z has missed them. No root remembers them.
func TestABadDiskInABlackoutLosesNothing(t *testing.T) {
	long.Only(t)
	for name, test := range map[string]struct {
		victim func(*region) int
		// waits says that shard 0 must wait for x if the disk is old, and if it is empty.
		waits [2]bool
	}{
		"the replica with the writes": {func(r *region) int { return r.replicaIn("y") }, [...]bool{true, true}},
		"the replica without them":    {func(r *region) int { return r.replicaIn("z") }, [...]bool{false, false}},
		"a notary":                    {func(r *region) int { return r.notaryOf(r.replicaIn("y")) }, [...]bool{false, true}},
	} {
		for i, kind := range []string{"old", "empty"} {
			t.Run(name+","+kind, func(t *testing.T) {
				t.Parallel()
				inRegion(t, options{}, 1, func(r *region) {
					r.forgetLastSaved()
					victim := test.victim(r)
					old := r.backup(victim)
					time.Sleep(time.Second)
					mend := r.impose(false, func(r route) bool { return linkOf(r) == "xz" })
					time.Sleep(500 * time.Millisecond)
					revive := r.blackOut("xyz", 0, "x", func() {
						if mend(); kind == "old" {
							r.restore(victim, old)
						} else {
							r.wipe(victim)
						}
					})
					r.pauses()
					time.Sleep(time.Minute)
					if hasWaited := !r.hasSaved(1); hasWaited != test.waits[i] {
						r.t.Errorf("that the shard has waited for x is %v:\n%s", hasWaited, r.describe())
					}
					r.requireShown()
					revive()
					r.awaitSaves(1)
				})
			})
		}
	}
}

// Without sites, this waits for the dead replica. See TestAReplicaRestartsOnItsOwnDiskBesideADeadOne.
func TestAReplicaWithNotariesRestartsBesideADeadOne(t *testing.T) {
	inRegion(t, options{}, 1, func(r *region) {
		r.crash(r.replicaIn("x"), r.replicaIn("y"))
		r.start(r.replicaIn("y"))
		r.awaitSaves(1)
	})
}

func TestABlackoutBesideACutLinkNeedsNoOperator(t *testing.T) {
	long.Only(t)
	for seed, link := range []place{"xy", "xz", "yz"} {
		inRegion(t, options{seed: uint64(seed)}, 2, func(r *region) {
			mend := r.impose(false, link.carries)
			r.blackOut("xyz", 0, "", func() {})
			if took := r.awaitSaves(0); took > maxBlackoutWait {
				r.t.Errorf("%s: %v", writesPause, took)
			}
			mend()
		})
	}
}

// The leader's notaries fail, and then those of the nearest follower. Those that they have afterwards outlast a blackout.
func TestWritesGoOnWhileNotariesFail(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		for _, site := range []string{"x", "y"} {
			replica := r.replicaIn(site)
			others := slices.DeleteFunc(r.machinesIn(site), func(i int) bool { return i == replica })
			time.Sleep(time.Second)
			r.pauses()
			r.machines[others[0]].faults.hung.begin()
			time.Sleep(20 * time.Second)
			r.requirePauses("one notary hangs", 100*time.Millisecond)
			r.machines[others[0]].resume()
			r.await("given two notaries", func() bool { return len(r.live(replica).notaries.Names()) == 2 })
			r.isolate(others[0])
			r.isolate(others[1])
			time.Sleep(20 * time.Second)
			r.requirePauses("both are cut off", maxSitePause)
			r.healAll()
			r.await("given two notaries", func() bool { return len(r.live(replica).notaries.Names()) == 2 })
			r.awaitLeadIn("x")
		}
		r.blackOut("xyz", 0, "z", func() {})
		r.awaitSaves(0)
	})
}

// The replica in y goes on without notaries, and its disk is then put back to the last moment that they know of.
func TestNotariesThatWereDismissedProveNothing(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		r.forgetLastSaved()
		replica := r.replicaIn("y")
		name := r.machines[replica].node.Name
		mend := r.impose(false, func(r route) bool {
			return linkOf(r) == "xz" || r.from.Name == name && strings.HasPrefix(r.method, "notary.")
		})
		// It dismisses them only if the shard needs it.
		mendPeers := r.impose(false, func(r route) bool { return r.from.Name == name && r.method == fencedCall })
		time.Sleep(300 * time.Millisecond)
		old := r.backup(replica)
		r.awaitSaves(0)
		r.awaitSaves(0)
		revive := r.blackOut("xyz", 0, "x", func() { mend(); mendPeers(); r.restore(replica, old) })
		time.Sleep(time.Minute)
		r.requireShown()
		if status := r.status(replica); !status.Blocked || !strings.Contains(status.Waiting, "it had no notaries") {
			r.t.Errorf("the old disk does not wait: %+v", status)
		}
		revive()
		r.awaitSaves(1)
	})
}

// A machine dies in one site while another site is dark, and stays dead. Its shard goes on once the dark site is back.
func TestAMachineDiesWhileASiteIsDark(t *testing.T) {
	long.Only(t)
	for seed, dark := range []string{"x", "y", "z"} {
		inRegion(t, options{seed: uint64(seed), healAfter: 20 * time.Second}, 2, func(r *region) {
			powerOn := r.powerOff(dark)
			r.awaitFences()
			r.kill(r.replicaIn(r.topology.Sites[(seed+1)%3]))
			r.pass(time.Minute)
			powerOn()
			if took := r.awaitSaves(0); took > maxBlackoutWait {
				r.t.Errorf("%s: %v", writesPause, took)
			}
			r.requireShown()
		})
	}
}

// The machines of site y have batteries of their own. The last runs on after both of its notaries have gone.
func TestASiteWhoseMachinesLosePowerInTurnNeedsNoOperator(t *testing.T) {
	long.Only(t)
	for seed, gap := range []time.Duration{2500 * time.Millisecond, 30 * time.Second} {
		inRegion(t, options{seed: uint64(seed)}, 1, func(r *region) {
			last := r.replicaIn("y")
			for _, i := range slices.DeleteFunc(r.machinesIn("y"), func(i int) bool { return i == last }) {
				r.crash(i)
				time.Sleep(gap)
			}
			r.requirePauses("y has one machine", maxSitePause)
			r.blackOut("xyz", 0, "x", func() {})
			r.awaitSaves(1)
		})
	}
}

func TestAReplicaWithoutNotariesGoesOnIfItsShardNeedsIt(t *testing.T) {
	long.Only(t)
	inRegion(t, options{}, 1, func(r *region) {
		last := r.replicaIn("y")
		r.crash(slices.DeleteFunc(r.machinesIn("y"), func(i int) bool { return i == last })...)
		r.awaitFence(last)
		if waiting := r.status(last).Waiting; !strings.Contains(waiting, "notary") {
			r.t.Errorf("it says %q", waiting)
		}
		time.Sleep(time.Minute)
		r.crash(r.replicaIn("z"))
		r.awaitSaves(0)
	})
}

func TestWithoutNotariesOneOverrideEndsABlackoutAndLosesNothing(t *testing.T) {
	long.Only(t)
	for seed, dead := range []string{"y", "z"} { // the operator's root is in x
		inRegion(t, options{seed: uint64(seed), lacksNotaries: true}, 3, func(r *region) {
			r.awaitRoundUnderWay()
			revive := r.blackOut("xyz", 0, dead, func() {})
			r.overrideOnceBlocked(r.replicaIn("x"))
			r.awaitSaves(0)
			r.requireShown()
			revive()
		})
	}
}

// Site x first catches up from the logs. In the second run those are trimmed, so its replicas have to copy whole stores.
func TestASiteThatReturnsLateCatchesUpAndLeadsAgain(t *testing.T) {
	long.Only(t)
	for seed, limits := range []limits{{}, tinyLimits} {
		inRegion(t, options{seed: uint64(seed), limits: limits}, 2, func(r *region) {
			powerOn := r.powerOff("x")
			time.Sleep(2 * time.Minute)
			r.flush(slices.DeleteFunc(r.seated(), func(i int) bool { return r.live(i) == nil })...)
			r.pauses()
			powerOn()
			r.awaitReady(r.seated()...)
			r.awaitLeadIn("x")
			r.requirePauses("x returns", time.Second, "x")
			if isCopied := r.count(wire.Snapshot) > 0; isCopied != (limits == tinyLimits) {
				r.t.Errorf("that a store was copied is %v", isCopied)
			}
		})
	}
}
