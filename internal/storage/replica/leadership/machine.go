package leadership

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// Config describes a replica's place in its shard.
type Config struct {
	Self int
	// Preferred is the replica that leads when all is well, or raft.None. With sites, Shard.Ranks decide instead.
	Preferred int
	Random    func() uint64
}

// A Shard is what a replica knows of its shard at one moment.
type Shard struct {
	// Status, Leader and Excluded are those of its raft.Node.
	raft.Status
	Leader, Excluded int
	Fitness
	// Proposing says that writers wait for entries to be committed, and Applying that the store is at work.
	Proposing, Applying bool
	// Unmended says that the store has damage, and the disk no room to mend that.
	Unmended bool
	// LacksLink is as in a Report.
	LacksLink bool
	// Moving marks the seat that a learner is to take from its voter.
	Moving [raft.Size]bool
	Peers  [raft.Size]Peer
	// Ranks holds the topology's LeadRank of each seat's node. They are all 0 in a cluster without sites.
	Ranks [raft.Size]int
}

// A Peer is what is known of another replica.
type Peer struct {
	// Status and Report came with its last message, at Heard.
	raft.Status
	Report
	Heard time.Time
	// Reachable is true from a message of its own until a call to it fails.
	Reachable bool
	// Answered is when the last call that it answered began. Failures counts those that have failed
	// since it was last heard, of which the first began at FailingSince, and the last at Failed.
	Answered, FailingSince, Failed time.Time
	Failures                       int
	// Called is when the call that is in flight began, or zero.
	Called time.Time
	// Unanswered says that the last call to it has failed, even if it has been heard since.
	Unanswered bool
	// Voting says that it has yet to answer a request for its vote.
	Voting bool
}

func (p *Peer) isAway() bool { return p.Failures > 0 }

// Fitness is what would keep a replica from serving as the leader.
type Fitness struct {
	// Unfit says that it cannot save or apply more samples. A replica that is only full still takes deletions.
	Unfit bool
	// Stuck says that its store has failed or is being refilled, so that it would not even take those.
	Stuck bool
}

// exceeds reports whether a leader with f would take something that one with other would not.
func (f Fitness) exceeds(other Fitness) bool {
	return !f.Stuck && (other.Stuck || other.Unfit && !f.Unfit)
}

// A Report is what a replica tells its peers in every message.
type Report struct {
	Fitness
	// Leaving says that it is about to stop. Absent names a peer that it wants fenced before that, or before the
	// third replica stops, or is raft.None.
	Leaving bool
	Absent  int
	// Benched says that it has lately lost the lead, and wants it back only in an emergency.
	Benched bool
	// Damaged says that its store has damage, so that as a leader it could not compare some writes with what is saved.
	Damaged bool
	// LacksLink says that it cannot reach something that a leader needs: the archive, or an heir. A learner says it of its peers.
	LacksLink bool
	// Sync is how long its log takes to sync, and Apply how long a committed entry waits for its store.
	Sync, Apply Delay
	// Slow is a leader's finding about its shard, or the complaint of a follower or learner.
	Slow Slowness
}

// Actions are what a replica is to do.
type Actions struct {
	// Campaign and Retract ask for those methods of its raft.Node. With Depose, that method replaces Campaign.
	Campaign, Depose, Retract bool
	// Fence and HandOver name a peer for those methods, or are raft.None.
	Fence, HandOver int
	// Greet asks for an exchange with a peer, and Miss counts a peer as away until it is heard.
	Greet, Miss [raft.Size]bool
	// Probe asks a peer whether it reaches the third replica. The caller reports the outcome to Probed.
	Probe [raft.Size]bool
	// Hurry says that the greetings must not wait for the pause after an earlier one.
	Hurry bool
	// StandIn says that a pair's learner should take the partner's place without any more waiting.
	StandIn bool
	// ProbeDisk asks for a sync, only to time it.
	ProbeDisk bool
	// Pause says that a leader must append nothing, and MayStop that a replica which is leaving is done.
	Pause, MayStop bool
	// Event, if not empty, is for the log.
	Event string
	// WakeAt, if not zero, is when to call Tick if nothing happens.
	WakeAt time.Time
}

// A Machine is one replica's state. It is not safe for concurrent use.
type Machine struct {
	Config
	election election
	handOver handOver
	leaving  leaving
	// seconding is the roll call for a peer that is leaving.
	seconding rollCall
	pace      pace
	watch     watch
	cuts      cuts

	// These belong to the latest Tick.
	now     time.Time
	shard   Shard
	actions Actions
	// preferred is the replica that should lead now, or raft.None.
	preferred int
}

// New returns the Machine of a replica that has just started.
func New(cfg Config) *Machine {
	return &Machine{
		Config: cfg, preferred: cfg.Preferred, leaving: leaving{roll: noRollCall()}, seconding: noRollCall(), shard: Shard{Leader: raft.None},
	}
}

// Tick returns what to do now.
func (m *Machine) Tick(now time.Time, shard Shard) Actions {
	m.now, m.shard = now, shard
	m.actions = Actions{Fence: raft.None, HandOver: raft.None}
	m.choosePreferred()
	m.noteTenure()
	m.compare()
	m.watchLeader()
	m.missLeader()
	m.elect()
	m.leave()
	m.second()
	if m.leads() {
		m.fence()
		m.retract()
		m.passLead()
		m.probeLinks()
	}
	m.actions.Pause = !m.due(m.handOver.until)
	m.actions.MayStop = m.leaving.done
	return m.actions
}

// Report returns what to tell the peers. The caller fills in Fitness, Damaged and LacksLink.
func (m *Machine) Report(now time.Time) Report {
	report := Report{
		Leaving: m.isLeaving(), Absent: m.absent(), Benched: now.Before(m.handOver.benchedUntil),
		Sync: m.pace.sync.at(now), Apply: m.pace.apply.at(now),
	}
	switch {
	case m.leads():
		report.Slow = m.pace.slow
	case m.shard.Excluded == m.Self && now.Before(m.watch.missedUntil):
		report.Slow = Slowness{m.watch.missed, SlowLink}
	default:
		report.Slow = m.complaint(now)
	}
	return report
}

func (m *Machine) leads() bool { return m.shard.Leader == m.Self }

func (m *Machine) peer(replica int) *Peer { return &m.shard.Peers[replica] }

// counts reports whether a peer is there, and takes part in quorums.
func (m *Machine) counts(replica int) bool {
	p := m.peer(replica)
	return p.Reachable && p.Role != raft.Recovering && replica != m.shard.Excluded
}

// due reports whether t has come. If not, it asks for a Tick then.
func (m *Machine) due(t time.Time) bool {
	if !t.After(m.now) {
		return true
	}
	m.wakeAt(t)
	return false
}

func (m *Machine) wakeAt(t time.Time) {
	if m.actions.WakeAt.IsZero() || t.Before(m.actions.WakeAt) {
		m.actions.WakeAt = t
	}
}

// jitter returns a random time from d to twice that.
func (m *Machine) jitter(d time.Duration) time.Duration {
	return d + time.Duration(m.Random()%uint64(d))
}
