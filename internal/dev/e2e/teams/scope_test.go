package teams_test

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/promtest"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	north    = `{region="north"}`
	formType = "application/x-www-form-urlencoded"
	// The readings are hourly, for five days from 2026-01-01.
	firstSecond, lastSecond = 1767225600, 1767225600 + 5*86400
)

// post sends a body to the first root.
func (r *rig) post(secret, path, contentType string, body []byte) e2e.Reply {
	r.t.Helper()
	request, err := http.NewRequestWithContext(r.t.Context(), http.MethodPost, r.URL+path, bytes.NewReader(body))
	r.must(err)
	request.Header.Set("Authorization", "Bearer "+secret)
	request.Header.Set("Content-Type", contentType)
	response, err := e2e.WithTickets{RoundTripper: r.HTTP.Transport}.RoundTrip(request)
	r.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	r.must(err)
	if bytes.Contains(text, []byte("the server was held up")) { // an edit, by a busy machine
		return r.post(secret, path, contentType, body)
	}
	return e2e.Reply{Status: response.StatusCode, Text: string(text)}
}

func (r *rig) requireReply(reply e2e.Reply, status int, phrases ...string) {
	r.t.Helper()
	if r.requireIn(reply.Text, phrases...); reply.Status != status {
		r.t.Errorf("got %d %.300s, want %d", reply.Status, reply.Text, status)
	}
}

// fill gives each region meters, a table of their ratings, and a metric and a label of its own.
func (r *rig) fill(regions ...string) {
	var lines []byte
	for _, region := range regions {
		for t := firstSecond; t < lastSecond; t += 3600 {
			for meter := range 6 {
				lines = fmt.Appendf(lines, "kw,region=%s,meter=%[1]s%d,feeder=f%d value=%d %d\n", region, meter, meter%2, int(region[0])+meter+t%7, t)
			}
			lines = fmt.Appendf(lines, "rating,region=%s,feeder=f0 value=%d %d\nonly_%[1]s,region=%[1]s,%[1]s=1 value=1 %[3]d\n", region, region[0], t)
		}
	}
	r.requireReply(r.post(r.admin, "/write?precision=s", "", lines), http.StatusNoContent)
}

// reads returns requests whose answers depend on the series that exist, as paths and forms.
func reads() (all [][2]string) {
	period := fmt.Sprintf("start=%d&end=%d&", firstSecond, lastSecond)
	for _, query := range []string{
		`kw`, `sum(kw)`, `{region="south"}`, `count({__name__=~".+"})`, `topk(1, kw)`, `vector(scalar(max(kw)))`, `absent(only_south)`,
		`kw / on (feeder) group_left max by (feeder) (rating)`, `kw / on (region, feeder) group_left rating`, `kw unless on () only_south`,
		`only_north or only_south`, `max_over_time(sum(kw offset 1h)[6h:1h])`, `count(label_replace(kw, "region", "north", "", ""))`, `kw[2h]`,
	} {
		form := "query=" + url.QueryEscape(query)
		all = append(all, [2]string{"/api/v1/query", fmt.Sprintf("%s&time=%d", form, firstSecond+86400)})
		if !strings.HasSuffix(query, "]") {
			all = append(all, [2]string{"/api/v1/query_range", period + "step=6h&" + form}, [2]string{"/api/v1/export", period + "step=6h&" + form})
		}
	}
	for _, path := range []string{"series", "labels", "label/region/values", "label/__name__/values", "status/tsdb", "count", "export", "export/trailer"} {
		all = append(all, [2]string{"/api/v1/" + path, period + "match[]=*"}, [2]string{"/api/v1/" + path, period + `match[]={meter="south1"}&match[]=rating`})
	}
	return append(all, [2]string{"/api/v1/labels", ""}, [2]string{"/api/v1/status/tsdb", ""}, [2]string{"/api/v1/export", period + "match[]=kw&step=1d&agg=avg"},
		[2]string{"/api/v1/export/trailer", period + "match[]=kw&remember=true"})
}

