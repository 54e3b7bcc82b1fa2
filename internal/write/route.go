package write

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// A call is overdue after the usual time, but no sooner than minOverdue, and at most maxDelay later than
	// the average call. The replicas are then asked whether another leads now.
	// A fixed time would have a busy cluster probe, and elect, for every call.
	minOverdue, maxDelay = 250 * time.Millisecond, 700 * time.Millisecond
	// callTimeWeight is about how many calls the average time covers. None counts for more than maxCallTime.
	callTimeWeight = 64
	maxCallTime    = 2 * time.Second
	// relayAfter is how long a leader may give no sign of life, while a follower still follows it, before
	// writes go through that follower. A follower would have noticed a dead leader by then. See maxSilence.
	relayAfter = 500 * time.Millisecond
	// retryLeaderEvery is how often the leader is then probed. Writes keep to the follower until a probe is answered.
	retryLeaderEvery = 10 * time.Second
	// With sites, the leader must then answer retryProbes in a row, since a link that loses many packets lets some through.
	retryProbes = 12
	// electionTime is how long a shard counts as led after a replica has last named a leader. Followers may take
	// seconds to give up one whose links flap, and the election that follows must not fail the writes that waited.
	electionTime = time.Second
	// editGrace is how long a former leader gets to say that it has not appended samples, if an edit could otherwise
	// keep those from being sent again. It outlasts the time that one which stops stays after its hand-over.
	editGrace = time.Second
)

// A shard is what a server knows of one, for calls of all kinds.
type shard struct {
	number int
	// needsAttempts says that it has withdrawn something, and so has asked for wire.WriteRequest.NamesAttempts.
	needsAttempts atomic.Bool
	// isContacted says that some call has looked for its leader.
	isContacted atomic.Bool

	charges chargeBook

	mu    sync.Mutex
	route route
}

// A route is the way to a shard's leader, and what was last heard from there.
type route struct {
	replica  int // the one to call, or wire.NoLeader
	term     uint64
	lastEdit wire.Edit
	// retryLeaderAt is set if the replica is a follower that passes calls on.
	retryLeaderAt time.Time
}

func noRoute() route { return route{replica: wire.NoLeader} }

func (r route) isKnown() bool   { return r.replica != wire.NoLeader }
func (r route) isRelayed() bool { return !r.retryLeaderAt.IsZero() }

func (r route) sameWay(other route) bool {
	return r.replica == other.replica && r.isRelayed() == other.isRelayed()
}

func (c *Coordinator) noteCallTime(took time.Duration) {
	c.callTime.Add((int64(min(took, maxCallTime)) - c.callTime.Load()) / callTimeWeight)
}

// usualTime returns a time within which nearly all calls have lately been saved.
func (c *Coordinator) usualTime() time.Duration { return 3 * time.Duration(c.callTime.Load()) }

func (c *Coordinator) overdue() time.Duration {
	return min(max(c.usualTime(), minOverdue), time.Duration(c.callTime.Load())+maxDelay)
}

// maxSilence returns how long a replica may give no sign of life. When this server's own link is full,
// every connection stalls now and then, and a call that is sent again only adds to the load.
func (c *Coordinator) maxSilence() time.Duration { return max(relayAfter, c.usualTime()) }

// findRoute returns the shard's route, and searches for one if none is known.
func (c *call) findRoute(ctx context.Context) (route, error) {
	if !c.shard.isContacted.Swap(true) {
		c.firstContact(ctx)
	}
	for ctx.Err() == nil {
		c.shard.mu.Lock()
		known := c.shard.route
		c.shard.mu.Unlock()
		if known.isKnown() {
			return known, nil
		}
		c.search(ctx, known)
	}
	return route{}, ctx.Err()
}

// firstContact asks only the replica that usually leads, and then the one that it names. A server's first request needs
// every shard, and dialling all replicas would take seconds of its cores, just when its senders connect too.
func (c *call) firstContact(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	began := time.Now()
	go func() { // the handshakes share the cores, so each that ends shows how long the others may take
		defer cancel()
		for timing.Sleep(ctx, minOverdue) {
			if time.Since(began) >= c.server.overdue() {
				return
			}
		}
	}()
	replica := c.server.cfg.Topology.Snapshot().UsualLeader(c.shard.number)
	for range 2 {
		reply, err := c.locate(ctx, replica)
		if err != nil {
			return
		}
		c.server.noteCallTime(time.Since(began))
		if c.adopt(replica, reply, noRoute()) || reply.Leader == wire.NoLeader {
			return
		}
		replica = reply.Leader
	}
}

