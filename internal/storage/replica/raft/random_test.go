package raft_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var (
	walks     = flag.Uint64("walks", 3000, "how many seeded random walks to take")
	firstSeed = flag.Uint64("seed", 0, "the seed of the first walk")
	steps     = flag.Bool("steps", false, "print every step of a walk that changes a replica")
)

// TestRandomWalks takes the bare Nodes through any order of messages, crashes, bad disks, rosters and reseeds.
// It has no clock, so it reaches races that a simulation of whole replicas needs far longer to find. To see a failure:
//
//	go test ./internal/storage/replica/raft -run Walks$ -seed N -walks 1 -steps
func TestRandomWalks(t *testing.T) {
	takeWalks(t, newWalk)
	requireSeen(t, events[:], seen[:])
}

func takeWalks(t *testing.T, newWalk func(seed uint64) *walk) {
	if testing.Short() {
		*walks = 100
	}
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // the heap is tiny
	var taken atomic.Uint64
	var walkers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		walkers.Go(func() {
			var seed uint64
			defer func() {
				if failure := recover(); failure != nil {
					t.Errorf("seed %d: %v", seed, explain(failure))
				}
			}()
			for n := taken.Add(1); n <= *walks && !t.Failed(); n = taken.Add(1) {
				seed = *firstSeed + n - 1
				newWalk(seed).run()
			}
		})
	}
	walkers.Wait()
}

func requireSeen(t *testing.T, events []string, seen []atomic.Int64) {
	if t.Failed() {
		return
	}
	for event, what := range events {
		t.Logf("%9d %s", seen[event].Load(), what)
		if seen[event].Load() == 0 && *walks >= 3000 {
			t.Errorf("the walks have had no %s", what)
		}
	}
}

// seen counts events, to show that the walks get somewhere.
var seen [len(events)]atomic.Int64

const (
	rosterChanges = iota
	spareVoters
	badDisks
	standIns
	spareStandIns
	addedStandIns
	voidedRecords
	overrides
	adoptions
	salvages
	refills
	upgrades
	operatorsAtTheEnd
)

var events = [...]string{
	rosterChanges: "committed rosters", spareVoters: "committed rosters with both spares", badDisks: "old or blank disks",
	standIns: "stand-ins by the node that was out", spareStandIns: "stand-ins by a guest",
	addedStandIns: "stand-ins by a node that was being added or removed", voidedRecords: "records that came too late",
	overrides: "overrides", adoptions: "overrides from a store beyond every log", salvages: "overrides that salvage",
	refills: "refills", upgrades: "steps from version 4", operatorsAtTheEnd: "walks that needed an override to end",
}

// A walk is a series of episodes. In each, one group of nodes gets on, while the others stand still or go on apart.
// So some become very stale.
type walk struct {
	*shard
	*rand.Rand
	// group holds the nodes that reach each other. mapIsAway says that few calls reach the map.
	group     []*replica
	mapIsAway bool
	// flaky is how many of 100 messages are delayed. Each of late then delivers one.
	flaky int
	late  []func()
	// patience is after how many rushes, on average, a pair reseeds.
	patience int
	// fixesPairs says that most pairs are fixed, as on three machines.
	fixesPairs bool
	// past holds all the disks at earlier times.
	past [][maxNodes]disk
	// bad marks the nodes whose disks may have forgotten a promise.
	bad [maxNodes + 1]bool
	// standIn is an automatic reseed that waits for its learner, and recording are those whose records are on their way.
	standIn   *reseed
	recording []*reseed
	writes    int
}

