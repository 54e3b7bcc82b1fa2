package placer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// Former placers on old disks, or those that an override has left out, are a quorum by all that they know. Only other
// nodes can tell them better. So placers canvass: they ask nodes for their copies of the map, and for the placers that
// those know, and then ask these. A node whose copy has something that theirs lacks is a rival, and every round asks it.
//
// A round that rests on disks, or whose node knows a later layout, first canvasses all storage nodes and roots. The
// former, which includes the founding of a map, needs most storage nodes to answer. Even so it may reach none that
// knows better, so the first placer goes on canvassing a few at a time.
// See journal/asking-around-for-another-map.md.

// canvassCall takes whether the layout is wanted, and returns a testimony.
const canvassCall = "map.canvass"

const (
	canvassedAtOnce = 256
	// canvassedInTurn is how many storage nodes the first placer asks each time, beside the roots.
	canvassedInTurn = 3
	// hurry is how much sooner it goes on after nodes that had missed a move, since the next have missed it too.
	hurry = 10
)

// A testimony is what a node knows of the map.
type testimony struct {
	// Copy is the Outline of the last value that it has accepted.
	Copy    register.Value `json:",omitzero"`
	Placers []string       `json:",omitempty"`
	// Revision, Epoch and AddedSum are those of its layout.
	Revision, Epoch, AddedSum uint64           `json:",omitzero"`
	Layout                    *topology.Layout `json:",omitzero"`
	// Sites are those of its topology file.
	Sites topology.Sites `json:",omitempty"`
}

func (t testimony) stamp() topology.Stamp {
	return topology.Stamp{Epoch: t.Epoch, Revision: t.Revision}
}

func (p *Placer) testify(_ *topology.Node, wantsLayout bool) (testimony, error) {
	if err := p.checkDisk(callTimeout); err != nil { // it could not answer the round that would wait for it
		return testimony{}, err
	}
	if err := p.dropDisowned(); err != nil {
		return testimony{}, err
	}
	v, _ := p.member.Accepted()
	layout := p.Topology.Snapshot().Layout()
	t := testimony{Copy: v.Outline(), Placers: p.heardOf(), Revision: layout.Revision, Epoch: layout.Epoch, AddedSum: layout.AddedSum}
	t.Sites = p.Topology.Snapshot().File().Sites
	if wantsLayout {
		t.Layout = &layout
	}
	return t, nil
}

func (p *Placer) question(ctx context.Context, name string, wantsLayout bool) (testimony, error) {
	if name == p.cfg.Self.Name {
		return p.testify(p.cfg.Self, wantsLayout)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return call[testimony](ctx, p.Network, p.Topology, name, canvassCall, wantsLayout)
}

// copies holds outlines of the map, by node.
type copies map[string]register.Value

// testimonies are those of the nodes that have answered, by name.
type testimonies map[string]testimony

func (heard testimonies) copies() copies {
	found := copies{}
	for name, t := range heard {
		found[name] = t.Copy
	}
	return found
}

// canvass asks some nodes, and all to which they lead. It passes over those in except.
func (p *Placer) canvass(ctx context.Context, names, except []string) testimonies {
	found, isAsked := testimonies{}, map[string]bool{}
	isRepeat := func(name string) bool {
		was := isAsked[name]
		isAsked[name] = true
		return was || slices.Contains(except, name)
	}
	for names = slices.Clone(names); len(names) > 0; {
		heard := p.questionAll(ctx, slices.DeleteFunc(names, isRepeat))
		p.learnOfAddedNodes(ctx, heard)
		names = nil
		for name, t := range heard {
			found[name], names = t, append(append(names, t.Placers...), t.Copy.Everyone()...)
		}
	}
	return found
}

func (p *Placer) questionAll(ctx context.Context, names []string) testimonies {
	var (
		calls errgroup.Group
		mu    sync.Mutex
		heard = testimonies{}
	)
	calls.SetLimit(canvassedAtOnce)
	for _, name := range names {
		calls.Go(func() error {
			if t, err := p.question(ctx, name, false); err == nil {
				mu.Lock()
				defer mu.Unlock()
				heard[name] = t
			}
			return nil
		})
	}
	_ = calls.Wait() // none fails
	return heard
}

// learnOfAddedNodes fetches the latest layout, if that has other nodes. All of today's placers may be among those.
func (p *Placer) learnOfAddedNodes(ctx context.Context, heard testimonies) {
	own, source := p.Topology.Snapshot().Layout(), ""
	for name, t := range heard {
		if t.AddedSum != own.AddedSum && t.Revision > max(own.Revision, heard[source].Revision) {
			source = name
		}
	}
	if source == "" {
		return
	}
	if t, err := p.question(ctx, source, true); err == nil && t.Layout != nil {
		p.Adopt(*t.Layout)
	}
}

// rivalsOf returns the nodes whose copies have something that v lacks.
func (c copies) rivalsOf(v register.Value) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(c)), func(name string) bool {
		return c[name].Ballot.Compare(v.Ballot) <= 0 && !register.AreForked(c[name], v)
	})
}