// send makes one attempt. A leader that is frozen or cut off gives no error for seconds,
// so send gives up on it as soon as there is a better route.
func (c *call) send(ctx context.Context, to route, request []byte) (wire.WriteReply, error) {
	if c.queue.kind == wire.Samples && c.comparison() == wire.InMemory {
		ctx = transport.ForWrite(ctx, c.server.pacer.period())
	}
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	overdue := c.server.overdue()
	if to.isRelayed() { // the leader may well be gone, and the follower only slow to notice
		overdue = minOverdue
	}
	watch := time.AfterFunc(overdue, func() {
		c.search(ctx, to)
		if c.queue.kind == wire.Samples && c.hasMissedEdit(to.lastEdit) {
			timing.Sleep(ctx, editGrace)
		}
		cancel()
	})
	defer watch.Stop()

	c.server.calls.Inc()
	began := time.Now()
	reply, err := c.askIfHolds(ctx, to, request)
	if err == nil && reply.Outcome == wire.Saved && c.comparison() == wire.InMemory {
		c.server.noteCallTime(time.Since(began))
	}
	if reply.Position != (wire.Position{}) {
		c.server.floors.Raise(c.queue.residue, reply.Position)
	}

	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	// A leader that was deposed during the call may still have saved it. Its term is then its successor's.
	hasMoved := reply.Outcome == wire.NotLeader || !to.isRelayed() && reply.Leader != to.replica
	_, _, refusesItem := wire.RefusedItem(err)
	switch reason := fault.ReasonOf(err); {
	case !c.shard.route.sameWay(to), fault.Is(err, fault.MemoryBudget), reason == fault.AttemptsNeeded, reason == fault.Split, refusesItem:
	case wire.IsUnreadable(err):
	case err == nil && hasMoved && reply.Leader != wire.NoLeader && reply.Term > to.term:
		c.shard.route = route{replica: reply.Leader, term: reply.Term, lastEdit: reply.LastEdit}
	case err != nil, hasMoved:
		c.shard.route = noRoute()
	default:
		known := &c.shard.route
		known.term, known.lastEdit = reply.Term, reply.LastEdit
		if known.isRelayed() && reply.Leader != wire.NoLeader && time.Now().After(known.retryLeaderAt) {
			known.retryLeaderAt = time.Now().Add(retryLeaderEvery)
			go c.retryLeader(reply.Leader)
		}
	}
	return reply, err
}

// retryLeader ends a relay if the leader answers this server again. No write waits for it.
func (c *call) retryLeader(leader int) {
	reply, err := c.locateWithin(c.server.maxSilence(), leader)
	if len(c.server.cfg.Topology.Snapshot().Sites) > 0 {
		for probes := 1; probes < retryProbes && err == nil; probes++ {
			reply, err = c.locateWithin(c.server.overdue(), leader)
		}
	}
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	if known := &c.shard.route; err == nil && reply.Outcome == wire.Leading && known.isRelayed() && reply.Term == known.term {
		known.replica, known.retryLeaderAt = leader, time.Time{}
	}
}

func (c *call) locateWithin(timeout time.Duration, replica int) (wire.WriteReply, error) {
	ctx, cancel := context.WithTimeout(c.server.ctx, timeout)
	defer cancel()
	return c.locate(ctx, replica)
}

// hasMissedEdit reports whether the shard has had an edit that the attempt in flight does not name.
func (c *call) hasMissedEdit(named wire.Edit) bool {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	return c.shard.route.lastEdit.MayFollow(named)
}

// search probes the replicas until it has set a better route than old, or ctx ends.
// A probe also makes a follower check on its leader, and so starts the election.
func (c *call) search(ctx context.Context, old route) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var probes sync.WaitGroup
	for replica := range topology.Replicas {
		probes.Go(func() {
			c.probe(ctx, replica, old)
			found()
		})
	}
	probes.Wait()
}

// probe asks one replica again and again, until that gives a better route than old or ctx ends.
func (c *call) probe(ctx context.Context, replica int, old route) {
	// A shard with no route saves nothing, so its first probes leave at once and follow each other closely.
	// Where all calls are slow, most are overdue, and their probes must take little of the link.
	backoff := timing.Backoff{Min: minPause, Max: maxPause}
	for urgent := !old.isKnown(); urgent || c.awaitProbe(ctx); urgent = false {
		pause := backoff.Next()
		if old.isKnown() {
			pause = max(maxPause, time.Duration(c.server.callTime.Load())/2)
		}
		reply, err := c.locate(ctx, replica)
		if err == nil && c.adopt(replica, reply, old) {
			return
		}
		if !timing.Sleep(ctx, pause) {
			return
		}
	}
}

// awaitProbe waits for the pacer, and reports whether ctx is still live. It reserves no turn, since most
// calls end before theirs. Those turns would pile up, and put off for seconds the probe that finds a new leader.
func (c *call) awaitProbe(ctx context.Context) bool {
	for !c.server.probePacer.Allow() {
		if !timing.Sleep(ctx, maxPause) {
			return false
		}
	}
	return ctx.Err() == nil
}

// locate asks a replica who leads.
func (c *call) locate(ctx context.Context, replica int) (wire.WriteReply, error) {
	c.server.probes.Inc()
	c.shard.mu.Lock()
	if a := &c.answers[replica]; a.silentSince.IsZero() {
		a.silentSince = time.Now()
	}
	c.shard.mu.Unlock()
	return c.ask(ctx, replica, wire.WriteRequest{Shard: c.shard.number, Kind: wire.Locate}.Append(nil))
}