func newWalk(seed uint64) *walk {
	w := &walk{Rand: rand.New(rand.NewPCG(seed, 0))}
	state, isOld := raft.NewState(false), w.oneIn(8)
	state.Version = raft.NamesNodes
	if isOld {
		state.Version = 4
	}
	if isOld && w.oneIn(2) { // it has had an override
		state.History.ID = logid.FoundingHistory(1)
		state.Term = uint64(state.History.ID)
	}
	w.shard = newShard(state)
	for _, r := range w.replicas {
		r.knows = state.Version
	}
	for range pick(w, 0, 1, 2, 2) {
		w.addNode(w.IntN(raft.Size))
	}
	w.placers.IsOpen, w.batch, w.flaky, w.forgetful = !isOld, 1<<w.IntN(5), pick(w, 3, 10, 25, 50), !w.oneIn(4)
	w.patience, w.fixesPairs = pick(w, 1, 4, 20, 1000), seed%5 == 0
	if *steps {
		w.onStep = newTracer(w.shard)
	}
	return w
}

func pick[T any](w *walk, choices ...T) T { return choices[w.IntN(len(choices))] }

func (w *walk) oneIn(n int) bool { return w.IntN(n) == 0 }

// mix returns some of the moves, and some of those many times. So each walk is calm in one respect and wild in another.
func (w *walk) mix(moves ...func(*replica)) (mixed []func(*replica)) {
	for _, move := range moves {
		mixed = append(mixed, slices.Repeat([]func(*replica){move}, 1<<w.IntN(4)/2)...)
	}
	return mixed
}

func (w *walk) run() {
	work := append(w.mix(w.campaign, w.write, w.fence, w.prefer, w.greet, w.apply, w.trim, w.mendFromPeer, w.retract, w.report, w.read, w.thaw),
		w.campaign, w.campaign, w.write, w.fence, w.prefer, w.greet, w.remember, w.release, w.release, w.release)
	faults := append(w.mix(w.restart, w.spoil, w.spoil, w.spoilAll, w.beginStandIn, w.beginStandIn), w.restart)
	if w.oneIn(4) {
		faults = append(faults, w.override, w.disaster)
	}
	if n := w.notaries; n != nil {
		work = append(append(work, w.mix(n.change)...), n.remember)
		faults = append(faults, w.mix(n.spoil, n.blackout, n.blackout)...)
	}
	calm, hurry := pick(w, 30, 200, 1000), pick(w, 8, 20, 60)
	for _, r := range w.replicas[:raft.Size] {
		w.start(r)
	}
	w.remember(nil)
	w.group = w.replicas[:raft.Size]
	for range 20 {
		for range 1 + w.IntN(80) {
			if w.hasForgottenTheMap() {
				return
			}
			switch r := pick(w, w.group...); {
			case w.oneIn(calm):
				pick(w, faults...)(r)
			case w.oneIn(hurry):
				w.rush(r)
			case w.oneIn(3):
				pick(w, work...)(r)
			case calm < 100 && w.oneIn(4):
				w.talk(pick(w, w.replicas...))
			default:
				w.talk(r)
			}
			w.tendStandIn()
			w.checkDisks()
		}
		if w.regroup(); w.oneIn(2) {
			pick(w, faults...)(pick(w, w.group...))
		}
	}
	if !w.hasForgottenTheMap() {
		w.end()
	}
}

// regroup chooses the next group. It often holds the voters, or those of some earlier time.
func (w *walk) regroup() {
	links := w.current.links
	roster := pick(w, w.current.end().roster, w.current.end().roster, links[w.IntN(len(links))].roster)
	voters, byChance := votersOf(roster), w.oneIn(4)
	nodes := slices.Clone(w.replicas)
	if !w.hasRosters() {
		nodes = nodes[:raft.Size]
	}
	w.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	isVoter := func(r *replica) bool { return voters[r.seat] == r.id }
	if first := slices.DeleteFunc(slices.Clone(nodes), func(r *replica) bool { return !isVoter(r) }); !byChance {
		nodes = slices.Concat(first, slices.DeleteFunc(nodes, isVoter))
	}
	w.group, w.mapIsAway = nodes[:min(len(nodes), pick(w, 2, 2, 3, 3, 3, 4, 5))], w.oneIn(4)
	if w.oneIn(4) && len(w.group) > 2 {
		w.group = w.group[1:]
	}
	for _, r := range w.group {
		if r.node == nil {
			w.stopVouchersFor(r)
			w.start(r)
		}
		w.greet(r)
	}
	if !w.placers.IsOpen && w.oneIn(2) { // an upgrade
		r := pick(w, w.replicas[:raft.Size]...)
		r.knows, w.placers.IsOpen = raft.NamesNodes, !slices.ContainsFunc(w.replicas, func(o *replica) bool { return o != r && o.knows == 4 })
		w.restart(r)
	}
}

