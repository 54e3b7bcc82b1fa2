package heal

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
)

// A layout reaches the nodes that need it in three ways. The scheduler gives it to the roots, and to the storage nodes
// that it watches, as far as it concerns them. Each query server passes it down the tree, and asks for it now and then in case it has missed one.
// Any other storage node gets it from the first placer in its turn, or with the map's next reply.

// layoutCall takes an exchange, and returns one.
const layoutCall = "map.layout"

const (
	callTimeout = time.Second
	// refreshEvery is how often a query server asks.
	refreshEvery = 10 * time.Second
	// catchUpPause is how often it asks while it knows that it lags.
	catchUpPause = 20 * time.Millisecond
	// strangers is how many storage nodes it then asks if its parent is silent, in case all the placers that it knows are gone.
	strangers = 3
)

// An exchange leaves both ends with the later of their layouts.
type exchange struct {
	Origin, Revision uint64
	Epoch, AddedSum  uint64 `json:",omitzero"`
	// Layout is set if the other end may lack it.
	Layout *topology.Layout `json:",omitzero"`
	// A reply also has the placers that the node knows, and how a storage node stands.
	Placers []string `json:",omitempty"`
	Standing
	// Concerns is a storage node's concerns, by the layout that it has.
	Concerns uint64 `json:",omitzero"`
}

// A Standing is what a storage node says of itself.
type Standing struct {
	// Holds is the seat whose data it has, or nil if it could not fill one.
	Holds *topology.Seat `json:",omitzero"`
	// IsEmpty says that it lacks room although it has copied nothing. So it may be tried as soon as it has some.
	IsEmpty bool `json:",omitzero"`
	// DiskFails makes it count as silent.
	DiskFails bool `json:",omitzero"`
	// HasCutOffLearner and Unreached are as in a Replica.
	HasCutOffLearner bool   `json:",omitzero"`
	Unreached        string `json:",omitzero"`
}

// A Spreader is one node's part in that.
type Spreader struct {
	Placers *placer.Client
	Self    *topology.Node
	// Replica is nil on a spare, and on a query server.
	Replica Replica
	// Disk is nil on a query server.
	Disk *DiskWatch
}

// A Replica is what runs in a storage node's seat.
type Replica interface {
	// IsFull reports whether it lacks room.
	IsFull() bool
	// DiskFailure returns why it cannot use its log or its store, other than for lack of room.
	DiskFailure() error
	// HasCutOffLearner reports whether a broken link keeps its shard's learner from the seat.
	HasCutOffLearner() bool
	// Unreached names a node that it needs for a move and cannot reach, if there is one.
	Unreached() string
	// RetentionVotes returns nil if it cannot tell.
	RetentionVotes(context.Context) *retention.Votes
	// Abstains reports whether it has no vote on the cutoff, which lasts until EndAbstention.
	Abstains() bool
	EndAbstention()
	// AskToLeave succeeds if its shard can do without its disk. It takes the seat that the map has for
	// the node now. What the proof does not cover is set aside.
	AskToLeave(ctx context.Context, next topology.Seat) (datadir.Proof, error)
}

func (s Spreader) standing() Standing {
	switch {
	case s.Self.Role != topology.Storage:
		return Standing{}
	case s.Disk.Check() != nil:
		return Standing{DiskFails: true}
	case s.Disk.lacksRoom.Load():
		return Standing{IsEmpty: true}
	case s.Replica == nil:
		return Standing{Holds: new(s.Self.Seat())}
	case s.Replica.IsFull():
		return Standing{}
	default:
		return Standing{Holds: new(s.Self.Seat()), HasCutOffLearner: s.Replica.HasCutOffLearner(), Unreached: s.Replica.Unreached()}
	}
}