// adopt makes a replica the shard's route, if its answer to a probe shows that to be better than old.
func (c *call) adopt(replica int, reply wire.WriteReply, old route) bool {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	found := route{replica: replica, term: reply.Term, lastEdit: reply.LastEdit}
	switch {
	case replica == old.replica && !old.isRelayed(): // the call is on its way there already
		return false
	case reply.Outcome == wire.Leading && (!old.isKnown() || reply.Term > old.term):
	case old.isKnown() && c.isReading(old.replica): // the call makes progress
		return false
	case reply.Outcome == wire.Leading && old.isRelayed() && reply.Term == old.term: // the relay may be what has failed
	case c.hasBetterRelay(replica, reply.Leader):
		return false
	case c.isSilent(reply.Leader) && (!old.isKnown() || c.isSilent(old.replica)):
		found.retryLeaderAt = time.Now().Add(retryLeaderEvery)
	default:
		return false
	}
	c.shard.route = found
	return true
}

// hasBetterRelay reports whether a follower is in this server's own site, and so behind the same bad link to the leader,
// while the follower in the third site may do. It needs the shard's lock.
func (c *call) hasBetterRelay(follower, leader int) bool {
	t := c.server.cfg.Topology.Snapshot()
	self := t.Node(c.server.cfg.Name)
	if len(t.Sites) == 0 || self == nil || leader == wire.NoLeader || leader == follower || c.replicas()[follower].Rack != self.Rack {
		return false
	}
	third := topology.Replicas - follower - leader
	return !c.answers[third].leaderless && !c.isSilent(third)
}

// isReading reports whether a replica is taking in this server's calls. A probe waits behind those.
func (c *call) isReading(replica int) bool {
	return time.Since(c.lastReceipt(replica)) <= c.server.maxSilence()
}

func (c *call) lastReceipt(replica int) time.Time {
	return c.server.cfg.Network.LastReceipt(c.replicas()[replica])
}

// isSilent reports whether a replica has for long neither answered a probe nor read a call. It needs the shard's lock.
func (c *call) isSilent(replica int) bool {
	if replica == wire.NoLeader {
		return false
	}
	since := c.answers[replica].silentSince
	return !since.IsZero() && time.Since(since) > c.server.maxSilence() && !c.isReading(replica)
}

// isLeaderless reports whether the replicas have shown that the shard has no leader. One that has not
// been probed yet, as happens in an overload, shows nothing. It needs the shard's lock.
func (c *call) isLeaderless() bool {
	if time.Since(c.ledAt) < electionTime || time.Since(c.leaderlessAt) < electionTime {
		return false
	}
	for replica, a := range c.answers {
		if !a.leaderless && !c.isSilent(replica) {
			return false
		}
	}
	return true
}

// An answer is what a call has last heard from a replica.
type answer struct {
	text string
	// leaderless says that the replica knew no leader, or could not serve.
	leaderless bool
	// silentSince is when the replica was first probed since it last answered, or zero.
	silentSince time.Time
}

// ask calls a replica, and notes what its answer says about the shard's health.
func (c *call) ask(ctx context.Context, replica int, request []byte) (reply wire.WriteReply, err error) {
	encoded, err := c.server.cfg.Network.Call(ctx, c.replicas()[replica], wire.Write, request)
	if err == nil {
		reply, err = wire.ParseWriteReply(encoded)
		if err != nil { // unlike the replica's own fault.BadRequest, this leaves the outcome unknown
			err = fault.New(fault.Internal, "%v", err)
		}
	}

	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	isRefused := fault.Is(err, fault.ShardUnavailable) || fault.Is(err, fault.MemoryBudget)
	if isRefused && wire.KindOf(request) != wire.Locate || fault.ReasonOf(err) == fault.Split {
		c.refusals[replica] = fault.From(err).Message
	}
	if err == nil && reply.Leader != wire.NoLeader {
		c.ledAt, c.leaderlessAt = time.Now(), time.Time{}
	} else if err == nil && c.leaderlessAt.IsZero() { // the server may not have asked for long, so the election may be new
		c.leaderlessAt = time.Now()
	}
	switch a := &c.answers[replica]; {
	case ctx.Err() != nil:
	case fault.Is(err, fault.MemoryBudget):
		*a = answer{text: fault.From(err).Message}
	case fault.Is(err, fault.ShardUnavailable): // it is not silent, so a relay would only bring the same refusal
		*a = answer{text: fault.From(err).Message, leaderless: true}
	case err != nil:
		a.text, a.leaderless = fault.From(err).Message, true
	case reply.Leader == wire.NoLeader:
		*a = answer{text: "it knows no leader", leaderless: true}
	case reply.Leader == replica:
		*a = answer{text: "it leads, but is slow or lacks a follower"}
	default:
		*a = answer{text: "it follows " + c.replicas()[reply.Leader].Name}
	}
	return reply, err
}
