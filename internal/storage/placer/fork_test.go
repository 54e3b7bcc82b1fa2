package placer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A wideSite has a machine for each node, and so many that the map can move to six others.
type wideSite struct {
	*site
	t       *testing.T
	cluster *topology.Topology
	placers map[string]*Placer
	// former are the first six placers, and copies their disks of that time.
	former []string
	copies map[string]*vfs.MemFS
}

func onWideSite(t *testing.T, test func(*wideSite)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := &wideSite{t: t, cluster: topology.New(topology.Shape{Shards: 5, Tiers: []int{1}}), copies: map[string]*vfs.MemFS{}}
		for _, n := range f.cluster.Nodes {
			n.Address = n.Name + ":9400"
		}
		f.site, f.placers = startPlacers(t, f.cluster)
		time.Sleep(moveAfter)
		f.former = f.look().Placers
		for _, name := range f.former {
			f.copies[name] = f.disks[name].CrashClone(vfs.CrashCloneCfg{})
		}
		test(f)
	})
}

func (f *wideSite) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *wideSite) look() View {
	f.t.Helper()
	view, err := f.placers["root-0"].Look(f.t.Context())
	f.must(err)
	return view
}

// record has a node put a word into the map.
func (f *wideSite) record(node, word string) error {
	_, err := f.placers[node].Change(f.t.Context(), func(m *clustermap.Map) { m.Drained = append(m.Drained, word) })
	return err
}

// requireOneMap has every node run a round, whose map must have one word and lack another.
func (f *wideSite) requireOneMap(has, lacks string) {
	f.t.Helper()
	for _, n := range slices.Backward(f.cluster.Nodes) {
		f.requireAt(n.Name, has, lacks)
	}
}

func (f *wideSite) requireAt(node, has, lacks string) {
	f.t.Helper()
	m, err := f.placers[node].Change(f.t.Context(), nil)
	if err != nil || !slices.Contains(m.Drained, has) || slices.Contains(m.Drained, lacks) {
		f.t.Fatalf("a round of %s finds %q: %v", node, m.Drained, err)
	}
}

// retire moves the map off some nodes, and then records "later".
func (f *wideSite) retire(names []string) {
	_, err := f.placers["root-0"].Change(f.t.Context(), func(m *clustermap.Map) { m.Drained = slices.Clone(names) })
	f.must(err)
	time.Sleep(moveAfter)
	f.must(f.record("root-0", "later"))
	if now := f.look().Placers; slices.ContainsFunc(now, func(name string) bool { return slices.Contains(names, name) }) {
		f.t.Fatalf("the placers are %v", now)
	}
}

// returnFormer starts the former placers on their old disks, all at once.
func (f *wideSite) returnFormer() {
	for _, name := range f.former {
		f.refusing.Store(name, true)
		f.placers[name].Close()
	}
	for _, name := range f.former {
		f.placers[name] = f.start(f.t, f.cluster, f.cluster.Node(name), f.copies[name])
	}
	f.refusing.Clear()
	synctest.Wait()
}

// returnFormerAmongMost cuts them off with enough nodes that know nothing of the map, so that they go on with theirs.
func (f *wideSite) returnFormerAmongMost() {
	side, current := slices.Clone(f.former), f.look().Placers
	for _, name := range namesOf(f.cluster, topology.Storage) {
		if !slices.Contains(side, name) && !slices.Contains(current, name) {
			side = append(side, name)
		}
	}
	f.cutOff(side)
	for _, name := range side[len(f.former):] {
		f.placers[name].Close()
		f.placers[name] = f.start(f.t, f.cluster, f.cluster.Node(name), vfs.NewCrashableMem())
	}
	f.returnFormer()
}

func (f *wideSite) rebuild(keep string) error {
	_, err := f.placers["root-0"].Rebuild(f.t.Context(), keep, func() ([]Request, error) { return nil, nil })
	return err
}

func TestFormerPlacersOnOldDisksFindTheirSuccessors(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.retire(f.former)
		f.dead.Store("root-0", true)
		f.returnFormer()
		f.requireAt(f.former[0], "later", "")
		f.dead.Clear()
		f.requireOneMap("later", "")
	})
}