// hasRosters reports whether the shard has gone on to version 5. Spares and operators wait for that.
func (w *walk) hasRosters() bool { return w.current.end().roster.Term > 0 }

func (w *walk) isUpgraded() bool {
	return w.past[0][0].state.Version < raft.NamesNodes && w.hasRosters()
}

// hasForgottenTheMap reports whether the disks of all three founders are blank or from before version 5.
// They would then ask no map, and nothing is promised.
func (w *walk) hasForgottenTheMap() bool {
	knowsOfIt := func(r *replica) bool { return r.disk.state.Version >= raft.NamesNodes }
	return w.isUpgraded() && !slices.ContainsFunc(w.replicas[:raft.Size], knowsOfIt)
}

func (w *walk) meet(a, b *replica) bool {
	return slices.Contains(w.group, a) == slices.Contains(w.group, b)
}

// deliver takes a step now, or at any later time, or never.
func (w *walk) deliver(isDelayed bool, step func()) {
	if isDelayed || w.IntN(100) < w.flaky {
		w.late = append(w.late, step)
	} else {
		step()
	}
}

// release takes one of the steps that were delayed, most likely a recent one.
func (w *walk) release(*replica) {
	if len(w.late) > 0 {
		i := len(w.late) - 1 - w.IntN(1+w.IntN(1+w.IntN(len(w.late))))
		step := w.late[i]
		w.late = slices.Delete(w.late, i, i+1)
		step()
	}
}

// talk has a replica call a peer or the map, or stop waiting for one.
func (w *walk) talk(r *replica) {
	if w.notaries != nil && w.oneIn(3) {
		w.notaries.talk(r)
	}
	if w.salvage(r); w.oneIn(6) {
		w.talkToMap(r, false)
		return
	}
	seat := raft.Peers(r.seat)[w.IntN(2)]
	if c := r.calls[seat]; c != nil {
		if w.oneIn(4) {
			w.fail(c)
		}
		return
	}
	c := w.send(r, seat)
	switch {
	case c == nil:
		return
	case !w.meet(r, c.to) && !w.oneIn(8):
		w.fail(c)
		return
	case w.meet(r, c.to) && (w.refill(r, c.to) || w.refill(c.to, r)):
		seen[refills].Add(1)
	}
	w.deliver(!w.meet(r, c.to), func() {
		if w.answer(c) {
			w.deliver(false, func() { w.finish(c) })
		}
	})
}

// rush has the group do what a replica's timers would make it do, with no delay, for a few calls each.
func (w *walk) rush(first *replica) {
	flaky := w.flaky
	w.flaky = 0
	w.campaign(first)
	if w.oneIn(w.patience) {
		w.beginStandIn(first)
	}
	if w.oneIn(2) {
		w.fence(first)
		w.prefer(first)
	}
	for range 1 + w.IntN(12) {
		for _, r := range w.group {
			w.talk(r)
		}
	}
	w.flaky = flaky
}

func (w *walk) talkToMap(r *replica, givesUp bool) {
	if w.oneIn(4) {
		r.question = nil
	}
	if w.mapIsAway && !w.oneIn(20) {
		return
	}
	if q := w.ask(r, givesUp); q != nil {
		w.deliver(false, func() {
			w.serve(q)
			w.deliver(false, func() { w.hear(q) })
		})
	}
}

