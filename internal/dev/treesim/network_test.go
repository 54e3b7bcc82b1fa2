package treesim

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A fabric is the simulated network. One lock guards it all.
type fabric struct {
	mu       sync.Mutex
	latency  time.Duration
	rate     float64 // bytes a second on each connection
	pipes    map[*pipe]struct{}
	writes   atomic.Int64
	writesBy map[string]int
	links    map[string]*machineLink // by node; nil unless links have a size
	// siteOf numbers the site of each node, and trips is setup.sites. across counts the bytes between sites.
	siteOf map[string]int
	trips  []time.Duration
	across atomic.Int64

	frozen map[string]int // by node: neither reads nor writes
	deaf   map[string]int // by node: what is sent to it is held up
	mute   map[string]int // by node: what it sends is held up
	slow   map[string]float64
	// corrupt lists the nodes whose next write gets a bit flipped.
	corrupt map[string]bool
	// cut holds up single paths. hung and undialling are by node: its disk does not answer, or its dials fail.
	cut              map[path]int
	hung, undialling map[string]int
	changed          *sync.Cond
}

type path struct{ from, to string }

func newFabric(latency time.Duration, rate float64) *fabric {
	f := &fabric{
		latency: latency, rate: rate, pipes: map[*pipe]struct{}{}, writesBy: map[string]int{},
		frozen: map[string]int{}, deaf: map[string]int{}, mute: map[string]int{},
		slow: map[string]float64{}, corrupt: map[string]bool{},
		cut: map[path]int{}, hung: map[string]int{}, undialling: map[string]int{},
	}
	f.changed = sync.NewCond(&f.mu)
	return f
}

// awaitDisk returns once a node's disk answers.
func (f *fabric) awaitDisk(name string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for f.hung[name] > 0 {
		f.changed.Wait()
	}
}

// farTrip returns what the distance between two nodes' sites adds to a round trip.
func (f *fabric) farTrip(from, to string) time.Duration {
	if a, b := f.siteOf[from], f.siteOf[to]; a != b {
		return f.trips[a+b-1]
	}
	return 0
}

func (f *fabric) mayDial(name string) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.undialling[name] == 0
}

// change edits the conditions and lets every reader look again.
func (f *fabric) change(edit func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	edit()
	f.changed.Broadcast()
	for p := range f.pipes {
		p.wake.Broadcast()
	}
}

// A machineLink is shared by all connections between its machine and others.
type machineLink struct{ out, in queue }

// A queue passes bytes in order of arrival, at a rate.
type queue struct {
	rate      float64
	busyUntil time.Time
	totals
}

// totals sum up what has passed a queue.
type totals struct {
	packets               int
	busy, waited, longest time.Duration
}

// add returns when the bytes will have passed.
func (q *queue) add(bytes int) time.Time {
	wait, takes := max(0, time.Until(q.busyUntil)), time.Duration(float64(bytes)/q.rate*float64(time.Second))
	q.busyUntil = time.Now().Add(wait + takes)
	q.totals = totals{q.packets + 1, q.busy + takes, q.waited + wait, max(q.longest, wait)}
	return q.busyUntil
}

// A pipe is one direction of a connection. Like TCP, it delays but never reorders.
type pipe struct {
	*fabric
	from, to   string
	wake       *sync.Cond
	packets    []packet
	busyUntil  time.Time
	readClosed bool
}

// A packet without bytes is the end of the pipe.
type packet struct {
	bytes []byte
	due   time.Time
	// ahead is a queue that it has yet to join when it is due.
	ahead *queue
}

var errClosed = errors.New("connection closed")

func (p *pipe) timeFor(bytes int) time.Duration {
	return time.Duration(float64(bytes) / p.rate * max(1, p.slow[p.from]) * float64(time.Second))
}