func (p *Placer) findRivals(ctx context.Context, v register.Value) (rivals, unheard []string) {
	found := p.canvassAll(ctx)
	unheard = p.unheard(found, v)
	// Among hundreds of handshakes at once, many miss their timeout. A new canvass would lose as many again.
	for before := 0; len(unheard) > 0 && len(found) > before && len(found)+len(unheard) > canvassedAtOnce; {
		before = len(found)
		maps.Copy(found, p.canvass(ctx, unheard, slices.Collect(maps.Keys(found))).copies())
		unheard = p.unheard(found, v)
	}
	p.tender.noteUnheard(unheard)
	return found.rivalsOf(v), unheard
}

// unheard returns the storage nodes that a canvass has not reached, if the cluster may have moved to those since v.
// They must be most of the nodes, or half with a spare among them, and be on three machines, not all in one rack.
// Drained nodes do not count, since they are often off for good, nor spares that have yet to be started or are on a lost machine.
func (p *Placer) unheard(found copies, v register.Value) (silent []string) {
	t := p.Topology.Snapshot()
	m, _ := p.coder.decode(v.Data) // it is empty until it is founded
	if m.Layout.Supersedes(t.Layout()) {
		t = t.With(m.Layout)
	}
	heard, hasSpare, s := 0, false, newSpread(t, nil)
	machines, racks := map[string]bool{}, map[string]bool{}
	for _, name := range namesOf(t, topology.Storage) {
		n := t.Node(name)
		mayBeOff := slices.Contains(m.Drained, name) || n.IsSpare() && (slices.Contains(m.Unstarted, name) || slices.Contains(m.Lost, n.Host()))
		if _, ok := found[name]; ok {
			heard++
		} else if !mayBeOff {
			silent, hasSpare = append(silent, name), hasSpare || n.IsSpare()
			machines[s.machine(n)], racks[cmp.Or(n.Rack, s.machine(n))] = true, true
		}
	}
	if len(machines) >= topology.Replicas && len(racks) > 1 && (len(silent) > heard || len(silent) == heard && hasSpare) {
		return silent
	}
	return nil
}

// findsNoMap reports whether this node is a founder, and only the absence of another keeps it from founding the map.
func (p *Placer) findsNoMap(ctx context.Context) bool {
	own, _ := p.member.Accepted()
	knowsOfMap := own.Ballot != register.Ballot{} || p.Topology.Snapshot().Layout().Origin != 0
	return !knowsOfMap && slices.Contains(p.proposer.Founders, p.cfg.Self.Name) && p.mostKnowNoMap(ctx)
}

// mostKnowNoMap reports whether most storage nodes answer, and none has a copy.
func (p *Placer) mostKnowNoMap(ctx context.Context) bool {
	found, none := p.canvassAll(ctx), register.Value{}
	return len(found.rivalsOf(none)) == 0 && len(p.unheard(found, none)) == 0
}

func (p *Placer) canvassAll(ctx context.Context) copies {
	t := p.Topology.Snapshot()
	return p.canvass(ctx, slices.Concat(namesOf(t, topology.Root), namesOf(t, topology.Storage)), nil).copies()
}

func namesOf(t *topology.Topology, role topology.Role) (names []string) {
	for _, n := range t.Nodes {
		if n.Role == role {
			names = append(names, n.Name)
		}
	}
	return names
}

// patrol canvasses a few nodes at a time while this one Leads, until it is closed. It watches for rivals, and informs
// the nodes that are behind.
func (p *Placer) patrol() {
	turn, pause := 0, p.cfg.TendEvery
	for round := 0; p.tender.awaitLead(p.ctx, p.tender.mayWatch) && timing.Sleep(p.ctx, pause); round++ {
		t := p.Topology.Snapshot()
		names, storage := slices.Concat(p.tender.knownRivals(), namesOf(t, topology.Root)), namesOf(t, topology.Storage)
		before, _ := p.member.Accepted()
		placers := before.Everyone()
		storage = slices.DeleteFunc(storage, func(name string) bool { return slices.Contains(placers, name) })
		for range min(canvassedInTurn, len(storage)) {
			names, turn = append(names, storage[turn%len(storage)]), turn+1
		}
		heard := p.canvass(p.ctx, names, placers)
		found := heard.copies()
		own, isSure := p.member.Accepted()
		rivals := found.rivalsOf(own)
		p.tender.noteRivals(rivals)
		switch pause = p.cfg.TendEvery; {
		case len(rivals) == 0 && isSure:
			p.followOwnCopy(own.Members)
			if fellow := own.Members[round%len(own.Members)]; fellow != p.cfg.Self.Name { // it keeps the map without reading it
				maps.Copy(heard, p.questionAll(p.ctx, []string{fellow}))
			}
			if p.inform(p.ctx, heard, own.Members) {
				pause /= hurry
			}
		case len(rivals) > 0 && !slices.ContainsFunc(rivals, func(name string) bool { return register.AreForked(found[name], own) }):
			_, _ = p.change(p.ctx, register.Change{Ask: slices.Concat(rivals, own.Everyone())}, nil) // which retires these, or else the next does
		case len(rivals) > 0:
			p.tellOfOverrides(p.ctx, heard)
		}
	}
}
