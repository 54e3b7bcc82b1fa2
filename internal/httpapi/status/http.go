package status

import (
	"context"
	"embed"
	"encoding/json"
	"net/http"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
)

// The routes of a query server.
const (
	Path = "/api/v1/status"
	// CancelPath takes a POST with the parameter id.
	CancelPath = "/api/v1/admin/cancel"
	// AssetsPath holds the page's script and style. The page itself is at /.
	AssetsPath = "/page/"
)

// sendLimit is how long a client may take to read the status.
const sendLimit = 15 * time.Second

//go:embed page
var page embed.FS

// Cancelled is the answer to a request to CancelPath.
type Cancelled struct {
	ID     string `json:"id"`
	Server string `json:"server"`
}

// Register adds the page and its API to a query server's routes.
func (s *Service) Register(mux *route.Mux) {
	mux.HandleFunc("GET "+Path, route.Inspect, s.serveStatus)
	mux.HandleFunc("GET "+MapPath, route.Inspect, s.serveMap)
	mux.HandleFunc("GET "+result.LineagePath, route.Read, s.serveLineage)
	mux.HandleFunc("POST "+CancelPath, route.Administer, s.serveCancel)
	mux.HandleFunc("GET "+AssetsPath+"{file}", route.Public,
		func(w http.ResponseWriter, r *http.Request) { servePage(w, r, r.PathValue("file")) })
	mux.HandleFunc("GET /{$}", route.Public, func(w http.ResponseWriter, r *http.Request) { servePage(w, r, "status.html") })
	mux.Handle("GET /status", route.Public, http.RedirectHandler("/", http.StatusFound))
}

// servePage serves the page's code, which holds no data: its script fetches that
// with the operator's token.
func servePage(w http.ResponseWriter, r *http.Request, file string) {
	w.Header().Set("Content-Security-Policy",
		"default-src 'self'; img-src data:; frame-ancestors 'none'; form-action 'none'")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(w, r, page, "page/"+file)
}

func (s *Service) serveStatus(w http.ResponseWriter, r *http.Request) {
	form := params.OfURL(r)
	checks := form.Get(CheckParameter) == "true"
	if err := form.RefuseUnread(); err != nil {
		respond.Error(w, err)
		return
	}
	s.serveGathered(w, r, func() any {
		if checks {
			return s.check(r.Context())
		}
		return s.Gather(r.Context())
	})
}

// serveLineage sends heartbeats, so that an export can tell a wait for silent nodes from a frozen server.
func (s *Service) serveLineage(w http.ResponseWriter, r *http.Request) {
	if err := params.OfURL(r).AllowScope().RefuseUnread(); err != nil {
		respond.Error(w, err)
		return
	}
	err := export.AnswerJSON(w, r, func() (lineage any, err error) {
		err = s.inTurn(r.Context(), func() { lineage = s.Lineage(r.Context()) })
		return lineage, err
	})
	if err != nil {
		respond.Error(w, err)
	}
}

// serveGathered answers with what gather returns, once it is this request's turn.
func (s *Service) serveGathered(w http.ResponseWriter, r *http.Request, gather func() any) {
	if err := s.inTurn(r.Context(), func() { writeJSON(w, gather()) }); err != nil {
		respond.Error(w, err)
	}
}

func (s *Service) inTurn(ctx context.Context, gather func()) error {
	select {
	case s.gathering <- struct{}{}:
		defer func() { <-s.gathering }()
		gather()
		return nil
	case <-time.After(sendLimit):
		return fault.New(fault.MemoryBudget, "too many clients ask for the status at once; retry later")
	case <-ctx.Done():
		return fault.New(fault.Unavailable, "the request was cut: %v", context.Cause(ctx))
	}
}

func (s *Service) serveCancel(w http.ResponseWriter, r *http.Request) {
	form := params.OfURL(r)
	id := form.Get("id")
	if err := form.RefuseUnread(); err != nil {
		respond.Error(w, err)
		return
	}
	if id == "" {
		respond.Error(w, fault.New(fault.BadRequest, "the URL needs the parameter id"))
		return
	}
	server, err := s.Cancel(r.Context(), id)
	if err != nil {
		respond.Error(w, err)
		return
	}
	writeJSON(w, Cancelled{ID: id, Server: server})
}

func writeJSON(w http.ResponseWriter, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(sendLimit))
	_ = json.NewEncoder(w).Encode(value) // fails only if the client has left
}
