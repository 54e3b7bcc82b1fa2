package export

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestABackupThatKnowsNoStartMayHaveForked(t *testing.T) {
	known := result.Lineage{Now: 1, Logs: []result.Log{{Entries: []result.Entry{{Index: 5, Term: 7}}}}}
	silent := result.Lineage{Now: 1, Logs: make([]result.Log, 1)}
	for name, c := range map[string]struct {
		before, after result.Lineage
		forked        bool
	}{
		"the start is known":       {known, known, false},
		"no server answered":       {result.Lineage{}, known, true},
		"the shard did not answer": {silent, known, true},
		"the shard never answered": {silent, silent, false}, // which its empty log shows
	} {
		if got := (&checkpoint{Before: c.before}).history(c.after).Forked; got != c.forked {
			t.Errorf("%s: forked is %v", name, got)
		}
	}
}

// serveOverridden starts a server whose shard has had an override, and which fails every other question about that.
func serveOverridden(t *testing.T, data apitest.Data) *apitest.Server {
	var asked atomic.Int64
	return apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path != result.LineagePath:
				next.ServeHTTP(w, r)
			case asked.Add(1)%2 == 1:
				w.WriteHeader(http.StatusServiceUnavailable)
			default:
				log := result.Log{Era: 1, Entries: []result.Entry{{Index: 5, Term: 7}}}
				_ = json.NewEncoder(w).Encode(result.Lineage{Now: 1, Logs: []result.Log{log}})
			}
		})
	}})
}

func TestABackupLearnsItsStartBesideADeadServer(t *testing.T) {
	data := apitest.Generate(5, 10)
	server, dead := serveOverridden(t, data), httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		panic(http.ErrAbortHandler)
	}))
	defer dead.Close()
	job := newJob(t, server, "out.native")
	var err error
	if job.Client, err = fetch.New(fetch.Config{Servers: []string{dead.URL, server.URL}}); err != nil {
		t.Fatal(err)
	}
	defer job.Client.Close()
	requireRun(t, job, data)
	if m, err := files.LoadFileManifest(job.Out); err != nil || m.History.Forked || m.History.Shards[0].From != 5 {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestARunThatIsStoppedAtItsLastQuestionPublishesNothing(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var hasRead atomic.Bool
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: apitest.Generate(5, 10), Wrap: func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/api/v1/export" {
				hasRead.Store(true)
			} else if r.URL.Path == result.LineagePath && hasRead.Load() {
				stop()
			}
			next.ServeHTTP(w, r)
		})
	}}), "out.parquet")
	_, err := Run(ctx, job)
	if m, _ := files.LoadManifest(files.ManifestOf(job.Out, true)); m != nil || err == nil {
		t.Errorf("the run gives %v, and has published %+v", err, m)
	}
}
