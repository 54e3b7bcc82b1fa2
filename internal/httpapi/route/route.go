// Package route pairs each HTTP endpoint with the right that it demands.
//
// A handler cannot be added without a [Rule], so no endpoint is open to a token by accident:
//
//	mux.HandleFunc("GET /api/v1/query", route.Read, s.serveQuery)
//
// Every handler runs within a flow.Request, so none can release its memory before its last byte is sent.
//
// The Mux only records the rules. Package node looks up a request's rule, and enforces it before the handler runs.
// The look-up goes by the pattern that matches, not by the URL, so no spelling of a path reaches a handler on easier terms.
package route

import (
	"maps"
	"net/http"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/token"
)

// A Rule says who may call an endpoint, and how the gate treats its connections. The zero Rule is Administer.
type Rule struct {
	Access auth.Access
	Kind   gate.Kind
	// HoldsScope says that the handler keeps to the client's selector.Scope, or reveals and changes no series.
	// Any other endpoint refuses a token that is limited to some series, and a proxy's extra_label and extra_filters[].
	HoldsScope bool
}

// The rules of the endpoints. Package auth describes each kind of access.
var (
	Public = Rule{Access: auth.Public, Kind: gate.Brief, HoldsScope: true}
	Link   = Rule{Access: auth.Peer, Kind: gate.Link}
	Read   = Rule{Access: auth.Read, Kind: gate.Read, HoldsScope: true}
	// ReadAll is Read for an endpoint that speaks of the whole cluster's data, as those for backups do.
	ReadAll = Rule{Access: auth.Read, Kind: gate.Read}
	Write   = Rule{Access: auth.Write, Kind: gate.Write, HoldsScope: true}
	// Greet is for the probes that a writer sends before its samples.
	Greet      = Rule{Access: auth.Write, Kind: gate.Brief, HoldsScope: true}
	Withdraw   = Rule{Access: auth.Withdraw, Kind: gate.Brief, HoldsScope: true}
	Correct    = Rule{Access: auth.Correct, Kind: gate.Write, HoldsScope: true}
	Inspect    = Rule{Access: auth.Inspect, Kind: gate.Brief}
	Administer = Rule{Access: auth.Administer, Kind: gate.Brief}
	// Restore is Administer for a request that may last for hours.
	Restore = Rule{Access: auth.Administer, Kind: gate.Read}
)

// CheckScope refuses a request with a scope, unless the endpoint holds it. r has passed the guard.
func (rule Rule) CheckScope(r *http.Request) error {
	if rule.HoldsScope {
		return nil
	}
	if sender := token.SenderOf(r.Context()); sender.IsLimited() {
		return fault.New(fault.Unauthorized, "this request is about all series, and the token %s is limited to some; use one without --match", sender.Name())
	}
	return params.OfURL(r).RefuseScope()
}

// MayChange reports whether the endpoint may change data or the cluster.
func (rule Rule) MayChange() bool { return rule.Access == auth.Administer || rule.Kind == gate.Write }

// A Refuser is a handler whose protocol has its own form for errors. It also answers the requests that are kept from it.
type Refuser interface {
	http.Handler
	Refuse(http.ResponseWriter, *http.Request, *fault.Error)
}

// A Mux is an http.ServeMux that knows the rule of each pattern. All patterns are added before it serves.
type Mux struct {
	mux   http.ServeMux
	rules map[string]Rule
}

// NewMux returns a Mux without endpoints.
func NewMux() *Mux {
	return &Mux{rules: map[string]Rule{"": Public}} // a request without a pattern gets 404 or 405
}

// Handle adds an endpoint.
func (m *Mux) Handle(pattern string, rule Rule, handler http.Handler) {
	m.mux.Handle(pattern, handler)
	m.rules[pattern] = rule
}

// HandleFunc is Handle for a function.
func (m *Mux) HandleFunc(pattern string, rule Rule, handler http.HandlerFunc) {
	m.Handle(pattern, rule, handler)
}

// Find returns the handler that will serve r, and its rule.
func (m *Mux) Find(r *http.Request) (http.Handler, Rule) {
	handler, pattern := m.mux.Handler(r)
	return handler, m.rules[pattern]
}

// ServeHTTP passes r to its handler, without a check. The request's memory stays reserved until that has returned.
func (m *Mux) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, memory := flow.WithRequest(r.Context())
	defer memory.End()
	m.mux.ServeHTTP(w, r.WithContext(ctx))
}

// Patterns returns those of all endpoints, in order.
func (m *Mux) Patterns() []string { return slices.Sorted(maps.Keys(m.rules))[1:] }