func (w *walk) thaw(r *replica) { w.talkToMap(r, true) }

func (w *walk) report(r *replica) {
	if report := reportOf(r); report != nil {
		w.deliver(false, func() { w.placers.Apply(clustermap.Update{Report: report}) })
	}
}

func (w *walk) read(r *replica) {
	if opened, ok := w.open(r); ok && w.oneIn(4) {
		w.opened = &opened
	}
}

func (w *walk) peerOf(r *replica) int { return raft.Peers(r.seat)[w.IntN(2)] }

func (w *walk) mendFromPeer(r *replica) {
	if r.node != nil {
		w.mend(r, w.replica(r.node.Occupant(w.peerOf(r))))
	}
}

func (w *walk) campaign(r *replica) {
	w.do(r, "campaigns", func(n *raft.Node) {
		switch leader := n.Leader(); {
		case leader == r.seat:
			if w.oneIn(8) {
				n.HandOver(w.peerOf(r))
			}
		case leader == raft.None || !w.meet(r, w.replica(n.Occupant(leader))):
			n.Campaign()
		case w.oneIn(8):
			n.Depose()
		}
	})
}

func (w *walk) onLeaders(what string, change func(*replica)) {
	for _, r := range w.replicas {
		if r.is(raft.Leader) && (slices.Contains(w.group, r) || w.oneIn(4)) {
			w.do(r, what, func(*raft.Node) { change(r) })
		}
	}
}

func (w *walk) write(*replica) {
	w.onLeaders("writes", func(r *replica) {
		w.writes++
		r.node.Propose(fmt.Append(nil, w.writes))
	})
}

func (w *walk) fence(*replica) {
	w.onLeaders("fences", func(r *replica) {
		if seat := w.peerOf(r); !w.meet(r, w.replica(r.node.Occupant(seat))) || w.oneIn(4) {
			r.node.FixPairs(w.fixesPairs && !w.oneIn(4))
			r.node.Fence(seat)
		}
		r.node.MakeWay()
	})
}

// prefer tells most of the group that a node should have its seat.
func (w *walk) prefer(learner *replica) {
	for _, r := range w.group {
		if r.node != nil && !w.oneIn(8) {
			r.node.Prefer(learner.seat, learner.id)
		}
	}
}

func (w *walk) retract(*replica) { w.onLeaders("retracts", func(r *replica) { r.node.Retract() }) }

func (w *walk) restart(r *replica) {
	w.crash(r, w.oneIn(2))
	w.stopVouchersFor(r)
	w.start(r)
}

// checkDisks requires that the last committed entry is safe, and not merely still there.
// One sound disk of its voters may lack it, if there are three. Neither of the others could then vote for that log.
func (w *walk) checkDisks() {
	last := w.current.end()
	if last.Index == w.current.first {
		return // no voter has committed it
	}
	holders, others := make([]raft.Position, 0, raft.Size), make([]raft.Position, 0, raft.Size) // the ends of their logs
	for _, id := range votersOf(last.roster) {
		switch {
		case id == 0:
			others = append(others, raft.Position{})
		case w.spoiled[id]:
		case w.replica(id).disk.holds(last.Position):
			holders = append(holders, w.replica(id).disk.last())
		default:
			others = append(others, w.replica(id).disk.last())
		}
	}
	if len(others) > 1 {
		breaks("the committed entry %v is on too few disks", last.Position)
	}
	for _, holder := range holders {
		if len(others) == 1 && !others[0].Less(holder) {
			breaks("a log without %v could be elected", last.Position)
		}
	}
}

