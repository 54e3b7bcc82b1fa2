package shed

import (
	"fmt"
	"log/slog"
	"runtime"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

const limit, ceiling, collection = 1000, 1300, 100 * time.Millisecond

// A process is a Heap whose memory nobody has reserved.
type process struct {
	*Guard
	mu                      sync.Mutex
	live, garbage, inCaches int64
	ended                   []string
}

func newProcess() *process {
	p := new(process)
	p.Guard = NewGuard(Config{Heap: p, EmptyCaches: func() { p.change(func() { p.inCaches = 0 }) }, Log: slog.New(slog.DiscardHandler)})
	return p
}

func (p *process) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	f()
}

func (p *process) Usage() (u Usage) {
	p.change(func() {
		u = Usage{Live: p.live + p.inCaches, Total: p.live + p.inCaches + p.garbage, Limit: limit, Cap: ceiling}
	})
	return u
}

func (p *process) Collect() {
	time.Sleep(collection)
	p.change(func() { p.garbage = 0 })
}

// start adds work that holds so many bytes until it is ended.
func (p *process) start(t *testing.T, name string, bytes int64, w Work) {
	var leave func()
	w.End = func(err error) {
		if !fault.Is(err, fault.MemoryBudget) || fault.From(err).NeverFits() {
			t.Errorf("%s is ended with %v", name, err)
		}
		p.change(func() { p.live, p.ended = p.live-bytes, append(p.ended, name) })
		leave()
	}
	leave = p.Register(w)
	p.change(func() { p.live += bytes })
}

func sized(bytes int64) Work { return Work{Bytes: func() int64 { return bytes }} }

func stalled(d time.Duration) Work { return Work{Stalled: func() time.Duration { return d }} }

func (p *process) settle() {
	p.Check()
	time.Sleep(time.Minute)
	synctest.Wait()
}

func TestGarbageAndCachesCostNobodyAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcess()
		p.start(t, "query", 900, sized(900))
		p.garbage = 150
		if p.settle(); p.Stats() != (Stats{}) {
			t.Errorf("a full heap with ordinary garbage gives %+v", p.Stats())
		}
		p.garbage, p.inCaches = 300, 90
		if err := p.AdmitRead(t.Context()); err != nil || p.Stats() != (Stats{Shortages: 1}) || p.inCaches > 0 {
			t.Errorf("got %v and %+v, with %d bytes in caches", err, p.Stats(), p.inCaches)
		}
	})
}

func TestTheSlowestAndThenTheLargestAreEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcess()
		p.start(t, "small", 300, sized(300))
		p.start(t, "probe", 500, stalled(time.Millisecond))
		p.start(t, "stalled", 10, stalled(2*time.Second))
		p.start(t, "large", 400, sized(400))
		p.start(t, "stalled for long", 10, stalled(time.Minute))
		if p.settle(); !slices.Equal(p.ended, []string{"stalled for long", "stalled", "large"}) {
			t.Errorf("it has ended %q", p.ended)
		}
		if err := p.AdmitRead(t.Context()); err != nil {
			t.Errorf("afterwards a read gets %v", err)
		}
	})
}

func TestALargeCrowdIsShedInFewSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcess()
		for i := range 1250 {
			p.start(t, fmt.Sprint(i), 1, sized(1))
		}
		p.Check()
		if err := p.AdmitRead(t.Context()); err != nil || len(p.ended) > 625 {
			t.Errorf("a read gets %v, after %d of 1250 were ended where 300 would do", err, len(p.ended))
		}
	})
}

func TestWritesAreHeldOffLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newProcess()
		for _, c := range []struct {
			live                      int64
			admitsReads, admitsWrites bool
		}{{980, false, true}, {1050, false, false}, {980, false, true}, {900, true, true}} {
			p.change(func() { p.live = c.live })
			p.settle()
			if read, write := p.AdmitRead(t.Context()), p.AdmitWrite(t.Context()); (read == nil) != c.admitsReads || (write == nil) != c.admitsWrites {
				t.Errorf("with %d bytes, a read gets %v, and a write %v", c.live, read, write)
			}
		}
	})
}

func TestWorkThatHangsDoesNotShieldTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, hanging := newProcess(), sized(1<<20)
		hanging.End = func(error) {}
		defer p.Register(hanging)()
		p.start(t, "query", 1000, sized(1))
		if p.settle(); len(p.ended) != 1 {
			t.Errorf("it has ended %q", p.ended)
		}
	})
}

func TestTheRuntimeCountsWhatIsLive(t *testing.T) {
	const size = 64 << 20
	heap := Runtime(func() (int64, int64) { return size, 2 * size })
	held := make([]byte, size)
	heap.Collect()
	if usage := heap.Usage(); !usage.isShort() || usage.Live < size || usage.Total < usage.Live {
		t.Errorf("with %d bytes held: %+v", size, usage)
	}
	runtime.KeepAlive(held)
	heap.Collect()
	if usage := heap.Usage(); usage.isShort() {
		t.Errorf("with nothing held: %+v", usage)
	}
}
