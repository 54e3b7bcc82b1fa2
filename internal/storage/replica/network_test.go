package replica

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A fabric is a network inside a synctest bubble. Every message takes a seeded
// time, to the nanosecond, so that no two things happen at once and a seed replays.
type fabric struct {
	seed     uint64
	maxDelay time.Duration
	messages sync.WaitGroup
	closed   chan struct{}

	// addresses has the node by which each name is known here. Every layout has Node values of its own.
	addresses *topology.Topology

	// hasForgetfulWriters says that writers act as if they had restarted, and so ask no replica for what they have confirmed.
	hasForgetfulWriters atomic.Bool

	mu        sync.Mutex
	endpoints map[*topology.Node]*endpoint
	// saidGoodbye marks the nodes whose last process has stopped in good order.
	saidGoodbye map[*topology.Node]bool
	rules       []*rule
	calls       map[string]int
	distances   map[*topology.Node]time.Duration
	// lags add to the time of each message.
	lags []*func(route) time.Duration
	// readingUntil says for how long a node sends receipts.
	readingUntil map[string]time.Time
}

type route struct {
	from, to *topology.Node
	method   string
	// bytes is the size of a request, and 0 for a reply.
	bytes int
}

// A rule catches the messages on some routes. It loses them, or holds them until it is lifted.
type rule struct {
	catches func(route) bool
	hold    bool
	lifted  chan struct{}
}

func newFabric(seed uint64) *fabric {
	return &fabric{
		seed: seed, maxDelay: time.Millisecond, closed: make(chan struct{}), calls: map[string]int{},
		endpoints: map[*topology.Node]*endpoint{},
		distances: map[*topology.Node]time.Duration{}, saidGoodbye: map[*topology.Node]bool{},
		readingUntil: map[string]time.Time{},
	}
}

func (f *fabric) impose(hold bool, catches func(route) bool) (lift func()) {
	r := &rule{catches, hold, make(chan struct{})}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.rules = append(f.rules, r)
	return sync.OnceFunc(func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.rules = slices.DeleteFunc(f.rules, func(other *rule) bool { return other == r })
		close(r.lifted)
	})
}

// delays returns the times of a request and its reply. They do not depend on which
// goroutine asks first. Most messages are quick, and a few are overtaken by much.
func (f *fabric) delays(r route, request []byte) (there, home time.Duration) {
	message := xxhash.Sum64String(r.from.Name+r.to.Name+r.method) + xxhash.Sum64(request)
	message += uint64(time.Now().UnixNano())
	random := rand.New(rand.NewPCG(f.seed, series.Mix(message)))
	f.mu.Lock()
	defer f.mu.Unlock()
	distance := f.distances[r.from] + f.distances[r.to]
	there = distance + logUniform(random, 100*time.Microsecond, f.maxDelay)
	home = distance + logUniform(random, 100*time.Microsecond, f.maxDelay)
	for _, lag := range f.lags {
		there, home = there+(*lag)(r), home+(*lag)(route{r.to, r.from, "reply to " + r.method, 0})
	}
	return there, home
}

// addLag makes each message take longer by what lag returns, which is called under the fabric's lock.
func (f *fabric) addLag(lag func(route) time.Duration) (remove func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.lags = append(f.lags, &lag)
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.lags = slices.DeleteFunc(f.lags, func(other *func(route) time.Duration) bool { return other == &lag })
	}
}

func logUniform(random *rand.Rand, least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), random.Float64()))
}

// travel takes a message along r, and reports whether it arrives.
func (f *fabric) travel(r route, beat time.Duration) bool {
	for delay := beat; ; {
		time.Sleep(delay) // far cheaper than a timer's channel
		select {
		case <-f.closed:
			return false
		default:
		}
		var holder *rule
		f.mu.Lock()
		for _, rule := range f.rules {
			if rule.catches(r) && (holder == nil || holder.hold) {
				holder = rule
			}
		}
		f.mu.Unlock()
		if holder == nil || !holder.hold {
			return holder == nil
		}
		since := time.Now()
		select {
		case <-holder.lifted:
			// Stay on this message's own beat, whichever rule was the last to let go.
			delay = beat - time.Since(since)%beat
		case <-f.closed:
			return false
		}
	}
}

