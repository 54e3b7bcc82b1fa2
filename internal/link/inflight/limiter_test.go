package inflight

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
)

const (
	frame = 128 << 10
	ms    = time.Millisecond
)

// A rig is a limiter whose bound is 8 frames, and what has left it.
type rig struct {
	*Limiter
	t *testing.T

	mu     sync.Mutex
	grants []string
	probes int
}

func withLimiter(t *testing.T, run func(l *rig)) {
	synctest.Test(t, func(t *testing.T) {
		l := &rig{Limiter: NewLimiter(), t: t}
		l.bound.bytes = 8 * frame
		run(l)
	})
}

// stream returns a stream that has had its first frame. Its host is the first letter of its name.
func (l *rig) stream(name string) *Stream {
	s := l.newStream(name)
	s.begun = true
	return s
}

func (l *rig) newStream(name string) *Stream {
	s := l.NewStream(name[:1], func(g flow.Grant, probe bool) {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.grants = append(l.grants, fmt.Sprintf("%s:%g", name, float64(g.Bytes)/float64(g.Frame)))
		if probe {
			l.probes++
		}
	})
	l.t.Cleanup(s.Close)
	return s
}

// expect lets some time pass, and checks the grants since its last call, each as stream:frames.
func (l *rig) expect(after time.Duration, want string) {
	l.t.Helper()
	time.Sleep(after)
	synctest.Wait()
	l.mu.Lock()
	defer l.mu.Unlock()
	if got := strings.Join(l.grants, " "); got != want {
		l.t.Fatalf("granted %q, want %q", got, want)
	}
	l.grants = nil
}

// fill spends the whole bound on a stream of its own.
func (l *rig) fill() *Stream {
	s := l.stream("a")
	s.Grant(frames(8))
	l.expect(0, "a:8")
	return s
}

func frames(n int) flow.Grant { return flow.Grant{Bytes: n * frame, Frame: frame} }

func TestGrantsLeaveInOrderAsFramesArrive(t *testing.T) {
	withLimiter(t, func(l *rig) {
		a := l.fill()
		l.stream("a1").Grant(frames(2))
		l.stream("a2").Grant(frames(2))
		l.expect(0, "")
		a.Arrived(frame)
		l.expect(0, "a1:2")
		a.Arrived(frame)
		l.expect(0, "")
		a.Arrived(frame)
		l.expect(0, "a2:2")
	})
}

func TestEachInputGetsAFirstFrameBeforeAnyGetsMore(t *testing.T) {
	withLimiter(t, func(l *rig) {
		a := l.fill()
		for i := range 6 {
			l.newStream(fmt.Sprint("a", i)).Grant(frames(4))
		}
		a.Close()
		l.expect(0, "a0:1 a1:1 a2:1 a3:1 a4:1 a5:1 a0:2")
	})
}

func TestANeededStreamPassesTheLineAndTheBoundOnce(t *testing.T) {
	withLimiter(t, func(l *rig) {
		l.fill()
		l.stream("a1").Grant(frames(4))
		needed := l.stream("a2")
		needed.Grant(frames(4))
		needed.Need()
		l.expect(0, "a2:2")
		needed.Need()
		needed.Arrived(frame)
		needed.Arrived(frame)
		l.expect(0, "")
	})
}

// A sender begins a frame only with credit for all of it.
func TestWhatAShortFrameLeavesIsNotOnItsWay(t *testing.T) {
	withLimiter(t, func(l *rig) {
		s := l.newStream("a1")
		s.Grant(frames(1))
		l.stream("a").Grant(frames(8))
		l.stream("a2").Grant(frames(2))
		s.Grant(frames(3))
		l.expect(0, "a1:1 a:7")
		s.Arrived(4 << 10)
		l.expect(0, "a:1")
		s.Need()
		l.expect(0, "a1:2")
	})
}

