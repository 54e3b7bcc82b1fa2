package register

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

var (
	schedules = flag.Uint64("schedules", long.Count[uint64](500, 50), "how many seeded schedules the simulation runs")
	firstSeed = flag.Uint64("seed", 0, "the seed of the first schedule")
)

// The nodes. The last has no disk.
var names = []string{"a", "b", "c", "d", "e", "f", "g", volatile}

// The nodes of a schedule in three sites, four in each.
var sites = [][]string{{"a", "b", "c", "d"}, {"e", "f", "g", "h"}, {"i", "j", "k", "l"}}

const (
	volatile = "v"
	ms       = time.Millisecond
)

// TestSimulation has rivals append to a list, and move it between members, while messages are lost, late and repeated,
// nodes restart, and one disk at a time is old or empty. Each list that a round returns ends in that round's own
// element. So the register is linearizable if of any two such lists one begins with the other.
func TestSimulation(t *testing.T) { simulate(t, variant{}) }

// TestSimulationWithWitnesses also gives bad disks to nodes that are no members. Such a disk is good again, and the
// next may go bad, as soon as its node has witnessed a round.
func TestSimulationWithWitnesses(t *testing.T) { simulate(t, variant{hasWitnesses: true}) }

// TestSimulationInSites is the same with six, eight or nine members in three sites. Moves replace members within a site,
// and may keep those of a site that is dark. Whole sites go dark, and restart. At the end all nodes lose power, and
// any two sites must be enough for a round.
func TestSimulationInSites(t *testing.T) { simulate(t, variant{hasSites: true}) }

type variant struct{ hasSites, hasWitnesses bool }

func simulate(t *testing.T, v variant) {
	var taken atomic.Uint64
	var seen counts
	var failed atomic.Bool
	t.Run("schedules", func(t *testing.T) {
		for range runtime.GOMAXPROCS(0) {
			t.Run("", func(t *testing.T) {
				t.Parallel()
				for n := taken.Add(1); n <= *schedules && !failed.Load(); n = taken.Add(1) {
					var failure error
					synctest.Test(t, func(*testing.T) { failure = newSimulation(*firstSeed+n-1, v, &seen).run() })
					if failure != nil {
						failed.Store(true)
						t.Errorf("seed %d: broken promise: %v", *firstSeed+n-1, failure)
					}
				}
			})
		}
	})
	t.Logf("%d rounds passed and %d failed, with %d moves, %d restarts and %d bad disks",
		seen.passed.Load(), seen.failed.Load(), seen.moves.Load(), seen.restarts.Load(), seen.badDisks.Load())
	if *schedules >= 100 && !failed.Load() && min(seen.passed.Load(), seen.moves.Load(), seen.badDisks.Load()) < int64(*schedules)/4 {
		t.Error("the schedules get nowhere")
	}
}

type counts struct{ passed, failed, moves, restarts, badDisks atomic.Int64 }

type simulation struct {
	seed uint64
	seen *counts
	variant
	names    []string
	founders []string
	// Of 100 messages, lossy are lost or repeated, and slow are late. Of 100 rounds, moving change the members.
	lossy, slow, moving int

	mu           sync.Mutex
	nodes        map[string]*node
	incarnations uint64
	// bad is the node whose disk is old or empty. It may be a retired one, which then stays bad.
	bad string
	// dark holds the nodes of the site that nobody reaches, if any.
	dark []string
	// list is the longest that a round has returned, and members are those of its value.
	list    []byte
	members []string
	failure error
}

