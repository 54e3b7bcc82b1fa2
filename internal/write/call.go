package write

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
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
	// The pause before asking a replica again doubles between these.
	minPause, maxPause = 2 * time.Millisecond, 100 * time.Millisecond
	// workerBytes is a worker's goroutine, timers and probes.
	workerBytes = 8 << 10
)

// A call takes parts of one kind to their shard's leader, in as many attempts as that takes.
//
// An attempt that gets no reply may have been saved. Suppose that it was, that a deletion of its
// samples has followed, and that the call now tries again: the samples would come back, though
// nobody has sent them since. So every attempt names the last edit that the server knew when
// the first such attempt left, the leader refuses it if there is a later one, and the requests fail.
type call struct {
	*queue
	linger time.Duration
	began  time.Time

	// uncertain says that an attempt got no reply. From then on, lastEdit stays as that attempt had it.
	uncertain bool
	lastEdit  uint64

	// These belong to the queue's lock.
	parts   []sentPart
	answers [topology.Replicas]answer
	// refusals say why replicas would not append the call, which their answers to probes do not.
	refusals [topology.Replicas]string
}

// A sentPart remembers how many items a part put in a batch, since the part may be withdrawn before the reply.
type sentPart struct {
	*part
	itemCount int
}

// deliver returns when every part is over, and the shard has a leader or is no longer asked for.
func (c *call) deliver() {
	c.began = time.Now()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	alarm := time.AfterFunc(patience, func() { c.shedWhileStalled(ctx, cancel) })
	defer alarm.Stop()

	for pause := minPause; ; {
		progress, err := c.attempt(ctx)
		if err != nil {
			c.fail(err)
			return
		}
		if !c.hasParts() && progress {
			return
		}
		if !progress {
			sleep(ctx, pause)
			pause = min(2*pause, maxPause)
		}
	}
}

// hasParts drops the parts that are over, and reports whether any are left.
func (c *call) hasParts() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.parts = slices.DeleteFunc(c.parts, sentPart.isOver)
	return len(c.parts) > 0
}

func (c *call) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.parts {
		p.fail(err)
	}
}

// attempt sends as many of the parts as fit one batch, and acts on the reply. An error fails the call.
func (c *call) attempt(ctx context.Context) (progress bool, _ error) {
	to, err := c.findRoute(ctx)
	if err != nil {
		return false, err
	}
	// A deletion may be repeated at will: whatever it then removes was written while it was under way.
	if !c.uncertain || c.kind == wire.Delete {
		c.lastEdit = to.lastEdit
	}
	count, size := c.measure()
	memory, err := c.reserve(size)
	if err != nil {
		return false, ctx.Err()
	}
	defer memory.Release()
	request := c.encode(to, count, size)
	if request == nil {
		return true, nil
	}

	reply, err := c.send(ctx, to, request)
	switch {
	case fault.Is(err, fault.BadRequest):
		return false, err
	case fault.Is(err, fault.MemoryBudget), fault.Is(err, fault.ShardUnavailable), transport.IsUnsent(err):
		return false, ctx.Err()
	case err != nil:
		c.uncertain = true
		return false, ctx.Err()
	}
	switch reply.Outcome {
	case wire.Saved:
		c.conclude(count, reply)
		return true, nil
	case wire.KeysNeeded:
		return c.includeKeys(count, reply.Unknown), nil
	case wire.EditSince:
		if c.uncertain && c.kind != wire.Delete {
			return false, fault.New(fault.Unavailable,
				"shard %d: the write was interrupted, and a deletion or replacement has come since", c.shard)
		}
		return reply.LastEdit != c.lastEdit, nil
	case wire.NotLeader:
		return reply.Leader != wire.NoLeader && reply.Term > to.term, nil
	default:
		return false, nil
	}
}

// measure returns how many of the parts fit a batch with the keys that they have taken on, and their size.
func (c *call) measure() (count, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.parts {
		if count > 0 && size+p.size() > c.callBytes {
			break
		}
		count, size = count+1, size+p.size()
	}
	return count, size
}

// reserve pays for a batch, and for a reply that refuses all of it. It must not join the
// ledger's queue, where new requests wait for the memory that this call will free.
func (c *call) reserve(size int) (*flow.Reservation, error) {
	bytes := int64(2*size + workerBytes)
	memory, err := c.cfg.Ledger.Reserve(flow.Work, bytes)
	if err != nil {
		return c.lastResort.Reserve(flow.Work, bytes)
	}
	return memory, nil
}

