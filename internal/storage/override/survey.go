package override

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A Survey is how a replica stands.
type Survey struct {
	// Waiting says for what, if for anything. Obstacle is set if only a peer's return or an override can end that.
	Waiting  string
	Obstacle raft.Obstacle
	History  raft.HistoryID
	Founding raft.Founding
	// IsGuest says that another node has its seat, as far as it knows.
	IsGuest bool
	// Nodes are those that it takes to have the seats, and Last is the end of its log.
	Nodes [raft.Size]raft.NodeID
	Last  raft.Position
	// Running marks the peers that it can call now.
	Running [raft.Size]bool
	// MayStandIn says that it is one of a pair, and so can reseed the shard by itself with no loss.
	HasRecovered, MayStandIn bool
	// IsUnmendable says that it has damage which its peers have not supplied.
	IsUnmendable bool
	// NeedsRefill says that its store is too old for the log. It takes no damaged copy, so it may never catch up.
	NeedsRefill bool
	// Needed is the entry that such a copy must have, and Lendable the last one that its own store has or can apply.
	Needed, Lendable uint64 `json:",omitzero"`
	// Unreadable is the entry that its store needs next, if its log has lost that.
	Unreadable uint64 `json:",omitzero"`
	// LacksCut says that it has caught up, and is still from before a split.
	LacksCut bool
	// Series are those of its store. They are zero if it has no sample, in the store or in the log.
	Series series.Residue `json:",omitzero"`
	// HasInheritance says that its shard was split off another, and that it has the samples which came from there.
	HasInheritance bool `json:",omitzero"`
	// LacksConfirmed says that its log has gone on without an entry which a query server has confirmed.
	LacksConfirmed bool
	// IsBusy says that it takes part in a reseed, or has yet to hear from the map.
	IsBusy, IsHalted bool
	// Report is what it would tell the map, if it has recovered.
	Report *clustermap.Report `json:",omitzero"`
}

func (v Survey) waitsForPeer() bool {
	return v.Obstacle == raft.PeerAway || v.Obstacle == raft.PartnerAway
}

// A shardSurvey holds the answer of each seat, or its error.
type shardSurvey struct {
	shard   int
	nodes   [raft.Size]*topology.Node
	surveys [raft.Size]Survey
	errs    [raft.Size]error
	// foundings also has those that were met on other nodes.
	foundings foundings
	// isUnseated says that these replicas serve, but the layout has others from a roster which they will never reach.
	isUnseated bool
}

func (s *shardSurvey) seat(replica int) topology.Seat {
	return topology.Seat{Shard: s.shard, Replica: replica}
}

// survey asks the layout's nodes, and then any others that the best log names. A shard may have been stopped before it
// could tell the map of those, or the map may have gone back.
// It also asks the shard's first nodes, since only they can have founded it again.
// Any strays are further disks of the shard, which take part if they have more than those.
func (cfg Config) survey(ctx context.Context, shard int, strays ...holder) *shardSurvey {
	nodes, refounded := cfg.Topology.Replicas(shard), make(chan *shardSurvey, 1)
	if first := cfg.firstNodes(shard); first == nodes {
		close(refounded)
	} else {
		go func() { refounded <- cfg.surveyNodes(ctx, shard, first) }()
	}
	s := cfg.surveyNodes(ctx, shard, nodes)
	first, mapped, met := cmp.Or(<-refounded, s), raft.Founding(cfg.Topology.Layout().SeatedAt[shard].Founding), foundings{}
	met.add(mapped)
	met.addSurvey(s)
	met.addSurvey(first)
	kept, _, _ := met.choose(cfg.Keep) // the caller refuses, if none is chosen
	if kept.Excludes(mapped) {
		s = first
	}
	s = cfg.followBestLog(ctx, s, kept, strays)
	met.addSurvey(s)
	s.foundings, s.isUnseated = met, cfg.isUnseated(s)
	return s
}

// isUnseated reports whether a shard's disks have gone back to before a move that the map has learned of again, as from
// a query server that kept running. The map takes no earlier roster for the seats, so only a reseed gives them back.
func (cfg Config) isUnseated(s *shardSurvey) bool {
	at := cfg.Topology.Layout().SeatedAt[s.shard]
	return s.nodes != cfg.Topology.Replicas(s.shard) && s.count(func(v Survey) bool {
		return v.Waiting == "" && !v.IsGuest && v.Report != nil && !clustermap.MayReseat(v.Report.Roster, at)
	}) >= 2
}

// surveyAllDisks is survey for a shard that may be reseeded. Before anything is given up, it also asks the other nodes
// that have a disk of the shard. So it does if the layout's nodes have no seats, since the shard's disks are then elsewhere.
func (cfg Config) surveyAllDisks(ctx context.Context, shard int, disks *census) *shardSurvey {
	s := cfg.survey(ctx, shard)
	if s.need() != giveUp && s.guests() < 2 {
		return s
	}
	nodes := slices.DeleteFunc(disks.holdersOf(shard), func(n *topology.Node) bool {
		return n.Is(s.nodes[n.Replica]) && s.errs[n.Replica] == nil
	})
	strays := cfg.surveyEach(ctx, nodes)
	if len(strays) == 0 {
		return s
	}
	return cfg.survey(ctx, shard, strays...)
}

