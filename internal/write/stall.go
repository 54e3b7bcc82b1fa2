package write

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// patience is how long requests wait for a shard without a leader. It outlasts an election.
	// In a cluster that is slow everywhere they wait longer, since failing them would only add to its load.
	patience = 3 * time.Second
	// callTimeout is how long they wait for a leader that is slow or busy.
	callTimeout = 10 * time.Second
	// shedEvery is how long further requests wait once a shard has used up that time.
	shedEvery = 250 * time.Millisecond
)

// shedWhileStalled fails the requests that wait for a shard which is taking too long, until ctx ends.
// Nearly every request touches every shard, so they would soon hold all the memory that other writes need.
// The call goes on meanwhile, to notice when the shard is back, and is cancelled once nobody asks any more.
func (c *call) shedWhileStalled(ctx context.Context, cancel context.CancelFunc) {
	defer c.queue.stall.Store(nil)
	wanted := time.Now()
	for ok := true; ok; ok = timing.Sleep(ctx, shedEvery) {
		var before time.Time
		isWanted, err := c.check()
		if c.queue.stall.Store(err); err != nil {
			c.fail(err)
			before = time.Now().Add(-shedEvery)
		}
		if c.queue.shed(before, err) || c.queue.missed.Swap(false) || isWanted {
			wanted = time.Now()
		}
		if time.Since(wanted) > patience/2 {
			cancel()
		}
	}
}

// check reports whether a request still waits for the call, and why it should wait no longer.
func (c *call) check() (isWanted bool, _ *fault.Error) {
	c.shard.mu.Lock()
	defer c.shard.mu.Unlock()
	for i := range c.spans {
		isWanted = isWanted || !c.spans[i].request.isOver()
	}
	if age := time.Since(c.began); age > callTimeout || age >= patience+c.server.usualTime() && c.isLeaderless() {
		return isWanted, c.stalled()
	}
	return isWanted, nil
}

// stalled says why the shard has not saved the call. It needs the shard's lock.
func (c *call) stalled() *fault.Error {
	causes := make([]string, topology.Replicas)
	for i, node := range c.replicas() {
		problem := cmp.Or(c.refusals[i], c.answers[i].text, "no answer")
		causes[i] = fmt.Sprintf("%s: %s", node.Name, problem)
	}
	err := fault.New(fault.ShardUnavailable, "shard %d: no two replicas have saved the write; %s",
		c.shard.number, strings.Join(causes, "; "))
	err.Shards = []int{c.shard.number}
	return err
}