// An endpoint is one process's end of the fabric.
type endpoint struct {
	*fabric
	// node is its address, and claims the node that it says it is. They differ for a twin.
	node, claims *topology.Node
	handlers     map[string]transport.CallHandler
}

func (f *fabric) newEndpoint(node *topology.Node) *endpoint {
	return &endpoint{f, node, node, map[string]transport.CallHandler{}}
}

// plug makes e the process that answers for node. With nil, none does.
func (f *fabric) plug(node *topology.Node, e *endpoint) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.endpoints[node] = e
	delete(f.saidGoodbye, node)
}

// sayGoodbye has callers know, as on a real link, that a process which has stopped serves no more of their calls.
func (f *fabric) sayGoodbye(node *topology.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saidGoodbye[node] = true
}

// refusal returns the error of a request that finds no process.
func (f *fabric) refusal(node *topology.Node) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.saidGoodbye[node] {
		return transport.Unsent(fault.New(fault.Unavailable, "it has shut down"))
	}
	return fault.New(fault.Unavailable, "connection refused")
}

func (f *fabric) process(node *topology.Node) *endpoint {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.endpoints[node]
}

func (f *fabric) count(method string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.calls[method]
}

func (e *endpoint) Handle(method string, h transport.CallHandler) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.handlers[method] = h
}

// handler returns nil if the process is down, or still opens its disk.
func (e *endpoint) handler(method string) transport.CallHandler {
	if e == nil {
		return nil
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.handlers[method]
}

// Call is harsher than TCP: a request outlives its caller, and may reach a later
// process than the one that it was meant for.
func (e *endpoint) Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error) {
	type outcome struct {
		reply []byte
		err   error
	}
	if method == wire.HoldsSaved && e.hasForgetfulWriters.Load() {
		return []byte("{}"), nil
	}
	to = e.addresses.Node(to.Name)
	name := strings.TrimSuffix(method, inHistory) // a test means both forms of a call
	out, back := route{e.node, to, name, len(request)}, route{to, e.node, "reply to " + name, 0}
	there, home := e.delays(out, request)
	done := make(chan outcome, 1)
	if e.process(e.node) == e {
		e.mu.Lock()
		e.calls[name]++
		e.mu.Unlock()
		e.messages.Go(func() {
			if !e.travel(out, there) {
				done <- outcome{err: e.breakLink()}
				return
			}
			var o outcome
			if peer := e.process(to); peer.handler(method) == nil {
				o.err = e.refusal(to)
			} else if o.reply, o.err = peer.handler(method)(context.WithoutCancel(ctx), e.claims, bytes.Clone(request)); e.process(to) != peer {
				o = outcome{err: fault.New(fault.Unavailable, "connection reset")}
			}
			if !e.travel(back, home) {
				o = outcome{err: e.breakLink()}
			}
			done <- o
		})
	}
	select {
	case o := <-done:
		return o.reply, o.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (f *fabric) LastReceipt(from *topology.Node) time.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.MinFunc([]time.Time{time.Now(), f.readingUntil[from.Name]}, time.Time.Compare)
}

// sendReceipts has a node send them from now on, for so long.
func (f *fabric) sendReceipts(node *topology.Node, d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.readingUntil[node.Name] = time.Now().Add(d)
}

// breakLink waits as long as a real link does for a peer that has gone silent.
func (f *fabric) breakLink() error {
	select {
	case <-time.After(8 * time.Second):
	case <-f.closed:
	}
	return fault.New(fault.Unavailable, "no answer for 8 s")
}

// setDistance makes every message to or from a node take so much longer.
func (f *fabric) setDistance(node *topology.Node, d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.distances[node] = d
}

func (f *fabric) setMaxDelay(d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.maxDelay = d
}
