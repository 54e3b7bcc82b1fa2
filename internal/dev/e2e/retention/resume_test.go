package retention_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
)

// A halfway is a proxy that lets an export have its first series, and no others until it is opened.
type halfway struct {
	*httptest.Server
	reached chan struct{}
	reach   func()
	opened  atomic.Bool
}

// newHalfway turns the requests for later series away with a status.
func newHalfway(t *testing.T, c *e2e.Cluster, status int) *halfway {
	h := &halfway{reached: make(chan struct{})}
	h.reach = sync.OnceFunc(func() { close(h.reached) })
	var begun atomic.Bool
	h.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		form, _ := url.ParseQuery(string(body))
		isHeld := r.URL.Path == "/api/v1/export" && !h.opened.Load()
		if isHeld && form.Has("after") {
			if begun.Load() {
				h.reach()
			}
			w.WriteHeader(status)
			return
		}
		request, _ := http.NewRequestWithContext(r.Context(), r.Method, c.URL+r.RequestURI, strings.NewReader(string(body)))
		request.Header = r.Header
		response, err := http.DefaultClient.Do(request)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		if isHeld && response.StatusCode == http.StatusOK {
			answer = answer[:len(answer)*3/4]
			begun.Store(true)
		}
		maps.Copy(w.Header(), response.Header)
		w.Header().Del("Content-Length")
		w.WriteHeader(response.StatusCode)
		_, _ = w.Write(answer)
	}))
	t.Cleanup(h.Close)
	return h
}

// An outcome counts an export's series by their first value.
type outcome struct {
	series map[float64]int
	err    error
}

func outcomeOf(out e2e.Outcome, file string) outcome {
	if out.Status != 0 {
		return outcome{err: errors.New(out.Stderr)}
	}
	o, text := outcome{series: map[float64]int{}}, []byte(out.Stdout)
	if file != "" {
		text, o.err = os.ReadFile(file)
	}
	for line := range bytes.Lines(text) {
		var s struct{ Values []float64 }
		if o.err = errors.Join(o.err, json.Unmarshal(line, &s)); len(s.Values) > 0 {
			o.series[s.Values[0]]++
		}
	}
	return o
}

// The cutoff moves when each export has its first series.
func TestAllSeriesOfAQueryCountTheSameDays(t *testing.T) {
	const meters, query = 3000, `sum_over_time(m[30d])`
	for name, test := range map[string]struct {
		retention int
		// counted is how many days a series counts. Zero means that the export fails.
		countedInFiles, countedInStreams float64
	}{
		"at midnight":      {4, 5, 5},
		"by a longer step": {2, 2, 0},
	} {
		t.Run(name, func(t *testing.T) {
			c, dir := up(t, "--retention", "5d"), t.TempDir()
			awaitCutoff(t, c, daysAgo(5))
			saveMeters(t, c, meters, 5)
			flags := []string{"--query", query, "--step", "1h", "--day", "yesterday", "--format", "ndjson"}
			export := func(server, file string, more ...string) outcome {
				args := slices.Concat([]string{"export", "--server", server, "--retry-for", "1h"}, flags, more)
				if file != "" {
					file = filepath.Join(dir, file)
					args = append(args, "--out", file)
				}
				return outcomeOf(e2e.Run(t, args...), file)
			}
			expect := func(what string, got outcome, counted float64) {
				if counted == 0 && !strings.Contains(fmt.Sprint(got.err), "expired during the export") ||
					counted > 0 && (got.err != nil || !maps.Equal(got.series, map[float64]int{counted: meters})) {
					t.Errorf("%s: the series by their days are %v, want %v; %v", what, got.series, counted, got.err)
				}
			}
			var exports sync.WaitGroup
			var proxies []*halfway
			begin := func(export func(server string)) {
				proxy := newHalfway(t, c, http.StatusServiceUnavailable)
				proxies = append(proxies, proxy)
				exports.Go(func() {
					defer proxy.reach()
					export(proxy.URL)
				})
				<-proxy.reached
			}
			begin(func(server string) { expect("a pipe", export(server, ""), test.countedInStreams) })
			begin(func(server string) { expect("a file", export(server, "one"), test.countedInFiles) })
			begin(func(server string) {
				expect("ranges", export(server, "three", "--split-after=0", "--parallel", "3"), test.countedInFiles)
			})
			begin(func(server string) {
				today := time.UnixMilli(daysAgo(0))
				got := outcome{series: map[float64]int{}}
				_, got.err = connect(t, server).Export(t.Context(), client.Query{PromQL: query, Step: time.Hour, Start: today, End: today},
					func(s client.Series) error { got.series[s.Values[0]]++; return nil })
				expect("the Go client", got, test.countedInStreams)
			})
			interrupt := func(file string) {
				if export(newHalfway(t, c, http.StatusForbidden).URL, file).err == nil {
					t.Error("the export was not interrupted")
				}
			}
			interrupt("resumed")

			retain(t, c, 0, test.retention)
			for _, proxy := range proxies {
				proxy.opened.Store(true)
			}
			exports.Wait()
			expect("a resumed export", export(c.URL, "resumed", "--resume"), test.countedInFiles)
			expect("a new export", export(c.URL, ""), float64(test.retention))

			interrupt("raised")
			retain(t, c, 0, 5)
			expect("an export that resumes with the retention raised", export(c.URL, "raised", "--resume"), 5)
		})
	}
}

