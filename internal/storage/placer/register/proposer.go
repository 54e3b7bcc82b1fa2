package register

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"
)

const (
	// stepTimeout bounds each of a round's three steps.
	stepTimeout = 10 * time.Second
	// askTimeout bounds the wait for a node that a Change names, if a quorum can do without it.
	askTimeout = 2 * time.Second
	// Once it has a quorum, a step waits grace for the other members, so that they become sure again.
	// If the quorum rests on disks it waits coldGrace, since a member that is sure would show two bad ones.
	grace, coldGrace = 20 * time.Millisecond, time.Second
	// A round that still rests on disks after canvassAfter looks for rivals while it waits. Otherwise a site that is dark
	// would cost it two timeouts in a row.
	canvassAfter = 200 * time.Millisecond
	// A round that was overtaken hands that search to the next attempt, unless it has ended over searchLife ago.
	// A search of thousands of nodes takes longer than that, and no rival would leave a round so much time.
	searchLife = 3 * time.Second
)

// A Network reaches the members by name.
type Network interface {
	Prepare(ctx context.Context, member string, ballot, have Ballot) (Promise, error)
	Accept(ctx context.Context, member string, v Value) error
}

// A QuorumError says that too few members have answered, or are believed.
type QuorumError struct{ Absent []string }

func (e *QuorumError) Error() string {
	if len(e.Absent) == 0 {
		return "too many of the map's disks are empty"
	}
	const maxNamed = 12
	names := e.Absent
	if len(names) > maxNamed {
		names = append(names[:maxNamed:maxNamed], "others")
	}
	return "the map waits for " + strings.Join(names, " or ")
}

// A Proposer runs rounds, one at a time. It need not be a member.
type Proposer struct {
	Network Network
	// Founders are the members of a register that nobody has written.
	Founders []string
	Random   func() uint64
	// FindRivals, if set, returns the nodes that have something which a value lacks. A cold round asks them too.
	// It also returns the silent nodes, if those are so many that they may keep a later value. A cold round then fails.
	FindRivals func(context.Context, Value) (rivals, unheard []string)

	// highest is the highest ballot number that it has seen.
	highest uint64
	// cached is the latest value that it has seen, and chosen the ballot of the last that it has written.
	cached Value
	chosen Ballot
	// needsForce says that the last round has failed as any would but a forced one.
	needsForce bool
	// overtaken is the search of the last round, if that was overtaken. The next attempt does not wait all over again,
	// or two proposers whose rounds rest on disks would overtake each other for as long as a site is dark.
	overtaken *search
}

// A Change is what a round is to do.
type Change struct {
	// Data returns the next data. It may be called for a round that fails.
	Data func(current []byte) ([]byte, error)
	// Begins, if set, is called before Data. It is told whether the round is cold or forced, and so may begin a second line.
	Begins func(round Ballot, restsOnDisks bool)
	// Members, if not nil, are to keep the register, if From still do. That takes two rounds,
	// after any in which those with empty disks only get the value.
	From, Members []string
	// Ask names more nodes to ask and to wait for, such as one that wants to be sure. They get the value too.
	// Consult names those that may know of later members. They are waited for like any member.
	Ask, Consult []string
	// Force goes on with the members that answer, whatever they lack, and makes those with a disk the only ones.
	// The others must never form a quorum again.
	Force bool
	// Keep, with Force, is a value of the line that is to go on. What has forked from it is given up.
	Keep *Value
}

// newcomers returns the Members that are to join. A move waits only for these. Members that stay may be in a site that
// is dark, and a round that waited for them would be overtaken by any other.
func (c Change) newcomers() []string {
	return slices.DeleteFunc(slices.Clone(c.Members), func(name string) bool { return slices.Contains(c.From, name) })
}

// forceStep puts a forced round beyond any that absent members can have seen.
const forceStep = 1 << 32

// Run makes one attempt, and returns the value that it has written.
// After an error the change may yet take effect, but not behind a later round.
func (p *Proposer) Run(ctx context.Context, c Change) (Value, error) {
	if p.needsForce && !c.Force { // rounds that are bound to fail would overtake the forced one
		look := &round{Proposer: p, change: c, have: p.cached}
		if _, err := look.gather(ctx); needsForce(err) {
			return Value{}, err
		}
	}
	v, err := p.run(ctx, c)
	p.needsForce = needsForce(err)
	if err == nil && !v.Descent.isSettled() { // nobody may act on a line that its members cannot defend yet
		_, err = p.run(ctx, Change{})
	}
	if err != nil {
		return Value{}, err
	}
	return v, nil
}