// encode returns the request that carries the first count parts, or nil if all have been withdrawn.
func (c *call) encode(to route, count, size int) []byte {
	request := make([]byte, 0, wire.WriteHeaderBytes+size)
	header := wire.WriteRequest{Kind: c.kind, LastEdit: c.lastEdit, Relay: to.isRelayed(), Linger: c.linger}
	request = header.Append(request)
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.ContainsFunc(c.parts[:count], func(p sentPart) bool { return !p.isOver() }) {
		return nil
	}
	for i, p := range c.parts[:count] {
		request = p.appendTo(request)
		c.parts[i].itemCount = len(p.items)
	}
	return request
}

// An itemFinder turns rising indexes in a batch into places in the parts that made it.
type itemFinder struct {
	parts  []sentPart
	passed int // items before parts[0]
}

// find returns a nil part if the item's part is over, or if the batch has no such item.
func (f *itemFinder) find(index int) (p *part, item int) {
	for len(f.parts) > 0 && index >= f.passed+f.parts[0].itemCount {
		f.passed += f.parts[0].itemCount
		f.parts = f.parts[1:]
	}
	if len(f.parts) == 0 || index < f.passed || f.parts[0].isOver() {
		return nil, 0
	}
	return f.parts[0].part, index - f.passed
}

// includeKeys reports whether the next attempt will differ from the last.
func (c *call) includeKeys(count int, unknown []int) (changed bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	items := itemFinder{parts: c.parts[:count]}
	for _, index := range unknown {
		if p, i := items.find(index); p != nil {
			before := p.keyBytes
			p.includeKey(i)
			changed = changed || p.keyBytes > before
		}
	}
	return changed
}

// conclude gives each of the first count parts its own refusals, and ends it.
func (c *call) conclude(count int, reply wire.WriteReply) {
	c.mu.Lock()
	defer c.mu.Unlock()
	items := itemFinder{parts: c.parts[:count]}
	for _, refusal := range reply.Refusals {
		if p, i := items.find(refusal.Item); p != nil {
			p.refuse(i, refusal, reply.Cutoff)
		}
	}
	for _, p := range c.parts[:count] {
		if p.isOver() {
			continue
		}
		if p.next != nil && !p.next.isOver() {
			c.push(p.next)
		}
		p.saved()
	}
}

// shedWhileStalled fails the requests that wait for a shard which is taking too long, until ctx ends.
// Nearly every request touches every shard, so they would soon hold all the memory that other writes need.
// The call goes on meanwhile, to notice when the shard is back, and is cancelled once nobody asks any more.
func (c *call) shedWhileStalled(ctx context.Context, cancel context.CancelFunc) {
	defer c.stall.Store(nil)
	wanted := time.Now()
	for ok := true; ok; ok = sleep(ctx, shedEvery) {
		c.mu.Lock()
		pending := slices.ContainsFunc(c.parts, func(p sentPart) bool { return !p.isOver() })
		if c.missed.Swap(false) || len(c.waiting) > 0 || pending {
			wanted = time.Now()
		}
		if age := time.Since(c.began); age > callTimeout || age >= patience+c.usualTime() && c.isLeaderless() {
			err := c.stalled()
			c.stall.Store(err)
			for _, p := range c.parts {
				p.fail(err)
			}
			c.shed(time.Now().Add(-shedEvery), err)
		} else {
			c.stall.Store(nil)
		}
		idle := time.Since(wanted) > patience/2
		c.mu.Unlock()
		if idle {
			cancel()
		}
	}
}

// stalled says why the shard has not saved the call. It needs the queue's lock.
func (c *call) stalled() *fault.Error {
	causes := make([]string, len(c.replicas))
	for i, node := range c.replicas {
		problem := cmp.Or(c.refusals[i], c.answers[i].text, "no answer")
		causes[i] = fmt.Sprintf("%s: %s", node.Name, problem)
	}
	err := fault.New(fault.ShardUnavailable, "shard %d: no two replicas have saved the write; %s",
		c.shard, strings.Join(causes, "; "))
	err.Shards = []int{c.shard}
	return err
}

// sleep waits for d, and reports whether ctx is still live.
func sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}