// The oracle is a second cluster that has only the north's series. The admin asks first, so that the server has results to remember.
func TestOtherSeriesDoNotExistInAScope(t *testing.T) {
	shape := []string{"--shards", "3", "--leaves", "2", "--roots", "1"}
	r := up(t, shape...)
	oracle := &rig{Cluster: e2e.Up(t, append(shape, "--secure", "--mids", "0")...), t: t}
	oracle.admin = oracle.read("admin.token")
	r.fill("north", "south", "east")
	oracle.fill("north")

	either := r.add("either", "read", "--match", `{region="south"}`, "--match", north)
	viewers := map[string]struct{ secret, inURL, inForm string }{
		"a token":                 {secret: r.add("north", "read", "--match", north)},
		"a token of exclusions":   {secret: r.add("rest", "read", "--match", `{region!~"south|east"}`)},
		"extra_label":             {secret: r.admin, inURL: "extra_label=region=north"},
		"extra_filters in a form": {secret: r.admin, inForm: "&extra_filters[]=" + url.QueryEscape(`{region=~"n.*"}`)},
		"all of them":             {secret: either, inURL: "extra_filters=" + url.QueryEscape(`{region!="south"}`), inForm: "&extra_label=region=north"},
	}
	remoteRead := promtest.Pack(t, &prompb.ReadRequest{Queries: []*prompb.Query{{
		EndTimestampMs: lastSecond * 1000, Matchers: []*prompb.LabelMatcher{{Name: "__name__", Value: "kw"}},
	}}})
	for _, read := range append(reads(), [2]string{"/api/v1/read", string(remoteRead)}) {
		path, body := read[0], read[1]
		want := oracle.post(oracle.admin, path, formType, []byte(body))
		oracle.requireReply(want, http.StatusOK)
		for range 3 {
			if whole := r.post(r.admin, path, formType, []byte(body)); whole.Text == want.Text {
				t.Fatalf("%s %s cannot show a leak: %s", path, body, whole.Text)
			}
		}
		for name, v := range viewers {
			inURL, inForm := v.inURL, v.inForm
			if path == "/api/v1/read" {
				inURL, inForm = inURL+inForm, ""
			}
			if got := r.post(v.secret, path+"?"+inURL, formType, []byte(body+inForm)); got.Status != want.Status || got.Text != want.Text {
				t.Errorf("%s: %s %s gives\n%d %.600q\nwant\n%.600q", name, path, body, got.Status, got.Text, want.Text)
			}
		}
	}

	export := fmt.Sprintf("start=%d&end=%d&match[]=kw", firstSecond, lastSecond)
	r.requireReply(r.post(viewers["a token"].secret, "/api/v1/export/survey", formType, []byte(export)), http.StatusOK, `"series":6,`)
	r.requireReply(r.post(viewers["a token"].secret, "/api/v1/export/tally", formType, []byte(export)), http.StatusOK, `"samples":720,`)
	r.requireReply(r.post(either, "/api/v1/label/region/values", formType, nil), http.StatusOK, `["north","south"]`)
	r.requireIn(r.as(r.admin, "token", "list").Succeeded().Stdout, "either read ", `{region="north"} or {region="south"}`)
}

