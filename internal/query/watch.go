package query

import (
	"time"

	"golang.org/x/time/rate"

	"kestrelgrid.example/sluice/internal/link/transport"
)

// This file decides when a child is silent or stuck, and pace.go when it is slow.
// Being wrong costs time, never an answer, and little of it: the child keeps its
// stream unless a spare delivers first.

const (
	// tick is how often a child that holds up the merge is probed. Waits are measured in ticks and not by the
	// clock, so that a server that was itself paused blames nobody.
	tick = 40 * time.Millisecond
	// silentTicks, plus two round trips, pass before an unanswered probe means silence.
	silentTicks = 2
	// stuckTicks for each tier pass before a child that answers but sends nothing
	// is raced. So the parent nearest to a fault acts first.
	stuckTicks = 12
	// Each crowdWaits waiting streams lengthen a tick by one more, up to maxTickStretch.
	crowdWaits     = 16
	maxTickStretch = 16
)

// A vigil watches one attempt during one wait.
type vigil struct {
	ticks int
	quiet int // ticks since the node was last heard
	heard uint64
}

// observe counts a tick.
func (v *vigil) observe(pulse transport.Pulse) {
	v.ticks++
	switch {
	case pulse.Heard != v.heard:
		v.quiet = 0
	case v.ticks == 1:
		v.quiet = 1 + int(pulse.Unanswered/tick)
	default:
		v.quiet++
	}
	v.heard = pulse.Heard
}

// silentFor returns how many times over the node has been quiet for too long.
func (v *vigil) silentFor(pulse transport.Pulse) int {
	limit := 1 + silentTicks + int(2*pulse.RoundTrip/tick)
	if pulse.RoundTrip == 0 { // still shaking hands
		limit += silentTicks
	}
	return v.quiet / limit
}

func (v *vigil) stuck(tier int) bool { return v.ticks >= stuckTicks*(tier+1) }

// A switchBudget keeps overload, which makes every node look bad, from feeding itself.
type switchBudget struct{ silence, suspicion *rate.Limiter }

func newSwitchBudget() switchBudget {
	return switchBudget{silence: rate.NewLimiter(4, 16), suspicion: rate.NewLimiter(0.5, 8)}
}