// A window that shrinks has no credit to give. Its sender would go on waiting for room for the larger frame.
func TestASmallerFrameSizeReachesTheSenderWithoutCredit(t *testing.T) {
	withLimiter(t, func(l *rig) {
		a, held := l.fill(), l.stream("a1")
		a.Grant(flow.Grant{Frame: frame / 2})
		l.expect(0, "a:0")
		held.Grant(frames(1))
		held.Grant(flow.Grant{Frame: frame / 2})
		l.expect(0, "")
		a.Close()
		l.expect(0, "a1:2")
	})
}

func TestAGrantStopsCountingWhenItsLeaseEnds(t *testing.T) {
	withLimiter(t, func(l *rig) {
		dead := l.fill()
		l.stream("a1").Grant(frames(8))
		l.expect(lease-1, "")
		l.expect(1, "a1:8")
		l.stream("a2").Grant(frames(2))
		dead.Arrived(frame) // must not be taken off twice
		l.expect(0, "")
	})
}

func TestOneMachineGetsOnlyItsShare(t *testing.T) {
	withLimiter(t, func(l *rig) {
		a, b, _, _ := l.stream("a"), l.stream("b"), l.stream("c"), l.stream("d")
		a.Grant(frames(8))
		b.Grant(frames(2))
		l.expect(0, "a:4 b:2")
	})
}

func TestAClosedStreamGetsNothing(t *testing.T) {
	withLimiter(t, func(l *rig) {
		a, closed := l.fill(), l.stream("a1")
		closed.Grant(frames(2))
		closed.Close()
		closed.Close()
		closed.Grant(frames(2))
		closed.Need()
		a.Close()
		a.Arrived(frame)
		l.expect(time.Second, "")
		requireEmpty(l.t, l.Limiter)
	})
}

func TestProbesAreSpacedOut(t *testing.T) {
	withLimiter(t, func(l *rig) {
		s := l.stream("a")
		for range 100 {
			s.Grant(frames(1))
			s.Arrived(frame)
			time.Sleep(sampleGap / 10)
		}
		if l.probes != 10 {
			l.t.Errorf("%d probes", l.probes)
		}
	})
}

func TestABoundThatIsNotUsedDoesNotGrow(t *testing.T) {
	b := bound{bytes: usualBound}
	for range 1000 {
		b.observe(Sample{})
	}
	if b.bytes != usualBound {
		t.Errorf("the bound is %v", b.bytes)
	}
}

func TestAFewSickNodesDoNotLowerTheBound(t *testing.T) {
	b := bound{bytes: usualBound}
	for i := range 1000 {
		var delay time.Duration
		if b.binding = true; i%100 < 10 {
			delay = 10 * time.Second
		}
		b.observe(Sample{RoundTrip: delay})
	}
	if b.bytes < usualBound {
		t.Errorf("the bound is %v", b.bytes)
	}
}

func TestTheBoundNeverCloses(t *testing.T) {
	b := bound{bytes: usualBound}
	for range 1000 {
		b.observe(Sample{RoundTrip: 10 * time.Second})
	}
	if b.bytes != leastBound {
		t.Errorf("the bound is %v", b.bytes)
	}
}

func requireEmpty(t *testing.T, l *Limiter) {
	t.Helper()
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.flying != 0 || len(l.line)+len(l.machines)+len(l.leases) > 0 {
		t.Errorf("closed streams have left %d bytes, %d places in line, %d machines and %d leases",
			l.flying, len(l.line), len(l.machines), len(l.leases))
	}
}

func TestFramesStaySmallBesideTheBound(t *testing.T) {
	for bound, want := range map[int]int{leastBound: frame, 2 << 20: 2 * frame, 64 << 20: 4 * frame} {
		withLimiter(t, func(l *rig) {
			l.bound.bytes = float64(bound)
			var got flow.Grant
			s := l.NewStream("a", func(g flow.Grant, _ bool) { got = g })
			defer s.Close()
			if s.Grant(flow.Grant{Bytes: 16 * frame, Frame: 4 * frame}); got.Frame != want {
				t.Errorf("with a bound of %d, the grant is %+v, want frames of %d", bound, got, want)
			}
		})
	}
}
