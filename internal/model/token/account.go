package token

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/model/selector"
)

// An Account counts what a token does on one node, and holds it to its limits. Any goroutine may use it.
type Account struct {
	token atomic.Pointer[Token]
	// valid ends when the token is revoked.
	valid  context.Context
	revoke context.CancelCauseFunc

	// A token's rights never change.
	scope  selector.Scope
	filter func() selector.Filter

	Exports, Edits atomic.Int64
	// Changes counts the running requests that may change data or the cluster.
	Changes atomic.Int64

	series  SeriesQuota
	queries QueryQuota
}

func newAccount(t Token) *Account {
	a := new(Account)
	a.valid, a.revoke = context.WithCancelCause(context.Background())
	a.series.token, a.series.origin = &a.token, time.Now()
	a.queries.token, a.queries.jobs = &a.token, map[string][]*jobPlace{}
	a.scope, _ = t.Rights.Scope() // it has been validated, and would otherwise allow nothing
	a.filter = sync.OnceValue(func() selector.Filter {
		filter, _ := a.scope.Filter() // likewise
		return filter
	})
	a.update(t)
	return a
}

func (a *Account) update(t Token) {
	if a.token.Store(&t); t.IsRevoked() {
		a.revoke(t.Refusal())
	}
}

// Name returns the token's name, or nothing for a nil account.
func (a *Account) Name() string {
	if a == nil {
		return ""
	}
	return a.token.Load().Name
}

// Hash returns that of a named token, and nothing for a nil account or one of the grants file.
func (a *Account) Hash() Hash {
	if a == nil {
		return ""
	}
	return a.token.Load().Hash
}

// Rights returns what the token allows.
func (a *Account) Rights() Rights { return a.token.Load().Rights }

// IsLimited reports whether the token is for some series only. A nil account is not.
func (a *Account) IsLimited() bool { return a != nil && a.Rights().IsLimited() }

// Scope returns the series that exist for the token. For a nil account, that is all.
func (a *Account) Scope() selector.Scope {
	if a == nil {
		return selector.Unlimited()
	}
	return a.scope
}

// Filter picks the series in the Scope of a limited token. It is nil for any other.
func (a *Account) Filter() selector.Filter {
	if !a.IsLimited() {
		return nil
	}
	return a.filter()
}

// Revoked returns fault.Unauthorized once the node has heard that the token is revoked.
func (a *Account) Revoked() error { return context.Cause(a.valid) }

// UntilRevoked returns a context that also ends with Revoked's error.
func (a *Account) UntilRevoked(ctx context.Context) (context.Context, context.CancelFunc) {
	if a.Hash() == "" {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(a.valid, func() { cancel(a.Revoked()) })
	return ctx, func() { stop(); cancel(nil) }
}

// Series returns the token's count of new series, or nil for a nil account.
func (a *Account) Series() *SeriesQuota {
	if a == nil {
		return nil
	}
	return &a.series
}

// Queries returns the token's places for large queries, or nil if it can have no limit. One may be set while they run.
func (a *Account) Queries() *QueryQuota {
	if a.Hash() == "" {
		return nil
	}
	return &a.queries
}

func (a *Account) usage() Usage {
	u := a.series.usage()
	u.Name, u.Exports, u.Edits, u.RefusedExports = a.Name(), a.Exports.Load(), a.Edits.Load(), a.queries.refused.Load()
	return u
}

// A Sender is whoever has made a request.
type Sender struct {
	// Account is nil on a node without credentials.
	*Account
	// Job, if set, is shared by the requests that count as one large query.
	Job string
}

// JobHeader carries a Sender's Job.
const JobHeader = "Sluice-Job"

type senderKey struct{}

// WithSender returns the context of a request that has passed the guard.
func WithSender(ctx context.Context, s Sender) context.Context {
	return context.WithValue(ctx, senderKey{}, s)
}

// SenderOf returns what WithSender was given, or the zero value.
func SenderOf(ctx context.Context) Sender {
	s, _ := ctx.Value(senderKey{}).(Sender)
	return s
}

// NameOf returns the name of the request's token, for a log.
func NameOf(ctx context.Context) string { return SenderOf(ctx).Name() }
