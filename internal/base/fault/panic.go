package fault

import (
	"log/slog"
	"runtime/debug"
)

// Contain runs one request's work, and turns a panic in it into an Internal error.
// Without it, the panic would end the process, and failover would then take the same
// request to every spare in turn. The stack goes to the default logger.
func Contain(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("request panicked", "cause", cause, "stack", string(debug.Stack()))
			err = New(Internal, "a bug ended this request, and the node's log has its stack: %.200v", cause)
		}
	}()
	return work()
}
