package releases_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/envelope"
)

// The archive "generated" is a cluster of generated series, and "unfinished" has jobs for it that stopped halfway.
var job = []string{"--match", `{source="synthetic"}`, "--start", "2026-01-01T00:00:00Z", "--end", "2026-01-01T00:02:00Z"}

var unfinishedFiles = []string{"half.native", "half.ndjson", "half"}

const (
	unfinishedObjects, finishedObjects = "s3://" + s3test.Bucket + "/half", "s3://" + s3test.Bucket + "/whole"
	// bucketFile has the requests that changed the bucket. They rebuild its open uploads too, as its objects would not.
	bucketFile = "bucket.http"
)

// inTwoLanes returns the command that exports the job through a server.
func inTwoLanes(t *testing.T, server, store, out string, more ...string) e2e.Outcome {
	cmd := e2e.Command(t, slices.Concat([]string{"export", "--server", server, "--parallel", "2", "--out", out}, job, more)...)
	cmd.Env = append(os.Environ(), s3test.Environment(store)...)
	return e2e.Finish(t, cmd)
}

// proxy serves a cluster's API, but passes a request for a lane's samples on only if allows says so.
func proxy(t *testing.T, c *e2e.Cluster, allows func(isFirstLane bool) bool) string {
	root, err := url.Parse(c.URL)
	must(t, err)
	pass := httputil.NewSingleHostReverseProxy(root)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		form, _ := url.ParseQuery(string(body) + "&" + r.URL.RawQuery)
		if r.Body = io.NopCloser(bytes.NewReader(body)); r.URL.Path != "/api/v1/export" || allows(!form.Has("after")) {
			pass.ServeHTTP(w, r)
		} else {
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestRecordUnfinishedExports(t *testing.T) {
	r := recording(t, first)
	c, dir := upSmall(t, "1", "--synthetic-series", "200"), t.TempDir()
	var mu sync.Mutex
	var changes []byte
	store := httptest.NewServer(&s3test.Memory{Mishap: func(*http.Request) s3test.Mishap {
		return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			mu.Lock()
			defer mu.Unlock()
			if r.Method != http.MethodGet && r.Method != http.MethodHead {
				request, _ := httputil.DumpRequest(r, true) // the test of the archive would show a failure
				changes = append(changes, request...)
			}
			next.ServeHTTP(w, r)
		}
	}})
	defer store.Close()
	halfway := proxy(t, c, func(isFirstLane bool) bool {
		if !isFirstLane {
			time.Sleep(4 * time.Second) // until the first is saved
		}
		return isFirstLane
	})
	var atOnce []string
	if r.isSince(fifth) { // which would give so small a job one lane
		atOnce = []string{"--split-after=0"}
	}
	for _, name := range unfinishedFiles {
		inTwoLanes(t, halfway, store.URL, filepath.Join(dir, name), atOnce...).Exited(1)
	}
	if r.isSince(third) {
		inTwoLanes(t, c.URL, store.URL, finishedObjects).Succeeded()
		inTwoLanes(t, halfway, store.URL, unfinishedObjects, atOnce...).Exited(1)
		must(t, os.WriteFile(filepath.Join(dir, bucketFile), changes, 0o644))
	}
	plan := filepath.Join(dir, "plan.json")
	c.Sluice("export", append(job, "--plan", plan, "--parts", "2")...).Succeeded()
	c.Sluice("export", "--plan", plan, "--part", "0", "--out", filepath.Join(dir, "parts", "0")).Succeeded()
	r.packFiles(t, "unfinished", dir, ".")
	c.Down()
	r.pack(t, "generated", c)
}

// replay makes the requests in a file to a store.
func replay(t *testing.T, path string, store http.Handler) {
	for requests := bufio.NewReader(bytes.NewReader(read(t, path))); ; {
		request, err := http.ReadRequest(requests)
		if errors.Is(err, io.EOF) {
			return
		}
		must(t, err)
		store.ServeHTTP(httptest.NewRecorder(), request)
	}
}

// stoppedJustNow dates the last save of the job at out anew, since a job that was left for long starts again.
func stoppedJustNow(t *testing.T, store http.Handler, out string) {
	path, old := strings.TrimPrefix(out, "s3:/")+"/_job.json", httptest.NewRecorder()
	store.ServeHTTP(old, httptest.NewRequest(http.MethodGet, path, nil))
	var job struct {
		Version int
		Content json.RawMessage
	}
	now := fmt.Appendf(nil, `"saved": %q`, time.Now().Format(time.RFC3339Nano))
	must(t, json.Unmarshal(regexp.MustCompile(`"saved": "[^"]*"`).ReplaceAll(old.Body.Bytes(), now), &job))
	file, err := envelope.Marshal(job.Version, job.Content)
	must(t, err)
	store.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPut, path, bytes.NewReader(file)))
}

func TestUnfinishedExportsGoOnWhereTheyStopped(t *testing.T) {
	forEach(t, first, func(t *testing.T, r release) {
		c, dir, bucket := r.unpack(t, "generated"), t.TempDir(), new(s3test.Memory)
		c.Up()
		r.unpackFiles(t, "unfinished", dir)
		store := httptest.NewServer(bucket)
		defer store.Close()
		want := strings.TrimSpace(e2e.Run(t, append([]string{"reference", "--synthetic-series", "200"}, job...)...).Succeeded().Stdout)
		requireHolds := func(out string) {
			t.Helper()
			verify := e2e.Command(t, "verify", out)
			verify.Env = append(os.Environ(), s3test.Environment(store.URL)...)
			if got := strings.TrimSpace(e2e.Finish(t, verify).Succeeded().Stdout); got != want {
				t.Errorf("%s holds %s, want %s", out, got, want)
			}
		}

		var outputs []string
		for _, name := range unfinishedFiles {
			outputs = append(outputs, filepath.Join(dir, name))
		}
		if r.isSince(third) {
			replay(t, filepath.Join(dir, bucketFile), bucket)
			stoppedJustNow(t, bucket, unfinishedObjects)
			requireHolds(finishedObjects)
			outputs = append(outputs, unfinishedObjects)
		}
		// The first release did not note when a job began, so nobody can tell whether its range had ended. It starts again.
		onlyTheRest := proxy(t, c, func(isFirstLane bool) bool { return !isFirstLane || r == first })
		for _, out := range outputs {
			flags := []string{"--resume"}
			if filepath.Ext(out) == ".native" && !r.isSince(third) {
				flags = append(flags, "--native-version", "1") // which was the default
			}
			inTwoLanes(t, onlyTheRest, store.URL, out, flags...).Succeeded()
			requireHolds(out)
		}
		if left := bucket.UploadIDs(); len(left) > 0 {
			t.Errorf("the uploads %v are left open", left)
		}

		c.Sluice("export", "--plan", filepath.Join(dir, "plan.json"), "--part", "1", "--out", filepath.Join(dir, "parts", "1")).Succeeded()
		requireHolds(filepath.Join(dir, "parts"))
	})
}
