package query

import (
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query/hedge"
	"kestrelgrid.example/sluice/internal/query/quorum"
)

// rollCallGap is the least time between two roll calls of one run. Each wakes every node below it.
const rollCallGap = time.Second

// A rollCall finds the other inputs of a run that a lost machine has taken with it. They still have
// records, so nothing watches them yet. Each would hold up the merge in its turn, for a timeout or a handshake.
type rollCall struct {
	began time.Time
	ticks int // since it began
	// missing has the streams that have not answered yet, and what their links had heard before.
	missing map[*streamAttempt]uint64
	// excused counts the witnesses that had ended before it. Blocks are so small that most have, and their ends say nothing of the present.
	excused int
}

// callRoll probes every input, since a node has gone silent.
func (r *streamRun) callRoll(now time.Time, silent *topology.Node) {
	if now.Sub(r.rollCall.began) < rollCallGap {
		return
	}
	r.rollCall = rollCall{began: now, missing: make(map[*streamAttempt]uint64, len(r.attempts))}
	for a := range r.attempts {
		r.rollCall.missing[a] = a.stream.Liveness().Heard
		if a.silentSince().IsZero() {
			a.called, a.heardWhenCalled = now, r.rollCall.missing[a]
		}
		if a.input.role == quorum.Witness && !a.stream.Liveness().EndedAt.IsZero() {
			r.rollCall.excused++
		}
		a.stream.Probe()
	}
	r.dialAround(now, silent)
}

// dialAround dials the third site's nodes for all inputs in the site of a silent node, unless another node there has just
// answered. A handshake across sites takes longer than a roll call, and would otherwise begin only after it.
func (r *streamRun) dialAround(now time.Time, silent *topology.Node) {
	site, isFar := r.health.Site(silent.Rack)
	if !isFar || r.health.HasHeard(silent.Rack, now.Add(-time.Duration(hedge.SilentTicks(site.RoundTrip)-1)*hedge.Tick)) {
		return
	}
	for a := range r.attempts {
		for _, node := range a.input.hedge.Route.Nodes {
			if a.node.Rack == silent.Rack && node.Rack != silent.Rack && node.Rack != r.cfg.Self.Rack {
				r.cfg.Network.Ping(node)
			}
		}
	}
}

// tickRollCall moves the inputs that have left the roll call unanswered. Overload makes
// many late, so it waits until most have answered, and until the answers have dried up.
func (r *streamRun) tickRollCall(now time.Time) {
	call := &r.rollCall
	before, timeout := len(call.missing), 0
	if before == 0 {
		return
	}
	call.ticks++
	for a, heard := range call.missing {
		seen := a.stream.Liveness()
		if _, open := r.attempts[a]; !open || seen.Heard != heard || !seen.EndedAt.IsZero() {
			delete(call.missing, a)
		} else if site, _ := r.health.Site(a.node.Rack); site.IsSilent && a.input.hedge.State() == hedge.Flowing {
			delete(call.missing, a) // however many they are, overload is not the cause
			a.input.move(now)
		} else {
			timeout = max(timeout, hedge.SilentTicks(seen.RoundTrip))
		}
	}
	silent := call.missing
	if call.ticks < timeout || 2*len(silent) > len(r.attempts)-call.excused || len(silent) < before-before/8 {
		return
	}
	allowed := r.health.AllowedTicks(now)
	for a := range silent {
		if call.ticks < timeout+allowed && a.stream.Liveness().Unanswered < time.Duration(timeout+allowed)*hedge.Tick {
			continue
		}
		if delete(call.missing, a); a.input.hedge.State() == hedge.Flowing {
			r.health.Silent(now, a.node)
			a.input.move(now)
		}
	}
	if len(call.missing) == 0 {
		call.missing = nil
	}
}

// probeMachine probes the inputs on one machine, since one of them is late. If the machine proves lost, the roll call
// need not wait out the allowance a second time. A whole roll call for each late answer would add much to the load.
func (r *streamRun) probeMachine(now time.Time, host string) {
	if now.Sub(r.probedMachines[host]) < rollCallGap {
		return
	}
	if r.probedMachines == nil {
		r.probedMachines = make(map[string]time.Time)
	}
	r.probedMachines[host] = now
	for a := range r.attempts {
		if a.node.Host() == host {
			a.stream.Probe()
		}
	}
}

// silentSince returns the first of the roll calls that a has left unanswered, or the zero time.
func (a *streamAttempt) silentSince() time.Time {
	if a.stream.Liveness().Heard != a.heardWhenCalled {
		return time.Time{}
	}
	return a.called
}

// moveBroken moves every input whose link has broken, since one has.
func (r *streamRun) moveBroken(now time.Time) {
	var broken []*streamAttempt
	for a := range r.attempts {
		if a.input.hedge.State() == hedge.Flowing && a.stream.Liveness().Broken != nil {
			broken = append(broken, a)
		}
	}
	for _, a := range broken {
		if err := fault.From(a.stream.Liveness().Broken); err.Code == fault.Unavailable {
			r.health.Failed(now, a.node, err.Message)
			a.input.move(now)
		}
	}
}

// lostAfter is the silence after which a server that stands in for one child stands in for another too.
const lostAfter = time.Second

// takeOverLost has this server do the job of each child that is gone, since it waits for itself in one's place already.
// If it is cut off from all of them, it then waits for their shards together, and not for one child's after another's.
func (r *streamRun) takeOverLost(now time.Time) {
	var lost []*input
	for a := range r.attempts {
		since, in := a.silentSince(), a.input
		isGone := a.stream.Liveness().Broken != nil || !since.IsZero() && now.Sub(since) > lostAfter
		if isGone && in.hedge.State() == hedge.Flowing && in.hedge.Route.Self != nil && !a.node.Is(r.cfg.Self) {
			lost = append(lost, in)
		}
	}
	for _, in := range lost {
		in.hedge.MoveTo(r.cfg.Self)
		in.followMove()
	}
}
