package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/storage/replica/reconcile"
)

const (
	// heartbeat is how often each pair of replicas exchanges greetings. It is the
	// only timer of an idle node, and thousands of them may share a machine.
	heartbeat = 10 * time.Second
	// probe replaces it while a peer is silent and not yet fenced.
	probe = 2 * time.Second
)

// watch is what a voting replica remembers between its rounds.
type watch struct {
	repaired time.Time
	minutes  minuteLog
}

// watch does one round of a voting replica's chores, and returns the time until the next.
func (r *Replica) watch(ctx context.Context, w *watch) time.Duration {
	now, s := time.Now(), r.standing.Load()
	peers := quorum.Peers(r.self)
	interval, sleep := r.cfg.RepairInterval, heartbeat
	if interval > 0 {
		sleep = min(sleep, interval)
	}
	// A peer's own greeting does as well as an answer, if it is recent and up to date.
	var due []int
	troubled := slices.ContainsFunc(peers[:], func(peer int) bool { return r.contacts.get(peer).misses > 0 })
	for _, peer := range peers {
		c := r.contacts.get(peer)
		if troubled || c.greeting == nil || now.Sub(c.heard) >= sleep || c.greeting.State.Lost || c.greeting.State.View != s.View {
			due = append(due, peer)
		}
	}
	var err error
	if len(due) > 0 {
		_, err = r.greet(ctx, due...)
	}
	for _, peer := range peers {
		if r.contacts.get(peer).misses > 0 && !s.View[peer].Fenced() {
			sleep = min(sleep, probe)
		}
		err = errors.Join(err, r.fence(ctx, peer))
	}
	if interval > 0 && now.Sub(w.repaired) >= interval {
		w.repaired = now
		err = errors.Join(err, r.repair(ctx, &w.minutes))
	}
	if err != nil && ctx.Err() == nil {
		r.cfg.Log.Info("repair or fencing will be tried again", "error", err)
		sleep = min(sleep, probe)
	}
	if !r.standing.Load().voting() {
		return 0
	}
	return sleep
}

// fence stops counting the votes of a peer that both others have lost, and then
// covers it: it takes from its partner all that was saved with the peer's votes.
// From then on the partner can recover from this replica alone.
func (r *Replica) fence(ctx context.Context, peer int) error {
	s, partner := r.standing.Load(), quorum.Third(r.self, peer)
	c := r.contacts.get(partner)
	if !s.voting() || c.misses > 0 || c.greeting == nil || s.View[partner].Fenced() || s.Covers == s.View[peer] && s.Covering() {
		return nil
	}
	if !s.View[peer].Fenced() {
		if !c.greeting.Voting || !c.greeting.Away[peer] || !r.contacts.away(time.Now())[peer] {
			return nil
		}
		r.cfg.Log.Warn("fencing a peer that has been away too long", "peer", r.nodes[peer].Name)
		view := s.View
		view[peer] = view[peer].Fence()
		if _, err := r.learn(quorum.State{View: view}); err != nil {
			return err
		}
	}
	s = r.standing.Load()
	answers, err := r.greet(ctx, partner)
	if g := answers[partner]; err != nil || g == nil || !g.Voting || g.State.View != s.View || !s.voting() || !s.View[peer].Fenced() {
		return err
	}
	disputed, err := r.pull(ctx, s, answers, nil)
	if r.report.uncovered.Store(disputed); err != nil || disputed > 0 {
		return err // only the fenced peer can say which value of a disputed sample was saved
	}
	if _, err = r.update(func(now *standing) error {
		if !now.voting() || now.View != s.View {
			return errChanged
		}
		now.Covers = s.View[peer]
		return nil
	}); err != nil {
		return err
	}
	r.cfg.Log.Info("this replica now holds all that was saved with a fenced peer", "peer", r.nodes[peer].Name)
	_, err = r.greet(ctx, partner)
	return err
}

// pull takes what the voter s lacks, or holds in vain, from the peers that answered.
// They must be voting, with the same view.
func (r *Replica) pull(ctx context.Context, s *standing, answers greetings, wanted func(reconcile.Cell) bool) (disputed int64, _ error) {
	var voters quorum.Voters
	var peers []int
	for i, g := range answers {
		if g != nil {
			voters[i], peers = quorum.Voter{Present: true, View: s.View}, append(peers, i)
		}
	}
	voters[r.self] = s.voter()
	return r.reconcile(ctx, s.disk, &reconcile.Job{
		Keep:      func(votes quorum.Votes) quorum.Vote { return voters.Repair(r.self, votes) },
		Overwrite: func(ctx context.Context, batch []byte) error { return r.overwrite(ctx, s.View, batch) },
		Wanted:    wanted,
	}, peers, answers, &s.View)
}