func TestNoClientWidensAScope(t *testing.T) {
	r := up(t)
	r.fill("north", "south")
	secret := r.add("north", "read,write,correct", "--match", north)
	const regions = "/api/v1/label/region/values?"
	r.requireReply(r.post(secret, regions+"extra_label=region=south", formType, nil), http.StatusOK, `"data":[]`)
	r.requireReply(r.post(r.admin, regions+"extra_label=region=north", formType, []byte("extra_label=region=south")), http.StatusOK, `"data":[]`)
	for path, form := range map[string]string{
		regions + "extra_filters[]=kw":                                        "extra_filters[]=rating",
		regions + "extra_filters=kw":                                          "extra_filters[]=rating",
		regions + "extra_filters[]={}":                                        "",
		regions + "extra_label=region":                                        "",
		"/write?extra_filters[]=kw":                                           "m a=1",
		"/write?extra_label=region=south&extra_label=region=x":                "m a=1",
		"/write?" + strings.Repeat("a&", 10_000) + "extra_label=region=north": "m a=1",
		"/api/v1/admin/tsdb/delete_series?extra_label=region=north":           "match[]=kw",
		"/api/v1/admin/tsdb/delete_series":                                    "match[]=kw&extra_label=region=north",
		"/api/v1/backup/tallies":                                              "match[]=kw&start=0&end=1&extra_label=region=north",
	} {
		if reply := r.post(r.admin, path, formType, []byte(form)); reply.Status != http.StatusBadRequest {
			t.Errorf("%.100s with %q gets %d %s", path, form, reply.Status, reply.Text)
		}
	}
	r.requireReply(r.send(r.admin, r.URL+"/api/v1/status?extra_label=region=north", nil), http.StatusBadRequest, "cannot apply")
	for _, path := range []string{"/api/v1/status", "/api/v1/map", "/api/v1/archive/marks"} {
		r.requireReply(r.send(secret, r.URL+path, nil), http.StatusUnauthorized)
	}
	if metrics := r.send(secret, r.URL+"/metrics", nil).Text; strings.Contains(metrics, `token="north"`) {
		t.Error("a limited token sees the names of tokens")
	}
	r.as(secret, "backup", "--to", filepath.Join(t.TempDir(), "backup")).Exited(1, "limited to some")
	r.as(r.admin, "token", "add", "boss", "--can", "admin", "--match", north).Exited(2, "cannot have the right admin")
	r.as(r.admin, "token", "add", "typo", "--can", "read", "--match", "").Exited(2, "selector")
}

func TestAScopeHoldsForWritesAndReplacements(t *testing.T) {
	r, now := up(t), time.Now().UnixMilli()
	secret := r.add("north", "read,write,correct", "--match", north)
	send := func(path string, value float64, regions ...string) e2e.Reply {
		var encoder writeproto.Encoder
		for _, region := range regions {
			key, err := series.KeyFromMap(map[string]string{"__name__": "kw", "region": region})
			r.must(err)
			encoder.Add(key, chunk.Samples{Times: []int64{now - 1, now}, Values: []float64{value, value}})
		}
		return r.post(secret, path, "application/x-protobuf", encoder.AppendBody(nil))
	}
	requireSums := func(sums ...string) {
		t.Helper()
		r.requireReply(r.post(r.admin, "/api/v1/query", formType, []byte("query=sum by (region) (kw)")), http.StatusOK, sums...)
	}
	r.requireReply(r.post(r.admin, "/write?precision=ms", "", fmt.Appendf(nil, "kw,region=south value=7 %d", now)), http.StatusNoContent)

	r.requireReply(send(writePath, 1, "south", "north", ""), http.StatusBadRequest, "2 samples were saved", "may not write")
	if got := r.Metric("root-0", "sluice_unsaved_samples_total"); got != 4 {
		t.Errorf("%v samples are counted, want 4", got)
	}
	r.requireReply(send(writeproto.ReplacePath, 2, "north", "south"), http.StatusForbidden, "nothing was replaced")
	requireSums(`"1"]},{"metric":{"region":"south"}`, `"7"]}]`)
	r.requireReply(send(writeproto.ReplacePath+"?extra_label=region=north", 3, "south"), http.StatusNoContent)
	r.requireReply(send(writePath+"?extra_label=region=south", 4, "north"), http.StatusBadRequest, "may not write")
	r.requireReply(r.post(secret, "/write?extra_label=via=proxy&extra_label=region=north", "", []byte("kw,region=south value=10")), http.StatusNoContent)
	r.requireReply(r.post(secret, "/write", "", []byte("kw,region=south value=10")), http.StatusBadRequest, "may not write")
	r.requireReply(r.post(secret, "/api/v1/otlp/v1/metrics", "application/json", fmt.Appendf(nil,
		`{"resourceMetrics":[{"scopeMetrics":[{"metrics":[{"name":"kw","gauge":{"dataPoints":[{"timeUnixNano":%d,"asInt":1}]}}]}]}]}`, now*1e6)),
		http.StatusOK, "may not write")
	sdk := r.post(secret, "/api/v1/otlp/v1/metrics", "application/json", fmt.Appendf(nil, `{"resourceMetrics":[{"resource":{"attributes":[
		{"key":"service.name","value":{"stringValue":"s"}},{"key":"os.type","value":{"stringValue":"linux"}}]},"scopeMetrics":[{"metrics":[{"name":"volts",
		"gauge":{"dataPoints":[{"timeUnixNano":%d,"asInt":1,"attributes":[{"key":"region","value":{"stringValue":"north"}}]}]}}]}]}]}`, now*1e6))
	if sdk.Text != "{}" {
		t.Errorf("points in the scope, with a target_info outside it, get %s", sdk.Text)
	}
	requireSums(`[{"metric":{"region":"north"}`, `"13"]},{"metric":{"region":"south"}`, `"7"]}]`)
}

