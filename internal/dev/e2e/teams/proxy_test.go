package teams_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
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
