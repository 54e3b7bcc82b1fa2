package export

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

// expiring returns a server whose cutoff comes in the middle of the first response.
func expiring(t *testing.T, data apitest.Data, cutoff int64) *apitest.Server {
	var expired atomic.Bool
	return apitest.Serve(t, apitest.Options{
		Data: data, FrameBytes: 1000,
		OnFrame: func(_ context.Context, n int) error {
			if n == 5 && !expired.Swap(true) {
				return fault.Expired(cutoff)
			}
			return nil
		},
		Cutoff: func() int64 {
			if expired.Load() {
				return cutoff
			}
			return series.MinTime
		},
	})
}

func TestNoExportHasAnExpiredDayForSomeSeriesOnly(t *testing.T) {
	data, cutoff := apitest.Generate(100, 200), apitest.Start+100*60_000
	var kept apitest.Data
	for _, s := range data {
		kept = append(kept, apitest.Series{Key: s.Key, Samples: s.Between(cutoff, series.MaxTime)})
	}
	requireRun(t, newJob(t, expiring(t, data, cutoff), "out.native"), kept)

	var out bytes.Buffer
	job := newJob(t, expiring(t, data, cutoff), "out.ndjson")
	job.Out, job.Stdout = "-", &out
	if _, err := Run(t.Context(), job); !errors.Is(err, result.ErrExpiredMidway) || strings.Contains(out.String(), "trailer") {
		t.Errorf("to a pipe, got %v", err)
	}

	job.Client, job.Stdout = newJob(t, expiring(t, kept, cutoff), "").Client, io.Discard
	if _, err := Run(t.Context(), job); err != nil {
		t.Errorf("with nothing to expire, got %v", err)
	}
}

func TestABackupRecordsThatItsLineageIsUnknown(t *testing.T) {
	long.Only(t)
	data := apitest.Generate(1, 1)
	const known = `{"began_ms":7}`
	for name, c := range map[string]struct {
		answers []string // an empty one is a root that restarts
		want    int64
		unknown bool
	}{
		"at the second try":  {[]string{"", known}, 7, false},
		"a shard is silent":  {[]string{`{"began_ms":7,"partial":true}`}, 7, true},
		"the answer is junk": {[]string{"<html>"}, 0, true},
	} {
		var asked atomic.Int64
		job := newJob(t, apitest.Serve(t, apitest.Options{Data: data, Wrap: func(next http.Handler) http.Handler {
			mux := http.NewServeMux()
			mux.Handle("/", next)
			mux.HandleFunc(result.LineagePath, func(w http.ResponseWriter, _ *http.Request) {
				answer := c.answers[min(int(asked.Add(1)), len(c.answers))-1]
				if answer == "" {
					w.WriteHeader(http.StatusBadGateway)
				}
				_, _ = io.WriteString(w, answer)
			})
			return mux
		}}), "out.native")
		requireRun(t, job, data)
		if m, err := files.LoadManifest(files.ManifestPath(job.Out)); err != nil || m.Lineage != c.want || m.LineageUnknown != c.unknown {
			t.Errorf("%s: got %+v, %v", name, m, err)
		}
	}
}
