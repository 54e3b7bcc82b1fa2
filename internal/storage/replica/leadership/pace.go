package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// All three replicas sync and apply the same entries, so each is a yardstick for the others, and an overload
// slows the yardsticks too. A leader counts the time that it loses by being much slower than its best follower,
// and hands over once that adds up. One stall is never enough, since the followers have not met it yet.
const (
	// A sync is slow beyond slowFloor, and a wait for the store beyond applyFloor, since healthy stores pause too.
	// Either must also take slowRatio times the follower's whole round, and twice the follower's own worst.
	slowFloor, applyFloor = 50 * time.Millisecond, 250 * time.Millisecond
	slowRatio             = 4
	// A slow sync or wait counts for at most this much, of which maxLost moves the lead. The sum drains at 1/lostDrain.
	maxLostToSync, maxLostToApply, maxLost = 600 * time.Millisecond, 300 * time.Millisecond, time.Second
	lostDrain                              = 20
	// Where the follower's own syncs are slow, a hand-over costs several of them, and two or three of the leader's that
	// are slower still may be chance. So the sum must also outweigh handOverSyncs times the follower's worst.
	handOverSyncs = 10
	// A store that makes no progress counts as a slow wait every stuckEvery.
	stuckEvery = 500 * time.Millisecond
	// A follower's report is a yardstick for reportLife.
	reportLife = 2 * time.Second
	// farthestSite is the longest round trip between sites that is put down to distance, and not to a slow replica.
	farthestSite = 100 * time.Millisecond
	// nameAfter is how long a replica must be slow before it is named.
	nameAfter = 8 * time.Second
)

// A Cause is what a replica is slow at.
type Cause uint8

// The causes. Their values travel between replicas.
const (
	NotSlow Cause = iota
	SlowDisk
	SlowStore
	SlowLink
)

func (c Cause) String() string {
	return [...]string{"", "syncing its disk", "applying the log", "talking to its peers"}[c]
}

// A Slowness names a replica that is much slower than both its peers, unless Cause is NotSlow.
type Slowness struct {
	Replica int
	Cause   Cause
}

// pace is what a replica measures of itself and, while it leads, of its followers.
type pace struct {
	sync          gauge
	lastSync      time.Duration
	apply         lag
	isPacedBySeal bool
	// copies measures how long each follower takes to hold the leader's entries.
	copies [raft.Size]lag

	// A leader loses time beyond syncBar and applyBar. They are zero if it has no yardstick.
	syncBar, applyBar time.Duration
	// It hands over once lost reaches bearable.
	lost, bearable time.Duration
	lostTo         Cause
	drained, stuck time.Time

	// suspect has been slow since suspected. slow is the same, once that has lasted.
	suspect, slow Slowness
	suspected     time.Time
}

// Progress says how far the log and the store are.
type Progress struct {
	Last, Commit, Applied uint64
	// Held is the end of each peer's log.
	Held [raft.Size]uint64
	// IsPacedBySeal says that the store may wait for a large seal that is making progress.
	// Each replica has those in its turn, so a hand-over would gain nothing.
	IsPacedBySeal bool
}

// Synced reports a sync of the log, which has just ended.
func (m *Machine) Synced(now time.Time, took time.Duration) {
	p := &m.pace
	p.sync.observe(now, took)
	p.lastSync = took
	p.lose(SlowDisk, took, p.syncBar, maxLostToSync)
}

// WasBusy reports other time that the replica has spent on its disk. Its followers' replies have waited for that.
// If it counted against them, a slow leader would find them as slow as itself.
func (m *Machine) WasBusy(took time.Duration) {
	for i := range m.pace.copies {
		if l := &m.pace.copies[i]; !l.since.IsZero() {
			l.since = l.since.Add(took)
		}
	}
}

// Advanced reports the replica's progress, whenever that may have changed.
func (m *Machine) Advanced(now time.Time, at Progress) {
	p := &m.pace
	p.isPacedBySeal = at.IsPacedBySeal
	p.lose(SlowStore, p.apply.update(now, at.Commit, at.Applied), p.applyBar, maxLostToApply)
	for _, peer := range raft.Peers(m.Self) {
		if m.leads() {
			p.copies[peer].update(now, at.Last, at.Held[peer])
		} else {
			p.copies[peer] = lag{}
		}
	}
}

