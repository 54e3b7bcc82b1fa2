package write

import (
	"context"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
)

// overdue is how long a leader may take before its followers are asked whether one of them leads now.
const overdue = 250 * time.Millisecond

// A leader is what a server last heard from the replica that leads a shard.
type leader struct {
	replica  int // or wire.NoLeader
	term     uint64
	lastEdit uint64
}

// findLeader returns the shard's leader, and searches for it if none is known.
func (c *call) findLeader(ctx context.Context) (leader, error) {
	for ctx.Err() == nil {
		c.mu.Lock()
		known := c.leader
		c.mu.Unlock()
		if known.replica != wire.NoLeader {
			return known, nil
		}
		c.search(ctx, known)
	}
	return leader{}, ctx.Err()
}

// send makes one attempt. A leader that is frozen or cut off gives no error for seconds,
// so send gives up on it as soon as another replica leads in a later term.
func (c *call) send(ctx context.Context, to leader, request []byte) (wire.WriteReply, error) {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	watch := time.AfterFunc(overdue, func() {
		c.search(ctx, to)
		cancel()
	})
	defer watch.Stop()

	c.calls.Inc()
	reply, err := c.ask(ctx, to.replica, request)

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.leader.replica != to.replica, fault.Is(err, fault.MemoryBudget):
	case err != nil, reply.Outcome == wire.NotLeader:
		c.leader = leader{replica: wire.NoLeader}
	default:
		c.leader = leader{replica: to.replica, term: reply.Term, lastEdit: reply.LastEdit}
	}
	return reply, err
}

// search probes the replicas other than old until one leads in a later term, or ctx ends.
// A probe also makes a follower check on its leader, and so starts the election.
func (c *call) search(ctx context.Context, old leader) {
	ctx, found := context.WithCancel(ctx)
	defer found()
	var probes sync.WaitGroup
	for replica := range c.replicas {
		if replica != old.replica {
			probes.Go(func() {
				c.probe(ctx, replica, old)
				found()
			})
		}
	}
	probes.Wait()
}

// probe returns once the replica leads in a later term than old, or ctx ends.
func (c *call) probe(ctx context.Context, replica int, old leader) {
	request := wire.WriteRequest{Kind: wire.Locate}.Append(nil)
	// A shard with no known leader saves nothing, so its first probes leave at once and follow each other closely.
	urgent, pause := old.replica == wire.NoLeader, maxPause
	if urgent {
		pause = minPause
	}
	for ; urgent || sleep(ctx, c.probePacer.Reserve().Delay()); urgent = false {
		c.probes.Inc()
		reply, err := c.ask(ctx, replica, request)
		if err == nil && reply.Outcome == wire.Leading && (reply.Term > old.term || old.replica == wire.NoLeader) {
			c.mu.Lock()
			c.leader = leader{replica: replica, term: reply.Term, lastEdit: reply.LastEdit}
			c.mu.Unlock()
			return
		}
		if !sleep(ctx, pause) {
			return
		}
		pause = min(2*pause, maxPause)
	}
}

// ask calls a replica, and notes what its answer says about the shard's health.
func (c *call) ask(ctx context.Context, replica int, request []byte) (reply wire.WriteReply, err error) {
	encoded, err := c.cfg.Network.Call(ctx, c.replicas[replica], wire.Write, request)
	if err == nil {
		reply, err = wire.ParseWriteReply(encoded)
		if err != nil { // unlike the replica's own fault.BadRequest, this leaves the outcome unknown
			err = fault.New(fault.Internal, "%v", err)
		}
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		c.problems[replica] = fault.From(err).Message
		if fault.Is(err, fault.MemoryBudget) && replica == c.leader.replica {
			c.ledAt = time.Now()
		}
	case reply.Leader == wire.NoLeader:
		c.problems[replica] = "it knows no leader"
	case reply.Leader == replica:
		c.problems[replica], c.ledAt = "it leads, but is slow or lacks a follower", time.Now()
	default:
		c.problems[replica], c.ledAt = "it follows "+c.replicas[reply.Leader].Name, time.Now()
	}
	return reply, err
}
