package replica

import (
	"flag"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/replica/heir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var growings = flag.Uint64("growings", long.Count[uint64](200, 5), "how many seeded schedules the simulation of growing runs")

// TestGrowing is TestHealing in a cluster whose shards are split meanwhile, with faults that aim at each step of that.
// A new shard's heirs, too, have one bad disk at a time. Readers state every modulus that a shard has ever had.
// At the end all shards must be whole, and rid of each other's series.
func TestGrowing(t *testing.T) {
	long.Only(t)
	events := []string{
		"saved", "deleted", "replaced", "withdrawn", "refused as withdrawn", "death", "an heir dies", "an heir is drained", "wipe", "old disk",
		"live damage", "old layout", "the map is down", "the map goes back", "override", "an heir copies a snapshot",
	}
	runSchedules(t, *growings, 200, simulateGrowing, append(events, splitSteps...))
}

func simulateGrowing(t *testing.T, seed uint64, verbose bool) map[string]int {
	random := rand.New(rand.NewPCG(seed, 2))
	return simulateFleet(t, random, options{seed: seed, verbose: verbose, growth: pick(random, growth{1, 2}, growth{1, 2}, growth{2, 3}, growth{1, 3}, growth{1, 4})})
}

// movesPerSplit is how many other moves come with each troubleSplit.
const movesPerSplit = 10

func (h *healing) growingMoves() (moves []func()) {
	for _, move := range []func(){h.growByOne, h.troubleSplit, h.troubleHeir, h.withdrawOrRelease, h.removeSeries} {
		moves = append(moves, slices.Repeat([]func(){move}, h.random.IntN(3))...)
	}
	return moves
}

func (h *healing) growByOne() {
	if goal := min(h.shards()+1, h.growth.to); h.grow(goal) == nil {
		h.note("grow", goal)
	}
}

// heirsOf returns the machines that are to begin a shard, or that hold a copy for it.
func (h *healing) heirsOf(child int) []int {
	return slices.DeleteFunc(h.all(), func(i int) bool {
		m := h.machines[i]
		_, self, err := heal.Recall(m.folder(slog.New(slog.DiscardHandler)), h.topology, m.node)
		h.must(err)
		return self.Shard != child && h.layouts[0].Snapshot().Node(m.node.Name).Shard != child
	})
}

var splitSteps = []string{"while heirs copy", "while heirs hold", "at the cut", "at the record", "at a birth"}

// hasReached reports whether some node has come to a step of splitting off a child.
func (h *healing) hasReached(step string, child, holds int) bool {
	return slices.ContainsFunc(h.all(), func(i int) bool {
		r := h.live(i)
		if r == nil {
			return false
		}
		isCut := r.session.Load().store.Load().Residue().Modulus >= h.topology.FirstResidue(child).Modulus
		switch shard := r.cfg.Self.Shard; step {
		case "while heirs copy":
			return shard == child
		case "while heirs hold":
			return h.count(heir.HoldCall) >= holds
		case "at the cut":
			return shard == h.topology.Parent(child) && isCut
		case "at the record":
			return r.cfg.Nodes.Snapshot().Shards > child
		default:
			return shard == child && isCut
		}
	})
}

// troubleSplit has the next shard split under writes and edits, and makes faults at one step of that.
func (h *healing) troubleSplit() {
	child, step := h.shards(), pick(h.random, splitSteps...)
	if child == h.growth.to {
		return
	}
	if h.random.IntN(4) > 0 {
		h.soothe()
		h.start(h.all()...)
	}
	for range 3 {
		h.write()
	}
	holds := h.count(heir.HoldCall) + raft.Size*(1+h.random.IntN(5))
	h.growByOne()
	for began := time.Now(); !h.hasReached(step, child, holds); h.pass(2 * time.Millisecond) {
		if time.Since(began) > 8*time.Second {
			return
		}
		if h.random.IntN(100) == 0 {
			pick(h.random, h.write, h.write, h.replace, h.remove, h.flushAny)()
		}
	}
	h.note(step, child)
	parent := func() int { return pick(h.random, h.holders(h.topology.Parent(child))...) }
	for range 1 + h.random.IntN(3) {
		pick(h.random, h.write, h.replace, h.remove)()
		pick(h.random, h.troubleHeir, h.troubleHeir, h.blackout, h.dropMap, h.split, h.ageLayout, h.remember, h.check,
			func() { h.crashOne(parent()) }, func() { h.killOne("death", parent()) })()
	}
}

// troubleHeir takes one of the next shard or the last.
func (h *healing) troubleHeir() {
	heirs := h.heirsOf(h.shards())
	if len(heirs) == 0 {
		heirs = h.holders(h.shards() - 1)
	}
	switch i := pick(h.random, heirs...); h.random.IntN(7) {
	case 0:
		h.killOne("an heir dies", i)
	case 1:
		if h.give(heal.Drain, i) == nil {
			h.note("an heir is drained", letter(i))
		}
	case 2:
		if !h.rewindsMap {
			h.spoilOne(i, pick(h.random, h.copies...))
		}
	case 3:
		for _, i := range heirs {
			h.note("doom", letter(i))
			h.machines[i].faults.doomed.Store(1 + h.random.Int32N(12))
		}
	case 4:
		if h.claim(i) {
			h.damageAny(i, "live damage", "store/0*", 1)
			h.expectDamageOn(i)
		}
	case 5:
		h.note("partition", letter(i))
		h.disturb(i, h.random.IntN(2) == 0, func(r route) bool { return r.from == h.machines[i].node || r.to == h.machines[i].node })
	default:
		h.crashOne(i)
		h.start(i)
	}
}
