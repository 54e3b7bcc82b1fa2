// Package timing has a sleep that a context can cut short, the pauses between retries, and a watch for a frozen process.
//
// A [Backoff] doubles its pause from Min up to Max:
//
//	pauses := timing.Backoff{Min: 10 * time.Millisecond, Max: time.Second}
//	next := pauses.Next()
package timing

import (
	"context"
	"time"
)

// Sleep waits for d or the end of ctx, and reports whether ctx is still live.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-time.After(d):
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}
