package flow

import "context"

type briefKey struct{}

// Briefly marks a request that was let in on memory kept for short work, so that
// it must not take a Floor.
func Briefly(ctx context.Context) context.Context { return context.WithValue(ctx, briefKey{}, true) }

// IsBrief reports whether ctx comes from Briefly.
func IsBrief(ctx context.Context) bool { return ctx.Value(briefKey{}) != nil }
