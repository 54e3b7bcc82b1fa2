package admin

import (
	"context"
	"net/http"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/storage/archive"
)

var errNoArchive = fault.New(fault.BadRequest, "the cluster has no archive")

func (cfg Config) registerArchive(mux *http.ServeMux) {
	mux.HandleFunc("GET "+catalog.ArchivePath, func(w http.ResponseWriter, _ *http.Request) {
		var described catalog.Archive
		if t := cfg.Topology.Snapshot(); t.Archive.IsOn() {
			described = catalog.Archive{URL: t.Archive.Location().String(), Holder: t.ArchiveHolder()}
		}
		answer(w, described, nil)
	})
	mux.HandleFunc("GET "+catalog.HeldPath, func(w http.ResponseWriter, r *http.Request) {
		lists, err := cfg.held(r.Context())
		answer(w, lists, err)
	})
	mux.Handle("POST "+catalog.AttachPath, handle(cfg.Ledger, cfg.attach))
}

func (cfg Config) held(ctx context.Context) ([]string, error) {
	t := cfg.Topology.Snapshot()
	if !t.Archive.IsOn() {
		return nil, errNoArchive
	}
	return archive.Held(ctx, t, cfg.Network)
}

func (cfg Config) attach(ctx context.Context, request catalog.Attachment) (catalog.Attached, error) {
	t := cfg.Topology.Snapshot()
	if !t.Archive.IsOn() {
		return catalog.Attached{}, errNoArchive
	}
	return archive.Attach(ctx, t, cfg.Network, request)
}