func TestFormerPlacersThatAreCutOffWaitForMostNodes(t *testing.T) {
	for _, disks := range []string{"old", "formatted"} {
		t.Run(disks, func(t *testing.T) {
			onWideSite(t, func(f *wideSite) {
				f.retire(f.former)
				f.cutOff(f.former)
				if disks == "formatted" {
					for name := range f.copies {
						f.copies[name] = vfs.NewCrashableMem()
					}
				}
				f.returnFormer()
				if f.record(f.former[0], "apart") == nil {
					f.t.Fatal("the map has gone on in a second line")
				}
				if view, err := f.placers[f.former[0]].Look(f.t.Context()); err != nil || view.Lack == nil {
					f.t.Errorf("the status would show a quorum: %v", err)
				}
				f.cutOff(nil)
				time.Sleep(moveAfter)
				f.requireOneMap("later", "apart")
			})
		})
	}
}

func TestAColdStartNeedsNoNodeThatWasDrained(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		for _, name := range namesOf(f.cluster, topology.Storage) {
			if !slices.Contains(f.former, name) {
				f.must(f.record("root-0", name))
				f.dead.Store(name, true)
			}
		}
		f.copies = maps.Clone(f.disks)
		f.returnFormer()
		f.must(f.record(f.former[0], "later"))
	})
}

func TestAnOperatorEndsTheWaitForMostNodes(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.cutOff(append([]string{"root-0"}, f.former...))
		f.returnFormer()
		f.must(f.rebuild(""))
		f.must(f.record(f.former[0], "later"))
	})
}

func TestFormerPlacersFindSuccessorsThatTheirTopologyLacks(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		for i := range maxPlacers {
			spare := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}, Spares: 1}).Spares()[0]
			spare.Name = fmt.Sprint("added-", i)
			spare.Address = spare.Name + ":9400"
			_, err := f.placers["root-0"].Do(f.t.Context(), Request{Spare: spare})
			f.must(err)
		}
		grown := f.placers["root-0"].Topology.Snapshot()
		for _, spare := range grown.Spares() {
			f.start(f.t, grown, spare, vfs.NewCrashableMem())
		}
		f.retire(namesOf(f.cluster, topology.Storage))
		f.returnFormer()
		if m, err := f.placers[f.former[0]].Change(f.t.Context(), nil); err == nil && !slices.Contains(m.Drained, "later") {
			f.t.Fatalf("a former placer gives an old map, with %q", m.Drained)
		}
		time.Sleep(moveAfter)
		f.requireOneMap("later", "")
	})
}

func TestAnOperatorKeepsOneLineOfAForkedMap(t *testing.T) {
	for kept, lost := range map[string]string{"later": "apart", "apart": "later"} {
		t.Run(kept, func(t *testing.T) {
			onWideSite(t, func(f *wideSite) {
				f.retire(f.former)
				nodes := map[string]string{"later": f.look().Placers[1], "apart": f.former[1]}
				f.returnFormerAmongMost()
				for range 100 { // so that this line has the higher ballot
					f.must(f.record(f.former[0], "apart"))
				}
				f.cutOff(nil)
				time.Sleep(moveAfter)
				for _, node := range nodes {
					if err := f.record(node, "beside the other"); !errors.Is(err, register.ErrForked) {
						f.t.Fatalf("a round of %s: %v", node, err)
					}
				}
				_, err := f.placers["root-0"].Look(f.t.Context())
				if fork, ok := errors.AsType[*ForkError](err); !ok || len(fork.Lines) != 2 || !slices.Equal(fork.Lines[0].Placers, f.former) {
					f.t.Fatalf("the status would say: %v", err)
				}
				for keep, want := range map[string]string{"": "add --keep-map", "nobody": "not in the topology"} {
					if err := f.rebuild(keep); err == nil || !strings.Contains(err.Error(), want) {
						f.t.Fatalf("keeping %q: %v", keep, err)
					}
				}
				f.dead.Store(f.former[2], true) // for which the forced round waits, while others try theirs
				ctx, stop := context.WithCancel(f.t.Context())
				defer stop()
				go func() {
					for timing.Sleep(ctx, 333*time.Millisecond) {
						_, _ = f.placers[nodes[kept]].Change(ctx, nil) // it fails until then
					}
				}()
				f.must(f.rebuild(nodes[kept]))
				f.dead.Clear()
				time.Sleep(moveAfter)
				f.requireOneMap(kept, lost)
			})
		})
	}
}

