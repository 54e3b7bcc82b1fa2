package lab

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// FaultEvent begins the name of each count of faults.
const FaultEvent = "fault: "

// A kind of fault has so many victims in a group.
type kind struct {
	name    string
	victims int
	do      func(strike, context.Context) error
}

func nodeFaults() []kind {
	return []kind{
		{"kill", 1, strike.kill},
		{"terminate", 1, strike.terminate},
		{"pause", 1, strike.pause},
		{"cut off", 1, network(held, true, true)},
		{"cut outgoing", 1, network(held, true, false)},
		{"cut incoming", 1, network(held, false, true)},
		{"reset connections", 1, network(broken, true, true)},
		{"slow link", 1, network(slow, true, false)},
	}
}

func storageFaults(beyond bool) []kind {
	kinds := append(nodeFaults(),
		kind{"wipe", 1, strike.wipe},
		kind{"wipe, and kill in recovery", 1, strike.killTwice},
		kind{"roll disk back", 1, strike.rollBack},
		kind{"old disk", 1, strike.restoreOld},
		kind{"damage disk", 1, strike.damage},
		kind{"damage all data files", 1, strike.damageData},
		kind{"other colocation", 1, strike.otherColocation},
		kind{"a second process of one name", 1, strike.twin})
	if beyond {
		kinds = append(kinds[6:],
			kind{"kill two", 2, strike.kill},
			kind{"kill all three", 3, strike.kill},
			kind{"terminate two", 2, strike.terminate},
			kind{"two empty disks, then their own", 2, strike.mislay},
			kind{"damage all data files of two", 2, strike.damageData},
			kind{"damage one, and replace all disks in turn", 3, strike.replaceInTurn},
			kind{"damage all three", 3, strike.damageAll},
			kind{"pause two", 2, strike.pause},
			kind{"cut off two", 2, network(held, true, true)},
			kind{"reset two", 2, network(broken, true, true)})
	}
	return kinds
}

func queryFaults(beyond bool) []kind {
	if beyond {
		return append(nodeFaults()[:4],
			kind{"kill four", 4, strike.kill},
			kind{"cut off three", 3, network(held, true, true)},
			kind{"cut a third of all paths", 0, strike.scatter})
	}
	return nodeFaults()
}

// A Storm is a period of faults.
type Storm struct {
	Length time.Duration
	Beyond bool // faults may take a quorum or a whole tier; no disk is lost for good but one a shard
	Fence  bool // one shard loses a replica for long enough to fence it
	GrowTo int  // if not 0, the spares that were last added get a shard meanwhile, which makes so many
}

// Harm causes faults, one at a time in each shard and among the query servers. It returns when all nodes are ready again.
func (l *Lab) Harm(ctx context.Context, seeds *rand.Rand, storm Storm) error {
	end, fenced := time.Now().Add(storm.Length), seeds.IntN(l.cfg.Shards)
	lanes, laneCtx := errgroup.WithContext(ctx)
	lane := func(group []*node, first, kinds []kind) {
		r := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		lanes.Go(func() error {
			for deck := first; time.Now().Before(end) && laneCtx.Err() == nil; deck = deck[1:] {
				if len(deck) == 0 {
					deck = shuffled(r, kinds)
				}
				if err := l.strike(laneCtx, r, group, deck[0]); err != nil {
					return err
				}
				Sleep(laneCtx, time.Duration(r.IntN(400))*time.Millisecond)
			}
			return nil
		})
	}
	lane(l.having("root", "mid", "leaf"), nil, append(queryFaults(storm.Beyond), l.settingFaults()...))
	for shard, replicas := range slices.Collect(slices.Chunk(l.having("storage"), 3)) {
		if shard == storm.GrowTo-1 { // they may have no data yet to damage
			lane(replicas, nil, append(nodeFaults(), kind{"wipe", 1, strike.wipe}))
			continue
		}
		var first []kind
		if storm.Fence && shard == fenced {
			first = []kind{{"fence, and wipe a peer", 1, strike.fence}}
		} else if !storm.Beyond && shard == fenced { // so that even a short run has them
			first = shuffled(seeds, l.settingFaults())
		}
		lane(replicas, first, append(storageFaults(storm.Beyond), l.settingFaults()...))
	}
	if err := lanes.Wait(); err != nil || !storm.Beyond {
		return err
	}
	return l.strike(ctx, seeds, l.nodes, kind{"kill the whole cluster", len(l.nodes), strike.kill})
}

// ReplaceDisks wipes one replica of each shard in turn, and returns when all are ready again.
func (l *Lab) ReplaceDisks(ctx context.Context, r *rand.Rand) error {
	for replicas := range slices.Chunk(l.having("storage"), 3) {
		if err := l.strike(ctx, r, replicas, kind{"wipe", 1, strike.wipe}); err != nil {
			return err
		}
	}
	return nil
}

// Without takes one replica of each shard away, in one of several ways, until a function has returned.
func (l *Lab) Without(ctx context.Context, r *rand.Rand, meanwhile func()) error {
	if err := l.awaitUnfenced(ctx, l.having("storage")); err != nil {
		return err
	}
	away, comeBack := context.WithCancel(ctx)
	var strikes errgroup.Group
	for replicas := range slices.Chunk(l.having("storage"), 3) {
		k, own := shuffled(r, nodeFaults())[0], rand.New(rand.NewPCG(r.Uint64(), 0))
		lasting := func(s strike, _ context.Context) error {
			s.length = math.MaxInt64
			return k.do(s, away)
		}
		strikes.Go(func() error { return l.strike(ctx, own, replicas, kind{k.name, 1, lasting}) })
	}
	Sleep(ctx, 200*time.Millisecond) // for the faults to begin
	meanwhile()
	comeBack()
	return strikes.Wait()
}

// RestartInTurn restarts one replica of each shard, as the manual says to for an upgrade.
func (l *Lab) RestartInTurn(ctx context.Context, r *rand.Rand) error {
	if err := l.awaitUnfenced(ctx, l.having("storage")); err != nil {
		return err
	}
	for replicas := range slices.Chunk(l.having("storage"), 3) {
		if err := l.strike(ctx, r, replicas, kind{"terminate", 1, strike.terminate}); err != nil {
			return err
		}
	}
	return nil
}

// strike causes one fault, and waits until its group is ready, which keeps a shard to one bad disk.
func (l *Lab) strike(ctx context.Context, r *rand.Rand, group []*node, k kind) error {
	group = shuffled(r, group)
	s := strike{lab: l, rand: r, victims: group[:k.victims], others: group[k.victims:]}
	s.length = time.Duration(r.IntN(1500)) * time.Millisecond
	if r.IntN(8) == 0 {
		s.length *= 5
	}
	var names []string
	for _, n := range s.victims {
		names = append(names, n.Name)
		n.harmedUntil.Store(math.MaxInt64)
		defer func() { n.harmedUntil.Store(time.Now().UnixNano()) }()
	}
	name := k.name
	if k.victims == 1 || len(group) == 3 {
		name = group[0].Role + ": " + name
	}
	l.cfg.Tally.Count(FaultEvent+name, 1)
	l.cfg.History.Info("fault", "kind", name, "nodes", names, "length", s.length.String())
	defer l.cfg.History.Info("fault over", "kind", name, "nodes", names)
	if err := k.do(s, ctx); err != nil {
		return fmt.Errorf("%s %v: %w", name, names, err)
	}
	return l.awaitReady(ctx, group...)
}

func shuffled[T any](r *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	r.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
