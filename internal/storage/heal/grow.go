package heal

import (
	"cmp"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/replica/leadership"
)

// At most one shard in growShare is copied for its split at once, but in any case minCopies are.
// The next ones begin once a batchShare of those has been split, since each change of the map takes a cut's time.
const growShare, batchShare = 8, 4

// isSplittingMany reports whether a large cluster grows, so that its layout may change many times a second.
func isSplittingMany(t *topology.Topology) bool { return len(t.Layout().Heirs) > minCopies }

// Grow has shards split until there are so many. It refuses unless the spares will do, but for some silent ones.
// A growth that has begun is never refused, nor taken back.
func Grow(silent []*topology.Node, shards int) Order {
	return func(t *topology.Topology, m *clustermap.Map) error {
		switch {
		case shards < t.Shards:
			return fault.New(fault.BadRequest, "the cluster has %d shards already, and shards are never joined", t.Shards)
		case shards > topology.MaxShards:
			return fault.New(fault.BadRequest, "a cluster has at most %d shards", topology.MaxShards)
		case shards <= max(t.Shards, m.Layout.Goal):
			return nil
		case !m.IsOpen:
			return fault.New(fault.BadRequest, "no shard has reached version 5; start all nodes, and wait until they are ready")
		}
		spares := slices.DeleteFunc(t.Spares(), func(n *topology.Node) bool {
			return slices.Contains(m.Drained, n.Name) || slices.ContainsFunc(silent, n.Is)
		})
		free, needed := newStock(t, spares), unappointed(t, shards)
		for _, site := range t.Sites {
			if has := len(topology.InSite(site, spares)); has < needed {
				return fault.New(fault.BadRequest, "too few spares answer in site %q: each new shard needs one in each site, "+
					"and it has %d for %d; add some with `sluice machine add` or `sluice up --add-spares`", site, has, needed)
			}
		}
		if possible := free.takeShards(needed); possible < needed {
			return fault.New(fault.BadRequest, "too few spares answer: each new shard needs three on different machines, "+
				"and the %d that answer make %d of %d; add some with `sluice machine add` or `sluice up --add-spares`",
				len(spares), possible, needed)
		}
		if stuck := Irreplaceable(t, awaitingSpares(t, m), free.spares()); stuck != nil {
			return fault.New(fault.BadRequest, "too few spares answer: none would be left for the drain of %s; "+
				"add some, or let that drain end first", stuck.Name)
		}
		m.Relayout(func(l *topology.Layout) { l.Goal = shards })
		return nil
	}
}

// unappointed returns how many shards of a growth have no heirs yet.
func unappointed(t *topology.Topology, goal int) int { return goal - t.Shards - len(t.Layout().Heirs) }

// Appointments names the heirs of some shards that are yet to be split off.
type Appointments map[int][topology.Replicas]string

// Appointments returns those that are due: for the next shards in order, and in place of heirs that are of no use.
func (s Scene) Appointments() Appointments {
	t, due := s.Topology, Appointments{}
	var (
		spares, failed []*topology.Node
		free           *stock
		credit         map[string]int
	)
	wave, begun := max(minCopies, t.Shards/growShare), len(t.Layout().Heirs)
	end := min(t.Layout().Goal, t.Shards+wave)
	if begun > wave-wave/batchShare {
		end = min(end, t.Shards+begun)
	}
	for child := t.Shards; child < end && t.Parent(child) < t.Shards && t.NextChild(t.Parent(child)) == child; child++ {
		heirs := onePerSite(t.Sites, slices.DeleteFunc(t.Heirs(child), s.isUselessHeir))
		if len(heirs) == topology.Replicas {
			continue
		}
		if free == nil {
			spares, failed = s.byFailure(s.takableSpares())
			free, credit = newStock(t, s.holding(topology.NoSeat, spares)), leadership.Credit(t)
		}
		heirs = s.enlist(child, heirs, spares, free)
		for one := range slices.Chunk(failed, 1) {
			heirs = s.enlist(child, heirs, one, newStock(t, s.holding(topology.NoSeat, one)))
		}
		failed = slices.DeleteFunc(failed, func(n *topology.Node) bool { return slices.ContainsFunc(heirs, n.Is) })
		if len(heirs) < topology.Replicas {
			break // no later shard could be split before this one
		}
		due[child] = seatHeirs(child, heirs, credit)
	}
	return due
}

