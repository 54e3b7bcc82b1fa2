package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/link/wire"
)

// turnLasts is how long edits wait for a writer that may never come back.
const turnLasts = 2 * time.Second

// turns keeps edits from starving a distant writer.
//
// A call that does not name the last edit is refused, and comes again a round trip later. By then a nearer
// server may have made the next edit, and so on for ever. So a refusal gives its writer a turn, and an edit
// waits for the turns that were given before its own. Turns change only who goes first, never what is accepted.
type turns struct {
	mu   sync.Mutex
	open []*turn // in order of their first refusal
}

// A writer is one server's calls of one kind.
type writer struct {
	server string
	kind   wire.Kind
}

type turn struct {
	writer writer
	expiry *time.Timer
	over   chan struct{}
}

// give gives w a turn, or makes the one that it has last longer.
func (t *turns) give(w writer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.index(w); i < len(t.open) {
		t.open[i].expiry.Reset(turnLasts)
		return
	}
	t.open = append(t.open, &turn{writer: w, expiry: time.AfterFunc(turnLasts, func() { t.end(w) }), over: make(chan struct{})})
}

// end ends w's turn, if it has one.
func (t *turns) end(w writer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := t.index(w); i < len(t.open) {
		t.open[i].expiry.Stop()
		close(t.open[i].over)
		t.open = slices.Delete(t.open, i, i+1)
	}
}

// await waits for the turns that are now ahead of w's, or for all of them if it has none.
func (t *turns) await(ctx context.Context, w writer) error {
	t.mu.Lock()
	ahead := slices.Clone(t.open[:t.index(w)])
	t.mu.Unlock()
	for _, other := range ahead {
		select {
		case <-other.over:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// index returns the place of w's turn, or else the end of the line. It needs t.mu.
func (t *turns) index(w writer) int {
	if i := slices.IndexFunc(t.open, func(other *turn) bool { return other.writer == w }); i >= 0 {
		return i
	}
	return len(t.open)
}