type node struct {
	member *Member
	// saved holds every state that its disk has had, the current one last.
	saved []State
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// someMembers returns two, three, four or six nodes. One of four may have no disk.
func someMembers(random *rand.Rand) []string {
	members := slices.Clone(names[:pick(random, 4, len(names)-1)])
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	if members = members[:min(len(members), pick(random, 2, 3, 3, 4, 4, 6))]; len(members) == 4 && random.IntN(4) > 0 {
		members[3] = volatile
	}
	return members
}

// someMembersInSites returns two or three nodes of each site, but never seven, as the placers of such a cluster are.
// It draws from the first three nodes of a site more often than not, so that most moves change few members.
func someMembersInSites(random *rand.Rand) (members []string) {
	seats := pick(random, []int{3, 3, 3}, []int{3, 3, 3}, []int{3, 3, 2}, []int{2, 2, 2})
	for i, site := range random.Perm(len(sites)) {
		nodes := slices.Clone(sites[site][:pick(random, 3, 3, 4)])
		random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		members = append(members, nodes[:seats[i]]...)
	}
	return members
}

func (s *simulation) drawMembers(random *rand.Rand) []string {
	if s.hasSites {
		return someMembersInSites(random)
	}
	return someMembers(random)
}

// stream returns random numbers for one goroutine, so that a seed gives the same schedule however they are run.
func (s *simulation) stream(number uint64) *rand.Rand { return rand.New(rand.NewPCG(s.seed, number)) }

func newSimulation(seed uint64, v variant, seen *counts) *simulation {
	s := &simulation{seed: seed, seen: seen, variant: v, names: names, nodes: map[string]*node{}}
	if s.hasSites {
		s.names = append(slices.Concat(sites...), volatile)
	}
	random := s.stream(0)
	s.founders, s.lossy, s.slow, s.moving = s.drawMembers(random), pick(random, 0, 5, 20), pick(random, 10, 25, 50), pick(random, 0, 10, 50)
	s.members = s.founders
	othersAreLost := random.IntN(2) == 0
	for _, name := range s.names {
		s.nodes[name] = &node{saved: []State{{Lost: othersAreLost && !slices.Contains(s.founders, name)}}}
		s.start(name)
	}
	return s
}

// start replaces a node's process. The caller holds the lock.
func (s *simulation) start(name string) {
	s.incarnations++
	n, incarnation := s.nodes[name], s.incarnations
	if name == volatile {
		n.member = NewMember(name, incarnation, State{}, nil)
		return
	}
	n.member = NewMember(name, incarnation, n.saved[len(n.saved)-1], func(state State) error {
		time.Sleep(time.Millisecond)
		s.mu.Lock()
		defer s.mu.Unlock()
		if n.member.incarnation != incarnation {
			return errLost
		}
		hasWitnessed := state.Witnessed.Compare(n.saved[len(n.saved)-1].Witnessed) > 0
		if n.saved = append(n.saved, state); s.bad == name && (hasWitnessed || state.Accepted.Incarnations[name] == incarnation) {
			s.bad = ""
		}
		return nil
	})
}

func (s *simulation) run() error {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	for rival := range 2 + s.seed%3 {
		go s.propose(ctx, s.stream(2+rival))
	}
	s.disturb(ctx, s.stream(1))
	s.drain()
	if s.failure != nil {
		return s.failure
	}
	err := s.finish(s.stream(9))
	s.drain()
	if err == nil && s.hasSites {
		err = s.returnFromBlackout(s.stream(10))
		s.drain()
	}
	return errors.Join(err, s.failure)
}

// returnFromBlackout restarts all nodes, and requires that rounds pass while one site stays dark.
func (s *simulation) returnFromBlackout(random *rand.Rand) error {
	s.mu.Lock()
	for _, name := range s.names {
		s.start(name)
	}
	s.mu.Unlock()
	if err := s.finishWithout(pick(random, sites...), random); err != nil {
		return fmt.Errorf("after a blackout, without %v: %w", s.dark, err)
	}
	return nil
}

// troubleSite has one site go dark or none, and may cut another's power for a moment. The caller holds the lock.
func (s *simulation) troubleSite(random *rand.Rand) {
	switch random.IntN(8) {
	case 0:
		s.dark = pick(random, sites...)
	case 1, 2:
		s.dark = nil
	case 3:
		for _, name := range pick(random, sites...) {
			s.start(name)
		}
	}
}

// drain waits until every call has ended.
func (s *simulation) drain() {
	time.Sleep(time.Minute)
	synctest.Wait()
}

// disturb restarts nodes, some of them on bad disks.
func (s *simulation) disturb(ctx context.Context, random *rand.Rand) {
	for gap := pick(random, 30*ms, 100*ms, 300*ms); ctx.Err() == nil; {
		time.Sleep(time.Duration(random.Int64N(int64(2 * gap))))
		s.mu.Lock()
		name := pick(random, pick(random, s.names...), pick(random, s.members...), pick(random, s.members...))
		mayGoBad := s.hasWitnesses || slices.Contains(s.members, name)
		if n := s.nodes[name]; name != volatile && (s.bad == name || s.bad == "" && mayGoBad) && random.IntN(3) > 0 {
			recent := n.saved[max(0, len(n.saved)-2-random.IntN(4))]
			s.bad, n.saved = name, append(n.saved, pick(random, State{Lost: true}, recent, recent, pick(random, n.saved...)))
			s.seen.badDisks.Add(1)
		}
		s.start(name)
		if random.IntN(3) == 0 {
			s.start(volatile)
		}
		if s.hasSites {
			s.troubleSite(random)
		}
		s.seen.restarts.Add(1)
		s.mu.Unlock()
	}
}

func (s *simulation) newProposer(random *rand.Rand) *Proposer {
	return &Proposer{Network: &network{s, random.Uint64(), map[string]*rand.Rand{}}, Founders: s.founders, Random: random.Uint64}
}

// propose is one rival. Now and then it restarts, and knows only what one node has accepted, which may be a retired one.
func (s *simulation) propose(ctx context.Context, random *rand.Rand) {
	p, pause := s.newProposer(random), pick(random, 30*ms, 200*ms, 600*ms)
	for ctx.Err() == nil {
		if random.IntN(10) == 0 {
			p = s.newProposer(random)
		}
		if random.IntN(2) == 0 {
			v, _ := s.member(pick(random, s.names...)).Accepted()
			p.Hint(v)
		}
		var c Change
		if random.IntN(100) < s.moving {
			c.From, c.Members = (&round{Proposer: p}).latest().Members, s.drawMembers(random)
		}
		if err := s.add(ctx, p, c, random); !errors.Is(err, ErrOvertaken) || random.IntN(2) == 0 {
			time.Sleep(time.Duration(random.Int64N(int64(pause))))
		}
	}
}

// add runs a round that appends a new element.
func (s *simulation) add(ctx context.Context, p *Proposer, c Change, random *rand.Rand) error {
	element := random.Uint32()
	c.Data = func(list []byte) ([]byte, error) { return fmt.Appendf(slices.Clip(list), "%08x ", element), nil }
	var askers []*Member
	for _, name := range s.names {
		if s.hasWitnesses && name != volatile && random.IntN(2) == 0 {
			askers = append(askers, s.member(name))
		}
	}
	v, err := p.Run(ctx, c)
	for _, m := range askers {
		if err == nil && !slices.Contains(v.Everyone(), m.name) {
			go func() { _ = m.Witness(v.Ballot) }() // it fails if the node has restarted
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if errors.Is(err, ErrForked) {
		s.failure = cmp.Or(s.failure, err)
	}
	if err != nil {
		s.seen.failed.Add(1)
		return err
	}
	s.seen.passed.Add(1)
	switch {
	case bytes.HasPrefix(v.Data, s.list):
		if !slices.Equal(s.members, v.Members) {
			s.seen.moves.Add(1)
		}
		s.list, s.members = v.Data, v.Members
	case !bytes.HasPrefix(s.list, v.Data) && s.failure == nil:
		s.failure = fmt.Errorf("two rounds have returned lists that differ:\n%s\n%s", s.list, v.Data)
	}
	return nil
}

// finish requires that a newcomer's rounds pass once the faults have ended, and complete any move.
func (s *simulation) finish(random *rand.Rand) error { return s.finishWithout(nil, random) }

func (s *simulation) finishWithout(dark []string, random *rand.Rand) (err error) {
	s.lossy, s.slow, s.dark = 0, 0, dark
	p := s.newProposer(random)
	for range len(s.names) + 2 { // each node may show it a higher ballot
		if err = s.add(context.Background(), p, Change{Consult: s.names}, random); err == nil && p.cached.Former == nil {
			return nil
		}
	}
	return fmt.Errorf("no round completes on %v and %v: %w", p.cached.Members, p.cached.Former, err)
}

func (s *simulation) member(name string) *Member {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.nodes[name].member
}

var errLost = errors.New("no answer")

// A network is one proposer's.
type network struct {
	*simulation
	id    uint64
	links map[string]*rand.Rand
}

// A fate is what becomes of a call.
type fate struct {
	there, back, again              time.Duration
	isLost, isReplyLost, isRepeated bool
}

func (n *network) draw(name string) fate {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.links[name] == nil {
		n.links[name] = n.stream(n.id + uint64(name[0]))
	}
	random := n.links[name]
	delay := func() time.Duration {
		if random.IntN(200) < n.slow {
			return time.Duration(random.Int64N(int64(pick(random, 60*ms, 300*ms, 1500*ms))))
		}
		return time.Duration(random.Int64N(int64(3 * time.Millisecond)))
	}
	fails := func() bool { return random.IntN(200) < n.lossy }
	return fate{delay(), delay(), 10 * delay(), fails() || slices.Contains(n.dark, name), fails(), fails() && !slices.Contains(n.dark, name)}
}

// call delivers a request to whichever process runs when it arrives, even if its caller has given up by then.
func call[Reply any](ctx context.Context, n *network, name string, handle func(*Member) (Reply, error)) (Reply, error) {
	type result struct {
		reply Reply
		err   error
	}
	f, results := n.draw(name), make(chan result, 1)
	go func() {
		r := result{err: errLost}
		if time.Sleep(f.there); !f.isLost {
			r.reply, r.err = handle(n.member(name))
		}
		if time.Sleep(f.back); f.isReplyLost {
			r = result{err: errLost}
		}
		if results <- r; f.isRepeated {
			time.Sleep(f.again)
			_, _ = handle(n.member(name)) // nobody waits for this one
		}
	}()
	select {
	case r := <-results:
		return r.reply, r.err
	case <-ctx.Done():
		return *new(Reply), ctx.Err()
	}
}

func (n *network) Prepare(ctx context.Context, name string, ballot, have Ballot) (Promise, error) {
	return call(ctx, n, name, func(m *Member) (Promise, error) { return m.Prepare(ballot, have) })
}

func (n *network) Accept(ctx context.Context, name string, v Value) error {
	_, err := call(ctx, n, name, func(m *Member) (struct{}, error) { return struct{}{}, m.Accept(v) })
	return err
}
