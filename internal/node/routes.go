package node

import (
	"fmt"
	"net/http"
	"net/http/pprof"
	"net/url"
	"runtime/debug"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/format/task"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/httpapi/gate"
	"kestrelgrid.example/sluice/internal/httpapi/prom"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/write"
)

const (
	readyPath   = "/-/ready"
	healthyPath = "/-/healthy"
	metricsPath = "/metrics"
)

func (n *node) registerRoutes() {
	n.mux.Handle(transport.Path, route.Link, n.network)
	n.mux.HandleFunc("GET "+readyPath, route.Public, n.serveReady)
	n.mux.HandleFunc("GET "+healthyPath, route.Public, func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "running") })
	n.mux.HandleFunc("GET "+metricsPath, route.Public, n.newScrapeHandler())
	n.mux.HandleFunc("GET /debug/pprof/", route.Administer, pprof.Index)
	n.mux.HandleFunc("GET /debug/pprof/profile", route.Administer, pprof.Profile)
	n.mux.HandleFunc("GET /debug/pprof/trace", route.Administer, pprof.Trace)
}

func (n *node) serveReady(w http.ResponseWriter, r *http.Request) {
	caveat := n.role.confirm(r.Context())
	state := n.state()
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if state.State != status.Ready {
		w.WriteHeader(http.StatusServiceUnavailable)
	} else if state.Reason == "" {
		state.Reason = caveat
	}
	fmt.Fprintln(w, state.Describe())
}

// ServeHTTP passes a request through the guard and the gate to its route.
func (n *node) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer n.logPanic(r)
	if site := n.topology.Snapshot().SiteOf(n.Self); site != "" {
		w.Header().Set(result.SiteHeader, url.QueryEscape(site))
	}
	handler, rule := n.mux.Find(r)
	r, err := n.authorize(r, rule.Access)
	if rule.Kind == gate.Write {
		answer := &recordedAnswer{ResponseWriter: w}
		defer n.refusedWrites.note(r, answer)
		w = answer
	}
	if err == nil && rule.MayChange() && gate.HasHungUp(r) { // it may have made other changes since
		err = fault.New(fault.Cancelled, "the client has hung up")
	}
	if err == nil {
		err = rule.CheckScope(r)
	}
	if err == nil {
		err = n.enter(rule, w, r)
	}
	if err != nil {
		n.refuse(w, r, handler, rule.Kind, fault.From(err))
	}
}

// authorize returns the request with its sender, also if the guard refuses it.
func (n *node) authorize(r *http.Request, access auth.Access) (*http.Request, error) {
	ctx, arrived := r.Context(), time.Now()
	mayEdit := access == auth.Administer || access == auth.Correct
	if mayEdit {
		arrived = arrived.Add(-gate.TimeUnread(r))
	}
	account, err := n.guard.Check(r, access)
	if mayEdit { // a wait for the map holds it up too
		ctx = write.WatchForPauses(ctx, time.Since(arrived))
	}
	return r.WithContext(token.WithSender(ctx, token.Sender{Account: account, Job: r.Header.Get(token.JobHeader)})), err
}

// enter counts a token's exports and edits, and serves it only while it has the right. A read then ends at once.
// A change that has arrived whole goes on, since to cut it would leave its outcome open. A revocation waits for it.
func (n *node) enter(rule route.Rule, w http.ResponseWriter, r *http.Request) error {
	account := token.SenderOf(r.Context()).Account
	if account == nil {
		return n.gate.Enter(rule.Kind, w, r, n.handler)
	}
	switch r.URL.Path {
	case "/api/v1/export", task.RunPath:
		account.Exports.Add(1)
	case writeproto.ReplacePath, prom.DeletePath:
		ticket := r.Header.Get(writeproto.TicketHeader)
		if ticket != writeproto.NewTicket && r.Header.Get(writeproto.AttemptHeader)+ticket != "" { // any other only gets a ticket
			account.Edits.Add(1)
		}
	}
	if rule.MayChange() {
		account.Changes.Add(1)
		defer account.Changes.Add(-1)
		if err := account.Revoked(); err != nil { // which may have come before this one was counted
			return err
		}
	}
	allowed, body, stop := n.guard.Watch(w, r, rule.Access)
	defer stop()
	if rule.Kind != gate.Read && r.Method != http.MethodGet {
		allowed = r.Context()
	}
	r = r.WithContext(allowed)
	r.Body = body
	return n.gate.Enter(rule.Kind, w, r, n.handler)
}

func (n *node) refuse(w http.ResponseWriter, r *http.Request, handler http.Handler, kind gate.Kind, err *fault.Error) {
	n.refusals.WithLabelValues(string(err.Code)).Inc()
	w.Header().Set("Connection", "close")
	gate.Discard(w, r)
	switch {
	case err.Code == fault.Unauthorized:
		w.Header().Set("WWW-Authenticate", "Bearer")
	case kind == gate.Write:
		w = sendAgain{w}
	}
	if refuser, ok := handler.(route.Refuser); ok {
		refuser.Refuse(w, r, err)
	} else {
		respond.Error(w, err)
	}
}

// sendAgain turns a refusal into a 503. Prometheus drops a batch on 429.
type sendAgain struct{ http.ResponseWriter }

func (w sendAgain) WriteHeader(int) { w.ResponseWriter.WriteHeader(http.StatusServiceUnavailable) }

// logPanic logs a handler's panic as an error, which net/http's own log would
// bury among clients' mistakes, and lets it cut the connection.
func (n *node) logPanic(r *http.Request) {
	cause := recover()
	if cause == nil {
		return
	}
	if cause != any(http.ErrAbortHandler) {
		n.Log.Error("request panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
	}
	panic(http.ErrAbortHandler)
}