// needsForce reports whether a round has met a fork, or too many empty disks though all members have answered.
func needsForce(err error) bool {
	lack, lacksQuorum := errors.AsType[*QuorumError](err)
	return errors.Is(err, ErrForked) || lacksQuorum && len(lack.Absent) == 0
}

func (p *Proposer) run(ctx context.Context, c Change) (_ Value, err error) {
	if c.Keep != nil {
		p.cached = *c.Keep
	}
	r := &round{Proposer: p, change: c, have: p.cached}
	if s := p.overtaken; s != nil && s.ballot == p.cached.Ballot && s.isFresh() {
		r.early = s
	}
	defer func() {
		if p.overtaken = nil; errors.Is(err, ErrOvertaken) {
			p.overtaken = r.early
		}
	}()
	if c.Force { // it waits for the absent before it has a ballot, or any other round would overtake it meanwhile
		look := *r
		present, err := look.prepare(ctx, nil)
		if err != nil {
			return Value{}, err
		}
		r.present, p.highest = present, p.highest+forceStep
	}
	p.highest++
	r.ballot = Ballot{p.highest, p.Random()}
	first, err := r.gather(ctx)
	if err != nil {
		return Value{}, err
	}
	promises, err := r.prepare(ctx, first)
	if errors.As(err, new(*QuorumError)) && ctx.Err() == nil { // a member has just died, and another may have come meanwhile
		err = ErrOvertaken
	}
	if err != nil {
		return Value{}, err
	}
	next, err := r.next(promises)
	if err == nil {
		err = r.accept(ctx, next)
	}
	if err != nil {
		return Value{}, err
	}
	p.cached, p.chosen = next, next.Ballot
	return next, nil
}

// Look returns the latest value that the members and the nodes in consult have accepted, and changes nothing.
// That value may never be chosen. The error is a QuorumError if no round could pass now.
func (p *Proposer) Look(ctx context.Context, consult []string) (Value, error) {
	r := &round{Proposer: p, change: Change{Consult: consult}, have: p.cached}
	promises, err := r.prepare(ctx, nil)
	if err == nil && r.FindRivals != nil && !isReadable(r.latest(), promises, true) {
		if _, unheard := r.findRivals(ctx); len(unheard) > 0 {
			err = &QuorumError{unheard}
		}
	}
	return r.latest(), err
}

// A round is one attempt. With the zero ballot it only looks.
type round struct {
	*Proposer
	change Change
	ballot Ballot
	// have is the value that the members need not send.
	have Value
	// present holds the only members that a forced round asks.
	present map[string]Promise
	// lastTime is the latest in any descent that the round has seen.
	lastTime int64
	// early is the round's search for rivals, if it has one. It may have begun while the round was waiting for promises.
	early *search
}

// A search is one call of FindRivals, for the value of a ballot. done is closed when it has returned.
type search struct {
	ballot          Ballot
	began, ended    time.Time
	done            chan struct{}
	rivals, unheard []string
}

func (s *search) isFresh() bool {
	select {
	case <-s.done:
		return time.Since(s.ended) < searchLife
	default:
		return true
	}
}

func (r *round) startSearch(ctx context.Context) *search {
	latest := r.latest()
	s := &search{ballot: latest.Ballot, began: time.Now(), done: make(chan struct{})}
	go func() {
		defer close(s.done)
		s.rivals, s.unheard = r.FindRivals(ctx, latest)
		s.ended = time.Now()
	}()
	return s
}

// findRivals is FindRivals for the latest value.
func (r *round) findRivals(ctx context.Context) (rivals, unheard []string) {
	if r.early == nil || r.early.ballot != r.latest().Ballot {
		r.early = r.startSearch(ctx)
	}
	<-r.early.done
	return r.early.rivals, r.early.unheard
}

type answer struct {
	member string
	Promise
	err error
}

// latest returns the latest value that the round has seen. One that this proposer has seen earlier counts too:
// a quorum is judged by it as by any other, and so shows every later one that may have been chosen.
func (r *round) latest() Value {
	v := r.cached
	if len(v.Members) == 0 {
		v.Members = r.Founders
	}
	return v
}

