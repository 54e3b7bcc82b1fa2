package raft

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
)

var walks = flag.Int("walks", 3000, "how many seeded random walks to take")

// TestRandomWalks takes the bare Nodes through any order of messages, crashes and bad disks, one bad disk at
// a time. It has no clock, so it reaches races that a simulation of whole replicas needs far longer to find.
func TestRandomWalks(t *testing.T) {
	if testing.Short() {
		*walks = 100
	}
	const groups = 32
	var failed atomic.Bool
	for group := range groups {
		t.Run(fmt.Sprint(group), func(t *testing.T) {
			t.Parallel()
			seed := group
			defer func() {
				if failure := recover(); failure != nil {
					failed.Store(true)
					t.Fatalf("seed %d: %v", seed, failure)
				}
			}()
			for ; seed < *walks && !failed.Load(); seed += groups {
				newWalk(uint64(seed)).run()
			}
		})
	}
}

type walk struct {
	*shard
	random *rand.Rand
	// flying holds the requests and replies on their way. Those on a slow link seldom arrive.
	flying  []*call
	slow    [Size][Size]bool
	backups [Size][]disk
	// bad is the replica whose disk is blank or old, or None.
	bad    int
	writes int
}

func newWalk(seed uint64) *walk {
	w := &walk{shard: newShard(), random: rand.New(rand.NewPCG(seed, 0)), bad: None}
	w.batch = 1 << w.random.IntN(5)
	return w
}

func (w *walk) run() {
	// Each walk has its own mix of moves, so that some are calm in one respect and wild in another.
	mix := []func(i int){w.campaign, w.campaign, w.write, w.write, w.shift, w.timeOut}
	for _, move := range []func(i int){
		w.campaign, w.write, w.fence, w.greet, w.trim, w.restart, w.spoil, w.backUp, w.shift, w.timeOut, w.retract,
	} {
		mix = append(mix, slices.Repeat([]func(int){move}, 1<<w.random.IntN(5)/2)...)
	}
	calm := 2 << w.random.IntN(4)
	for i := range Size {
		w.start(i)
	}
	for range 2000 {
		i := w.random.IntN(Size)
		if w.random.IntN(calm) == 0 {
			mix[w.random.IntN(len(mix))](i)
		} else {
			w.talk(i)
		}
		if w.bad != None && w.replicas[w.bad].node != nil && w.replicas[w.bad].node.role != Recovering {
			w.bad = None
		}
		w.checkDisks()
	}
	w.finishWalk()
}

// checkDisks requires that the last committed entry is safe, and not merely still there: it is on two disks
// unless one is bad, and no replica that lacks it has a log that could win a vote.
func (w *walk) checkDisks() {
	last := w.committed[len(w.committed)-1].Position
	var holders, others []Position // the ends of their logs
	for i, r := range w.replicas {
		end, holds := r.disk.state.Base.Position, r.disk.state.Base.Index >= last.Index
		if n := len(r.disk.entries); n > 0 {
			end = r.disk.entries[n-1].Position
			holds = holds ||
				end.Index >= last.Index && r.disk.entries[last.Index-r.disk.entries[0].Index].Position == last
		}
		switch {
		case i == w.bad:
		case holds:
			holders = append(holders, end)
		default:
			others = append(others, end)
		}
	}
	require(len(others) < 2, "the committed entry %v is on too few disks", last)
	if len(others) == 1 && w.bad == None {
		require(others[0].Less(holders[0]) && others[0].Less(holders[1]), "a log without %v could be elected", last)
	}
}

func (w *walk) peer(i int) int { return Peers(i)[w.random.IntN(2)] }

// talk sends a request, and moves one message on.
func (w *walk) talk(i int) {
	if c := w.send(i, w.peer(i)); c != nil {
		w.flying = append(w.flying, c)
	}
	w.refill(i, w.peer(i))
	if len(w.flying) == 0 {
		return
	}
	n := w.random.IntN(len(w.flying))
	switch c := w.flying[n]; {
	case w.slow[c.from][c.to] && w.random.IntN(100) > 0:
		return
	case c.answered:
		w.finish(c)
	case w.answer(c):
		return
	}
	w.flying = slices.Delete(w.flying, n, n+1)
}

func (w *walk) campaign(i int) {
	w.do(i, func(n *Node) {
		if n.role == Leader && w.random.IntN(4) == 0 {
			n.HandOver(w.peer(i))
		}
		if n.leader == None || w.slow[i][n.leader] || w.random.IntN(4) == 0 {
			n.Campaign()
		}
	})
}

func (w *walk) onLeaders(change func(*Node)) {
	for i, r := range w.replicas {
		if r.node != nil && r.node.role == Leader {
			w.do(i, change)
		}
	}
}

func (w *walk) write(int) {
	w.onLeaders(func(n *Node) {
		w.writes++
		n.Propose(fmt.Append(nil, w.writes))
	})
}

func (w *walk) fence(int) { w.onLeaders(func(n *Node) { n.Fence(w.peer(n.self)) }) }

func (w *walk) retract(int) { w.onLeaders(func(n *Node) { n.Retract() }) }

func (w *walk) greet(i int) { w.do(i, func(n *Node) { n.Greet(w.peer(i)) }) }

func (w *walk) restart(i int) {
	w.crash(i, w.random.IntN(2) == 0)
	w.start(i)
}

func (w *walk) spoil(i int) {
	if w.bad != None && w.bad != i {
		return
	}
	w.bad = i
	w.wipe(i)
	if backups := w.backups[i]; len(backups) > 0 && w.random.IntN(3) > 0 {
		recent := max(w.random.IntN(2*len(backups))-len(backups), w.random.IntN(len(backups)))
		w.replicas[i].disk = backups[recent].clone()
	}
	w.start(i)
}

func (w *walk) backUp(i int) { w.backups[i] = append(w.backups[i], w.replicas[i].disk.clone()) }

// shift mends all links, and perhaps slows one link or one replica.
func (w *walk) shift(i int) {
	w.slow = [Size][Size]bool{}
	peers := Peers(i)
	for _, peer := range peers[:w.random.IntN(Size)] {
		w.slow[i][peer], w.slow[peer][i] = true, true
	}
}

func (w *walk) timeOut(i int) {
	for _, c := range w.replicas[i].calls {
		if c != nil && (w.slow[c.from][c.to] || w.random.IntN(4) == 0) {
			w.fail(c)
		}
	}
	if len(w.flying) > 20 {
		w.fail(w.flying[0])
		w.flying = w.flying[1:]
	}
}

// finishWalk ends all faults, and requires that the shard then commits a write on all three by itself.
func (w *walk) finishWalk() {
	for _, c := range w.flying {
		w.fail(c)
	}
	for attempt := range 12 {
		for i := range Size {
			w.do(i, func(n *Node) { n.Greet(Peers(i)[0]); n.Greet(Peers(i)[1]) })
		}
		w.settle(func(int, int) bool { return true })
		before := w.confirmed
		w.write(0)
		w.settle(func(int, int) bool { return true })
		behind := slices.ContainsFunc(w.replicas[:], func(r replica) bool {
			return !r.node.Readable() || r.node.commit != w.confirmed || r.node.Excluded() != None
		})
		if w.confirmed > before && !behind {
			return
		}
		if w.replicas[attempt%Size].node.leader == None {
			w.do(attempt%Size, (*Node).Campaign)
		}
	}
	require(false, "the shard never recovers:\n%s", (&script{shard: w.shard}).describe())
}
