package placer

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

const (
	// tendEvery is how often the placers call each other. Other nodes have no timer.
	tendEvery   = time.Second
	callTimeout = time.Second
	// A placer is replaced once it has been silent for moveAfter. Of only three it is left out after pairAfter,
	// about when its shards do that, since until then no other can restart.
	moveAfter, pairAfter = 10 * time.Second, time.Second
	// coldStartPatience is how long a first placer that has restarted too gets for its round, which canvasses all nodes.
	coldStartPatience = time.Minute
	settleEvery       = 10 * time.Millisecond
	leaveTimeout      = 4 * time.Second
	// retryAfter is how long a node that is no placer, and has not answered, is passed over.
	retryAfter = 5 * time.Second
	// searches is how often one round chooses anew, after nodes that it had chosen have not answered.
	searches = 3
)

// noValue, as the ballot that an asker has, keeps every value out of the answer.
var noValue = register.Ballot{Number: math.MaxUint64}

// A tender watches the other placers while its node is one. The first that answers makes all of them sure, and chooses them.
type tender struct {
	*Placer
	wake chan struct{}
	// leads says that the node is the first placer that answers, and has a quorum.
	leads atomic.Bool
	// isLeftOut says that the map has named other placers, while the node's own copy still names the node.
	isLeftOut atomic.Bool
	// cameToLead wakes AwaitLead, and mayWatch wakes patrol.
	cameToLead, mayWatch chan struct{}

	mu sync.Mutex
	// silent holds since when nodes have not answered, and when they were last called.
	silent map[string]silence
	// placers are the last that this node has accepted.
	placers []string
	// rivals are those that the first placer has last found, while this node is a placer.
	rivals []string
	// isSettled says that the node has been found to be no placer, or has accepted a value since its start.
	// It has been so since settledAt.
	isSettled bool
	settledAt time.Time
	// beganEmpty says that it had accepted no value before its start.
	beganEmpty bool
	// nudgingSince is since when the node has asked to be taken into a round that the first placer could run.
	nudgingSince time.Time
	// keepsMap and lacksQuorum are the outcome of the last round of calls.
	keepsMap, lacksQuorum bool
	// waitsForNodes says that its last canvass has reached too few, and that it has accepted no value since.
	waitsForNodes bool
}

type silence struct {
	since, called time.Time
	// lasted ends with the last call that failed. Nothing is known of the time after that.
	lasted time.Duration
}

func newTender(p *Placer) tender {
	accepted, _ := p.member.Accepted()
	return tender{
		Placer: p, silent: map[string]silence{}, beganEmpty: accepted.Ballot == register.Ballot{},
		wake: make(chan struct{}, 1), cameToLead: make(chan struct{}, 1), mayWatch: make(chan struct{}, 1),
	}
}

