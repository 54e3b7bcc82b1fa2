package hedge

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Signs is what a node has shown since the last tick.
type Signs struct {
	Heard   bool // it sent any message, for any stream
	Worked  bool // it worked on this stream, with nothing to send yet
	Blocked bool // it says that it waits for a node below it
	// Unanswered is the age of a probe after which nothing has been heard.
	Unanswered time.Duration
	RoundTrip  time.Duration // zero while the link is being dialled
	LinkBytes  uint64        // all that the node has ever sent on the link
}

// A candidate is a node on which the input has a stream open.
type candidate struct {
	node      *topology.Node
	delivered bool
	onTrial   bool // it was opened because the primary seemed slow
	isReturn  bool // it was opened because the primary is in another site
	// Ticks of this wait: in all, since the node last worked, and since it was last heard.
	ticks, idle, quiet int
	silences           int // as observe last returned
	handshake          int // the further ticks that it takes to reach a node in another site
	allowance          int // the further ticks that any node may take at present
}

// observe counts a tick. It returns how long the node has been quiet, in multiples of the time that means silence.
func (c *candidate) observe(s Signs) (silences int) {
	c.ticks++
	c.idle++
	c.quiet++
	if s.Worked {
		c.idle = 0
	}
	if s.Heard {
		c.quiet = 0
	} else if c.ticks == 1 {
		c.quiet += int(s.Unanswered / Tick)
	}
	c.silences = c.quiet / (SilentTicks(s.RoundTrip) + c.handshake + c.allowance)
	return c.silences
}

func (c *candidate) isGone() bool {
	return c.silences > 0 && time.Duration(c.quiet)*Tick >= minSilentWait
}

// SilentTicks returns after how many ticks an unanswered probe means silence. roundTrip is as in Signs.
func SilentTicks(roundTrip time.Duration) int {
	if roundTrip == 0 {
		return silentTicks + 2 // for the handshake
	}
	return silentTicks + int(2*roundTrip/Tick)
}

// Silent returns those of the primary and the spare that have fallen silent in this wait.
func (m *Machine) Silent() (nodes []*topology.Node) {
	for _, c := range []candidate{m.primary, m.spare} {
		if c.node != nil && c.silences > 0 {
			nodes = append(nodes, c.node)
		}
	}
	return nodes
}

// Move reports that the primary is gone, although the input is not dry yet.
// If a node is free that is no suspect, that is the primary from now on, and Move returns true.
func (m *Machine) Move(now time.Time) bool {
	m.wait = wait{}
	node, rank := m.next(now)
	if node == nil || rank != healthy {
		return false
	}
	m.MoveTo(node)
	return true
}

// MoveTo makes a node the primary of an input that is not dry yet.
func (m *Machine) MoveTo(node *topology.Node) {
	m.wait, m.primary, m.replaced, m.pace.trial = wait{}, candidate{node: node}, true, nil
}

func (m *Machine) replacePrimary(now time.Time) error {
	m.state = Retrying
	if now.Before(m.wait.retryAt) {
		return nil
	}
	if m.hasNext(now) {
		m.state = Waiting
		m.primary.node, _ = m.next(now)
	} else if now.Sub(m.wait.began) >= m.Patience || m.lacksArchive() {
		return m.giveUp(now)
	}
	return nil
}

// lacksArchive reports whether a replica has failed for want of the bucket. It has been patient with that already.
func (m *Machine) lacksArchive() bool {
	for _, err := range m.wait.failures {
		if err.Reason == fault.ArchiveUnreadable {
			return true
		}
	}
	return false
}

// hasNext reports whether next has a node now. If this round has none left, it schedules another.
func (m *Machine) hasNext(now time.Time) bool {
	w := &m.wait
	if now.Before(w.retryAt) {
		return false
	}
	node, _ := m.next(now)
	if node == nil {
		w.rounds++
		w.tried, w.retryAt = nil, now.Add(min(time.Duration(w.rounds)*Tick, maxRetryPause))
	}
	return node != nil
}

// next returns the most promising node that is not in use and has not been tried in this round, or nil.
func (m *Machine) next(now time.Time) (best *topology.Node, bestRank rank) {
	bestAnswered := false
	for _, node := range m.Route.Nodes {
		if node.Is(m.primary.node) || node.Is(m.spare.node) || m.Barred(node) || slices.ContainsFunc(m.wait.tried, node.Is) {
			continue
		}
		rank, answered := m.Health.rank(now, node), m.Answered(node)
		switch isSelf := node.Is(m.Route.Self); {
		case m.Route.HasSites && (isSelf || m.isFar(node)):
			rank, answered = max(rank, standIn), false
		case isSelf:
			rank = lastResort
		}
		if best == nil || answered && !bestAnswered || answered == bestAnswered && rank < bestRank {
			best, bestRank, bestAnswered = node, rank, answered
		}
	}
	return best, bestRank
}

// mayHaveRoom reports whether a new query that the primary has refused should ask another node. A refusal
// from further down has been round that node's spares already. The parent keeps its memory for its own job.
func (m *Machine) mayHaveRoom(now time.Time, refusal *fault.Error) bool {
	node, rank := m.next(now)
	return refusal.Node == m.primary.node.Name && (m.spare.node != nil || node != nil && rank <= slow)
}

// firstRefusal returns the refusal of the node whose job this is, if err is a spare's. That may only be too small for two.
func (m *Machine) firstRefusal(err *fault.Error) error {
	if first := m.wait.failures[m.Route.Nodes[0].Name]; first != nil && first.Code == fault.MemoryBudget && err.Code == first.Code {
		return first
	}
	return err
}

// isHopeless reports whether every node has had its turn in this wait, and those that are open are gone or hung.
func (m *Machine) isHopeless(now time.Time) bool {
	isLost := func(c candidate) bool {
		return c.isGone() || now.Sub(m.wait.began) >= minStuckWait && c.idle >= stuckTicks
	}
	hasHope := func(node *topology.Node) bool {
		hadTurn := m.wait.failures[node.Name] != nil || node.Is(m.spare.node) && isLost(m.spare)
		return !node.Is(m.primary.node) && !m.Barred(node) && !hadTurn
	}
	return isLost(m.primary) && !slices.ContainsFunc(m.Route.Nodes, hasHope)
}

// giveUp returns the error for an input that no node will serve.
func (m *Machine) giveUp(now time.Time) error {
	var causes []string
	var reason fault.Reason
	for _, node := range m.Route.Nodes {
		switch err := m.wait.failures[node.Name]; {
		case err != nil && err.Code == fault.MemoryBudget, err != nil && err.Code == fault.ShardUnavailable && m.Route.Tier > 0:
			return err
		case m.Barred(node):
		case err != nil && !node.Is(m.primary.node):
			causes = append(causes, node.Name+": "+err.Message)
			if err.Reason == fault.TooNew || err.Reason == fault.ArchiveUnreadable { // another request may be served
				reason = err.Reason
			}
		default:
			causes = append(causes, node.Name+": no answer")
		}
	}
	waited := now.Sub(m.wait.began).Round(100 * time.Millisecond)
	message := fmt.Sprintf("waited %v for %s (%s)", waited, m.Route, strings.Join(causes, "; "))
	if m.Route.Tier > 0 {
		return fault.New(fault.Unavailable, "%s", message).Because(reason)
	}
	return &fault.Error{Code: fault.ShardUnavailable, Message: message, Reason: reason, Shards: []int{m.Route.Shard}}
}