var errGuest = errors.New("another node has its seat")

// guests returns how many of the surveyed nodes have answered that they have no seat.
func (s *shardSurvey) guests() (count int) {
	for _, err := range s.errs {
		if errors.Is(err, errGuest) {
			count++
		}
	}
	return count
}

// A holder is a node that has a disk of a shard, and may have no seat in it. The node is in the seat that its disk is for.
type holder struct {
	node *topology.Node
	Survey
}

// surveyEach returns those of the nodes that answer, and could take part in a reseed.
func (cfg Config) surveyEach(ctx context.Context, nodes []*topology.Node) []holder {
	holders := make([]holder, len(nodes))
	inParallel(nodes, len(nodes), func(i int, node *topology.Node) {
		if v, err := call[Survey](ctx, cfg, node, SurveyCall, node.Seat()); err == nil && !v.IsHalted {
			holders[i] = holder{node, v}
		}
	})
	return slices.DeleteFunc(holders, func(h holder) bool { return h.node == nil })
}

// firstNodes returns those that the topology file has for a shard, or in place of one that has been removed, its successor.
func (cfg Config) firstNodes(shard int) [raft.Size]*topology.Node {
	nodes := cfg.Topology.Replicas(shard)
	if file := cfg.Topology.File(); shard < file.Shards {
		for seat, first := range file.Replicas(shard) {
			nodes[seat] = cmp.Or(cfg.Topology.Node(first.Name), nodes[seat])
		}
	}
	return nodes
}

func (cfg Config) followBestLog(ctx context.Context, s *shardSurvey, kept raft.Founding, strays []holder) *shardSurvey {
	seated := slices.Clone(s.surveys[:])
	for _, stray := range strays {
		if stray.HasRecovered { // its fellow voters have answered it, and may be serving the shard
			seated = append(seated, stray.Survey)
		}
	}
	seated = slices.DeleteFunc(seated, func(v Survey) bool { return v.IsGuest || v.Founding.Excludes(kept) })
	best := slices.MaxFunc(append(seated, Survey{}), func(a, b Survey) int {
		return cmp.Or(cmp.Compare(a.Last.Term, b.Last.Term), cmp.Compare(a.Last.Index, b.Last.Index))
	})
	named, others := s.nodes, slices.Clone(strays)
	for seat, v := range s.surveys {
		if v.IsGuest {
			others = append(others, holder{s.nodes[seat].In(s.seat(seat)), v})
		}
	}
	for seat, id := range best.Nodes {
		if node := cfg.Topology.NodeByID(uint64(id)); node != nil {
			named[seat] = node
		}
	}
	if named != s.nodes {
		s = cfg.surveyNodes(ctx, s.shard, named)
	}
	for seat, node := range s.nodes { // a guest that the best log names has only missed its addition
		if s.surveys[seat].IsGuest && best.Nodes[seat] != raft.NodeID(node.ID()) {
			s.surveys[seat], s.errs[seat] = Survey{}, errGuest
		}
	}
	for _, other := range others {
		if seat, v := other.node.Replica, other.Survey; !v.Founding.Excludes(kept) && s.isOutdoneBy(seat, v) {
			s.nodes[seat], s.surveys[seat], s.errs[seat] = other.node, v, nil
		}
	}
	return s
}

// isOutdoneBy reports whether a guest has entries that no surveyed replica has, and can take a seat at no cost.
//
// It may have stood in there, and have missed a record that the map has since forgotten.
// No log then names it, and yet it may hold the only copy of saved writes.
func (s *shardSurvey) isOutdoneBy(seat int, guest Survey) bool {
	if guest.Last.Index == 0 || s.count(func(v Survey) bool { return !v.Last.Less(guest.Last) }) > 0 {
		return false
	}
	if s.errs[seat] != nil {
		return !s.isRunning(seat)
	}
	v := s.surveys[seat]
	isEmpty := v.Last.Index == 0 && v.Lendable == 0
	return isEmpty || !v.HasRecovered && v.History == guest.History && v.Lendable <= guest.Last.Index
}

func (cfg Config) surveyNodes(ctx context.Context, shard int, nodes [raft.Size]*topology.Node) *shardSurvey {
	s := &shardSurvey{shard: shard, nodes: nodes}
	var calls sync.WaitGroup
	for seat, node := range nodes {
		calls.Go(func() { s.surveys[seat], s.errs[seat] = call[Survey](ctx, cfg, node, SurveyCall, s.seat(seat)) })
	}
	calls.Wait()
	return s
}

// count returns how many of the replicas that have answered pass a test.
func (s *shardSurvey) count(passes func(Survey) bool) (count int) {
	for seat, survey := range s.surveys {
		if s.errs[seat] == nil && passes(survey) {
			count++
		}
	}
	return count
}

func (s *shardSurvey) isBusy() bool {
	return s.count(func(v Survey) bool { return v.IsBusy && !v.IsHalted }) > 0
}