// The commands call many endpoints, of which each must take a scope.
func TestCommandsWorkInAScope(t *testing.T) {
	r := up(t, "--shards", "2")
	r.fill("north", "south")
	secret := r.add("north", "read,write,correct", "--match", north)
	day := []string{"--day", "2026-01-02"}
	want := r.as(r.admin, append([]string{"export", "--match", north, "--format", "ndjson"}, day...)...).Succeeded().Stdout
	for i, server := range []string{r.URL, r.northProxy(r.admin)} {
		run := func(args ...string) e2e.Outcome { return r.as(secret, append(args, "--server", server)...) }
		if got := run(append([]string{"export", "--match", "*", "--format", "ndjson"}, day...)...).Succeeded().Stdout; got != want {
			t.Errorf("through %s, the export is\n%.500s\nwant\n%.500s", server, got, want)
		}
		folder := filepath.Join(t.TempDir(), "day")
		if log := run(append([]string{"export", "--match", "*", "--out", folder, "--if-changed", "--name", "north-night"}, day...)...).Succeeded().Stderr; strings.Contains(log, "extra_label") {
			t.Errorf("through %s, the export warns: %s", server, log)
		}
		r.requireIn(r.as(secret, "verify", folder).Succeeded().Stdout, `"series":8,`)

		file := filepath.Join(t.TempDir(), "late.csv")
		r.must(os.WriteFile(file, fmt.Appendf(nil, "__name__,region,timestamp,value\nlate,north,2026-02-01T00:00:0%dZ,1\n", i), 0o600))
		run("import", file).Succeeded()
		run("import", "--replace", file).Succeeded()
	}
	file := filepath.Join(t.TempDir(), "south.csv")
	r.must(os.WriteFile(file, []byte("__name__,region,timestamp,value\nlate,south,2026-02-01T00:00:00Z,1\n"), 0o600))
	r.as(secret, "import", file).Exited(1, "may not write")
	r.as(secret, "import", "--replace", "--new-series", file).Exited(1, "nothing was replaced")
}

