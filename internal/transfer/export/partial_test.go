package export

import (
	"fmt"
	"net/http"
	"net/http/httputil"
	"net/url"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// serveFlapping serves data with two shards missing from every other export, one of them from inside a series on.
func serveFlapping(t *testing.T, data apitest.Data) *apitest.Server {
	inside := series.Cursor{Key: data[100].Key, Time: data[100].Times[1439]}
	down := apitest.Serve(t, apitest.Options{Data: data, Gaps: map[int]series.Cursor{7: {}, 3: inside}})
	address, err := url.Parse(down.URL)
	if err != nil {
		t.Fatal(err)
	}
	var exports atomic.Int64
	return apitest.Serve(t, apitest.Options{Data: data, Wrap: func(up http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, "/export") && exports.Add(1)%2 == 1 {
				httputil.NewSingleHostReverseProxy(address).ServeHTTP(w, r)
			} else {
				up.ServeHTTP(w, r)
			}
		})
	}})
}

func TestFetchingTheGapsGivesEachSampleOnce(t *testing.T) {
	data := apitest.Generate(300, 1500)
	const ranges = 6
	for name, export := range map[string]func(*testing.T, Job) (paths []string){
		"parallel": func(t *testing.T, job Job) []string {
			job.Parallel = ranges
			mustRun(t, job)
			return []string{job.Out}
		},
		"parts": func(t *testing.T, job Job) (paths []string) {
			plan, err := NewPlan(t.Context(), job.Client, job.Query, ranges)
			for i := 0; i < ranges && err == nil; i++ {
				job.Query, err = plan.Part(i)
				job.Query.AllowPartial, job.Out = true, filepath.Join(t.TempDir(), fmt.Sprint(i))
				mustRun(t, job)
				paths = append(paths, job.Out)
			}
			if err != nil {
				t.Fatal(err)
			}
			return paths
		},
	} {
		t.Run(name, func(t *testing.T) {
			job := newJob(t, serveFlapping(t, data), "out.native")
			job.Query.AllowPartial = true
			paths := export(t, job)
			trailer, err := verify(t, paths...)
			if err != nil || !trailer.Partial() {
				t.Fatalf("got %s, %v", trailer.Line(), err)
			}
			healthy := apitest.Serve(t, apitest.Options{Data: data})
			for _, gap := range trailer.Missing {
				rest := newJob(t, healthy, "rest.native")
				rest.Query.Shards, rest.Query.After, rest.Query.Through = []int{gap.Shard}, gap.After, gap.Through
				mustRun(t, rest)
				paths = append(paths, rest.Out)
			}
			counts := countSamples(t, paths)
			for _, s := range data {
				if got := counts[string(s.Key)]; got != s.Len() {
					t.Fatalf("%v has %d samples, want %d; the trailer was %s", s.Key, got, s.Len(), trailer.Line())
				}
			}
		})
	}
}

func TestAnExportThatLacksMoreShardsReplacesAnotherOnlyIfAsked(t *testing.T) {
	data := apitest.Generate(30, 100)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.native")
	job.Query.AllowPartial = true
	mustRun(t, job)
	for _, gaps := range []map[int]series.Cursor{{3: {}}, {3: {}, 7: {}}} {
		job.Client = newJob(t, apitest.Serve(t, apitest.Options{Data: data, Gaps: gaps}), "").Client
		for _, job.Overwrite = range []bool{false, true} {
			_, refusal := Run(t.Context(), job)
			trailer, err := verify(t, job.Out)
			if isReplaced := len(trailer.Missing) == len(gaps); err != nil || isReplaced != job.Overwrite || (refusal == nil) != job.Overwrite {
				t.Errorf("with Overwrite=%v, the run ends with %v, and leaves %s, %v", job.Overwrite, refusal, trailer.Line(), err)
			}
		}
	}
}

func mustRun(t *testing.T, job Job) {
	t.Helper()
	_, err := Run(t.Context(), job)
	if err != nil {
		t.Fatal(err)
	}
}

func countSamples(t *testing.T, paths []string) map[string]int {
	counts := make(map[string]int)
	for _, path := range paths {
		r, err := files.Open(t.Context(), path)
		if err != nil {
			t.Fatal(err)
		}
		_, err = r.Verify(t.Context(), func(key series.Key, s chunk.Samples) error {
			counts[string(key)] += s.Len()
			return nil
		})
		r.Close()
		if err != nil {
			t.Fatal(err)
		}
	}
	return counts
}