// awaitLead returns true once the node leads, or false if ctx ends first.
func (t *tender) awaitLead(ctx context.Context, woken <-chan struct{}) bool {
	for !t.leads.Load() && ctx.Err() == nil {
		select {
		case <-woken:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

func (t *tender) knownRivals() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.rivals
}

func (t *tender) noteRivals(rivals []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.rivals = nil; t.keepsMap {
		t.rivals = rivals
	}
}

func (t *tender) noteUnheard(unheard []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waitsForNodes = len(unheard) > 0
}

// answers reports whether a node has answered its last call, or has never been called.
func (t *tender) answers(name string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	_, isSilent := t.silent[name]
	return !isSilent
}

// hear says that a node runs.
func (t *tender) hear(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, wasSilent := t.silent[name]; wasSilent {
		delete(t.silent, name)
		flow.Signal(t.wake)
	}
}

func (t *tender) noteMembers(placers []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isSettled, t.settledAt, t.waitsForNodes = true, cmp.Or(t.settledAt, time.Now()), false
	if !slices.Equal(placers, t.placers) {
		t.placers = placers
		flow.Signal(t.wake)
	}
}

func (t *tender) noteQuorum(keepsMap, hasQuorum bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.keepsMap, t.lacksQuorum = keepsMap, !hasQuorum || t.waitsForNodes
	if !hasQuorum { // it may be this node that is cut off, so the others' time begins anew
		for name, s := range t.silent {
			t.silent[name] = silence{since: time.Now(), called: s.called}
		}
	}
}

func (t *tender) run() {
	for {
		var next <-chan time.Time
		if t.isLeftOut.Load() {
			t.retire(t.ctx)
			t.isLeftOut.Store(false)
		}
		if t.tend(t.ctx, false) {
			next = time.After(t.cfg.TendEvery)
		}
		select {
		case <-next:
		case <-t.wake:
		case <-t.ctx.Done():
			return
		}
	}
}

// Settle waits until the node counts for the map, if it is a placer, so that the next may be stopped.
func (p *Placer) Settle(ctx context.Context) {
	for !p.IsSettled() {
		if !timing.Sleep(ctx, settleEvery) {
			return
		}
	}
}

// IsSettled reports whether the node is no placer, or one that is sure.
func (p *Placer) IsSettled() bool {
	if p.witness.holdsUpReadiness() {
		return false
	}
	p.tender.mu.Lock()
	defer p.tender.mu.Unlock()
	return p.tender.isSettled
}

// LacksMap reports whether the node may be a placer with an old or lost copy of the map. One whose copy is
// not known to be lost does not wait for a map that has no quorum, or no shard could then be restarted in turn.
// A founder also lacks the map until that has made its first move.
func (p *Placer) LacksMap() bool {
	promise, err := members{p}.prepareHere(register.Ballot{}, noValue)
	p.tender.mu.Lock()
	defer p.tender.mu.Unlock()
	isUnsure := !p.tender.isSettled && (promise.Memory == register.Lost || !p.tender.lacksQuorum)
	return err == nil && (isUnsure || p.tender.isLeftOut.Load() || p.tender.awaitsFirstMove() || p.witness.holdsUpReadiness())
}

// Leave prepares the map for this node's stop. If another of three placers is absent, it leaves that one out now.
func (p *Placer) Leave() {
	ctx, cancel := context.WithTimeout(p.ctx, leaveTimeout)
	defer cancel()
	p.tender.tend(ctx, true)
}

// tend makes one round of calls and changes, and reports whether the node's copy of the map may still name it as a placer.
func (t *tender) tend(ctx context.Context, isLeaving bool) bool {
	self := t.cfg.Self.Name
	v, _ := t.member.Accepted()
	if len(v.Members) == 0 {
		v.Members = t.proposer.Founders
	}
	var promises map[string]register.Promise
	wasPlacer := slices.Contains(v.Everyone(), self)
	if wasPlacer {
		promises = t.call(ctx, v.Everyone(), v.Ballot)
	}
	var unsure []string
	for _, name := range slices.Sorted(maps.Keys(promises)) {
		if !promises[name].IsSure {
			unsure = append(unsure, name)
		}
		if later := promises[name].Accepted; later.Ballot.Compare(v.Ballot) > 0 && later.Members != nil {
			v = later
		}
	}
	isPlacer := slices.Contains(v.Everyone(), self)
	if wasPlacer && !isPlacer && !isLeaving {
		t.retire(ctx)
		return true
	}
	t.noteQuorum(isPlacer && v.Ballot != register.Ballot{}, v.HasQuorum(promises))
	// Rivals slow each other, so only the first placer that answers runs rounds. It is the one that clients ask.
	first := slices.IndexFunc(v.Members, func(name string) bool { _, ok := promises[name]; return ok })
	if t.leads.Store(first >= 0 && v.Members[first] == self && v.HasQuorum(promises)); t.leads.Load() {
		flow.Signal(t.cameToLead)
		flow.Signal(t.mayWatch)
	}
	if !isPlacer {
		t.noteRivals(nil)
		t.noteMembers(v.Everyone())
		return false
	}
	switch {
	case first >= 0 && v.Members[first] != self && !isLeaving:
		t.noteRivals(promises[v.Members[first]].Rivals)
		if slices.Contains(unsure, self) {
			t.becomeSure(ctx, v.Members, first, promises[v.Members[first]].IsSure && v.HasQuorum(promises))
		}
		return true
	case len(unsure) > 0 || v.Former != nil:
		o, err := t.change(ctx, register.Change{Ask: unsure}, nil)
		if err != nil {
			return true
		}
		if v.Members = o.placers; v.Former != nil { // a move that another placer began takes two rounds to end
			flow.Signal(t.wake)
		}
	}
	if !isLeaving && v.HasQuorum(promises) {
		t.recordSites(ctx, v.Members)
	}
	t.move(ctx, v.Members, isLeaving)
	return true
}

// becomeSure gets this node into a round, which the first placer that answers it should run. But if the first of all has
// long been silent here and is still the first, then it leads behind a cut link, and will never hear of this node.
// And if a placer that could run that round has long been nudged in vain, it can be called but cannot call back.
func (t *tender) becomeSure(ctx context.Context, placers []string, first int, firstCouldRun bool) {
	t.mu.Lock()
	if !firstCouldRun || t.nudgingSince.IsZero() {
		t.nudgingSince = time.Now()
	}
	patience := moveAfter
	if !firstCouldRun {
		patience = coldStartPatience
	}
	isCutOff := t.silent[placers[0]].lasted > patience || time.Since(t.nudgingSince) > moveAfter
	t.mu.Unlock()
	if isCutOff {
		_, _ = t.change(ctx, register.Change{Ask: []string{t.cfg.Self.Name}}, nil) // or else in the next round of calls
	} else {
		t.nudge(ctx, placers[first])
	}
}

// retire follows the news that the map has moved on without this node, whose own disk still makes it a placer or a founder.
// It takes a later value to its disk before the node may be ready. Otherwise such disks would pile up, one at a time, until
// they were a quorum of the former placers.
func (t *tender) retire(ctx context.Context) {
	t.leads.Store(false)
	t.noteRivals(nil)
	_, err := t.change(ctx, register.Change{Ask: append(slices.Clone(t.Placers()), t.cfg.Self.Name)}, nil)
	t.noteQuorum(false, err == nil || errors.Is(err, register.ErrOvertaken))
}

// hearOf takes the placers that the map has named in a reply. A placer that was cut off while the map moved may be in a round
// that waits for the former ones, and its replica would be ready long before it has found out by itself.
func (t *tender) hearOf(placers []string) {
	own, _ := t.member.Accepted()
	if self := t.cfg.Self.Name; slices.Contains(own.Members, self) && !slices.Contains(placers, self) && !t.isLeftOut.Swap(true) {
		t.interrupt(register.ErrOvertaken)
		flow.Signal(t.wake)
	}
}

// nudge has another placer tend at once.
func (t *tender) nudge(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = call[struct{}](ctx, t.Network, t.Topology, name, nudgeCall, struct{}{}) // it tends every second anyway
}

// call asks nodes how they stand, and returns the answers.
func (t *tender) call(ctx context.Context, names []string, have register.Ballot) map[string]register.Promise {
	promises := map[string]register.Promise{}
	t.each(ctx, names, have, func(name string, began time.Time, p register.Promise, err error) {
		s, wasSilent := t.silent[name]
		switch {
		case err == nil:
			promises[name] = p
			delete(t.silent, name)
		case wasSilent:
			t.silent[name] = silence{s.since, began, time.Since(s.since)}
		default:
			t.silent[name] = silence{began, began, time.Since(began)}
		}
	})
	return promises
}

// each calls nodes at once, and passes on each answer under the lock.
func (t *tender) each(ctx context.Context, names []string, have register.Ballot, answered func(string, time.Time, register.Promise, error)) {
	var calls sync.WaitGroup
	began := time.Now()
	for _, name := range names {
		calls.Go(func() {
			p, err := t.peek(ctx, name, have)
			t.mu.Lock()
			defer t.mu.Unlock()
			answered(name, began, p, err)
		})
	}
	calls.Wait()
}

// peek asks a node how it stands, and changes nothing there.
func (t *tender) peek(ctx context.Context, name string, have register.Ballot) (register.Promise, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return members{t.Placer}.Prepare(ctx, name, register.Ballot{}, have)
}

// move gives the map to the nodes that should keep it, once they have all answered.
func (t *tender) move(ctx context.Context, current []string, isLeaving bool) {
	patience := min(moveAfter, cmp.Or(t.Topology.Snapshot().HealAfter, moveAfter)) // the map is to heal no later than the shards
	switch {
	case len(current) != topology.Replicas:
	case isLeaving:
		patience = 0
	default:
		patience = pairAfter
	}
	if chosen := t.findSuccessors(ctx, current, patience); !slices.Equal(chosen, current) {
		t.moveTo(ctx, current, chosen)
	}
}

// moveTo reports whether it has moved the map.
func (p *Placer) moveTo(ctx context.Context, current, chosen []string) bool {
	move := register.Change{From: current, Members: chosen}
	o, err := p.change(ctx, move, nil)
	if err == nil && !slices.Equal(o.placers, chosen) { // that round has only filled the newcomers' disks
		o, err = p.change(ctx, move, nil)
	}
	if err == nil {
		_, err = p.change(ctx, register.Change{}, nil)
	}
	if err != nil || !slices.Equal(o.placers, chosen) {
		p.cfg.Log.Info("the map will be moved again", "to", chosen, "error", err)
		return false
	}
	p.cfg.Log.Info("the map has moved", "placers", chosen)
	return true
}

// findSuccessors returns who should keep the map and has answered, or else the current placers.
// A node that has been silent is tried again only in the first search, so that the others get ahead. A search that tries one
// again calls all that are due, at once. Otherwise the dead machines that are listed first would take every turn.
func (t *tender) findSuccessors(ctx context.Context, current []string, patience time.Duration) []string {
	cluster := t.cfg.Topology.Snapshot()
	accepted, _ := t.Accepted()
	// A root on a vacated machine may be switched off for good. So it is the last choice, and is not awaited.
	vacated := vacatedHosts(&accepted, cluster)
	mayGo := func(name string) bool {
		n := cluster.Node(name)
		return n != nil && n.Role == topology.Root && (vacated[n.Host()] || bars(&accepted, cluster, n))
	}
	staying := slices.DeleteFunc(slices.Clone(current), mayGo)
	bySite := siteChoice{t: cluster, current: current, recorded: accepted.Layout.Sites, answers: t.answers}
	bySite.isBarred = func(name string) bool { return bars(&accepted, cluster, cluster.Node(name)) }
	dark, answered := bySite.darkSites(), map[string]register.Promise{}
	hasMissedCall := func(name string) bool { return !t.answers(name) }
	for search := range searches {
		isUsable := func(name string) bool {
			if bySite.isBarred(name) {
				return false
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			s, isSilent := t.silent[name]
			if slices.Contains(current, name) {
				return !isSilent || s.lasted < patience && !mayGo(name)
			}
			// A dark site has more machines than a round can try, and must not hold up a move in another site.
			if _, hasAnswered := answered[name]; search == searches-1 && slices.Contains(dark, cluster.Node(name).Rack) {
				return hasAnswered
			}
			return !isSilent || search == 0 && time.Since(s.called) > retryAfter
		}
		bySite.isUsable = isUsable
		chosen := bySite.choose()
		if chosen == nil {
			if chosen = choose(cluster, staying, func(name string) bool { return isUsable(name) && !mayGo(name) }); len(chosen) <= topology.Replicas {
				chosen = choose(cluster, staying, isUsable)
			}
		}
		newcomers := slices.DeleteFunc(slices.Clone(chosen), func(name string) bool { return slices.Contains(current, name) })
		candidates := slices.Clone(newcomers)
		if slices.ContainsFunc(newcomers, hasMissedCall) {
			for _, n := range cluster.Nodes {
				if hasMissedCall(n.Name) && !slices.Contains(current, n.Name) && isUsable(n.Name) {
					candidates = append(candidates, n.Name)
				}
			}
		}
		maps.Copy(answered, t.call(ctx, neighbours(cluster, candidates), noValue)) // so a dead machine costs one timeout
		if !slices.ContainsFunc(newcomers, hasMissedCall) {
			return chosen
		}
	}
	flow.Signal(t.wake)
	return current
}

// DismissRoots moves the map off the roots that an operator is removing, and returns those that still keep it.
// Any node may call it.
func (p *Placer) DismissRoots(ctx context.Context, view View) []string {
	t := p.Topology.Snapshot()
	isDismissed := func(name string) bool {
		n := t.Node(name)
		return n != nil && n.Role == topology.Root && bars(&view.Map, t, n)
	}
	if rest := slices.DeleteFunc(slices.Clone(view.Placers), isDismissed); len(rest) < len(view.Placers) && view.Lack == nil {
		if p.moveTo(ctx, view.Placers, rest) {
			return nil
		}
	}
	return slices.DeleteFunc(slices.Concat(view.Placers, view.Former), func(name string) bool { return !isDismissed(name) })
}
