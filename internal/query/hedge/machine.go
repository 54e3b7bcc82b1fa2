package hedge

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A State is what an input is doing.
//
//	From            To        When
//	Flowing         Waiting   the input runs dry
//	Waiting         Racing    the primary is silent, or stuck
//	Waiting         Trying    the primary is slow
//	Flowing         Trying    the primary is in another site, and a node in this one may be back
//	Trying          Racing    the spare's head start is over
//	Racing, Trying  Waiting   either node fails, or the spare is silent
//	Racing          Racing    both are stuck, and another node has its turn
//	Waiting         Retrying  the last node of a round fails
//	Retrying        Waiting   the pause is over
//	any             Flowing   a node delivers
type State string

// The states of an input.
const (
	Flowing  State = "flowing"  // it has records, so nothing is watched
	Waiting  State = "waiting"  // it holds up the merge, and its primary is probed on each tick
	Racing   State = "racing"   // a spare is open too, and whichever delivers first stays
	Trying   State = "trying"   // like Racing, but only the spare may win
	Retrying State = "retrying" // every node has failed, and they are asked again after a pause
)

const (
	// Tick is how often a node that holds up the merge is probed. Silence is counted in
	// ticks and not by the clock, so that a server that was itself paused blames nobody.
	Tick = 40 * time.Millisecond
	// silentTicks, plus two round trips, pass before an unanswered probe means silence.
	silentTicks = 3
	// headStartTicks is how long Trying lasts.
	headStartTicks = 3
	// maxRetryPause separates the rounds of Retrying.
	maxRetryPause = 200 * time.Millisecond
	// However short the patience, a silent replica gets minSilentWait, and a stuck one minStuckWait.
	minSilentWait = time.Second
	minStuckWait  = time.Minute
	// A longer time than ownPause without a tick was this server's own pause, in which the nodes may have hung up. It uses up no patience.
	ownPause = time.Second
	// maxBreaks is how often work that ends in a failure renews the patience, since the query may be the cause.
	maxBreaks = 8
	// maxRedials is how often in one wait a node that hangs up keeps its turn, since its links may all break.
	maxRedials = 4
)

// Config describes one input.
type Config struct {
	Route  Route
	Health *Health
	// Patience is how long the input may be without a working node.
	Patience time.Duration
	// StaysNear says that the input carries data, and so returns to this server's site when it can.
	StaysNear bool
	// Barred reports whether a node serves the replica that this input must confirm.
	Barred func(*topology.Node) bool
	// Answered reports whether a node has answered since the Action PingSpares.
	Answered func(*topology.Node) bool
}

// An Action is something for the caller to do after a tick.
type Action string

// The actions that prepare for the loss of a whole machine.
const (
	// PingSpares finds out which spares are alive, so that frozen ones do not cost a timeout each.
	PingSpares Action = "ping spares"
	// ProbeSiblings starts the clock on the merge's other inputs, so that their silences overlap.
	ProbeSiblings Action = "probe siblings"
	// ProbeMachine does so only for those on the primary's machine, while the primary still has its Allowance.
	ProbeMachine Action = "probe machine"
)

// A Machine chooses the nodes of one input. One goroutine uses it at a time.
type Machine struct {
	Config
	state          State
	primary, spare candidate
	pace           pace
	wait           wait
	absence        absence
	replaced       bool // a primary has been given up
}

// A wait is what a Machine remembers from running dry to the next delivery.
type wait struct {
	// began moves on while a node works, until maxBreaks failures have come after work.
	began, lastEvent time.Time
	worked           bool // since the last failure
	breaks           int
	stuckRounds      int
	// tried lists this round's nodes. Once all have failed, a new round starts at retryAt.
	tried    []*topology.Node
	rounds   int
	retryAt  time.Time
	failures map[string]*fault.Error
	// failed lists the nodes that have ended a stream, in any round. The others have at most lost a turn.
	failed []*topology.Node
	// keepsTurn is a node whose failure is about to be reported, but does not show that it is down now.
	keepsTurn *topology.Node
	redials   int
}

