package hedge

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// A node that is gone and a node that is late look the same until the late one answers. On an idle cluster, three ticks tell
// them apart. On a busy one, thousands of sound nodes take longer than that, and each that is replaced adds to the load.
//
// So a server learns how late answers come at present, as TCP does for its retransmissions, and adds an allowance to
// every time after which it takes a node for silent. It learns from answers that do come, so nodes that are gone teach it nothing.

const (
	// The allowance stretches the silence to latenessFactor times the recent lateness, by maxAllowance at most. That bounds what a lost node costs.
	latenessFactor = 2
	maxAllowance   = time.Second
	// An answer that is later than outageDelay ends an outage, and says nothing of the load.
	outageDelay = 3 * maxAllowance
	// Lateness is remembered for one to two latenessSpans.
	latenessSpan = 5 * time.Second
)

// A lateAnswer is a node's latest answer in some span of time.
type lateAnswer struct {
	node string
	by   time.Duration
}

// A lateness is the delay of the second latest node, so that no single slow node makes the server patient with all.
type lateness struct {
	began time.Time
	// present has the two latest nodes since began, the worse first. before is the lateness of the span before that.
	present [2]lateAnswer
	before  time.Duration
}

func (l *lateness) advance(now time.Time) {
	switch age := now.Sub(l.began); {
	case age >= 2*latenessSpan:
		*l = lateness{began: now}
	case age >= latenessSpan:
		*l = lateness{began: l.began.Add(latenessSpan), before: l.present[1].by}
	}
}

func (l *lateness) add(now time.Time, a lateAnswer) {
	l.advance(now)
	switch worst, second := &l.present[0], &l.present[1]; {
	case a.node == worst.node:
		worst.by = max(worst.by, a.by)
	case a.by > worst.by:
		*worst, *second = a, *worst
	case a.by > second.by:
		*second = a
	}
}

// Answered records that a node has answered after a delay, of which its distance explains so many round trips.
//
// That also clears a node which was taken for silent, unless that has happened before within suspectFor: a node behind a
// slow link answers as soon as nobody reads from it.
func (h *Health) Answered(now time.Time, node *topology.Node, delay time.Duration, isHandshake bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	site, isFar := h.sites[node.Rack]
	if delay -= site.RoundTrip; isHandshake {
		delay -= (handshakeTrips - 1) * site.RoundTrip
	}
	if Tick <= delay && delay <= outageDelay {
		h.lateness.add(now, lateAnswer{node.Name, delay})
	}
	if isFar && node.Role == topology.Storage {
		h.siteHeard[node.Rack] = now
	}
	if suspect := h.suspects[node.Name]; suspect.rank == silent && now.Before(suspect.until) && now.Sub(h.cleared[node.Name]) >= suspectFor {
		delete(h.suspects, node.Name)
		h.cleared[node.Name] = now
	}
}

// Allowance returns how much longer than on an idle cluster a sound node may now take to answer.
func (h *Health) Allowance(now time.Time) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lateness.advance(now)
	return min(max(latenessFactor*max(h.lateness.present[1].by, h.lateness.before)-silentTicks*Tick, 0), maxAllowance)
}

// AllowedTicks is Allowance in ticks.
func (h *Health) AllowedTicks(now time.Time) int { return int(h.Allowance(now) / Tick) }
