package check_test

import (
	"bufio"
	"bytes"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/check"
	"kestrelgrid.example/sluice/internal/dev/check/lab"
	"kestrelgrid.example/sluice/internal/dev/check/record"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

func TestShortRun(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	report, err := check.Run(t.Context(), check.Config{
		Program: e2e.Program(t), Dir: filepath.Join(t.TempDir(), "run"), Seed: 1, Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
		Duration: 20 * time.Second, Round: 10 * time.Second, Patience: e2e.Patience, FreeWithin: e2e.Patience, // speed is not judged here
		Samples: 200_000, Shards: 2, Synthetic: lab.Synthetic{Series: 10_000, Seed: 1}, Memory: 128 << 20, StorageMemory: 128 << 20,
		WrongClocks: true, Splits: 1,
	})
	if report.Tally != nil {
		if err := report.Print(t.Output()); err != nil {
			t.Error(err)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	if err := report.Err(); err != nil {
		t.Fatal(err)
	}
	if report.Faults() == 0 {
		t.Error("the run had no faults")
	}
	if report.Tally.Verdict(record.Grown).Checks == 0 {
		t.Error("the run had no split")
	}
}

// TestLyingServer checks a running cluster through a proxy that drops a series from each export of written data, and
// changes a value in each answer to a range query.
func TestLyingServer(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a cluster")
	}
	root, err := url.Parse(e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0", "--synthetic-series", "1000").URL)
	if err != nil {
		t.Fatal(err)
	}
	// It adds no forwarding headers, for which a node without credentials would refuse the run's deletions.
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(root)
		r.Out.Header.Del("Accept-Encoding") // or all but the smallest answers would pass as gzip, unchanged
	}}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		if response.Request.URL.Path == "/api/v1/query_range" {
			return changeDigits(response)
		}
		if response.Header.Get("Content-Type") != "application/x-ndjson" {
			return nil
		}
		lines := bufio.NewReader(response.Body)
		first, _ := lines.ReadString('\n')
		if strings.Contains(first, `"run":`) {
			first, response.ContentLength = "", -1
			response.Header.Del("Content-Length")
		}
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(strings.NewReader(first), lines), response.Body}
		return nil
	}
	liar := httptest.NewServer(proxy)
	defer liar.Close()
	report, err := check.Run(t.Context(), check.Config{
		Program: e2e.Program(t), Dir: filepath.Join(t.TempDir(), "run"), Seed: 1, Log: slog.New(slog.DiscardHandler),
		Duration: 2 * time.Second, Round: time.Second, Patience: e2e.Patience,
		Samples: 50_000, Shards: 1, Synthetic: lab.Synthetic{Series: 1000, Seed: 1}, Servers: []string{liar.URL},
	})
	if err != nil {
		t.Fatal(err)
	}
	for _, p := range []record.Promise{record.Kept, record.Trailed, record.Evaluated} {
		if report.Tally.Verdict(p).Violations == 0 {
			t.Errorf("missed that this is broken: %s", p)
		}
	}
	if report.Err() == nil {
		t.Error("the run has passed")
	}
}

// changeDigits turns the last digit of each value in Prometheus's JSON from 1 to 2.
func changeDigits(response *http.Response) error {
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	response.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(body, []byte(`1"]`), []byte(`2"]`))))
	return err
}

func TestImportsNothingOfTheProduct(t *testing.T) {
	const module = "kestrelgrid.example/sluice/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", module+"cmd/sluice-check").Output()
	if err != nil {
		t.Fatal(err)
	}
	for path := range strings.FieldsSeq(string(output)) {
		if own, ours := strings.CutPrefix(path, module); ours && !strings.HasPrefix(own, "internal/dev/check") && own != "cmd/sluice-check" {
			t.Errorf("the checker imports %s", path)
		}
	}
}