// gather returns the first promises. Members that are a quorum only by their disks may have been replaced long ago.
func (r *round) gather(ctx context.Context) (map[string]Promise, error) {
	promises, err := r.prepare(ctx, r.present)
	if err != nil || r.FindRivals == nil || r.change.Force || isReadable(r.latest(), promises, true) {
		return promises, err
	}
	rivals, unheard := r.findRivals(ctx)
	if len(rivals) > 0 {
		r.change.Ask = union(r.change.Ask, rivals, r.latest().Everyone())
		doubted := r.latest().Ballot
		if promises, err = r.prepare(ctx, nil); err != nil {
			return nil, err
		}
		if r.latest().Ballot == doubted {
			return nil, &QuorumError{rivals} // they have fallen silent, but have been heard
		}
	}
	if len(unheard) > 0 && !isReadable(r.latest(), promises, true) {
		return nil, &QuorumError{unheard}
	}
	return promises, ctx.Err()
}

// prepare gathers promises. With earlier ones, it asks only those incarnations, and keeps those that still hold theirs.
func (r *round) prepare(ctx context.Context, earlier map[string]Promise) (map[string]Promise, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	answers, isPending, promises := make(chan answer), map[string]bool{}, map[string]Promise{}
	awaited := union(r.change.Ask, r.change.newcomers())
	for began := time.Now(); ctx.Err() == nil; {
		for _, name := range union(r.latest().Everyone(), awaited, r.change.Consult) {
			_, wasAsked := isPending[name]
			if _, hasPromised := earlier[name]; !wasAsked && (earlier == nil || hasPromised) {
				isPending[name] = true
				go r.ask(ctx, name, answers)
			}
		}
		if !slices.Contains(slices.Collect(maps.Values(isPending)), true) {
			break
		}
		patience := r.patience(promises, began, slices.ContainsFunc(awaited, func(name string) bool { return isPending[name] }))
		var searchDue <-chan time.Time
		if earlier == nil && r.early == nil && r.FindRivals != nil && !r.change.Force && restsOnDisks(r.latest(), promises) {
			searchDue = time.After(canvassAfter - time.Since(began))
		}
		select {
		case <-searchDue:
			r.early = r.startSearch(context.WithoutCancel(ctx)) // its calls have timeouts
		case a := <-answers:
			isPending[a.member] = false
			if err := r.note(a); err != nil {
				return nil, err
			}
			if a.err == nil && (earlier == nil || a.Incarnation == earlier[a.member].Incarnation) {
				promises[a.member], awaited = a.Promise, union(awaited, a.Rivals)
			}
		case <-patience:
			cancel()
		case <-ctx.Done():
		}
	}
	if !r.change.Force && !isReadable(r.latest(), promises, false) {
		return nil, &QuorumError{slices.DeleteFunc(r.latest().Everyone(), func(name string) bool { _, ok := promises[name]; return ok })}
	}
	return promises, nil
}

func (r *round) ask(ctx context.Context, member string, answers chan<- answer) {
	promise, err := r.Network.Prepare(ctx, member, r.ballot, r.have.Ballot)
	select {
	case answers <- answer{member, promise, err}:
	case <-ctx.Done():
	}
}

// restsOnDisks reports whether the promises are a quorum only if the disks of restarted members are believed.
func restsOnDisks(latest Value, promises map[string]Promise) bool {
	return isReadable(latest, promises, false) && !isReadable(latest, promises, true)
}

// patience returns when to stop waiting for more promises, or nil if these do not suffice.
func (r *round) patience(promises map[string]Promise, began time.Time, awaitsOne bool) <-chan time.Time {
	switch {
	case r.change.Force, awaitsOne && isReadable(r.latest(), promises, false):
		return time.After(max(grace, askTimeout-time.Since(began)))
	case isReadable(r.latest(), promises, true):
		return time.After(grace)
	case isReadable(r.latest(), promises, false):
		if r.early != nil && r.early.began.Before(began) { // an earlier attempt has waited too
			began = r.early.began.Add(-canvassAfter)
		}
		return time.After(max(grace, coldGrace-time.Since(began)))
	default:
		return nil
	}
}

// note learns from an answer, and fails if the round has been overtaken.
func (r *round) note(a answer) error {
	if a.err != nil {
		return nil //nolint:nilerr // that member is absent
	}
	r.highest = max(r.highest, a.Promised.Number)
	if a.Accepted.Ballot == r.have.Ballot {
		a.Accepted = r.have
	}
	r.lastTime = max(r.lastTime, a.Accepted.Descent.lastTime())
	if r.change.Keep != nil && AreForked(a.Accepted, *r.change.Keep) {
		a.Accepted = Value{}
	}
	if AreForked(a.Accepted, r.cached) {
		r.cached = Value{} // it may be the one that is to go
		return ErrForked
	}
	if a.Accepted.Ballot.Compare(r.cached.Ballot) > 0 {
		r.cached = a.Accepted
	}
	if a.Promised != r.ballot && r.ballot != (Ballot{}) {
		return ErrOvertaken
	}
	return nil
}