// note ends a node's turn in this round.
func (w *wait) note(node *topology.Node, failure *fault.Error) {
	if w.failures == nil {
		w.failures = make(map[string]*fault.Error)
	}
	w.failures[node.Name], w.tried = failure, append(w.tried, node)
}

// New returns a machine whose primary is the most promising node.
func New(cfg Config, now time.Time) *Machine {
	m := &Machine{Config: cfg, state: Flowing, pace: newPace()}
	m.primary.node, _ = m.next(now)
	return m
}

// State returns what the input is doing.
func (m *Machine) State() State { return m.state }

// Primary returns the node that should serve the input, or nil.
func (m *Machine) Primary() *topology.Node { return m.primary.node }

// Spare returns the node that should compete with the primary, or nil.
func (m *Machine) Spare() *topology.Node { return m.spare.node }

// Dry reports that the input has run out of records. An error, here and below, ends the input.
func (m *Machine) Dry(now time.Time) error {
	m.beginWait(now)
	if m.primary.node == nil {
		return m.replacePrimary(now)
	}
	m.considerTrial(now)
	return nil
}

func (m *Machine) beginWait(now time.Time) {
	m.finishFrame(now)
	m.state, m.wait = Waiting, wait{began: now, lastEvent: now}
	m.primary.ticks, m.primary.idle, m.primary.quiet = 0, 0, 0
}

// Delivered reports a frame, or the end, from node. It had waited for its own inputs for blocked.
func (m *Machine) Delivered(now time.Time, node *topology.Node, blocked time.Duration, linkBytes uint64) {
	if m.state == Flowing {
		m.finishFrame(now)
	}
	m.countWaiting(now)
	m.pace.delivered, m.pace.frameWork = mark{now, linkBytes}, 0
	old := m.primary.node
	if !node.Is(old) {
		m.blameStuck(now)
		m.primary, m.replaced = m.spare, true
	} else if m.spare.onTrial {
		m.pace.lag, m.pace.wins = measure{}, min(m.pace.wins+1, maxWins)
	}
	m.state, m.spare = Flowing, candidate{}
	if !m.primary.delivered {
		m.primary.delivered = true
		m.Health.delivered(node)
		if m.replaced {
			m.Health.Switches.Add(1)
		}
		if !m.primary.onTrial {
			old = nil
		}
		m.pace.restart(m.pace.delivered, old)
	}
	m.pace.own -= blocked
	if m.Route.Tier == 0 && blocked > 0 { // for the archive, from which a spare would fetch a whole batch again
		m.pace.restart(m.pace.delivered, nil)
	}
	m.pace.overdue = measure{}
}

// Failed reports that node ended its stream with err. A node that lacks memory is not blamed. A running
// query then waits for one that has some, while a new one only asks each sound node once.
func (m *Machine) Failed(now time.Time, node *topology.Node, err *fault.Error, running bool) error {
	m.countWaiting(now)
	if m.wait.worked {
		m.wait.worked, m.wait.breaks = false, m.wait.breaks+1
	}
	if node.Is(m.wait.keepsTurn) {
		m.wait.keepsTurn = nil
	} else {
		m.wait.note(node, err)
		if !slices.ContainsFunc(m.wait.failed, node.Is) {
			m.wait.failed = append(m.wait.failed, node)
		}
	}
	nodesFault := err.Code == fault.Unavailable || err.Code == fault.Internal && m.Route.Tier == 0
	if nodesFault && err.Reason != fault.Split && err.Reason != fault.ArchiveUnreadable {
		m.Health.Failed(now, node, err.Message)
	}
	if node.Is(m.primary.node) {
		mayFit := err.Code == fault.MemoryBudget && (running || m.mayHaveRoom(now, err))
		if !nodesFault && err.Code != fault.Cancelled && !mayFit {
			return m.firstRefusal(err) // any other node would say the same
		}
		m.endRounds(now)
		m.primary, m.replaced, m.wait.stuckRounds = m.spare, true, 0
		m.primary.onTrial, m.pace.trial = false, nil
	}
	m.state, m.spare = Waiting, candidate{}
	if m.primary.node == nil {
		return m.replacePrimary(now)
	}
	return nil
}