// enlist adds to a shard's heirs until there are three, from the former heirs among some spares and from a stock.
// One that has been an heir keeps its copy, and so is the first choice for its seat, and the last for another.
func (s Scene) enlist(child int, heirs, spares []*topology.Node, free *stock) []*topology.Node {
	var unseated []*topology.Node
	for seat := range topology.Replicas {
		seat := topology.Seat{Shard: child, Replica: seat}
		for _, former := range s.holding(seat, spares) {
			isTaken := slices.ContainsFunc(heirs, func(n *topology.Node) bool { return n.Seat() == seat })
			if len(heirs) < topology.Replicas && !isTaken && mayJoin(s.Topology.Sites, s.Topology.IsLocal(), former, heirs) {
				heirs = append(heirs, former.In(seat))
			} else {
				unseated = append(unseated, former)
			}
		}
	}
	return newStock(s.Topology, unseated).complete(free.complete(heirs))
}

// onePerSite leaves out the heirs that the sites do not allow, which were chosen before the cluster had those.
func onePerSite(sites topology.Sites, heirs []*topology.Node) (allowed []*topology.Node) {
	for _, n := range heirs {
		if sites.Allow(n, allowed) {
			allowed = append(allowed, n)
		}
	}
	return allowed
}

func (s Scene) isUselessHeir(n *topology.Node) bool {
	return s.lacksRoom(n.Name) || s.isDrained(n) || s.Seen[n.Name].SilentFor > s.healAfter() && !s.isHeld(n) ||
		s.Seen[n.Name].CutOffFor > cutOffPatience(s.Topology)
}

// seatHeirs gives the spares among three nodes the seats that are left. That of the leader goes to the machine with the
// most credit, which it spends.
func seatHeirs(child int, heirs []*topology.Node, credit map[string]int) (names [topology.Replicas]string) {
	slices.SortStableFunc(heirs, func(a, b *topology.Node) int {
		return cmp.Or(cmp.Compare(b.Shard, a.Shard), cmp.Compare(credit[b.Host()], credit[a.Host()]))
	})
	for _, n := range heirs {
		seat := n.Replica
		if n.IsSpare() {
			for seat = topology.FirstChoice(child); names[seat] != ""; {
				seat = (seat + 1) % topology.Replicas
			}
		}
		names[seat] = n.Name
		credit[n.Host()] += leadership.Earnings(seat == topology.FirstChoice(child))
	}
	return names
}

// A stock is the spares that are left, by machine. In a cluster on one host, each process stands for a machine.
type stock struct {
	sites   topology.Sites
	shelves []*shelf
}

type shelf struct {
	host, rack string
	spares     []*topology.Node
	// inRack counts the spares of the whole rack.
	inRack *int
}

func newStock(t *topology.Topology, spares []*topology.Node) *stock {
	all := &stock{sites: t.Sites}
	byHost, byRack, isLocal := map[string]*shelf{}, map[string]*int{}, t.IsLocal()
	for _, n := range spares {
		if byRack[n.Rack] == nil {
			byRack[n.Rack] = new(int)
		}
		host := n.Host()
		if isLocal {
			host = n.Name
		}
		if byHost[host] == nil {
			byHost[host] = &shelf{host: host, rack: n.Rack, inRack: byRack[n.Rack]}
			all.shelves = append(all.shelves, byHost[host])
		}
		byHost[host].spares = append(byHost[host].spares, n)
		*byRack[n.Rack]++
	}
	return all
}

func (s *stock) spares() (left []*topology.Node) {
	for _, m := range s.shelves {
		left = append(left, m.spares...)
	}
	return left
}

// takeShards takes the spares for up to so many new shards, and returns for how many they have sufficed.
func (s *stock) takeShards(wanted int) (taken int) {
	for taken < wanted && len(s.complete(nil)) == topology.Replicas {
		taken++
	}
	return taken
}

// complete adds spares to some nodes until there are three, or none is left on another machine and in another site.
// They share no rack if that can be. It takes from the racks and machines that have the most, which leaves the most shards possible.
func (s *stock) complete(nodes []*topology.Node) []*topology.Node {
	for len(nodes) < topology.Replicas {
		var hosts, racks []string
		for _, n := range nodes {
			hosts, racks = append(hosts, n.Host()), append(racks, n.Rack)
		}
		plenty := func(m *shelf) int {
			if m.rack != "" && slices.Contains(racks, m.rack) {
				return 0
			}
			return *m.inRack
		}
		var best *shelf
		for _, m := range s.shelves {
			isBetter := best == nil || cmp.Or(cmp.Compare(plenty(m), plenty(best)), cmp.Compare(len(m.spares), len(best.spares))) > 0
			if isBetter && len(m.spares) > 0 && !slices.Contains(hosts, m.host) && s.sites.Allow(m.spares[0], nodes) {
				best = m
			}
		}
		if best == nil {
			break
		}
		nodes, best.spares = append(nodes, best.spares[0]), best.spares[1:]
		*best.inRack--
	}
	return nodes
}
