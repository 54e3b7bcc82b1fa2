package operations

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A match of these takes milliseconds on 60 letters, and many seconds on 30,000.
const costlyRegexp = `(?:[a-z]?.?){600}[0-9]`

var costlyOnLongValues = strings.Repeat(`.*a`, 6000) + `[0-9]+`

// writeValues saves a sample for each of count values of the label id.
// It returns how long the slowest request took, with its retries.
func writeValues(t *testing.T, c *e2e.Cluster, name string, count int, value func(int) string) (slowest time.Duration) {
	t.Helper()
	var encoder writeproto.Encoder
	for i := range count {
		key, err := series.KeyFromMap(map[string]string{"__name__": name, "id": value(i)})
		if err != nil {
			t.Fatal(err)
		}
		encoder.Add(key, chunk.Samples{Times: []int64{startMs}, Values: []float64{1}})
		if encoder.Size() < 256<<10 && i < count-1 {
			continue
		}
		body := encoder.AppendBody(nil)
		encoder = writeproto.Encoder{}
		stopwatch := c.Stopwatch()
		e2e.Eventually(t, func() error {
			status, answer, err := send(c.HTTP, http.MethodPost, c.URL+writeproto.Path, "", body)
			if err == nil && status != http.StatusNoContent {
				err = fmt.Errorf("%d: %s", status, answer)
			}
			return err
		})
		slowest = max(slowest, stopwatch())
	}
	return slowest
}

// letters returns a value for each i. One in a hundred ends in a digit.
func letters(i int) string {
	text := strings.Map(func(r rune) rune { return r - '0' + 'a' }, fmt.Sprintf("%060d", i))
	if i%100 == 0 {
		return text + "7"
	}
	return text
}

func longLetters(i int) string { return strings.Repeat(letters(i), 490) }

// startRequest returns a function that hangs up. The request must not have ended by then.
func startRequest(t *testing.T, c *e2e.Cluster, path, match string) (hangUp func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	form := url.Values{"match[]": {match}, "start": {start}, "end": {end}}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+path, strings.NewReader(form.Encode()))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	ended := make(chan error, 1)
	go func() {
		response, err := c.HTTP.Do(request)
		if err == nil {
			defer response.Body.Close()
			answer, _ := io.ReadAll(response.Body)
			err = fmt.Errorf("%s: %.300s", response.Status, answer)
		}
		ended <- err
	}()
	return func() {
		t.Helper()
		tooSoon := len(ended) > 0
		cancel()
		if err := <-ended; tooSoon { // only now has the client left
			t.Errorf("%.80s ended too soon to test anything: %v", match, err)
		}
	}
}

func TestACostlyRegexpIsFreedWithinASecond(t *testing.T) {
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--storage-memory", "256MiB",
		"--synthetic-series", "100000000")
	writeValues(t, c, "short", 30_000, letters)
	writeValues(t, c, "long", 20, longLetters)
	writeValues(t, c, "filler", 300_000, letters) // which makes the stores seal the others

	for name, q := range map[string]struct{ path, match string }{
		"many matchers": {"/api/v1/export", `{` + strings.Repeat(`id!="",`, 3000) + `id=""}`},
		"sealed series": {"/api/v1/export", `{__name__=~"short|filler",id=~"` + costlyRegexp + `"}`},
		"label values":  {"/api/v1/label/id/values", `{id=~"` + costlyRegexp + `"}`},
		"long values":   {"/api/v1/export", `long{id=~"` + costlyOnLongValues + `"}`},
		"generated":     {"/api/v1/export", `{device=~"(?:[a-z]?.?){600}[x-z]+"}`},
	} {
		races := c.Metric("leaf-0", "sluice_input_races_total")
		hangUp := startRequest(t, c, q.path, q.match)
		time.Sleep(1500 * time.Millisecond)
		hangUp()
		if err := c.IdleWithin(time.Second); err != nil {
			t.Fatalf("%s: a second after the client has left, %v", name, err)
		}
		// A node on a busy machine may miss a probe, but one that works is not raced again and again.
		races = c.Metric("leaf-0", "sluice_input_races_total") - races
		if t.Logf("%s: %v spares were tried", name, races); races > 2 {
			t.Errorf("%s: %v spares were tried", name, races)
		}
	}
}

func TestACostlyRegexpHoldsUpNoWriteAndGivesTheRightAnswer(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--storage-memory", "64MiB")
	writeValues(t, c, "few", 3000, letters)
	writeValues(t, c, "long", 100, longLetters)

	// The scan takes minutes. The writes fill each node's memory several times over.
	hangUp := startRequest(t, c, "/api/v1/export", `long{id=~"`+costlyOnLongValues+`"}`)
	if slowest := writeValues(t, c, "more", 100_000, letters); slowest > 5*time.Second {
		t.Errorf("a write was held up for %v", slowest)
	}
	hangUp()

	export := func(pattern string) string {
		return c.Sluice("export", query(`few{id=~"`+pattern+`"}`, "--format", "none")...).Succeeded().LastLine()
	}
	if got, want := export(costlyRegexp), export(".*7"); got != want || !strings.Contains(want, `"series":30,`) {
		t.Errorf("got %s, want %s", got, want)
	}
}
