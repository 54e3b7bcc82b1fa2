package replica

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/reconcile"
)

// The pause between attempts to recover doubles between these. A peer that starts
// ends the pause with its greeting.
const minRetry, maxRetry = 50 * time.Millisecond, 2 * time.Second

var errChanged = errors.New("a peer restarted or went away during catch-up; trying again")

// A blocked error says that no rule lets the replica recover. An operator may override it.
type blocked struct {
	reason string
	// absent says which peers did not answer. An override gives up those, and no
	// other that happens to miss a greeting afterwards.
	absent [quorum.Size]bool
}

func (b blocked) Error() string { return b.reason }

// A recovery is one attempt to catch up.
type recovery struct {
	*Replica
	plan     quorum.Plan
	answers  greetings
	override bool
	// start is the standing under which the copy began.
	start *standing
}

// recover makes the replica a voter again, or says why not.
func (r *Replica) recover(ctx context.Context) error {
	if err := r.replaceDamaged(); err != nil {
		return err
	}
	peers := quorum.Peers(r.self)
	answers, err := r.greet(ctx, peers[:]...)
	if err != nil {
		return err
	}
	c := &recovery{Replica: r, answers: answers, start: r.standing.Load()}
	var obstacle quorum.Obstacle
	c.plan, obstacle = c.makePlan()
	if accepted := r.override.Load(); (obstacle != quorum.None || c.plan.ReadOnly) && accepted != nil && accepted.absent == c.absent() {
		c.override = true
		c.plan, obstacle = c.makePlan()
	}
	switch {
	case obstacle != quorum.None:
		return c.explain(obstacle)
	case c.plan.ReadOnly:
		return c.catchUpFenced(ctx)
	default:
		return c.rejoin(ctx)
	}
}

func (c *recovery) absent() (absent [quorum.Size]bool) {
	for _, peer := range quorum.Peers(c.self) {
		absent[peer] = c.answers[peer] == nil
	}
	return absent
}

func (c *recovery) block(format string, args ...any) error {
	return blocked{fmt.Sprintf(format, args...), c.absent()}
}

func (c *recovery) makePlan() (quorum.Plan, quorum.Obstacle) {
	var states [quorum.Size]*quorum.State
	for i, g := range c.answers {
		if g != nil {
			states[i] = &g.State
		}
	}
	states[c.self] = &c.start.State
	return quorum.PlanRecovery(c.self, states, c.override)
}