// Register starts answering.
func (s Spreader) Register() {
	wire.HandleJSON(s.Placers.Network, layoutCall, func(_ *topology.Node, theirs exchange) (exchange, error) {
		reply := s.take(theirs)
		reply.Placers, reply.Standing = s.Placers.Placers(), s.standing()
		reply.Concerns = concerns(s.Placers.Topology.Snapshot(), s.Self.Name)
		return reply, nil
	})
	wire.HandleJSON(s.Placers.Network, relayCall, s.answerRelay)
	wire.HandleJSON(s.Placers.Network, settingsCall, func(*topology.Node, struct{}) (peerSettings, error) {
		return s.tellSettings(), nil
	})
}

// take adopts the other end's layout, and returns what that end needs.
func (s Spreader) take(theirs exchange) exchange {
	if layout, ok := theirs.Layout.CompletedBy(s.Placers.Topology.Snapshot().Layout()); ok {
		s.Placers.Adopt(layout)
	}
	own := s.Placers.Topology.Snapshot().Layout()
	mayBeLater := theirs.Revision > own.Revision && theirs.Layout == nil // it then follows
	if !mayBeLater && own.Excludes(topology.Stamp{Epoch: theirs.Epoch, Revision: theirs.Revision}) {
		s.Placers.Doubt()
	}
	answer := exchangeOf(own)
	if own.Revision > theirs.Revision || own.Disowns(theirs.Origin) {
		answer.Layout = own.Abridged(theirs.AddedSum)
	}
	return answer
}

func exchangeOf(own topology.Layout) exchange {
	return exchange{Origin: own.Origin, Revision: own.Revision, Epoch: own.Epoch, AddedSum: own.AddedSum}
}

// Exchange leaves this node and another with the later of their layouts, and returns how that one stands.
func (s Spreader) Exchange(ctx context.Context, node *topology.Node) (Standing, error) {
	return s.exchange(ctx, node, nil)
}

// exchange is Exchange. With turns, a storage node gets a layout only in one of those, and if it changes anything for it.
func (s Spreader) exchange(ctx context.Context, node *topology.Node, turns *semaphore.Weighted) (Standing, error) {
	if node.Is(s.Self) {
		return s.standing(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	own := s.Placers.Topology.Snapshot().Layout()
	reply, err := wire.CallJSON[exchange](ctx, s.Placers.Network, node, layoutCall, exchangeOf(own))
	if err != nil {
		return Standing{}, err
	}
	isAbove := s.Self.Role != topology.Storage && node.Tier > s.Self.Tier // the first placer informs only the roots
	if reply.Placers != nil && !own.Disowns(reply.Origin) && (s.Placers.Placers() == nil || reply.Layout != nil || isAbove) {
		s.Placers.Hint(reply.Placers)
	}
	update := s.take(reply)
	switch {
	case update.Layout == nil:
	case turns == nil || node.Role != topology.Storage:
		_, err = wire.CallJSON[exchange](ctx, s.Placers.Network, node, layoutCall, update)
	case reply.Concerns != concerns(s.Placers.Topology.Snapshot(), node.Name) && turns.Acquire(ctx, 1) == nil:
		_, _ = wire.CallJSON[exchange](ctx, s.Placers.Network, node, layoutCall, update) // it has answered, and may have waited long
		turns.Release(1)
	}
	return reply.Standing, err
}

// ExchangeAll exchanges with nodes at once, and tells of each that has answered how it stands.
func (s Spreader) ExchangeAll(ctx context.Context, nodes []*topology.Node) map[string]Standing {
	return s.exchangeAll(ctx, nodes, nil)
}

// RollCall is ExchangeAll for any number of nodes. Among many, a storage node gets only a layout that concerns it, and
// perhaps only at a later call. Thousands at once would miss their timeout, and hold up all else that this node does.
func (s Spreader) RollCall(ctx context.Context, nodes []*topology.Node) map[string]Standing {
	const callsAtOnce, layoutsAtOnce = 256, 4
	if len(nodes) <= fewNodes {
		return s.ExchangeAll(ctx, nodes)
	}
	answers := map[string]Standing{}
	for some := range slices.Chunk(nodes, callsAtOnce) {
		maps.Copy(answers, s.exchangeAll(ctx, some, semaphore.NewWeighted(layoutsAtOnce)))
	}
	return answers
}

func (s Spreader) exchangeAll(ctx context.Context, nodes []*topology.Node, turns *semaphore.Weighted) map[string]Standing {
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		answers = map[string]Standing{}
	)
	for _, node := range nodes {
		calls.Go(func() {
			standing, err := s.exchange(ctx, node, turns)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				answers[node.Name] = standing
			}
		})
	}
	calls.Wait()
	return answers
}

