package transport

import (
	"context"
	"runtime"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A frozen peer passes on no cancellation, and the keepalive takes too long for the second within which memory must be free.
// So work for a peer ends after watchTicks ticks of silence. The link stays, and a peer that had only paused asks again.
// Ticks are counted, as the keepalive's are.
const (
	watchTick  = 100 * time.Millisecond
	watchTicks = 6
)

// watchedBit, in a stream's id, says that its receiver lets silence end it.
const watchedBit = 1 << 63

// A watch ends the work that a link's peer has asked for, if that peer falls silent.
type watch struct {
	mu     sync.Mutex
	work   map[*func()]struct{} // each function ends some
	timer  *time.Timer          // nil without work
	heard  uint64
	silent int
}

// onSilence calls end if the peer falls silent before stop is called.
func (l *link) onSilence(end func()) (stop func()) {
	w := &l.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.timer == nil {
		w.work, w.heard, w.silent = make(map[*func()]struct{}), l.heard.Load(), 0
		w.timer = time.AfterFunc(watchTick, l.checkWatch)
	}
	w.work[&end] = struct{}{}
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.work, &end)
	}
}

func (w *watch) awaitsAnswer() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.silent > 0
}

func (l *link) checkWatch() {
	w := &l.watch
	if w.awaitsAnswer() {
		// A timer's goroutine passes all that wait for a core. The answer is read by one that does not, as in the
		// midst of a thousand handshakes. So each further tick waits in the same queue.
		runtime.Gosched()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.work) == 0 {
		w.timer = nil
		return
	}
	w.timer.Reset(watchTick)
	w.silent++
	if heard := l.heard.Load(); heard != w.heard {
		w.heard, w.silent = heard, 0
	}
	if w.silent == 1 {
		l.send(kindPing, 0, 0, 0)
	}
	if w.silent == watchTicks {
		for end := range w.work {
			(*end)()
		}
	}
}

// paused returns the error of work that was ended for the peer's silence.
func (l *link) paused(code fault.Code) error {
	return fault.New(code, "%s was silent for %v", l.peer.Name, watchTicks*watchTick).Because(fault.CallerPaused)
}

type linkKey struct{}

// WhileCallerAnswers runs a part of a call's handler that holds much memory for long, and ends it if the caller falls silent
// while isWatched holds.
func WhileCallerAnswers[T any](ctx context.Context, isWatched func() bool, work func(context.Context) (T, error)) (T, error) {
	l, isRemote := ctx.Value(linkKey{}).(*link)
	if !isRemote {
		return work(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer l.onSilence(func() {
		if isWatched() {
			cancel(l.paused(fault.Unavailable))
		}
	})()
	answer, err := work(ctx)
	if cause := context.Cause(ctx); err != nil && fault.ReasonOf(cause) == fault.CallerPaused {
		err = cause
	}
	return answer, err
}
