package inflight

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/long"
)

// window is that of each of a task's inputs.
const window = 4 * frame

// A world runs real limiters in virtual time. Its events run one at a time, in order.
type world struct {
	random *rand.Rand
	// hasWrites is what every answer to a probe says of the foreground.
	hasWrites bool
	merges    []*merge

	mu     sync.Mutex // a limiter's timer adds events too
	events []event    // the next is last
	added  chan struct{}
}

type event struct {
	at time.Time
	do func()
}

func skipIfShort(t *testing.T) {
	if long.Short() {
		t.Skip("it runs for seconds, and one event at a time")
	}
}

func simulate(t *testing.T, name string, run func(t *testing.T, w *world)) {
	t.Run(name, func(t *testing.T) {
		skipIfShort(t)
		t.Parallel()
		synctest.Test(t, func(t *testing.T) {
			w := &world{random: rand.New(rand.NewPCG(1, 2)), added: make(chan struct{}, 1)}
			run(t, w)
			for _, m := range w.merges {
				m.close()
			}
			for _, m := range w.merges {
				requireEmpty(t, m.limiter)
			}
		})
	})
}

func (w *world) after(d time.Duration, do func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	at := time.Now().Add(d)
	place, _ := slices.BinarySearchFunc(w.events, at, func(e event, at time.Time) int { return at.Compare(e.at) })
	w.events = slices.Insert(w.events, place, event{at, do})
	flow.Signal(w.added)
}

// run lets time pass, and returns the bytes a second that each merge has received in it.
func (w *world) run(d time.Duration) (rates []float64) {
	for _, m := range w.merges {
		m.received = 0
	}
	over, timer := false, time.NewTimer(0)
	for w.after(d, func() { over = true }); !over; {
		w.mu.Lock()
		next := w.events[len(w.events)-1]
		wait := time.Until(next.at)
		if wait <= 0 {
			w.events = w.events[:len(w.events)-1]
		}
		w.mu.Unlock()
		if wait <= 0 {
			next.do()
			continue
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
			synctest.Wait() // for the limiters' timers of this instant
		case <-w.added:
		}
	}
	for _, m := range w.merges {
		rates = append(rates, float64(m.received)/d.Seconds())
	}
	return rates
}

// A queue passes bytes in order of arrival, at a rate.
type queue struct {
	rate      float64
	busyUntil time.Time
}

func (q *queue) backlog() time.Duration { return max(0, time.Until(q.busyUntil)) }

// add returns how long the bytes take to pass.
func (q *queue) add(bytes int) time.Duration {
	took := q.backlog() + time.Duration(float64(bytes)/q.rate*float64(time.Second))
	q.busyUntil = time.Now().Add(took)
	return took
}

// A host is a machine with a link of some size, which all its connections share.
type host struct {
	name    string
	out, in queue
	latency time.Duration // to and from any other
	disk    time.Duration // until a frame is made
	jitter  time.Duration // the mean extra delay of a third of the messages that it gets
	dead    bool
}

func newHosts(n int, rate float64, roundTrip time.Duration) (hosts []*host) {
	for i := range n {
		hosts = append(hosts, &host{name: fmt.Sprint(i), out: queue{rate: rate}, in: queue{rate: rate}, latency: roundTrip / 2})
	}
	return hosts
}

// A path carries one stream's messages, and calls arrived unless it loses them.
type path struct {
	host     *host // that sends
	up, down func(bytes int, arrived func())
}

func (w *world) carry(from, to *host) func(bytes int, arrived func()) {
	return func(bytes int, arrived func()) {
		if !from.dead {
			w.after(from.out.add(bytes)+from.latency+w.jitterOf(to), func() { w.after(to.in.add(bytes), arrived) })
		}
	}
}

func (w *world) jitterOf(h *host) time.Duration {
	if h.jitter == 0 || w.random.IntN(3) > 0 {
		return 0
	}
	return time.Duration(w.random.ExpFloat64() * float64(h.jitter))
}

// paths returns those of n streams to a host, which come from the senders in turn.
func (w *world) paths(n int, to *host, senders []*host) (paths []path) {
	for i := range n {
		from := senders[i%len(senders)]
		paths = append(paths, path{from, w.carry(from, to), w.carry(to, from)})
	}
	return paths
}

// A merge takes a frame from each of its inputs in turn, as fast as they come.
type merge struct {
	*world
	limiter  *Limiter
	inputs   []*input
	turn     int
	received int
}

// An input is a stream with both its ends.
type input struct {
	path
	merge    *merge
	stream   *Stream
	credit   int // at the sender
	frames   int // that have arrived
	consumed int // since the last grant
	probed   bool
	shortest time.Duration
}

// open starts a merge whose links have just had their handshakes.
func (w *world) open(l *Limiter, paths []path) *merge {
	m := &merge{world: w, limiter: l}
	w.merges = append(w.merges, m)
	for _, p := range paths {
		in := &input{path: p, merge: m, shortest: 2 * p.host.latency}
		in.stream = l.NewStream(p.host.name, func(g flow.Grant, probe bool) { w.after(0, func() { in.grant(g, probe) }) })
		m.inputs = append(m.inputs, in)
	}
	for _, in := range m.inputs {
		in.stream.Grant(flow.Grant{Bytes: window, Frame: frame})
	}
	m.advance()
	return m
}

// advance goes on until an input is dry. It passes over dead hosts, whose inputs a real merge would move.
func (m *merge) advance() {
	for ; ; m.turn = (m.turn + 1) % len(m.inputs) {
		switch in := m.inputs[m.turn]; {
		case in.host.dead:
		case in.frames == 0:
			in.stream.Need()
			return
		default:
			in.frames, in.consumed = in.frames-1, in.consumed+frame
			if in.consumed == window/2 {
				in.stream.Grant(flow.Grant{Bytes: in.consumed, Frame: frame})
				in.consumed = 0
			}
		}
	}
}

func (m *merge) close() {
	for _, in := range m.inputs {
		in.stream.Close()
	}
}

func (in *input) grant(g flow.Grant, probe bool) {
	const small = 100 // bytes
	m, sent := in.merge, time.Now()
	probe = probe && !in.probed
	in.probed = in.probed || probe
	in.down(small, func() {
		if probe {
			in.up(small, func() { in.answered(sent) })
		}
		for in.credit += g.Bytes; in.credit >= frame; in.credit -= frame {
			work := time.Duration(m.random.Int64N(int64(time.Millisecond)))
			m.after(in.host.disk+work, func() { in.up(frame, in.arrived) })
		}
	})
}

func (in *input) answered(sent time.Time) {
	s := Sample{RoundTrip: time.Since(sent), Shortest: min(in.shortest, time.Since(sent)), BesideForeground: in.merge.hasWrites}
	in.probed, in.shortest = false, s.Shortest
	in.merge.limiter.Observe(s)
}

func (in *input) arrived() {
	in.frames++
	in.merge.received += frame
	in.stream.Arrived(frame)
	in.merge.advance()
}

// watch calls delay each millisecond, and returns what takes the mean and the 99th percentile of its results so far.
func (w *world) watch(delay func() time.Duration) func() (mean, worst time.Duration) {
	var (
		delays []time.Duration
		look   func()
	)
	look = func() {
		delays = append(delays, delay())
		w.after(time.Millisecond, look)
	}
	look()
	return func() (mean, worst time.Duration) {
		slices.Sort(delays)
		return sum(delays) / time.Duration(len(delays)), delays[len(delays)*99/100]
	}
}

func sum[T float64 | time.Duration](values []T) (total T) {
	for _, v := range values {
		total += v
	}
	return total
}