func (p *pipe) write(b []byte) {
	now := time.Now()
	if p.busyUntil.Before(now) {
		p.busyUntil = now
	}
	p.busyUntil = p.busyUntil.Add(p.timeFor(len(b)))
	b = bytes.Clone(b)
	if p.corrupt[p.from] && len(b) > 100 {
		b[len(b)/2] ^= 4
		delete(p.corrupt, p.from)
	}
	var ahead *queue
	if from, to := p.links[p.from], p.links[p.to]; from != to {
		if left := from.out.add(len(b)); left.After(p.busyUntil) {
			p.busyUntil = left
		}
		ahead = &to.in
	}
	due := p.busyUntil.Add(p.latency + p.farTrip(p.from, p.to)/2)
	if p.siteOf[p.from] != p.siteOf[p.to] {
		p.across.Add(int64(len(b)))
	}
	p.packets = append(p.packets, packet{b, due, ahead})
	time.AfterFunc(due.Sub(now), p.arrive)
}

// arrive moves on the packets that are due.
func (p *pipe) arrive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := 0; p.links != nil && i < len(p.packets); i++ {
		if k := &p.packets[i]; k.ahead != nil && !k.due.After(time.Now()) {
			k.due, k.ahead = k.ahead.add(len(k.bytes)), nil
			time.AfterFunc(time.Until(k.due), p.arrive)
		}
	}
	p.wake.Broadcast()
}

func (k packet) hasArrived() bool { return k.ahead == nil && !k.due.After(time.Now()) }

func (p *pipe) isHeld() bool {
	return p.from != p.to && p.mute[p.from]+p.deaf[p.to]+p.cut[path{p.from, p.to}] > 0 || p.frozen[p.from]+p.frozen[p.to] > 0
}

// A conn is one end of a connection.
type conn struct {
	net.Conn // for the methods that links do not use
	in, out  *pipe
	closed   chan struct{}
}

func (f *fabric) connect(from, to string) (dialler, listener conn) {
	f.mu.Lock()
	defer f.mu.Unlock()
	there := &pipe{fabric: f, from: from, to: to, wake: sync.NewCond(&f.mu)}
	back := &pipe{fabric: f, from: to, to: from, wake: sync.NewCond(&f.mu)}
	f.pipes[there], f.pipes[back] = struct{}{}, struct{}{}
	return conn{in: back, out: there, closed: make(chan struct{})}, conn{in: there, out: back, closed: make(chan struct{})}
}

func (c conn) Read(b []byte) (int, error) {
	p := c.in
	p.mu.Lock()
	defer p.mu.Unlock()
	for !p.readClosed && (len(p.packets) == 0 || !p.packets[0].hasArrived() || p.isHeld()) {
		p.wake.Wait()
	}
	if p.readClosed || p.packets[0].bytes == nil {
		return 0, errClosed
	}
	head := &p.packets[0]
	n := copy(b, head.bytes)
	if head.bytes = head.bytes[n:]; len(head.bytes) == 0 {
		p.packets = p.packets[1:]
	}
	return n, nil
}

func (c conn) Write(b []byte) (int, error) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if c.in.readClosed {
		return 0, errClosed
	}
	c.out.writes.Add(1)
	c.out.writesBy[c.out.from]++
	for segment := range slices.Chunk(b, 32<<10) {
		c.out.write(segment)
	}
	// As on a link's socket, only so much may wait unsent. The rest stays where the sender can reorder it.
	const unsentBytes = 256 << 10
	if wait := time.Until(c.out.busyUntil) - c.out.timeFor(unsentBytes); wait > 0 {
		c.out.mu.Unlock()
		defer c.out.mu.Lock()
		select {
		case <-time.After(wait):
		case <-c.closed:
			return 0, errClosed
		}
	}
	return len(b), nil
}

func (c conn) Close() error {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	if !c.in.readClosed {
		c.in.readClosed = true
		close(c.closed)
		c.in.wake.Broadcast()
		delete(c.in.pipes, c.in)
		c.out.write(nil)
	}
	return nil
}

// A link relies on that to free a frame that is half written. Real sockets have the same test in package quiet.
func TestClosingEndsAWriteThatWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, _ := newFabric(time.Millisecond, 1e3).connect("near", "far")
		time.AfterFunc(time.Second, func() { _ = near.Close() })
		began := time.Now()
		if _, err := near.Write(make([]byte, 1<<20)); err == nil || time.Since(began) != time.Second {
			t.Errorf("the write ended after %v, with %v", time.Since(began), err)
		}
	})
}
