package admin

import (
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/storage/archive"
	"kestrelgrid.example/sluice/internal/write"
)

var errNoArchive = fault.New(fault.BadRequest, "the cluster has no archive")

func (cfg Config) registerArchive(mux *route.Mux) {
	mux.HandleFunc("GET "+catalog.ArchivePath, route.ReadAll, func(w http.ResponseWriter, _ *http.Request) {
		t := cfg.Topology.Snapshot()
		described := catalog.Archive{Holder: t.ArchiveHolder()} // in any case, since this server's file may be stale
		if t.Archive.IsOn() {
			described.URL = t.Archive.Location().String()
		}
		answer(w, described, nil)
	})
	mux.Handle("GET "+catalog.HeldPath, route.ReadAll, respond.OrError(cfg.held))
	mux.HandleFunc("GET "+catalog.MarksPath, route.ReadAll, func(w http.ResponseWriter, r *http.Request) {
		answer(w, archive.Marks(r.Context(), cfg.Topology.Snapshot(), cfg.Network), nil)
	})
	mux.Handle("POST "+catalog.AttachPath, route.Administer, respond.OrError(cfg.attach))
}

// held sends heartbeats, since its time grows with the cluster.
func (cfg Config) held(w http.ResponseWriter, r *http.Request) error {
	t := cfg.Topology.Snapshot()
	if !t.Archive.IsOn() {
		return errNoArchive
	}
	return export.AnswerJSON(w, r, func() (any, error) { return archive.Held(r.Context(), t, cfg.Network) })
}

// attach sends heartbeats, since a day may take minutes.
func (cfg Config) attach(w http.ResponseWriter, r *http.Request) error {
	var day catalog.Attachment
	memory, err := params.ReadJSON(w, r, cfg.Ledger, &day)
	if err != nil {
		return err
	}
	defer memory.Release()
	ctx, t := r.Context(), cfg.Topology.Snapshot()
	if !t.Archive.IsOn() {
		return errNoArchive
	}
	return export.AnswerJSON(w, r, func() (any, error) { return archive.Attach(ctx, t, cfg.Network, cfg.Floors, write.AttemptOf(ctx), day) })
}