// A forced round that is overtaken at its very end has mended the map, so its next attempt has rivals that pass.
func TestAForcedRoundPassesBesideASilentPlacerAndOtherRounds(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.dead.Store(f.former[2], true)
		ctx, stop := context.WithTimeout(f.t.Context(), moveAfter/2)
		defer stop()
		go func() {
			for timing.Sleep(ctx, 333*time.Millisecond) {
				_, _ = f.placers[f.former[0]].Change(ctx, nil) // it may be overtaken
			}
		}()
		_, err := f.placers["root-0"].change(ctx, register.Change{Force: true}, nil)
		f.must(err)
	})
}

func TestPlacersThatARebuildLeftOutRetireWhenTheyAreReachedAgain(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		_, err := f.placers["root-0"].Change(f.t.Context(), nil)
		f.must(err)
		leftOut := f.former[2:]
		f.cutOff(leftOut)
		f.must(f.rebuild(""))
		f.must(f.record("root-0", "later"))
		f.must(f.record(leftOut[0], "apart"))
		for _, name := range namesOf(f.cluster, topology.Storage) { // so that the lines do not meet in a move
			if slices.Contains(leftOut, name) {
				f.must(f.record("root-0", name))
			} else {
				f.must(f.record(leftOut[0], name))
			}
		}
		time.Sleep(3 * moveAfter)
		f.cutOff(nil)
		time.Sleep(moveAfter)
		f.requireAt(leftOut[0], "later", "apart")
		f.requireOneMap("later", "apart")
	})
}

// seat has a node report that shard 0 is on the first nodes of a shard.
func (f *wideSite) seat(node string, onShard int, term, index uint64) error {
	roster := raft.Roster{Term: term, Index: index, Full: true}
	for seat, n := range f.cluster.Replicas(onShard) {
		roster.Nodes[seat] = raft.NodeID(n.ID())
	}
	_, err := f.placers[node].Change(f.t.Context(), func(m *clustermap.Map) { m.Apply(clustermap.Update{Report: &clustermap.Report{Roster: roster}}) })
	return err
}

// forkSeats moves shard 0 to the nodes of shard 4, and returns that layout. Then it cuts off the former placers on their
// old disks, and has the shard's first nodes report to those. Having all restarted, these have the later term.
func (f *wideSite) forkSeats(index uint64) topology.Layout {
	f.retire(f.former)
	f.must(f.seat("root-0", 4, 100, 10))
	f.returnFormerAmongMost()
	f.must(f.seat(f.former[0], 0, 200, index))
	time.Sleep(moveAfter)
	synctest.Wait()
	return f.placers["root-0"].Topology.Snapshot().Layout()
}

// offer has a node's round take a layout, as from another node that asks the map.
func (f *wideSite) offer(node string, l topology.Layout) (clustermap.Map, error) {
	return f.placers[node].Change(f.t.Context(), func(m *clustermap.Map) { m.Merge(l, f.cluster) })
}

func (f *wideSite) requireSeated(l topology.Layout, want string) {
	f.t.Helper()
	if got := f.cluster.With(l).Replicas(0)[0].Name; got != want {
		f.t.Fatalf("shard 0 is on %s, want %s", got, want)
	}
}

func TestOnlyAnOperatorGivesAShardBackToOldDisks(t *testing.T) {
	for want, keepsFormer := range map[string]bool{"storage-4-a": false, "storage-0-a": true} {
		t.Run(want, func(t *testing.T) {
			onWideSite(t, func(f *wideSite) {
				current := f.forkSeats(5)
				kept := f.look().Placers[0]
				m, err := f.offer(f.former[0], current) // as from a neighbour whose links are back first
				f.must(err)
				f.requireSeated(m.Layout, "storage-4-a")

				f.cutOff(nil)
				if time.Sleep(moveAfter); keepsFormer {
					kept = f.former[0]
				}
				f.must(f.rebuild(kept))
				f.requireSeated(f.placers["root-0"].Topology.Snapshot().Layout(), want)
			})
		})
	}
}

