package replica

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"
)

// A trace keeps all that happens in a test, and formats it only if the test fails.
type trace struct {
	mu    sync.Mutex
	lines []traceLine
}

type traceLine struct {
	at      time.Time
	event   string
	details []any
}

func (t *trace) add(event string, details []any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lines = append(t.lines, traceLine{time.Now(), event, details})
}

func (t *trace) String() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	var text strings.Builder
	for _, line := range t.lines {
		fmt.Fprintf(&text, "\n%s %s %v", line.at.Format("04:05.000000"), line.event, line.details)
	}
	return text.String()
}

// A traceHandler adds a node's log to a trace.
type traceHandler struct {
	*trace
	node string
}

func (h traceHandler) Handle(_ context.Context, r slog.Record) error {
	var details []any
	r.Attrs(func(a slog.Attr) bool {
		details = append(details, a)
		return true
	})
	h.add("    "+h.node+": "+r.Message, details)
	return nil
}

func (traceHandler) Enabled(context.Context, slog.Level) bool { return true }
func (h traceHandler) WithAttrs([]slog.Attr) slog.Handler     { return h }
func (h traceHandler) WithGroup(string) slog.Handler          { return h }
