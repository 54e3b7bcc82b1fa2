package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// maxRetryPause separates rounds of attempts when every node has said no.
	maxRetryPause = 200 * time.Millisecond
	// A replica that is silent is waited for at least minSilentWait, and one that
	// answers without sending at least minStuckWait, whatever the shard wait.
	minSilentWait = time.Second
	minStuckWait  = time.Minute
	// headStartTicks is how long a node on trial is ignored, so that its spare can win.
	headStartTicks = 3
)

// refill gets the input's next frame, or its end.
func (in *input) refill() error {
	in.starved = false
	if a := in.current; a != nil {
		if frame, ok, _ := a.stream.Poll(); ok {
			in.take(a, frame, nil, time.Now())
			return nil
		}
		in.starved, a.vigil = a.delivered, vigil{heard: a.stream.Pulse().Heard}
	}
	now := time.Now()
	w := wait{input: in, began: now, accounted: now}
	defer w.end()
	return w.loop()
}

func (in *input) take(a *attempt, frame transport.Frame, err error, now time.Time) {
	switch {
	case a.delivered:
	case a.onTrial && in.current != nil && in.current != a:
		in.pace.restart(in.current.node, now, a.stream.Carried())
	default:
		in.pace.restart(nil, now, a.stream.Carried())
	}
	in.accept(a, frame.Buffer, err)
	in.pace.own -= frame.Starved
	in.reviewPace(a, now)
}

func (in *input) reviewPace(a *attempt, now time.Time) {
	switch verdict, replaced := in.pace.review(now, a.stream.Carried()); verdict {
	case spareIsFaster:
		in.run.blame(replaced, slow, "it is slow")
	case spareIsSlow:
		in.run.blame(in.node, slow, "it is slow")
		in.returnTo = replaced
	case spareIsSlower:
		in.returnTo = replaced
	case undecided:
	}
}

// A wait is the time for which a dry input holds up its run. It races the
// input's node against at most one spare, and keeps whichever delivers first.
type wait struct {
	*input
	began, accounted time.Time

	spare *attempt
	// headStart counts the ticks left in which only the spare may win.
	headStart int
	// hailed tells, for each spare that was asked, whether it has answered.
	hailed map[*topology.Node]func() bool
	raced  bool // for being stuck

	// tried lists this round's nodes. Once all have failed, a new round starts at retryAt.
	tried    []*topology.Node
	rounds   int
	retryAt  time.Time
	failures map[*topology.Node]*fault.Error
	named    bool // WaitsFor was set
}

func (w *wait) loop() error {
	r := w.run
	r.waiting.Add(1)
	r.timer.Reset(tick)
	for first := true; ; first = false {
		now := time.Now()
		w.account(now)
		if done, err := w.poll(now); done || err != nil {
			return err
		}
		if err := w.replace(now); err != nil {
			return err
		}
		if first {
			w.considerTrial()
		}
		select {
		case <-w.current.ready():
		case <-w.spare.ready():
		case <-r.timer.C:
			if err := w.tick(time.Now()); err != nil {
				return err
			}
			r.timer.Reset(w.nextTick())
		case <-r.ctx.Done():
			return context.Cause(r.ctx)
		}
	}
}

func (w *wait) end() {
	r := w.run
	r.waiting.Add(-1)
	r.timer.Stop()
	w.dropSpare()
	if w.named {
		r.out.WaitsFor("")
	}
}

// nextTick spaces the ticks out when the node is alive and many streams wait here.
// That is overload, and their ticks and probes would otherwise add to it.
func (w *wait) nextTick() time.Duration {
	if w.current == nil || w.spare != nil || w.current.vigil.quiet > 0 {
		return tick
	}
	return tick * time.Duration(min(1+w.run.waiting.Load()/crowdWaits, maxTickStretch))
}

// account books the time waited so far.
func (w *wait) account(now time.Time) {
	waited := now.Sub(w.accounted)
	w.accounted = now
	w.pace.waited += waited
	w.pace.own += waited
	w.run.pump.Starved(waited, now)
}

