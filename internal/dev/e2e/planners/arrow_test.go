package planners_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func download(t *testing.T, url string) (status int, body []byte, cut error) {
	response, err := http.Get(url)
	check(t, err)
	defer response.Body.Close()
	body, cut = io.ReadAll(response.Body)
	return response.StatusCode, body, cut
}

func saved(t *testing.T, content []byte) string {
	path := filepath.Join(t.TempDir(), "stream.arrow")
	check(t, os.WriteFile(path, content, 0o666))
	return path
}

func TestTheManualsArrowOverHTTP(t *testing.T) {
	t.Parallel()
	python, c := needPython(t, "pyarrow"), up(t, 2, "--synthetic-series", "300")
	c.Save(e2e.Samples{{Name: "kw", Time: midnight - 1}: 3, {Name: "kw", Time: midnight}: 5, {Name: "kw", Time: midnight + 1}: 4})
	recipe := exec.CommandContext(t.Context(), python, "-c", e2e.Snippets(t, "docs/formats.md", "python")[0].Text)
	recipe.Env = []string{"URL=" + c.URL}
	const want = "2 ['labels', 'timestamp', 'value', 'stale', 'series_id', 'feeder']\n"
	if got := e2e.Finish(t, recipe).Succeeded().Stdout; got != want {
		t.Errorf("the recipe prints %q, want %q", got, want)
	}

	for _, match := range []string{`{source="synthetic"}`, "none"} {
		_, stream, cut := download(t, c.URL+"/api/v1/export?format=arrow&start=1798934400&end=1799020799.999&match[]="+match)
		check(t, cut)
		trailer := c.Sluice("export", "--match", match, "--day", "2027-01-03", "--format", "none").Succeeded().LastLine()
		if got := strings.TrimSpace(e2e.Run(t, "verify", saved(t, stream)).Succeeded().Stdout); got != trailer {
			t.Errorf("the stream of %s holds %s, want %s", match, got, trailer)
		}
	}
}

// Saved to a file, a stream has lost what HTTP knew of its end.
func TestAnArrowStreamThatTheServerCutsFailsInItsReaders(t *testing.T) {
	t.Parallel()
	python, data := needPython(t, "polars, pyarrow"), apitest.Generate(100, 1440)
	const query = "/api/v1/export?format=arrow&match[]=m&start=0&end=3000000000&label_columns="
	// serve fails after so many frames. If it dies, it says nothing more.
	serve := func(frames int, dies bool) string {
		var server atomic.Pointer[apitest.Server]
		server.Store(apitest.Serve(t, apitest.Options{Data: data, FrameBytes: 1, OnFrame: func(_ context.Context, n int) error {
			if n <= frames {
				return nil
			} else if dies {
				server.Load().CloseClientConnections()
			}
			return fault.New(fault.Unavailable, "a shard is gone")
		}}))
		return server.Load().URL + query
	}
	if status, text, _ := download(t, serve(0, false)+"absent"); status != http.StatusServiceUnavailable {
		t.Errorf("a failure before the first batch gives %d %q", status, text)
	}
	_, whole, cut := download(t, serve(1000, false)+"absent")
	check(t, cut)
	paths, want := []string{saved(t, whole)}, fmt.Sprintln(data.Totals().Samples, data.Totals().Samples)
	for _, columns := range []string{"__name__", "absent"} {
		for _, frames := range []int{30, 61, 99} {
			for _, dies := range []bool{false, true} {
				_, stream, cut := download(t, serve(frames, dies)+columns)
				lastLine := stream[bytes.LastIndexByte(stream[:len(stream)-1], '\n')+1:]
				if cut == nil || bytes.Contains(lastLine, []byte("a shard is gone")) == dies {
					t.Errorf("after %d frames, the response ends with %v and %.200q", frames, cut, lastLine)
				}
				paths, want = append(paths, saved(t, stream)), want+"fails fails\n"
			}
		}
	}
	readers := exec.CommandContext(t.Context(), python, append([]string{"testdata/streams.py"}, paths...)...)
	if got := e2e.Finish(t, readers).Succeeded().Stdout; got != want {
		t.Errorf("pyarrow and Polars read\n%swant\n%s", got, want)
	}
}