// mayWait reports whether the shard may wait for an operator, though every node runs: two of those that may vote
// have lost their disks, or the seed of an override has, before a second replica had its entries.
func (w *walk) mayWait() bool {
	isLost := func(id raft.NodeID) bool { return w.spoiled[id] || w.replica(id).disk.state.Lost }
	lost, counted := map[raft.NodeID]bool{}, w.counted()
	for _, voter := range votersOf(w.current.end().roster) {
		if voter == 0 {
			continue
		}
		status := w.replica(voter).node.Status()
		committed, last := votersOf(status.Roster), votersOf(status.LastRoster)
		for _, id := range slices.Concat(committed[:], last[:], []raft.NodeID{voter}) {
			if id != 0 && isLost(id) && (counted[id] || slices.Contains(last[:], id)) { // not if the map knows of its removal
				lost[id] = true
			}
		}
	}
	reseed := w.row().Reseed
	return len(lost) > 1 || reseed.Seed != 0 && !reseed.Lossless && w.current.end().Index == w.current.first && isLost(reseed.Seed)
}

// end stops all faults, and requires that the shard then commits a write on three voters, whose stores are alike.
func (w *walk) end() {
	if w.count(); w.notaries != nil {
		w.notaries.settle()
	}
	w.group, w.placers.IsOpen = w.replicas, true
	for _, r := range w.replicas {
		for _, c := range r.calls {
			if c != nil {
				w.fail(c)
			}
		}
		if r.question = nil; r.node == nil || r.knows == 4 {
			r.knows = raft.NamesNodes
			w.restart(r)
		}
	}
	for _, r := range w.replicas {
		if r.node == nil { // a later restart has stopped it as a voucher
			w.start(r)
		}
	}
	nodes := w.someNodes()
	if w.heals(nodes) {
		return
	}
	require(w.mayWait(), "the shard never recovers:\n%s", w.describe())
	seen[operatorsAtTheEnd].Add(1)
	r, members := w.newReseed(), []*replica{w.replica(nodes[0]), w.replica(nodes[1]), w.replica(nodes[2])}
	for _, member := range members {
		w.freeze(r, member)
	}
	w.stopAllBut(members)
	w.decide(r, nodes, false)
	w.record(r)
	require(w.heals(nodes), "the shard never recovers after an override:\n%s", w.describe())
}

// heals reports whether the shard becomes whole by itself. A seat that is out is to go to one of nodes.
func (w *walk) heals(nodes [raft.Size]raft.NodeID) bool {
	settle := func() {
		if w.notaries != nil {
			w.notaries.settle()
		}
		for _, r := range w.replicas {
			w.consult(r, true)
			w.apply(r)
			w.greet(r)
			for seat, id := range nodes {
				if r.node != nil && w.hasRosters() {
					r.node.Prefer(seat, id)
				}
			}
		}
		w.settle(func(_, _ *replica) bool { return true })
	}
	for attempt := range 4 * len(w.replicas) {
		settle()
		before := w.confirmed
		w.write(nil)
		settle()
		if w.confirmed != before && w.isWhole() {
			return true
		}
		if r := w.replicas[attempt%len(w.replicas)]; w.confirmed == before {
			w.do(r, "campaigns", (*raft.Node).Campaign)
		}
	}
	return false
}

func (w *walk) isWhole() bool {
	for _, id := range votersOf(w.current.end().roster) {
		if id == 0 {
			return false
		}
		r := w.replica(id)
		w.apply(r)
		if _, ok := w.open(r); !ok || r.disk.store.applied != w.confirmed || r.disk.state.Version != raft.NamesNodes {
			return false
		}
	}
	return true
}

func (w *walk) count() {
	for _, l := range w.current.links {
		if l.roster.Index == l.Index && l.Index > 0 {
			seen[rosterChanges].Add(1)
			if slices.Contains(l.roster.Nodes[:], maxNodes-1) && slices.Contains(l.roster.Nodes[:], maxNodes) {
				seen[spareVoters].Add(1)
			}
		}
	}
	if w.isUpgraded() {
		seen[upgrades].Add(1)
	}
}