// poll reports whether either attempt has delivered, and deals with those that failed.
func (w *wait) poll(now time.Time) (done bool, err error) {
	for _, a := range [...]*attempt{w.spare, w.current} {
		if a == nil || a == w.current && w.spare != nil && w.headStart > 0 {
			continue
		}
		frame, err := a.poll()
		switch {
		case frame.Buffer != nil || errors.Is(err, io.EOF):
			if a == w.spare {
				w.spare = nil
			}
			w.take(a, frame, err, now)
			return true, nil
		case err != nil:
			if err := w.lose(a, fault.From(err)); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}

// lose closes a failed attempt. It returns the error if no other node would do better.
func (w *wait) lose(a *attempt, err *fault.Error) error {
	r := w.run
	if w.failures == nil {
		w.failures = make(map[*topology.Node]*fault.Error)
	}
	w.failures[a.node], w.tried = err, append(w.tried, a.node)
	nodesFault := err.Code == fault.Unavailable || err.Code == fault.Internal && a.tier == 0
	if nodesFault {
		r.blame(a.node, failed, err.Message)
	}
	if a == w.spare {
		w.dropSpare()
		return nil
	}
	// Shards that failed together are waited for together, not one after another.
	if ended := a.stream.Pulse().EndedAt; r.gaveUp && !ended.IsZero() && ended.Before(w.began) {
		w.began = ended
	}
	w.drop()
	w.current, w.spare = w.spare, nil
	// A refusal is not a death. It ends a new query at once, and slows a running one.
	if nodesFault || err.Code == fault.Cancelled || err.Code == fault.MemoryBudget && r.pump.Started() {
		return nil
	}
	return err
}

// replace opens the input on another node, if it has none.
func (w *wait) replace(now time.Time) error {
	if w.current != nil || now.Before(w.retryAt) {
		return nil
	}
	if node, _ := w.next(); node != nil {
		a, err := w.open(node)
		w.current = a
		return err
	}
	if now.Sub(w.began) >= w.run.order.ShardWait {
		return w.giveUp(now)
	}
	w.newRound(now)
	return nil
}

func (w *wait) newRound(now time.Time) {
	w.rounds++
	w.tried, w.retryAt = nil, now.Add(min(time.Duration(w.rounds)*tick, maxRetryPause))
}

// next returns the best node that is not in use and has not been tried in this round.
func (w *wait) next() (*topology.Node, rank) {
	taken := func(node *topology.Node) bool {
		return w.current.isOn(node) || w.spare.isOn(node) || w.isRivals(node) || slices.Contains(w.tried, node)
	}
	unheard := func(node *topology.Node) bool { return taken(node) || w.hailed[node] == nil || !w.hailed[node]() }
	if node, rank := w.route.best(&w.run.suspects, unheard); node != nil {
		return node, rank
	}
	return w.route.best(&w.run.suspects, taken)
}

// hailSpares asks a subtree's spares for a sign of life before one is needed, so
// that several frozen servers do not cost a timeout each.
func (w *wait) hailSpares() {
	if w.hailed != nil || w.route.tier == 0 {
		return
	}
	w.hailed = make(map[*topology.Node]func() bool)
	for _, node := range w.route.nodes {
		if node != w.route.self && node != w.current.node {
			w.hailed[node] = w.run.cfg.Network.Hail(node)
		}
	}
}

// tick looks after attempts that have neither delivered nor failed.
func (w *wait) tick(now time.Time) error {
	r, a := w.run, w.current
	r.pump.Stalled()
	w.headStart--
	w.named = true
	if a == nil {
		r.out.WaitsFor(w.route.String())
		return nil
	}
	pulse := a.watch()
	r.out.WaitsFor(cmp.Or(pulse.WaitsFor, a.node.Name))
	if w.account(now); pulse.WaitsFor != "" {
		w.pace.own = 0 // the fault lies further down
	}
	w.reviewPace(a, now)

	if a.vigil.quiet > 1 {
		w.hailSpares()
	}
	silentFor := a.vigil.silentFor(pulse)
	if s := w.spare; s != nil && s.vigil.silentFor(s.watch()) > 0 && w.hasNext(now) {
		w.tried = append(w.tried, s.node)
		w.dropSpare()
	}
	switch {
	case w.spare != nil:
	case silentFor > 0:
		certain := silentFor >= 8 || r.suspects.rank(a.node) == silent
		if w.hasNext(now) && (certain || r.budget.silence.Allow()) {
			node, _ := w.next()
			w.race(node)
			r.probeAll()
		}
	case a.vigil.stuck(a.tier) && !w.raced:
		if node, _ := w.next(); node != nil && r.budget.suspicion.Allow() {
			w.race(node)
			w.raced = true
		}
	default:
		w.considerTrial()
	}

	// A subtree that answers is left to give up by itself, with the true cause.
	waited := now.Sub(w.began)
	quiet := time.Duration(a.vigil.quiet) * tick
	if a.tier == 0 && waited >= r.order.ShardWait && (silentFor > 0 && quiet >= minSilentWait || waited >= minStuckWait) {
		return w.giveUp(now)
	}
	return nil
}

// hasNext reports whether next has a node now, and otherwise schedules a new round.
func (w *wait) hasNext(now time.Time) bool {
	if now.Before(w.retryAt) {
		return false
	}
	node, _ := w.next()
	if node == nil {
		w.newRound(now)
	}
	return node != nil
}

// considerTrial gives a spare the chance to replace a slow node, or undoes a trial that failed.
func (w *wait) considerTrial() {
	if w.current == nil || w.spare != nil {
		return
	}
	if node := w.returnTo; node != nil {
		if w.returnTo = nil; !w.isRivals(node) && !w.current.isOn(node) {
			w.race(node)
			w.headStart = headStartTicks
		}
		return
	}
	if !w.pace.isSlow() {
		return
	}
	// A spare that was slow earlier may be the only one, and may have recovered.
	node, rank := w.next()
	worthTrying := rank == healthy || rank <= slow && w.pace.lag.periods >= lastingPeriods
	if node != nil && worthTrying && w.run.budget.suspicion.Allow() {
		if w.race(node); w.spare != nil {
			w.headStart, w.spare.onTrial = headStartTicks, true
		}
	}
}

// race opens a spare, memory permitting.
func (w *wait) race(node *topology.Node) {
	w.spare, _ = w.open(node)
	w.run.races.Add(1)
}

func (w *wait) dropSpare() {
	if w.spare != nil {
		w.spare.close()
	}
	w.spare, w.headStart = nil, 0
}

// giveUp returns the error for an input that no node will serve.
func (w *wait) giveUp(now time.Time) error {
	w.run.gaveUp = true
	var causes []string
	for _, node := range w.route.nodes {
		err := w.failures[node]
		switch {
		case err != nil && err.Code == fault.MemoryBudget:
			return err
		case w.isRivals(node):
		case err != nil && !w.current.isOn(node):
			causes = append(causes, node.Name+": "+err.Message)
		default:
			causes = append(causes, node.Name+": no answer")
		}
	}
	waited := now.Sub(w.began).Round(100 * time.Millisecond)
	message := fmt.Sprintf("waited %v for %s (%s)", waited, w.route, strings.Join(causes, "; "))
	if w.route.tier > 0 {
		return fault.New(fault.Unavailable, "%s", message)
	}
	return &fault.Error{Code: fault.ShardUnavailable, Message: message, Shards: []int{w.route.shard}}
}
