package teams_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// northProxy returns the URL of a proxy that sends each request with a token, and with extra_label=region=north.
func (r *rig) northProxy(secret string) string {
	target, err := url.Parse(r.URL)
	r.must(err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Transport: r.HTTP.Transport, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.URL.RawQuery += "&extra_label=region=north"
		request.Out.Header.Set("Authorization", "Bearer "+secret)
	}})
	r.t.Cleanup(proxy.Close)
	return proxy.URL
}

// saveTwins gives two regions a series each, which differ in nothing but the region and the value.
func (r *rig) saveTwins() {
	lines := fmt.Appendf(nil, "kw,region=north value=1 %d\nkw,region=south value=2 %[1]d", firstSecond)
	r.requireReply(r.post(r.admin, "/write?precision=s", "", lines), http.StatusNoContent)
}

// everything returns all samples in the cluster as text.
func (r *rig) everything() string {
	return r.as(r.admin, "export", "--match", "*", "--all-time", "--format", "ndjson").Succeeded().Stdout
}

func TestAProxyMovesNoRestoredSamplesIntoAnotherSeries(t *testing.T) {
	r, dir := up(t), t.TempDir()
	r.saveTwins()
	backup, south, want := filepath.Join(dir, "backup"), filepath.Join(dir, "south.native"), r.everything()
	r.as(r.admin, "backup", "--to", backup).Succeeded()
	r.as(r.admin, "export", "--match", `{region="south"}`, "--all-time", "--out", south).Succeeded()
	for name, secret := range map[string]string{
		"limited": r.add("north", "read,write,correct", "--match", north), "write-only": r.add("writer", "write,correct"),
	} {
		proxy := r.northProxy(secret)
		r.as(secret, "restore", "--server", proxy, "--from", backup, "--replace").Exited(1, "extra_label would save")
		r.as(secret, "import", "--server", proxy, "--replace", south).Exited(1, "extra_label")
		r.as(secret, "restore", "--server", proxy, "--from", backup, "--replace", "--match", north).Succeeded()
		if got := r.everything(); got != want {
			t.Fatalf("with a %s token, the cluster comes to hold\n%s\nwant\n%s", name, got, want)
		}
		r.as(secret, "restore", "--from", backup, "--match", north).Succeeded()
	}
	r.requireIn(r.as(r.add("feed", "write"), "restore", "--from", backup).Succeeded().Stderr, "may not read them back", "does not let a new cluster take over")
}

func TestATicketIsForItsExtraLabels(t *testing.T) {
	r := up(t)
	r.saveTwins()
	key, err := series.KeyFromMap(map[string]string{"__name__": "kw", "region": "south"})
	r.must(err)
	var encoder writeproto.Encoder
	encoder.Add(key, chunk.Samples{Times: []int64{firstSecond * 1000}, Values: []float64{3}})
	body := string(encoder.AppendBody(nil))
	trust, err := auth.ClientTLS(r.path(auth.CAFile))
	r.must(err)
	plain := &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true} // which fetches no ticket by itself
	replace := func(region, ticket string) (_ e2e.Reply, next string) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, r.URL+writeproto.ReplacePath+"?extra_label=region="+region, strings.NewReader(body))
		r.must(err)
		writeproto.SetHeaders(request.Header)
		request.Header.Set("Authorization", "Bearer "+r.admin)
		request.Header.Set(writeproto.TicketHeader, ticket)
		response, err := plain.RoundTrip(request)
		r.must(err)
		defer response.Body.Close()
		text, err := io.ReadAll(response.Body)
		r.must(err)
		return e2e.Reply{Status: response.StatusCode, Text: string(text)}, response.Header.Get(writeproto.TicketHeader)
	}
	offer, ticket := replace("north", "")
	r.requireReply(offer, http.StatusPreconditionRequired, writeproto.ReplacePath+"?extra_label=region%3Dnorth'")
	want := r.everything()
	if reply, _ := replace("south", ticket); reply.Status != http.StatusPreconditionRequired || r.everything() != want {
		t.Errorf("the ticket for the north gets %v for the south", reply)
	}
}

// table returns the path of a new CSV file.
func (r *rig) table(text string) string {
	path := filepath.Join(r.t.TempDir(), "table.csv")
	r.must(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestBehindAProxyImportComparesTheSeriesThatItWrites(t *testing.T) {
	r := up(t)
	proxy := r.northProxy(r.admin)
	load := func(rows string, flags ...string) e2e.Outcome {
		return r.as(r.admin, append([]string{"import", "--server", proxy, r.table(rows)}, flags...)...)
	}
	load("time,kw\n2026-01-01 10:00,1.5\n").Succeeded()
	want := r.everything()
	load("time,kw\n2026-01-01 09:00,0.5\n2026-01-01 10:00,2.5\n").Exited(1, "another value is already saved")
	load("time,region,kw\n2026-01-01 08:00,north,0.5\n2026-01-01 09:00,south,0.5\n").Exited(1, "--label region=north")
	if got := r.everything(); got != want {
		t.Errorf("refused imports leave\n%s\nwant\n%s", got, want)
	}
	load("time,kw\n2026-01-01 10:00,2.5\n", "--replace", "--tz", "UTC").Succeeded()
}

func TestATokenOfManySelectorsImportsManySeries(t *testing.T) {
	r := up(t)
	var selectors []string
	for region := range 16 {
		selectors = append(selectors, "--match", fmt.Sprintf(`{region="r%d"}`, region))
	}
	rows := []byte("__name__,region,meter,timestamp,value\n")
	for meter := range 2000 {
		rows = fmt.Appendf(rows, "kw,r0,70705750%010d,2026-01-01T12:00:00Z,1\n", meter)
	}
	r.as(r.add("team", "read,write", selectors...), "import", r.table(string(rows))).Succeeded()
	r.requireIn(r.everything(), `"series":2000,`)
}

func TestATokenThatCannotReadLetsNoUnmarkedExportPass(t *testing.T) {
	r := up(t)
	secret := r.add("feed", "write")
	const labels = `"{""__name__"":""kw""}",`
	copied := r.table("labels,timestamp,value,stale,series_id\n" + labels + "2026-01-01T10:00:00Z,1,false,0\n")
	r.as(secret, "import", copied).Exited(1, "cannot be read", "--as-raw")
	r.as(secret, "import", "--as-raw", copied).Succeeded()
	feed := "labels,timestamp,value\n"
	for hour := range 3 {
		feed += fmt.Sprintf("%s2026-01-02T1%d:00:00Z,1\n", labels, hour)
	}
	r.as(secret, "import", r.table(feed)).Succeeded()
	r.as(secret, "import", r.table("time,kw\n2026-01-01 11:00,1.5\n")).Succeeded()
}