// Backdate counts the wait from an earlier time, when the input had in fact already failed on node, or without one gone silent.
// It comes before Failed. The node may have come back since, so it keeps its turn.
func (m *Machine) Backdate(node *topology.Node, began time.Time) {
	if began.Before(m.wait.began) {
		m.wait.began, m.wait.keepsTurn = began, node
	}
}

// HungUp reports that node's link has worked, and is closed. It comes before Failed.
// This server's own pause may be the cause, so the node keeps its turn: only a new dial can tell.
func (m *Machine) HungUp(node *topology.Node) {
	if m.wait.redials++; m.wait.redials <= maxRedials {
		m.wait.keepsTurn = node
	}
}

// Tick reports that NextTick has passed, with what the primary and the spare have shown meanwhile.
func (m *Machine) Tick(now time.Time, primary, spare Signs) (Action, error) {
	m.countWaiting(now)
	if m.state == Retrying {
		return "", m.replacePrimary(now)
	}
	if (primary.Worked || m.spare.node != nil && spare.Worked) && m.wait.breaks < maxBreaks {
		m.wait.began, m.wait.worked = now, true
	}
	switch {
	case primary.Worked: // its work cannot be measured, and a spare would have to do it all again
		m.pace.restart(mark{now, primary.LinkBytes}, nil)
	case primary.Blocked:
		m.pace.own = 0
	}
	m.reviewWait(mark{now, primary.LinkBytes})

	if m.state != Waiting && m.observe(now, &m.spare, spare) > 0 && m.hasNext(now) {
		m.dismissSpare()
	}
	if m.state == Trying && m.spare.ticks >= m.headStart() {
		m.state = Racing
	}
	var action Action
	silences := m.observe(now, &m.primary, primary)
	if m.primary.quiet > 1 && m.Route.Tier > 0 {
		action = PingSpares
	}
	if m.primary.allowance > 0 && m.primary.quiet > SilentTicks(primary.RoundTrip) && m.Route.Tier == 0 {
		action = ProbeMachine
	}
	switch {
	case m.state != Waiting:
		if m.isStuck(m.primary) && m.isStuck(m.spare) {
			m.raceStuck(now)
		}
	case silences > 0:
		// Overload makes every node look silent, but hardly for this long.
		certain := silences >= 8 || m.primary.isGone() || m.Health.rank(now, m.primary.node) == silent
		if m.hasNext(now) && (certain || m.Health.silenceBudget.AllowN(now, 1)) {
			node, _ := m.next(now)
			m.compete(Racing, node)
			action = ProbeSiblings
		}
	case m.isStuck(m.primary):
		m.raceStuck(now)
	default:
		m.considerTrial(now)
	}

	// Only replicas are given up on here. A subtree that answers gives up by itself, with the true cause.
	if m.Route.Tier == 0 && now.Sub(m.wait.began) >= m.Patience && m.isHopeless(now) {
		return "", m.giveUp(now)
	}
	return action, nil
}

// NextTick returns when Tick is due, given how many streams wait on this server. Many of them
// mean overload, which their probes would add to, so a node that answers is probed less often.
func (m *Machine) NextTick(waiting int64) time.Duration {
	if m.state != Waiting || m.primary.quiet > 0 {
		return Tick
	}
	return Tick * time.Duration(min(1+waiting/16, 16))
}

func (m *Machine) countWaiting(now time.Time) {
	if m.state != Flowing {
		if gap := now.Sub(m.wait.lastEvent); gap > ownPause {
			m.wait.began = m.wait.began.Add(gap)
		}
		m.pace.waited += now.Sub(m.wait.lastEvent)
		m.pace.own += now.Sub(m.wait.lastEvent)
		m.wait.lastEvent = now
	}
}

func (m *Machine) compete(state State, spare *topology.Node) {
	m.state, m.spare = state, candidate{node: spare}
	m.Health.Races.Add(1)
}
