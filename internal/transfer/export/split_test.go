package export

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestAnExportThatEndsSoonIsOneRequest(t *testing.T) {
	data := apitest.Generate(1000, 100)
	server := apitest.Serve(t, apitest.Options{Data: data})
	job := newJob(t, server, "out.parquet")
	job.Parallel, job.SplitAfter = 9, time.Hour
	requireRun(t, job, data)
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil || len(m.Ranges) != 1 || server.Pieces.Load() != 1000 {
		t.Errorf("%d pieces made %+v, %v", server.Pieces.Load(), m, err)
	}
}

// serveSlowlyAtFirst returns a server whose first export would take a minute. While failing is set, it refuses all others.
func serveSlowlyAtFirst(t *testing.T, data apitest.Data, failing *atomic.Bool) *apitest.Server {
	type isFirst struct{}
	var exports atomic.Int64
	return apitest.Serve(t, apitest.Options{
		Data: data, FrameBytes: 1000,
		Wrap: func(next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				isExport := r.URL.Path == "/api/v1/export"
				if first := isExport && exports.Add(1) == 1; first || !isExport || !failing.Load() {
					next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), isFirst{}, first)))
				} else {
					http.Error(w, "refused", http.StatusBadRequest)
				}
			})
		},
		OnFrame: func(ctx context.Context, _ int) error {
			if first, _ := ctx.Value(isFirst{}).(bool); first {
				timing.Sleep(ctx, 100*time.Millisecond)
			}
			return nil
		},
	})
}

func TestASlowExportIsSplitAndResumes(t *testing.T) {
	data := apitest.Generate(2000, 100)
	eachOutput(t, func(t *testing.T, name string) {
		var failing atomic.Bool
		job := newJob(t, serveSlowlyAtFirst(t, data, &failing), name)
		job.Parallel, job.SplitAfter = 4, time.Nanosecond
		requireRun(t, job, data)
		if m, err := files.LoadManifest(files.ManifestPath(job.Out)); job.Format == "parquet" && (err != nil || len(m.Ranges) != 4) {
			t.Errorf("got %+v, %v", m, err)
		}

		failing.Store(true)
		job = newJob(t, serveSlowlyAtFirst(t, data, &failing), name)
		job.Parallel, job.SplitAfter, job.Resume = 4, time.Nanosecond, true
		if _, err := Run(t.Context(), job); err == nil {
			t.Fatal("it has made no second request")
		}
		failing.Store(false)
		requireRun(t, job, data)
	})
}