// AskAround brings the layout to a node that has none, from the roots and spares of its file.
func (s Spreader) AskAround(ctx context.Context) {
	s.ExchangeAll(ctx, Informed(s.Placers.Topology.Snapshot()))
}

// Informed returns the nodes of the file that soon hear of every move, whichever shards they have.
func Informed(t *topology.Topology) []*topology.Node {
	return slices.Concat(t.File().Tier(t.Height()), t.File().Spares())
}

// Run keeps a query server's layout, and those of the servers below it, until ctx ends.
func (s Spreader) Run(ctx context.Context) {
	holder := s.Placers.Topology
	changed := holder.Changed()
	go s.catchUp(ctx)
	s.refresh(ctx)
	for {
		select {
		case <-changed:
			changed = holder.Changed()
			s.ExchangeAll(ctx, s.children())
			if isSplittingMany(holder.Snapshot()) { // a server that needs a layout sooner asks for it
				timing.Sleep(ctx, time.Second)
			}
		case <-time.After(refreshEvery):
			s.refresh(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// catchUp asks each node that has shown signs of a later layout, as a replica does that has been split.
func (s Spreader) catchUp(ctx context.Context) {
	holder := s.Placers.Topology
	for timing.Sleep(ctx, catchUpPause) {
		select {
		case node := <-holder.Ahead(): // it may have frozen since, and must not hold up the next
			if node != nil && holder.Snapshot().Node(node.Name) != nil {
				go s.ExchangeAll(ctx, []*topology.Node{node})
			} else {
				go s.refresh(ctx)
			}
		case <-ctx.Done():
		}
	}
}

// refresh asks the server's parent, or for a root the first placer. If that is silent or brings news, it asks around.
func (s Spreader) refresh(ctx context.Context) {
	before := s.Placers.Topology.Snapshot()
	known := s.Placers.Known()
	first := known[0]
	if s.Self.Role != topology.Root {
		first = s.parentOf(before, s.Self)
	}
	if !first.Is(s.Self) && s.Placers.Placers() != nil {
		if _, err := s.Exchange(ctx, first); err == nil {
			return
		}
	}
	for range strangers {
		known = append(known, before.Replicas(rand.N(before.Shards))[rand.N(topology.Replicas)])
	}
	if s.ExchangeAll(ctx, append(known, first)); s.Placers.Topology.Snapshot() != before {
		s.ExchangeAll(ctx, s.Placers.Known())
	}
}

func (Spreader) parentOf(t *topology.Topology, n *topology.Node) *topology.Node {
	if n.Role == topology.Worker {
		return t.RootOf(n)
	}
	tier, above := t.Tier(n.Tier), t.Tier(n.Tier+1)
	return above[max(0, slices.IndexFunc(tier, n.Is))*len(above)/len(tier)]
}

func (s Spreader) children() []*topology.Node {
	t := s.Placers.Topology.Snapshot()
	var below []*topology.Node
	if s.Self.Tier > 1 {
		below = t.Tier(s.Self.Tier - 1)
	}
	return slices.DeleteFunc(slices.Concat(below, t.Workers()), func(n *topology.Node) bool { return !s.parentOf(t, n).Is(s.Self) })
}