func TestARegionsExportNeverPassesForTheWhole(t *testing.T) {
	r, dir := up(t), t.TempDir()
	r.fill("north", "south")
	secret, night, plan := r.add("north", "read", "--match", north), filepath.Join(dir, "night"), filepath.Join(dir, "plan.json")
	export := func(secret string, more ...string) e2e.Outcome {
		return r.as(secret, append([]string{"export", "--match", "kw", "--day", "2026-01-02"}, more...)...)
	}
	table := []string{"--table", filepath.Join(dir, "table")}
	export(r.admin, append(table, "--out", night, "--if-changed")...).Succeeded()
	export(secret, "--out", night, "--if-changed").Exited(1, "a token that sees all series", "--overwrite")
	export(secret, append(table, "--out", filepath.Join(dir, "other"))...).Exited(1, "made by another export")
	r.as(secret, "verify", night, "--server", r.URL).Exited(1, "use the same token")

	export(secret, "--plan", plan, "--parts", "2").Succeeded()
	r.as(secret, "export", "--plan", plan, "--part", "0", "--out", filepath.Join(dir, "0")).Succeeded()
	r.as(r.admin, "export", "--plan", plan, "--part", "1", "--out", filepath.Join(dir, "1")).Exited(1, "use the same token")
}

func TestARegionsExportDeletesNoOtherRegionOnImport(t *testing.T) {
	r, dir := up(t), t.TempDir()
	r.saveTwins()
	export := func(secret, name string, flags ...string) string {
		path := filepath.Join(dir, name+".native")
		r.as(secret, append([]string{"export", "--match", "kw", "--day", "2026-01-01", "--out", path}, flags...)...).Succeeded()
		return path
	}
	whole, south := export(r.admin, "whole"), export(r.add("south", "read", "--match", `{region="south"}`), "south")
	byToken := export(r.add("north", "read", "--match", `{region="east"}`, "--match", north), "north")
	byProxy := export(r.admin, "proxied", "--server", r.northProxy(r.admin))
	want := r.everything()
	for _, paths := range [][]string{{whole, byToken}, {whole, byProxy}, {south, byToken}} {
		r.as(r.admin, "delete", "--match", "kw", "--all-time", "--yes").Succeeded()
		r.as(r.admin, append([]string{"import"}, paths...)...).Succeeded()
		if got := r.everything(); got != want {
			t.Fatalf("an import of %v gives\n%s\nwant\n%s", paths, got, want)
		}
	}
}

// Each command runs once with the region in its selector, and once with a token that is limited to the region.
func TestAShardWithoutAnySeriesOfAJobStopsNothing(t *testing.T) {
	r, dir := up(t, "--shards", "2", "--shard-by", "region"), t.TempDir()
	r.fill("north")
	secret, day := r.add("north", "read", "--match", north), []string{"--day", "2026-01-02"}
	runAll := func() {
		for i, who := range []struct{ secret, kw string }{{r.admin, "kw" + north}, {secret, "kw"}} {
			out := filepath.Join(dir, fmt.Sprint(i))
			for _, flags := range [][]string{
				{"--match", who.kw, "--step", "1h", "--allow-partial", "--format", "none"},
				{"--query", "sum(" + who.kw + ")", "--step", "1h", "--if-changed", "--out", out + "-sums"},
				{"--match", who.kw, "--step", "1h", "--if-changed", "--out", out + "-steps"},
				{"--match", who.kw, "--if-changed", "--out", out + "-raw", "--table", out + "-table"},
			} {
				r.as(who.secret, slices.Concat([]string{"export", "--shard-wait", "5s"}, day, flags)...).Succeeded()
			}
			r.as(who.secret, "eval", "--allow-partial", "--start", fmt.Sprint(firstSecond), "--end", fmt.Sprint(lastSecond), "--step", "1h", "sum("+who.kw+")").Succeeded()
		}
	}
	runAll()
	late := fmt.Appendf(nil, "kw,region=north,meter=north0,feeder=f0 value=1 %d", firstSecond+86400+5) // which changes no step
	r.requireReply(r.post(r.admin, "/write?precision=s", "", late), http.StatusNoContent)
	other := 1 - series.Placement{Shards: 2}.ShardOfValue([]byte("north"))
	r.Kill(fmt.Sprintf("storage-%d-a", other))
	r.Kill(fmt.Sprintf("storage-%d-b", other))
	runAll()
}