func TestTheLayoutOfALineThatWasGivenUpDoesNotReturn(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.forkSeats(20)
		kept := f.look().Placers[0]
		givenUp, err := f.placers[f.former[0]].Change(f.t.Context(), func(m *clustermap.Map) {
			for range 100 {
				m.Relayout(func(l *topology.Layout) { l.SeatedAt[0] = topology.Seating{Term: 200, Index: 20} })
			}
		})
		f.must(err)
		f.cutOff(nil)
		time.Sleep(moveAfter)
		f.must(f.rebuild(kept))
		synctest.Wait()                       // the rebuild returns at a majority, before the other line has its value
		f.placers[kept].Adopt(givenUp.Layout) // as from a node that was away
		m, err := f.offer(kept, givenUp.Layout)
		f.must(err)
		f.requireSeated(m.Layout, "storage-4-a")
	})
}

// Here the old disks have the longer log too, so only the other map shows what they are.
func TestPlacersThatHearOfALaterLayoutLookForAnotherMap(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		current := f.forkSeats(20)
		f.cutOff(nil)
		if _, err := f.offer(f.former[0], current); !errors.Is(err, register.ErrForked) {
			f.t.Errorf("their round ends with %v", err)
		}
	})
}

// The root's links to the old disks return before those to its own placers do.
func TestAQueryServerFollowsNoFormerPlacersToOldDisks(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		f.forkSeats(20)
		for seat := range topology.Replicas {
			_, err := f.placers[f.former[0]].Do(f.t.Context(), Request{Voids: true, Starts: &seat})
			f.must(err)
		}
		root := f.placers["root-0"]
		f.cutOff(f.look().Placers)
		if _, err := root.Do(f.t.Context(), Request{}); !errors.Is(err, errOtherPast) {
			f.t.Errorf("its request ends with %v", err)
		}
		f.requireSeated(root.Topology.Snapshot().Layout(), "storage-4-a")
	})
}

func TestAMapThatALayoutDisownsIsSetAside(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		name, origin := f.former[len(f.former)-1], f.look().Origin
		seats := map[int][topology.Replicas]string{0: {"storage-0-a", "storage-0-b", "storage-0-c"}}
		f.placers[name].Adopt(topology.Layout{Origin: origin + 1, Revision: 9, Seats: seats})
		time.Sleep(2 * tendEvery)
		kept := newFiles(f.disks[name], f.cluster.Cluster)
		kept.dir = fmt.Sprintf("overridden/map-%x", origin)
		if state, _, err := kept.load(); err != nil || !slices.Equal(state.Accepted.Members, f.former) {
			f.t.Errorf("the copy has the placers %v: %v", state.Accepted.Members, err)
		}
	})
}

// A round between a placer's calls and its choice may take longer than moveAfter.
func TestOneFailedCallLongAgoReplacesNoPlacer(t *testing.T) {
	onWideSite(t, func(f *wideSite) {
		tender := &f.placers["root-0"].tender // which makes no calls of its own
		f.refusing.Store(f.former[1], true)
		tender.call(f.t.Context(), f.former, noValue)
		f.refusing.Clear()
		time.Sleep(2 * moveAfter)
		if chosen := tender.findSuccessors(f.t.Context(), f.former, moveAfter); !slices.Equal(chosen, f.former) {
			f.t.Errorf("the map would move to %v", chosen)
		}
	})
}

func TestRivalsWithSlowRoundsLetEachOtherFinish(t *testing.T) {
	const round = 3 * time.Second
	for attempt := 1; attempt < attempts; attempt++ {
		one, other := pauseAfter(attempt, round, uint64(4*time.Second)), pauseAfter(attempt, round, uint64(5*time.Second))
		if min(one, other) < round || one == other {
			t.Errorf("after attempt %d, two rivals wait %v and %v", attempt, one, other)
		}
	}
}