// The reader stalls, so that the scans are under way when the cutoff moves.
func TestAnAnswerThatIsUnderWayAtMidnightEndsAsItBegan(t *testing.T) {
	const meters = 20_000
	c := up(t, "--retention", "5d")
	awaitCutoff(t, c, daysAgo(5))
	saveMeters(t, c, meters, 5)
	var answers []io.Reader
	for _, path := range []string{"export", "query_range"} {
		response, err := http.PostForm(c.URL+"/api/v1/"+path, url.Values{
			"query": {"sum_over_time(m[30d])"}, "start": {seconds(daysAgo(1))}, "end": {seconds(daysAgo(0))}, "step": {"10m"},
		})
		must(t, err)
		defer response.Body.Close()
		answers = append(answers, response.Body)
	}
	fromOldest, err := http.PostForm(c.URL+"/api/v1/export", url.Values{
		"query": {"sum_over_time(m[30d])"}, "start": {seconds(daysAgo(5))}, "end": {seconds(daysAgo(0))}, "step": {"1h"},
	})
	must(t, err)
	defer fromOldest.Body.Close()
	retain(t, c, 0, 4)
	if text, err := io.ReadAll(fromOldest.Body); err != nil || bytes.Count(text, []byte(`,5]`)) != meters {
		t.Errorf("the export from the oldest day ends with %s; %v", text[max(len(text)-300, 0):], err)
	}
	for _, answer := range answers {
		text, err := io.ReadAll(answer)
		whole := bytes.Count(text, []byte(`"values":[5,`)) + bytes.Count(text, []byte(`,"5"]]`))
		if err != nil || whole != meters {
			t.Errorf("%d series count all 5 days, and the answer ends with %s; %v", whole, text[max(len(text)-300, 0):], err)
		}
	}
}

// Nothing in the second request tells it from one whose export began after midnight.
func TestAPlainExportThatResumesWithoutACutoffCountsTheSameDays(t *testing.T) {
	for name, flags := range map[string][]string{"by hash": nil, "by label": {"--shard-by", "__name__"}} {
		t.Run(name, func(t *testing.T) {
			c := up(t, append(flags, "--retention", "5d")...)
			awaitCutoff(t, c, daysAgo(5))
			saveMeters(t, c, 2, 5)
			today := seconds(daysAgo(0))
			form := url.Values{"query": {"sum_over_time(m[30d])"}, "start": {today}, "end": {today}, "step": {"1h"}}
			ask := func(path string) e2e.Reply { return e2e.Post(t, c.URL+path+"?"+form.Encode(), nil, nil) }
			var cutoff result.Cutoff
			must(t, json.Unmarshal([]byte(ask(result.CutoffPath).Text), &cutoff))
			var first struct{ Metric json.RawMessage }
			must(t, json.NewDecoder(strings.NewReader(ask("/api/v1/export").Text)).Decode(&first))
			retain(t, c, 0, 4)

			form.Set("after", string(first.Metric))
			if rest := ask("/api/v1/export"); rest.Status != http.StatusBadRequest || !strings.Contains(rest.Text, "add its time to each as cutoff") {
				t.Errorf("without the cutoff, the rest is %d %s", rest.Status, rest.Text)
			}
			form.Set("cutoff", seconds(cutoff.Millis))
			if rest := ask("/api/v1/export"); !strings.Contains(rest.Text, `"values":[5]`) {
				t.Errorf("the rest counts other days than the first 5: %s", rest.Text)
			}
			form.Del("cutoff")
			form.Set("query", "sum_over_time(m[3d])")
			if rest := ask("/api/v1/export"); !strings.Contains(rest.Text, `"values":[2]`) {
				t.Errorf("steps that need no expired time give %s", rest.Text)
			}
		})
	}
}
