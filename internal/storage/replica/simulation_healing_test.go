package replica

import (
	"cmp"
	"errors"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var healings = flag.Uint64("healings", long.Count[uint64](100, 5), "how many seeded schedules the simulation of healing runs")

// TestHealing takes two shards and three spares through deaths and drains, beside TestSimulation's faults. Each shard has
// one bad disk or dead machine at a time, among its voters from the map's mark on. Any other node may return on any disk.
// After every move it reads through every two nodes that a leaf would take, whatever its layout.
// At the end both shards must have three voters, and every other node must be an empty spare.
func TestHealing(t *testing.T) {
	runSchedules(t, *healings, 100, simulateHealing, []string{
		"saved", "deleted", "replaced", "death", "drain", "undrain", "a learner dies", "wipe", "old disk", "a retired node returns",
		"live damage", "old layout", "the map is down", "the map goes back", "a founder has another shard", "a spare votes",
		"read of a stale pair", "override", "has stood in", "refill",
	})
}

// Each has once left a shard with one voter for good.
func TestHealingsThatHaveFailed(t *testing.T) {
	long.Only(t)
	runSeeds(t, simulateHealing,
		102844, // a spare got a seat in both shards
		103935, // the map forgot which seat was out, and no leader was left to tell it
	)
}

// A healing is one run of that simulation.
type healing struct {
	*schedule
	// copies holds the disks of all machines at earlier times, and pastLayouts the layouts.
	copies      [][]*vfs.MemFS
	pastLayouts []topology.Layout
	// spoiled holds the machines that are dead, or whose disks are not known to be good again.
	spoiled map[int]*badDisk
	// rewindsMap says that the map may go back, and no disk may.
	rewindsMap bool
}

func simulateHealing(t *testing.T, seed uint64, verbose bool) map[string]int {
	return simulateFleet(t, rand.New(rand.NewPCG(seed, 1)), options{seed: seed, verbose: verbose})
}

func simulateFleet(t *testing.T, random *rand.Rand, o options) (seen map[string]int) {
	h := &healing{schedule: &schedule{random: random, seen: map[string]int{}, cutoff: series.MinTime}, spoiled: map[int]*badDisk{}}
	h.ops = map[point][]*op{}
	o = options{
		seed: o.seed, verbose: o.verbose, growth: o.growth, hasSites: o.hasSites, lacksNotaries: o.seed%2 == 1, writersRecord: true,
		healAfter: pick(random, time.Second, 3*time.Second, 10*time.Second),
		limits:    pick(random, tinyLimits, tinyLimits, limits{64 << 10, 1000, 1 << 20, 1 << 20, 4 << 10, 1 << 10}),
		syncTime:  pick(random, time.Millisecond, 20*time.Millisecond, 200*time.Millisecond),
	}
	inShard(t, o, func(shard *shard) {
		defer func() {
			if h.clients.Wait(); shard.t.Failed() {
				shard.t.Logf("try again with: go test ./internal/storage/replica -run '%s$' -v -seed %d", t.Name(), o.seed)
			}
		}()
		h.shard = shard
		h.setMaxDelay(pick(random, time.Millisecond, 30*time.Millisecond, 200*time.Millisecond))
		h.remember()
		moves := h.chooseMoves()
		steps := cmp.Or(movesPerSplit*(o.growth.to-o.growth.from), 80)
		for step := 0; step < steps && !h.t.Failed(); step++ {
			if pick(random, moves...)(); o.growth.to > 0 && step%movesPerSplit == movesPerSplit/2 {
				h.troubleSplit()
			}
			h.pass(h.pause())
			h.check()
		}
		if !h.t.Failed() {
			h.finish()
		}
		if h.hasSites && !h.t.Failed() {
			h.destroySite()
		}
	})
	return h.seen
}

func (h *healing) chooseMoves() []func() {
	moves := slices.Repeat([]func(){h.write, h.write, h.write, h.startAny, h.heal, h.flushAny, h.linger}, 3)
	moves = append(moves, h.drain, h.die, h.remember)
	kinds := []func(){
		h.replace, h.remove, h.crashAny, h.restart, h.stopAny, h.doom, h.blackout, h.partition, h.split, h.holdReplies, h.troubleDisk,
		h.die, h.drain, h.drain, h.undrain, h.undrain, h.troubleLearner, h.remember, h.ageLayout, h.dropMap, h.operate, h.damage,
	}
	// Only the map keeps retired nodes on old disks from forming their old roster.
	if h.rewindsMap = h.random.IntN(4) == 0 || *often == "putMapBack"; h.rewindsMap {
		kinds = append(kinds, h.putMapBack)
	} else {
		kinds = append(kinds, h.spoil, h.spoil, h.returnRetired)
	}
	for _, move := range kinds {
		moves = append(moves, slices.Repeat([]func(){move}, h.random.IntN(3))...)
	}
	if *often == "putMapBack" {
		moves = append(moves, h.putMapBack, h.putMapBack, h.remember, h.remember, h.die, h.operate)
	}
	if h.hasSites {
		moves = append(moves, h.siteLosesPower, h.cutOffSite)
	}
	if h.growth.to > 0 {
		moves = append(moves, h.growingMoves()...)
	}
	return moves
}

// linger leaves time for a step of healing.
func (h *healing) linger() { h.pass(logUniform(h.random, time.Second, 3*h.healAfter)) }

func (h *healing) remember() {
	h.copies, h.pastLayouts = append(h.copies, h.backUpAll()), append(h.pastLayouts, h.layouts[0].Snapshot().Layout())
}

func (h *healing) someHolder() int {
	return pick(h.random, h.holders(h.random.IntN(h.shards()))...)
}

func (h *healing) drain() {
	if i := h.someHolder(); h.give(heal.Drain, i) == nil {
		h.note("drain", letter(i))
	}
}

// undrain cancels the drains, and lets the nodes that have left take other seats.
func (h *healing) undrain() {
	if h.give(heal.Undrain, h.all()...) == nil {
		h.note("undrain")
	}
}

// counted returns the machines of which only one may be spoiled, for each shard. It fails if the map does not answer.
func (h *healing) counted() (counted [][]int, ok bool) {
	var marks []raft.Roster
	for len(marks) < h.shards() { // a reply may bring more
		reply, err := h.roots[0].Do(h.t.Context(), placer.Request{Shard: len(marks)})
		if err != nil {
			return nil, false
		}
		marks = append(marks, reply.Row.Mark)
	}
	synctest.Wait()
	for shard, mark := range marks {
		rosters := []raft.Roster{mark}
		for _, m := range h.machines {
			if v := m.view(); v != nil && v.LastRoster.Index > mark.Index && slices.ContainsFunc(mark.Nodes[:], func(id raft.NodeID) bool { return id == v.Node }) {
				rosters = append(rosters, v.Roster, v.LastRoster)
			}
		}
		learner, holders := h.layouts[0].Snapshot().Learner(shard), h.holders(shard)
		counted = append(counted, slices.DeleteFunc(h.all(), func(i int) bool {
			m := h.machines[i]
			votes := slices.ContainsFunc(rosters, func(r raft.Roster) bool {
				seat := slices.Index(r.Nodes[:], raft.NodeID(m.node.ID()))
				return seat >= 0 && seat != r.Out() || r.Term == 0 && m.node.Shard == shard
			})
			// A map that has gone back may have no roster at all of a shard that was split off.
			votes = votes || mark.Term == 0 && slices.Contains(holders, i)
			return !votes && (m.isGone || !m.node.Is(learner) && !slices.Contains(holders, i))
		}))
	}
	for child := len(marks); child < h.growth.to; child++ {
		counted = append(counted, h.heirsOf(child))
	}
	return counted, true
}

// claim reports whether a machine's disk may go bad, and if so takes it for bad.
func (h *healing) claim(machine int) bool {
	counted, ok := h.counted()
	behind := h.behindOverrides()
	isOtherBad := func(i int) bool { return i != machine && (h.spoiled[i] != nil || slices.Contains(behind, i)) }
	for _, members := range counted {
		if slices.Contains(members, machine) && slices.ContainsFunc(members, isOtherBad) {
			return false
		}
	}
	if ok && h.spoiled[machine] == nil {
		h.spoiled[machine] = &badDisk{replica: machine}
	}
	if ok && h.times("live damage") > 0 { // a copy may have some
		h.expectDamageOn(machine)
	}
	return ok
}

// view returns how the machine's replica stands, or stood when it last ended. It is nil if none has ever run there.
func (m *machine) view() *view {
	if m.replica != nil {
		return m.replica.session.Load().view.Load()
	}
	return m.lastView
}

// lastReseeds returns, by shard, the row with the latest reseed that any placer has accepted. It needs no quorum.
func (h *healing) lastReseeds() map[int]raft.Row {
	rows := map[int]raft.Row{}
	for _, m := range h.machines {
		if m.placer == nil {
			continue
		}
		accepted, _ := m.placer.Accepted()
		for shard, row := range accepted.Rows {
			if len(row.Ancestors) > 0 && rows[shard].Reseed.Roster.Term < row.Reseed.Roster.Term { // a cut has no ancestors
				rows[shard] = row.Row
			}
		}
	}
	return rows
}

// votersOf returns the machines that a reseed names, and those of them whose logs have yet to begin its history.
func (h *healing) votersOf(r raft.Reseed) (voters, late []int) {
	for i, m := range h.machines {
		if seat := slices.Index(r.Roster.Nodes[:], raft.NodeID(m.node.ID())); seat >= 0 && seat != r.Roster.Out() {
			if voters = append(voters, i); m.view() == nil || m.view().Last.Less(r.Roster.Position()) {
				late = append(late, i)
			}
		}
	}
	return voters, late
}

// behindOverrides returns the voters that lack some of what an override has kept, or whose disks it sets aside.
// The map counts them from its record on, but their disks are bad until they have copied the seed.
func (h *healing) behindOverrides() (behind []int) {
	for _, row := range h.lastReseeds() {
		if row.Reseed.Lossless {
			continue
		}
		_, late := h.votersOf(row.Reseed)
		for _, i := range late {
			v := h.machines[i].view()
			if v == nil || v.Last.Index < row.Reseed.After.Index {
				behind = append(behind, i)
			} else if through, _ := row.Continues(v.History.ID); !row.IsCurrent(v.History.ID) && max(v.Commit.Index, v.Stored, v.Ahead) > through {
				behind = append(behind, i)
			}
		}
	}
	return behind
}

func (h *healing) expectDamageOn(machine int) {
	h.spoiled[machine].passes, h.spoiled[machine].checked = 2, time.Now()
}

func (h *healing) gone() []int {
	return slices.DeleteFunc(h.all(), func(i int) bool { return !h.machines[i].isGone })
}

func (h *healing) die() { h.killOne("death", h.someHolder()) }

// killOne leaves enough machines for all seats.
func (h *healing) killOne(event string, machine int) {
	if len(h.gone()) < healingShape.Spares && !h.machines[machine].isGone && h.canSpare(machine) && h.claim(machine) {
		h.note(event, letter(machine))
		h.kill(machine)
	}
}

// troubleLearner waits for a learner, and then ends it, or a voter that it copies from.
func (h *healing) troubleLearner() {
	shard := h.random.IntN(h.shards())
	if h.layouts[0].Snapshot().Learner(shard) == nil && h.give(heal.Drain, pick(h.random, h.holders(shard)...)) == nil {
		h.pass(logUniform(h.random, 500*time.Millisecond, 3*time.Second))
	}
	learner := h.layouts[0].Snapshot().Learner(shard)
	i := slices.IndexFunc(h.machines, func(m *machine) bool { return m.node.Is(learner) })
	switch trouble := h.random.IntN(4); {
	case i < 0:
	case trouble == 0:
		h.killOne("a learner dies", i)
	case trouble == 1:
		h.crashOne(i)
	case trouble == 2:
		h.killOne("death", pick(h.random, h.holders(shard)...))
	default:
		h.crashOne(pick(h.random, h.holders(shard)...))
	}
}

func (h *healing) spoil() { h.spoilOne(h.victim(), pick(h.random, h.copies...)) }

func (h *healing) spoilOne(i int, then []*vfs.MemFS) {
	switch {
	case h.mayHaveBadNotary(i), !h.claim(i):
		return
	case h.random.IntN(3) == 0:
		h.note("wipe", letter(i))
		h.wipe(i)
	default:
		h.note("old disk", letter(i))
		h.restore(i, then[i])
	}
	h.machines[i].isGone = false
	h.start(i)
}

// returnRetired starts the nodes that have no seat, dead ones too, on their own disks or on those of one earlier time.
func (h *healing) returnRetired() {
	then := pick(h.random, h.copies...)
	for i, m := range h.machines {
		switch {
		case !h.layouts[0].Snapshot().Node(m.node.Name).IsSpare():
		case m.isGone && h.random.IntN(2) == 0:
			h.note("a retired node returns", letter(i))
			m.isGone = false
			h.start(i)
		default:
			h.spoilOne(i, then)
		}
	}
}

// damage has a voter's store damaged, and often a learner copy from it before it knows.
func (h *healing) damage() {
	if i := h.someHolder(); h.claim(i) {
		h.damageAny(i, "live damage", pick(h.random, "store/*.samples", "store/0*"), 1)
		if h.expectDamageOn(i); h.random.IntN(2) == 0 {
			h.drain()
		}
	}
}

// ageLayout gives the second root's writer an earlier layout, and may keep later ones from it.
func (h *healing) ageLayout() {
	synctest.Wait()
	layout, root := pick(h.random, h.pastLayouts...), h.topology.Tier(1)[1]
	h.note("old layout", layout.Revision)
	if old := h.topology.With(layout); h.layouts[1].Replace(old) != nil {
		h.restartRootsWith(h.layouts[0].Snapshot(), old)
	}
	if h.random.IntN(2) == 0 {
		h.disturb(raft.None, false, func(r route) bool { return r.method == "map.layout" && (r.from == root || r.to == root) })
	}
}

func (h *healing) dropMap() {
	h.note("the map is down")
	h.disturbances = append(h.disturbances, disturbance{raft.None, h.cutMap()})
}

// putMapBack may make the map forget a reseed that only some of its voters have joined. The next override then sets the
// others' disks aside, so those count as bad. The move is left out only if that could leave a sample without a sound copy.
func (h *healing) putMapBack() {
	synctest.Wait()
	var bad []int
	for _, row := range h.lastReseeds() {
		voters, late := h.votersOf(row.Reseed)
		if len(late) == 0 || len(late) == len(voters) {
			continue
		}
		mayHaveDamage := func(i int) bool {
			return !slices.Contains(late, i) && h.spoiled[i] != nil && (h.spoiled[i].passes > 0 || h.status(i).DamagedFiles > 0)
		}
		if slices.ContainsFunc(voters, mayHaveDamage) {
			return
		}
		bad = append(bad, late...)
	}
	for _, i := range bad {
		h.tally("the map forgets a reseed that some have joined")
		h.spoiled[i] = cmp.Or(h.spoiled[i], &badDisk{replica: i})
	}
	h.note("the map goes back")
	h.rewindMap(pick(h.random, h.copies...))
}

// isBlocked reports whether the map or a replica waits for an operator.
func (h *healing) isBlocked() bool {
	_, err := h.roots[0].Do(h.t.Context(), placer.Request{})
	return err != nil || slices.ContainsFunc(h.all(), func(i int) bool { return h.status(i).Blocked })
}

// operate ends the passing faults, and overrides if a shard still waits. With one bad disk that loses nothing.
func (h *healing) operate() {
	h.soothe()
	h.start(h.all()...)
	h.pass(noticeTime)
	if h.isBlocked() && h.overrideKeepingMap() {
		h.note("override")
	}
}

// overrideKeepingMap overrides. If the map has forked, it keeps the line with the most placers that have seats.
func (h *healing) overrideKeepingMap() bool {
	seated := func(l placer.Line) int {
		return len(slices.DeleteFunc(slices.Clone(l.Placers), func(name string) bool { return h.layouts[0].Snapshot().Node(name).IsSpare() }))
	}
	_, err := h.roots[0].Look(h.t.Context())
	if fork, ok := errors.AsType[*placer.ForkError](err); ok {
		h.keepMap = slices.MaxFunc(fork.Lines, func(a, b placer.Line) int { return seated(a) - seated(b) }).Node
		h.note("the map has forked", fork.Lines, h.keepMap)
	}
	return h.override()
}

func (h *healing) check() {
	synctest.Wait()
	began, readings := time.Now(), make([]*reading, len(h.machines))
	for i := range h.machines {
		readings[i] = h.glance(i)
		if differences := h.status(i).Differences; len(differences) > 0 {
			h.t.Errorf("broken promise: the scrub of %s has found %q", letter(i), differences)
		}
		if r := h.live(i); r != nil && r.session.Load().isHalted() {
			h.t.Errorf("broken promise: %s has halted", letter(i))
		}
	}
	for i, a := range readings {
		for j, b := range readings[:i] {
			if a != nil && b != nil && a.standing.Shard == b.standing.Shard && a.edit == b.edit {
				h.checkPair(i, j, a, b, began)
			}
		}
	}
	if h.hasSites {
		h.checkSites()
	}
	maps.DeleteFunc(h.spoiled, func(_ int, bad *badDisk) bool { return h.isGoodAgain(bad) })
}

// checkPair judges two readings of one shard, if a leaf would take them together.
func (h *healing) checkPair(i, j int, a, b *reading, began time.Time) {
	for _, voters := range [][raft.Size]uint64{a.standing.Voters, b.standing.Voters} {
		namesBoth := slices.Contains(voters[:], h.machines[i].node.ID()) && slices.Contains(voters[:], h.machines[j].node.ID())
		if !namesBoth || a.standing.History != b.standing.History {
			h.tally("read of a stale pair")
			return
		}
	}
	united := maps.Clone(a.values)
	maps.Copy(united, b.values)
	isOfShard := func(p point) bool {
		return p.with(0).Key.Shard(cmp.Or(a.modulus, h.topology.FirstShards())) == a.standing.Shard
	}
	for p := range united {
		if !isOfShard(p) {
			h.t.Errorf("broken promise: %s or %s shows %v, which is another shard's", letter(i), letter(j), p)
		}
	}
	if err := h.judgeSome(isOfShard, united, began); err != nil {
		h.t.Errorf("broken promise: through %s and %s at %s, %v", letter(i), letter(j), began.Format("04:05.000000"), err)
	}
}

// finish ends all faults but the deaths. The operator then does only what the status would ask for.
func (h *healing) finish() {
	h.note("finish")
	h.setMaxDelay(time.Millisecond)
	h.operate()
	h.clients.Wait()
	turns, last := 0, time.Time{}
	h.awaitMoves("whole", func() bool {
		if time.Since(last) > 40*time.Second {
			h.attend(turns)
			turns, last = turns+1, time.Now()
		}
		return turns > 0 && h.areWhole(max(h.growth.to, h.topology.Shards))
	})
	for _, name := range seriesNames {
		h.insistOn("written to", 1, point{name, daysAgo(0) + timesPerDay + int64(h.newValue())})
	}
	for _, attempt := range h.withdrawnAttempts() { // after all the splits, moves and overrides
		h.release(attempt)
	}
	h.clients.Wait()
	h.check()
	for shard := range h.shards() {
		for _, i := range h.holders(shard) {
			if first := h.machines[i].node; first.IsSpare() {
				h.tally("a spare votes")
			} else if first.Shard != shard {
				h.tally("a founder has another shard")
			}
		}
		if v := h.live(h.holders(shard)[0]).session.Load().view.Load(); !v.History.ID.IsFounding() && v.History.LostAt == 0 {
			h.tally("has stood in")
		}
	}
	h.seen["an heir copies a snapshot"] += h.count(heir.SnapshotCall)
	h.seen["refill"] += h.count(wire.Snapshot)
}

// attend is one of the operator's looks at the status.
func (h *healing) attend(turn int) {
	gone := h.gone()
	_ = h.give(heal.Undrain, slices.DeleteFunc(h.all(), func(i int) bool { return h.machines[i].isGone })...) // or at the next look
	// Several silent machines may be a partition, so nothing is replaced unasked.
	if len(gone) > 1 {
		_ = h.give(heal.Drain, gone...)
	}
	if h.growth.to > 0 {
		_ = h.grow(h.growth.to)
	}
	if turn > 1 {
		h.freeASpare()
		h.emptyDisksThatAskForIt()
	}
	if turn == 0 || !h.isBlocked() {
		return
	}
	if turn > 2 { // an override takes two replicas, so the dead come back under their names
		h.note("new machines", gone)
		for _, i := range gone {
			h.machines[i].isGone = false
			h.wipe(i)
		}
	}
	h.operate()
}

// emptyDisksThatAskForIt follows the status of a replica whose history the map does not know.
func (h *healing) emptyDisksThatAskForIt() {
	for i := range h.machines {
		shard := h.seatOf(i).Shard
		if !strings.Contains(h.status(i).Waiting, emptyIt) || shard >= h.shards() {
			continue
		}
		if peers := slices.DeleteFunc(h.holders(shard), func(j int) bool { return !h.areReady([]int{j}) }); len(peers) >= 2 {
			h.note("a disk is emptied as its status asks", letter(i))
			h.wipe(i)
			h.start(i)
		}
	}
}

// freeASpare empties a retired voter's disk, if a pair has no other spare. It would wait for three voters.
func (h *healing) freeASpare() {
	t := h.layouts[0].Snapshot()
	spares := slices.DeleteFunc(h.all(), func(i int) bool { return h.machines[i].isGone || !t.Node(h.machines[i].node.Name).IsSpare() })
	if slices.ContainsFunc(spares, func(i int) bool { return h.live(i) == nil }) {
		return
	}
	for _, i := range spares {
		if v := h.live(i).session.Load().view.Load(); v.Last.Index > 0 && slices.Contains(v.LastRoster.Nodes[:], v.Node) {
			h.note("a retired disk is emptied", letter(i))
			h.wipe(i)
			h.start(i)
		}
	}
}
