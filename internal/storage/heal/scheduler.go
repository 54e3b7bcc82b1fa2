package heal

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// tickEvery is how often the scheduler looks at the nodes that it watches.
const tickEvery = 500 * time.Millisecond

// A Scheduler carries out the plans, while its node is the first placer that answers.
type Scheduler struct {
	Spreader
	Placer *placer.Placer
	Log    *slog.Logger

	// silent holds since when each watched node has not answered, or its disk has failed. A placer that comes to lead counts anew.
	silent map[string]time.Time
	// full holds when nodes last lacked room. One that has emptied its disk since would only fill it again.
	full    map[string]time.Time
	cutOffs cutOffs
	relay   relay
	// told is the last layout that the scheduler has sent out.
	told topology.Layout
	// seen is what the last of so many looks has found.
	seen  map[string]Sighting
	looks int
	// shortages is what the last tick has found, for the metrics.
	shortages atomic.Pointer[map[string]int]
}

// Run returns when ctx ends.
func (s *Scheduler) Run(ctx context.Context) {
	for s.Placer.AwaitLead(ctx) {
		leading, resign := context.WithCancel(ctx)
		go s.usher(leading)
		s.silent, s.full, s.cutOffs, s.seen = map[string]time.Time{}, map[string]time.Time{}, cutOffs{failed: map[string]time.Time{}}, nil
		for s.Placer.Leads() && ctx.Err() == nil {
			changed := s.Placers.Topology.Changed()
			var next <-chan time.Time
			if s.tick(ctx) {
				next = time.After(tickEvery)
			}
			if isSplittingMany(s.Placers.Topology.Snapshot()) { // a tick for each cut would take the time of the next
				changed, next = nil, time.After(tickEvery)
			}
			select {
			case <-next:
			case <-changed:
			case <-ctx.Done():
			}
		}
		resign()
		s.shortages.Store(nil)
	}
}

// usher tells the roots of each cut at once, and the next shard that its turn has come. A tick makes up for a failure.
func (s *Scheduler) usher(ctx context.Context) {
	for shards := s.Placers.Topology.Snapshot().Shards; ; {
		changed := s.Placers.Topology.Changed()
		if t := s.Placers.Topology.Snapshot(); t.Shards > shards {
			next := t.Replicas(t.Placement().NextParent())
			go s.ExchangeAll(ctx, slices.Concat(next[:], t.Tier(t.Height())))
			shards = t.Shards
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// tick reports whether the cluster has sites, or has or has had spares. Otherwise there is nothing to do until its layout changes.
func (s *Scheduler) tick(ctx context.Context) (mayHeal bool) {
	t := s.Placers.Topology.Snapshot()
	if !t.Layout().ChangesNodes() && len(t.Spares()) == 0 && len(t.Sites) == 0 {
		s.shortages.Store(nil)
		return false
	}
	accepted, ok := s.Placer.Accepted()
	if !ok {
		return true
	}
	seen := s.look(ctx, t, &accepted)
	scene := func(m *clustermap.Map) Scene { return Scene{t.With(m.Layout), m, seen, time.Now()} }
	now := scene(&accepted)
	s.shortages.Store(new(Shortages(now.Topology, now.Map, now.works)))
	if accepted.Layout.Revision == t.Layout().Revision && now.isSettled() {
		return true
	}
	var plan Plan
	var appointed Appointments
	_, err := s.Placer.Change(ctx, func(m *clustermap.Map) {
		if slices.Equal(m.Lost, accepted.Lost) { // nothing has been seen of machines that were lost since
			m.Lost = scene(m).stillLost()
		}
		if plan = scene(m).Plan(); len(plan) > 0 {
			m.Relayout(plan.apply)
		}
		appointed = scene(m).Appointments()
		for child, heirs := range appointed {
			m.Appoint(t.Parent(child), child, heirs)
		}
	})
	if err != nil {
		s.Log.Debug("the map has not taken a plan", "error", err)
		return true
	}
	for _, child := range slices.Sorted(maps.Keys(appointed)) {
		s.Log.Info("spares copy a shard for its split", "shard", t.Parent(child), "new_shard", child, "spares", appointed[child])
	}
	for _, shard := range slices.Sorted(maps.Keys(plan)) {
		if l := plan[shard]; l.Node == "" {
			s.Log.Info("a copy is cancelled", "shard", shard)
		} else {
			leaver := s.Placers.Topology.Snapshot().Replicas(shard)[l.Seat] // the shard may be newer than t
			s.Log.Info("a spare takes a replica's place", "shard", shard, "replica", leaver.Name, "spare", l.Node)
		}
	}
	return true
}

// isSettled reports whether the map needs no change.
func (s Scene) isSettled() bool {
	return len(s.Plan())+len(s.Appointments()) == 0 && len(s.stillLost()) == len(s.Map.Lost)
}

// works reports whether a node has answered, and if it is a spare, whether it is empty and has room.
func (s Scene) works(n *topology.Node) bool {
	if n.IsSpare() {
		return Standing{Holds: s.Seen[n.Name].Holds}.isSpare()
	}
	return s.Seen[n.Name].SilentFor == 0
}

func (p Plan) apply(l *topology.Layout) {
	for shard, learner := range p {
		if l.Learners[shard] = learner; learner.Node == "" {
			delete(l.Learners, shard)
		}
	}
}

// look calls the nodes that are watched, the roots, and the replicas of each shard that has changed since the last time.
func (s *Scheduler) look(ctx context.Context, t *topology.Topology, m *clustermap.Map) map[string]Sighting {
	watched, layout := Watched(t, m), t.Layout()
	seen := resting(t, watched, s.seen, s.looks)
	for _, n := range onLostMachines(t, m) { // an old sighting would pass for the machine's return
		delete(seen, n.Name)
	}
	watched = slices.DeleteFunc(watched, func(n *topology.Node) bool { _, isResting := seen[n.Name]; return isResting })
	nodes := slices.Concat(watched, t.Tier(t.Height()))
	for shard := range t.Shards {
		if layout.Seats[shard] != s.told.Seats[shard] || layout.Learners[shard] != s.told.Learners[shard] {
			replicas := t.Replicas(shard)
			nodes = append(nodes, replicas[:]...)
		}
	}
	slices.SortFunc(nodes, func(a, b *topology.Node) int { return cmp.Compare(a.Name, b.Name) })
	nodes, began := slices.CompactFunc(nodes, (*topology.Node).Is), time.Now()
	relayed := s.relay.ask(ctx, s.Placers.Network)
	answers := s.RollCall(ctx, nodes)
	s.relay = nextRelay(t, nodes, answers)
	maps.Copy(answers, <-relayed)
	silent := map[string]time.Time{}
	for _, n := range watched {
		answer, hasAnswered := answers[n.Name]
		holds, works := answer.Holds, hasAnswered && !answer.DiskFails
		if works && holds == nil && !answer.IsEmpty {
			s.full[n.Name] = began
		} else if began.Sub(s.full[n.Name]) < cmp.Or(t.HealAfter, DefaultAfter) {
			holds = nil
		}
		if seen[n.Name] = (Sighting{Holds: holds}); works {
			continue
		}
		since, wasSilent := s.silent[n.Name]
		if !wasSilent {
			since = began
		}
		silent[n.Name], seen[n.Name] = since, Sighting{SilentFor: max(time.Since(since), 1)}
	}
	s.cutOffs.note(t, answers, seen)
	s.silent, s.told, s.seen, s.looks = silent, layout, seen, s.looks+1
	return seen
}
