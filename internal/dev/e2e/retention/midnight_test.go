package retention_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Each reader of all time has its first series when the cutoff moves from 5 days to 4.
func TestReadersFromTheBeginningHaveOneCutoffOrFail(t *testing.T) {
	const meters = 30_000
	c, dir := up(t, "--retention", "5d"), t.TempDir()
	awaitCutoff(t, c, daysAgo(5))
	saveMeters(t, c, meters, 5)

	var readers sync.WaitGroup
	var proxies []*halfway
	viaGo := func(query client.Query, want string) {
		proxy := newHalfway(t, c, http.StatusServiceUnavailable)
		proxies = append(proxies, proxy)
		readers.Go(func() {
			defer proxy.reach()
			sums, err := goExport(t, proxy.URL, query)
			if got := fmt.Sprint(sums, err); !strings.Contains(got, want) {
				t.Errorf("the Go client gets %s for %+v, want %s", got, query, want)
			}
		})
		<-proxy.reached
	}
	viaGo(client.Query{Match: []string{"m"}}, "expired during the export")
	viaGo(client.Query{Match: []string{"m"}, Step: day, Agg: "sum"}, "150000] <nil>")

	resumed := []struct {
		flags []string
		days  int
	}{{nil, 4}, {[]string{"--step", "1d", "--agg", "sum"}, 5}}
	export := func(server string, i int, more ...string) e2e.Outcome {
		all := []string{"export", "--server", server, "--match", "m", "--all-time", "--out", filepath.Join(dir, fmt.Sprint(i, ".ndjson"))}
		return e2e.Run(t, slices.Concat(all, resumed[i].flags, more)...)
	}
	for i := range resumed {
		export(newHalfway(t, c, http.StatusForbidden).URL, i).Exited(1)
	}

	read, err := (&prompb.ReadRequest{
		Queries:               []*prompb.Query{{EndTimestampMs: 1 << 60, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "m"}}}},
		AcceptedResponseTypes: []prompb.ReadRequest_ResponseType{prompb.ReadRequest_STREAMED_XOR_CHUNKS},
	}).Marshal()
	must(t, err)
	remoteRead := func() io.Reader {
		response, err := http.Post(c.URL+"/api/v1/read", "", bytes.NewReader(snappy.Encode(nil, read)))
		must(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response.Body
	}
	whole, err := io.ReadAll(remoteRead())
	must(t, err)
	stalled := remoteRead()

	retain(t, c, 0, 4)
	for _, proxy := range proxies {
		proxy.opened.Store(true)
	}
	readers.Wait()
	got, err := io.ReadAll(stalled)
	if err == nil && !bytes.Equal(got, whole) {
		t.Errorf("remote read ends well after %d bytes, which are not the %d from before", len(got), len(whole))
	}
	for i, job := range resumed {
		out := export(c.URL, i, "--resume").Succeeded()
		text, err := os.ReadFile(filepath.Join(dir, fmt.Sprint(i, ".ndjson")))
		must(t, err)
		if n := bytes.Count(text, []byte(`"values":[1`+strings.Repeat(",1", job.days-1)+"]")); n != meters {
			t.Errorf("with %v, %d series have %d days: %s", job.flags, n, job.days, out.Stderr)
		}
		if notice := "samples before " + date(daysAgo(job.days)); !strings.Contains(out.Stderr, notice) {
			t.Errorf("with %v, the export does not say %q: %s", job.flags, notice, out.Stderr)
		}
	}
}

// Its range has not ended, so the series that it has are not compared with the cluster.
func TestAnExportOfTheLastReleaseResumesWithOneCutoff(t *testing.T) {
	c, old := up(t, "--retention", "5d", "--workers", "0"), e2e.Release(t, "3d8839f")
	awaitCutoff(t, c, daysAgo(5))
	saveMeters(t, c, 30_000, 5)
	job := []string{"--query", "sum_over_time(m[30d])", "--step", "1d", "--start", date(daysAgo(1)), "--end", date(daysAgo(-2))}
	out := []string{"--out", filepath.Join(t.TempDir(), "sums.ndjson")}
	interrupted := []string{"export", "--server", newHalfway(t, c, http.StatusForbidden).URL}
	e2e.Finish(t, exec.Command(old, slices.Concat(interrupted, job, out)...)).Exited(1)
	retain(t, c, 0, 4)
	want := c.Sluice("export", append(job, "--format", "none")...).Succeeded().LastLine()
	if got := c.Sluice("export", slices.Concat(job, out, []string{"--resume"})...).Succeeded(); got.LastLine() != want {
		t.Errorf("the resumed export says %s, want %s", got.Stderr, want)
	}
}
