package hedge

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const (
	// stuckTicks for each tier pass before a node that answers, but neither sends nor
	// works, is raced. So the parent nearest to a fault acts first.
	stuckTicks = 12
	// After certainlyStuck times as long, that race needs no budget.
	certainlyStuck = 4
)

var errNoAnswer = fault.New(fault.Unavailable, "no answer")

func (m *Machine) stuckAfter() int { return stuckTicks * (m.Route.Tier + 1) }

// isStuck reports whether c's turn is over. Turns double with each round, since all nodes may be waiting for the same thing.
// The allowance keeps a silent node from passing for stuck, which would call no roll.
func (m *Machine) isStuck(c candidate) bool {
	return c.idle >= m.stuckAfter()<<m.wait.stuckRounds+c.allowance
}

// raceStuck gives each of the other nodes a turn beside a primary that is stuck.
func (m *Machine) raceStuck(now time.Time) {
	node, _ := m.next(now)
	if node == nil {
		m.wait.tried, m.wait.stuckRounds = nil, m.wait.stuckRounds+1
		return
	}
	certain := m.primary.idle >= certainlyStuck*m.stuckAfter() || m.Health.rank(now, m.primary.node) == stuck
	if certain || m.Health.trialBudget.AllowN(now, 1) {
		m.dismissSpare()
		m.compete(Racing, node)
	}
}

// endRounds is for a subtree whose primary has failed. Once the patience is over, it leaves only the nodes that have not
// failed yet. Servers that each take long to fail would otherwise be raced against each other for ever.
func (m *Machine) endRounds(now time.Time) {
	if m.Route.Tier == 0 || now.Sub(m.wait.began) < m.Patience {
		return
	}
	if m.wait.tried = slices.Clone(m.wait.failed); slices.ContainsFunc(m.wait.failed, m.spare.node.Is) {
		m.spare = candidate{}
	}
}

// blameStuck is for a primary that has lost its input. If the spare was stuck too, the fault lay below them both.
// Silence is not judged here: it ends with any answer.
func (m *Machine) blameStuck(now time.Time) {
	if m.primary.idle >= m.stuckAfter() && m.primary.quiet < silentTicks && m.spare.idle < m.stuckAfter() {
		m.Health.Stuck(now, m.primary.node)
	}
}

// dismissSpare ends the turn of a spare that has shown nothing, if there is one.
func (m *Machine) dismissSpare() {
	if m.spare.node == nil {
		return
	}
	failure := errNoAnswer
	if earlier := m.wait.failures[m.spare.node.Name]; earlier != nil && m.Route.Tier > 0 {
		failure = earlier // a server's turn may be shorter than it takes to fail again
	}
	m.wait.note(m.spare.node, failure)
	m.state, m.spare = Waiting, candidate{}
}