// next returns the value to write.
func (r *round) next(promises map[string]Promise) (next Value, err error) {
	latest := r.latest()
	next = Value{Ballot: r.ballot, Members: latest.Members, Former: latest.Former, Descent: r.descent(promises), Data: latest.Data}
	switch c := r.change; {
	case c.Force:
		next.Members, next.Former = slices.DeleteFunc(latest.Everyone(), func(name string) bool {
			p, ok := promises[name]
			return !ok || p.Memory == Volatile
		}), nil
		if len(next.Members) == 0 {
			return Value{}, &QuorumError{latest.Everyone()}
		}
	case latest.Former != nil && latest.Ballot == r.chosen: // no round can do without the new members any more
		next.Former = nil
	case latest.Former == nil && c.Members != nil && slices.Equal(c.From, latest.Members) && r.mayMove(promises):
		next.Members, next.Former = c.Members, latest.Members
	}
	next.Incarnations = map[string]uint64{}
	for _, name := range union(next.Everyone(), latest.Everyone(), r.change.Members, r.change.Ask) { // also those that leave, or are to join
		if p, ok := promises[name]; ok {
			next.Incarnations[name] = p.Incarnation
		} else if incarnation, ok := latest.Incarnations[name]; ok {
			next.Incarnations[name] = incarnation
		}
	}
	if r.change.Begins != nil {
		r.change.Begins(r.ballot, r.change.Force || !isReadable(latest, promises, true))
	}
	if r.change.Data != nil {
		next.Data, err = r.change.Data(latest.Data)
	}
	return next, err
}

// mayMove reports whether each newcomer has promised, and has a disk that is not empty. Were several with empty disks
// to restart before they had accepted, they would pass for members that have lost theirs.
func (r *round) mayMove(promises map[string]Promise) bool {
	return !slices.ContainsFunc(r.change.newcomers(), func(name string) bool {
		p, ok := promises[name]
		return !ok || p.Memory == Lost
	})
}

// descent returns that of the value to write.
func (r *round) descent(promises map[string]Promise) Descent {
	latest := r.latest()
	d := latest.Descent
	if latest.Ballot == r.chosen || hasMajority(latest, func(name string) bool { return promises[name].Accepted.Ballot == latest.Ballot }) {
		d.Chosen = latest.Ballot
	}
	switch now := max(time.Now().UnixMilli(), r.lastTime+1, d.lastTime()+1); {
	case r.change.Force: // it may lack anything
		return Descent{Since: r.ballot, ForcedAt: now}
	case isReadable(latest, promises, true):
		return d
	default:
		return d.after(ColdRound{r.ballot, latest.Ballot, now})
	}
}

// accept returns nil once a value is chosen. The members that have yet to answer then still get it.
func (r *round) accept(ctx context.Context, v Value) error {
	answers := make(chan answer, len(v.Incarnations))
	for _, member := range slices.Sorted(maps.Keys(v.Incarnations)) {
		go func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), stepTimeout)
			defer cancel()
			answers <- answer{member: member, err: r.Network.Accept(ctx, member, v)}
		}()
	}
	accepted, failures := map[string]bool{}, error(nil)
	var lost <-chan time.Time
	for range v.Incarnations {
		select {
		case a := <-answers:
			accepted[a.member], failures = a.err == nil, errors.Join(failures, a.err)
			if lost == nil && errors.Is(a.err, ErrOvertaken) { // a new round is quicker than a slow member's answer
				lost = time.After(grace)
			}
		case <-lost:
			return failures
		case <-ctx.Done():
			return ctx.Err()
		}
		if hasMajority(v, func(name string) bool { return accepted[name] }) {
			return nil
		}
	}
	return errors.Join(ErrOvertaken, failures)
}

// Hint gives the proposer a value that a member has accepted, so that it knows whom to ask.
func (p *Proposer) Hint(v Value) {
	if v.Ballot.Compare(p.cached.Ballot) > 0 {
		p.cached, p.highest = v, max(p.highest, v.Ballot.Number)
	}
}