// rejoin registers a new incarnation, copies, and begins to vote.
func (c *recovery) rejoin(ctx context.Context) error {
	begun, err := c.update(func(s *standing) error {
		s.State, s.phase = s.Begin(c.self, uint32(c.cfg.random())), recovering
		for _, peer := range quorum.Peers(c.self) {
			if c.override && c.answers[peer] == nil {
				s.View[peer] = s.View[peer].Fence()
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := c.greetAgain(ctx); err != nil {
		return err
	}
	// Only now do the peers know all that each other knows.
	c.start = c.standing.Load()
	if plan, _ := c.makePlan(); !reflect.DeepEqual(plan, c.plan) || c.start.View[c.self] != begun.View[c.self] {
		return errChanged
	}
	if c.override {
		c.cfg.Log.Warn("recovering by an operator's override; saved writes may be lost")
	}
	disputed, err := c.copy(ctx)
	// A damaged store outlasts the copy if there is room: a peer may find damage of its own.
	if !c.override && (err == nil || c.start.disk.filled.Load()) {
		err = errors.Join(err, c.cfg.fs.RemoveAll(c.path(damagedDir)))
	}
	if err != nil {
		return err
	}
	if _, err := c.update(func(s *standing) error {
		s.Joined[c.self] = max(s.Joined[c.self], begun.View[c.self])
		return nil
	}); err != nil {
		return err
	}
	// A peer that restarted meanwhile may have forgotten the registration before the
	// other one had it. If both are the same still, there was a moment when both knew.
	if err := c.greetAgain(ctx); err != nil {
		return err
	}
	if err := c.enter(voting, disputed); err != nil {
		return err
	}
	c.Replica.override.Store(nil)
	c.report.wait(nil)
	c.cfg.Log.Info("caught up", "incarnation", begun.View[c.self].Count(), "copied_samples", c.copied())
	if c.start.Lost || len(c.plan.Register) == 1 {
		c.rouse() // a peer may be waiting for this one, or a fence for its cover
	}
	return nil
}

// greetAgain greets the plan's peers, and fails unless they are the same as before.
func (c *recovery) greetAgain(ctx context.Context) error {
	answers, err := c.greet(ctx, c.plan.Register...)
	if err != nil {
		return err
	}
	for _, peer := range c.plan.Register {
		if answers[peer] == nil || answers[peer].Session != c.answers[peer].Session {
			return errChanged
		}
	}
	c.answers = answers
	return nil
}

// catchUpFenced lets a fenced replica answer reads while one of its fencers is away.
func (c *recovery) catchUpFenced(ctx context.Context) error {
	if c.start.phase != readOnly {
		if _, err := c.copy(ctx); err != nil {
			return err
		}
		if err := c.enter(readOnly, 0); err != nil {
			return err
		}
	}
	other := c.nodes[quorum.Third(c.self, c.plan.Copy[0])]
	return c.block("fenced; answers reads, and votes once %s is back", other.Name)
}

func (c *recovery) copy(ctx context.Context) (disputed int64, _ error) {
	own, err := c.greeting(c.start)
	if err != nil {
		return 0, err
	}
	missing := int64(0)
	for _, peer := range c.plan.Copy {
		missing = max(missing, c.answers[peer].Digest.Count-own.Digest.Count)
	}
	c.report.copying(c.names(c.plan.Copy), c.progress.Added.Load(), missing)
	d := c.start.disk
	return c.reconcile(ctx, d, &reconcile.Job{
		Alike: true,
		Keep:  func(votes quorum.Votes) quorum.Vote { return c.plan.Recover(c.self, c.start.memory(), votes) },
		Overwrite: func(ctx context.Context, batch []byte) error {
			_, err := d.Overwrite(ctx, batch)
			return err
		},
	}, c.plan.Copy, c.answers, nil)
}

// enter ends the recovery, unless the replica has learnt meanwhile that it is void.
func (c *recovery) enter(next phase, disputed int64) error {
	_, err := c.update(func(s *standing) error {
		if s.session != c.start.session || s.View[c.self] != c.start.View[c.self] {
			return errChanged
		}
		if s.phase = next; next != voting {
			return nil
		}
		s.State, s.whole = s.CaughtUp(c.self), true
		if len(c.plan.Register) == 1 && !c.override && disputed == 0 {
			s.Covers = c.answers[c.plan.Register[0]].State.Covers // it now holds all that its peer did
		}
		return nil
	})
	return err
}

func (c *recovery) explain(obstacle quorum.Obstacle) error {
	var away []string
	var lost []int
	for i, g := range c.answers {
		switch {
		case i == c.self && c.start.Lost, g != nil && g.State.Lost:
			lost = append(lost, i)
		case i != c.self && g == nil:
			away = append(away, fmt.Sprintf("%s (%s)", c.nodes[i].Name, fault.From(c.contacts.get(i).err).Message))
		}
	}
	if obstacle == quorum.TwoLost {
		return c.block("%s have empty or old disks, so saved writes may be lost; restore one, or see `sluice override`", c.names(lost))
	}
	return c.block("waits for %s, which may hold the only copy of a saved write; if that is gone for good, see `sluice override`", strings.Join(away, " and "))
}

func (r *Replica) names(replicas []int) string {
	var names []string
	for _, i := range slices.Sorted(slices.Values(replicas)) {
		names = append(names, r.nodes[i].Name)
	}
	return strings.Join(names, " and ")
}

// takeOverride lets a blocked replica recover from the peers that answer. It holds
// for this one recovery, and a replica that is not blocked ignores it.
func (r *Replica) takeOverride(from *topology.Node, _ struct{}) (wire.OverrideReply, error) {
	reply := wire.OverrideReply{Waiting: r.waiting()}
	peers := quorum.Peers(r.self)
	wait, ok := r.report.blocked()
	if reply.Taken = ok && (!wait.absent[peers[0]] || !wait.absent[peers[1]]); reply.Taken {
		r.cfg.Log.Warn("an operator overrides the wait", "through", from.Name, "wait", reply.Waiting)
		r.override.Store(&wait)
		r.rouse()
	}
	return reply, nil
}