func (p *pace) lose(cause Cause, took, bar, most time.Duration) {
	if bar > 0 && min(took, maxDelay) > bar && (cause != SlowStore || !p.isPacedBySeal) {
		p.lost, p.lostTo = p.lost+min(took, most), cause
	}
}

// delays returns how long a replica takes for each part of a round.
func (m *Machine) delays(replica int) (sync, apply, link time.Duration) {
	if replica == m.Self {
		return m.pace.sync.at(m.now).Mean, m.pace.apply.at(m.now).Mean, 0
	}
	p := m.peer(replica)
	return p.Sync.Mean, p.Apply.Mean, max(0, m.pace.copies[replica].at(m.now).Mean-p.Sync.Mean)
}

// cost returns about how long a replica takes for a round.
func (m *Machine) cost(replica int) time.Duration {
	sync, apply, link := m.delays(replica)
	return sync + apply + link
}

// keepsUp reports whether a follower is about as fast as the slower of the other two.
func (m *Machine) keepsUp(peer int) bool {
	yardstick := m.cost(m.Self)
	if third := raft.Third(m.Self, peer); m.counts(third) {
		yardstick = max(yardstick, m.cost(third))
	}
	return m.cost(peer) <= 2*yardstick+slowFloor/2+m.distance()
}

// compare has a leader hold itself against its best follower.
func (m *Machine) compare() {
	p := &m.pace
	p.syncBar, p.applyBar = 0, 0
	if !m.leads() {
		p.lost, p.suspect, p.slow = 0, Slowness{}, Slowness{}
		return
	}
	m.nameSlow()
	p.lost, p.drained = max(0, min(p.lost, p.bearable+maxLost)-m.now.Sub(p.drained)/lostDrain), m.now
	best := m.successor(forSlowness)
	if best == raft.None {
		p.lost = 0
		return
	}
	rival, waited := m.peer(best), p.apply.age(m.now)
	p.bearable = maxLost + handOverSyncs*rival.Sync.Peak
	if cause := m.complaintOfFollowers(); cause != NotSlow {
		p.lost, p.lostTo = p.bearable+maxLost, cause
	}
	if m.now.Sub(rival.Heard) < reportLife {
		bar := slowRatio * m.cost(best)
		p.syncBar = max(bar, slowFloor, 2*rival.Sync.Peak)
		p.applyBar = max(bar, applyFloor, 2*rival.Apply.Peak)
	}
	if waited == 0 || !m.due(later(p.stuck, p.apply.since).Add(stuckEvery)) {
		return
	}
	// No rounds flow, so the follower must be asked whether its store waits too.
	if rival.Heard.After(m.now.Add(-stuckEvery)) {
		p.lose(SlowStore, waited, p.applyBar, maxLostToApply)
		p.stuck = m.now
		m.wakeAt(m.now.Add(stuckEvery))
	} else {
		m.actions.Greet[best] = true
	}
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// nameSlow finds the replica that status is to name.
func (m *Machine) nameSlow() {
	p := &m.pace
	var found Slowness
	for replica := range raft.Size {
		if cause := m.findCause(replica); cause != NotSlow {
			found = Slowness{replica, cause}
		}
	}
	switch {
	case found.Cause == NotSlow:
		p.slow = Slowness{}
	case p.suspect.Cause == NotSlow || p.suspect.Replica != found.Replica:
		p.suspected, p.slow = m.now, Slowness{}
	case m.now.Sub(p.suspected) >= nameAfter:
		p.slow = found
	}
	p.suspect = found
}

func (m *Machine) findCause(replica int) Cause {
	bar := slowFloor
	for _, other := range raft.Peers(replica) {
		bar = max(bar, slowRatio*m.cost(other))
	}
	// A slow disk also delays the store and the replies, so it comes first.
	switch sync, apply, link := m.delays(replica); {
	case sync+apply+link <= bar:
		return NotSlow
	case replica == m.shard.Excluded, replica != m.Self && m.now.Sub(m.peer(replica).Heard) > 2*maxDelay:
		return NotSlow // it is down
	case sync > bar:
		return SlowDisk
	case apply > max(bar, applyFloor):
		return SlowStore
	case link > bar:
		return SlowLink
	default:
		return NotSlow
	}
}

// Slow returns the replica that the shard's leader finds much slower than its peers.
func (m *Machine) Slow() Slowness {
	if m.leads() || m.shard.Leader == raft.None {
		return m.pace.slow
	}
	return m.peer(m.shard.Leader).Slow
}