// isFrozenAs reports whether a reseed is under way, and no replica has come or gone since an earlier survey.
func (s *shardSurvey) isFrozenAs(earlier *shardSurvey) bool {
	for seat := range s.nodes {
		if s.isRunning(seat) != earlier.isRunning(seat) {
			return false
		}
	}
	return s.isBusy()
}

// lags reports whether a replica has yet to hear that the map has ended its history.
func (s *shardSurvey) lags(row clustermap.Row) bool {
	return s.count(func(v Survey) bool {
		_, isKnown := row.Continues(v.History)
		return isKnown && !row.IsCurrent(v.History) && !row.Founding.Excludes(v.Founding) && !v.IsHalted
	}) > 0
}

// isRunning reports whether a replica answers this server or a peer.
func (s *shardSurvey) isRunning(seat int) bool {
	return wire.IsRunning(s.errs[seat]) || slices.ContainsFunc(s.surveys[:], func(v Survey) bool { return v.Running[seat] })
}

// awaited returns a peer that runs, if a replica waits because it cannot call that one.
func (s *shardSurvey) awaited(seat int) *topology.Node {
	v := s.surveys[seat]
	for _, peer := range raft.Peers(seat) {
		if v.waitsForPeer() && !v.Running[peer] && s.isRunning(peer) {
			return s.nodes[peer]
		}
	}
	return nil
}

// isWell reports whether the shard serves, whatever a third replica does.
func (s *shardSurvey) isWell() bool {
	return s.need() == nothing && s.count(func(v Survey) bool { return v.Waiting == "" }) >= 2
}

// isUndecided reports whether the shard neither serves nor can be overridden.
func (s *shardSurvey) isUndecided() bool { return s.need() == nothing && !s.isWell() }

// isOutOfReach reports whether the shard waits for something that no override can end.
func (s *shardSurvey) isOutOfReach() bool {
	isHeldUp := s.count(func(Survey) bool { return true }) < 2
	for seat, survey := range s.surveys {
		isHeldUp = isHeldUp || survey.IsHalted || s.awaited(seat) != nil
	}
	return isHeldUp && !s.isWell()
}

// hasLostConfirmed reports whether a replica lacks a confirmed entry. One that is alone in its history may only have missed an override.
func (s *shardSurvey) hasLostConfirmed(v Survey) bool {
	return v.LacksConfirmed && s.count(func(other Survey) bool { return other.History == v.History }) > 1
}

// A need is what an override would have to do for a shard.
type need int

const (
	nothing need = iota
	// giveUp goes on without a replica or disks that are gone.
	giveUp
	// salvage goes on without the samples that no replica can read.
	salvage
)

func (s *shardSurvey) need() need {
	present := s.count(func(Survey) bool { return true })
	recovered := s.count(func(v Survey) bool { return v.HasRecovered })
	unmendable := s.count(func(v Survey) bool { return v.HasRecovered && v.IsUnmendable && !v.NeedsRefill })
	mayHaveAll := s.count(func(v Survey) bool { return v.HasRecovered && !v.IsUnmendable && !v.NeedsRefill })
	alike := s.count(func(v Survey) bool { return v.History == s.surveys[0].History })
	waitsFor := func(obstacles ...raft.Obstacle) bool {
		return s.count(func(v Survey) bool { return slices.Contains(obstacles, v.Obstacle) }) > 0
	}
	switch {
	case present < 2, s.count(func(v Survey) bool { return v.IsHalted }) > 0:
		return nothing
	case len(s.foundings) > 1, waitsFor(raft.OtherFounding), s.isUnseated:
		return giveUp
	case alike == raft.Size && unmendable > 0 && mayHaveAll == 0, s.lostEntry() > 0:
		return salvage
	case s.count(func(v Survey) bool { return v.LacksCut }) == present, s.count(s.hasLostConfirmed) > 0, s.lacksStore():
		return giveUp
	case s.count(func(v Survey) bool { return v.MayStandIn }) > 0:
		return nothing
	case present < raft.Size && waitsFor(raft.PeerAway, raft.PartnerAway):
		return giveUp
	case recovered < 2 && (waitsFor(raft.TwoLost, raft.MapOlder) || alike < present && waitsFor(raft.PeerAway)):
		return giveUp
	default:
		return nothing
	}
}

// recallTimeout is for a node that has already been silent for callTimeout. Its peers wait as long for it in each survey.
const recallTimeout = 1500 * time.Millisecond

// A rollCall is the network of one override, which waits in full only once for each silent node.
type rollCall struct {
	wire.Network
	silent sync.Map // by name
}

func (r *rollCall) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	if _, wasSilent := r.silent.Load(to.Name); wasSilent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, recallTimeout)
		defer cancel()
	}
	reply, err := r.Network.Call(ctx, to, method, request)
	switch {
	case err == nil:
		r.silent.Delete(to.Name)
	case ctx.Err() != nil: // a node that refuses, as one does that has moved to another shard, is not silent
		r.silent.Store(to.Name, true)
	}
	return reply, err
}
