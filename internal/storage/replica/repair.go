package replica

import (
	"context"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/storage/replica/reconcile"
)

// repair is one round of background repair. Every replica pulls for itself, so
// nothing is ever pushed to one that is recovering.
func (r *Replica) repair(ctx context.Context, log *minuteLog) error {
	s := r.standing.Load()
	own, err := r.greeting(s)
	if err != nil || !s.voting() {
		return err
	}
	var live []int
	differs := false
	for _, peer := range quorum.Peers(r.self) {
		if c := r.contacts.get(peer); c.misses == 0 && c.greeting != nil {
			live, differs = append(live, peer), differs || c.greeting.Digest != own.Digest
		}
	}
	if !differs {
		*log = minuteLog{}
		return nil
	}
	answers, err := r.greet(ctx, live...)
	if err != nil {
		return err
	}
	voters := quorum.Voters{}
	voters[r.self] = s.voter()
	for i, g := range answers {
		if answers[i] = votingUnder(s.View, g); answers[i] != nil {
			voters[i] = quorum.Voter{Present: true}
		}
	}
	log.begin(r.self, voters)
	if _, err = r.pull(ctx, s, answers, log.wanted); err != nil {
		*log = minuteLog{}
	}
	return err
}

func votingUnder(view quorum.View, g *wire.Greeting) *wire.Greeting {
	if g == nil || !g.Voting || g.State.View != view {
		return nil
	}
	return g
}

// maxMinutes bounds a minuteLog. Minutes beyond it are repaired at first sight.
const maxMinutes = 16 << 10

// A minuteLog remembers the minutes that differed in the last round. A minute
// that is being written always differs, by the writes on their way; it is worth
// reading only once it has stood still, and then only once.
type minuteLog struct {
	self          int
	voters        quorum.Voters
	last, current map[int64]minuteEntry
}

type minuteEntry struct {
	digests  [quorum.Size]digest.Digest
	repaired bool
}

func (l *minuteLog) begin(self int, voters quorum.Voters) {
	l.self, l.last, l.current = self, l.current, map[int64]minuteEntry{}
	if voters != l.voters {
		l.voters, l.last = voters, nil // other voters may decide what these could not
	}
}

func (l *minuteLog) wanted(minute reconcile.Cell) bool {
	// If the only peer that differs holds less, it is its turn first.
	own, peers := minute.Digests[l.self], quorum.Peers(l.self)
	if a, b := minute.Digests[peers[0]], minute.Digests[peers[1]]; a == own && b.Count < own.Count || b == own && a.Count < own.Count {
		return false
	}
	if len(l.current) >= maxMinutes {
		return true
	}
	last, seen := l.last[minute.Start]
	still := seen && last.digests == minute.Digests
	l.current[minute.Start] = minuteEntry{minute.Digests, still}
	return still && !last.repaired
}
