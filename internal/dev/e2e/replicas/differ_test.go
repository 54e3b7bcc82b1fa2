package replicas_test

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// of returns a series with the given pairs of milliseconds and value.
func of(name string, pairs ...float64) prompb.TimeSeries {
	s := prompb.TimeSeries{Labels: []prompb.Label{{Name: "__name__", Value: name}}}
	for i := 0; i < len(pairs); i += 2 {
		s.Samples = append(s.Samples, prompb.Sample{Timestamp: int64(pairs[i]), Value: pairs[i+1]})
	}
	return s
}

func mustSave(t *testing.T, url string, batch ...prompb.TimeSeries) {
	t.Helper()
	if err := save(t.Context(), url, batch...); err != nil {
		t.Fatal(err)
	}
}

func upOneShard(t *testing.T) *e2e.Cluster {
	return e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1")
}

// buildWithoutFences returns a program in which a parted replica goes on answering reads.
// Otherwise that lasts for 2 s, and a busy machine writes nothing in that time.
func buildWithoutFences(t *testing.T) string {
	return mutant.New(t, "../../../storage/replica/leadership/election.go", "fenceAfter = 2 * time.Second", "fenceAfter = time.Hour").
		Build(t, "kestrelgrid.example/sluice/cmd/sluice")
}

// requireUnited repeats exports until a leaf has paired the lagging replica of a shard with another one,
// and so has had to unite them. It requires that the lag lasts.
func requireUnited(t *testing.T, c *e2e.Cluster, shards int, lagging, whole rune, exports func()) {
	t.Helper()
	fetches := func() (sum float64) {
		for _, node := range c.State().Nodes {
			if !strings.HasPrefix(node.Name, "storage-") {
				sum += c.Metric(node.Name, "sluice_witness_fetches_total")
			}
		}
		return sum
	}
	c.AwaitReady(append(storage(shards, whole), storage(shards, 'a'+'b'+'c'-lagging-whole)...)...)
	e2e.Eventually(t, func() error {
		if exports(); fetches() == 0 {
			return errors.New("no leaf has found that two replicas differ")
		}
		return nil
	})
	for shard, name := range storage(shards, lagging) {
		if applied(c, name) >= applied(c, storage(shards, whole)[shard]) {
			t.Errorf("%s has missed nothing", name)
		}
	}
}

func TestReplicasThatMissedWritesGiveOneAnswer(t *testing.T) {
	t.Parallel()
	missed := map[rune][]prompb.TimeSeries{
		'a': {of("merged", 3*minute, 3, 6*minute, 6), of("rolled", 3000, 9), of("cut", 3000, 3)},
		'b': {of("merged", 1*minute, 1, 4*minute, 4), of("rolled", 1000, 5), of("cut", 1000, 1, 3000, 3)},
		'c': {of("merged", 2*minute, 2, 5*minute, 5), of("rolled", 2000, 7), of("cut", 1000, 1, 2000, 2)},
	}
	program := buildWithoutFences(t)
	// Each replica misses its writes in turn, and the last one still lacks them.
	for _, order := range [][]rune{[]rune("abc"), []rune("bca"), []rune("cab")} {
		t.Run(string(order), func(t *testing.T) {
			t.Parallel()
			c := upOneShard(t)
			board := rewire(t, c, program)
			for _, replica := range order {
				board.partOnly(t, c, 1, replica)
				mustSave(t, c.URL, missed[replica]...)
			}
			cut := of("cut", 1000, 1, 2000, 2, 3000, 3)
			mustSave(t, c.URL, cut)

			merged := of("merged", 1*minute, 1, 2*minute, 2, 3*minute, 3, 4*minute, 4, 5*minute, 5, 6*minute, 6)
			query := []string{"--match", "merged", "--match", "cut", "--start", "0", "--end", "600", "--format"}
			want := reference(termOf(merged), termOf(cut))
			exports := func() {
				requireExport(t, c, want, append(query, "none")...)
				for _, format := range []string{"ndjson", "native", "csv", "arrow", "parquet"} {
					out := filepath.Join(t.TempDir(), "out."+format)
					requireExport(t, c, want, append(query, format, "--out", out)...)
					e2e.Run(t, "verify", out).Succeeded()
				}
				for agg, value := range map[string]float64{"count": 3, "sum": 21, "max": 9} {
					requireExport(t, c, reference(termOf(of("rolled", 0, value))), "--match", "rolled",
						"--start", "0", "--end", "9.999", "--step", "10", "--agg", agg, "--format", "none")
				}
			}
			requireUnited(t, c, 1, order[2], order[1], exports)

			// Only one replica that answers now has the last writes. They are neither shown nor left out.
			whileFrozen(c, storage(1, order[0]), func() {
				c.Sluice("export", append(query, "none", "--shard-wait", "3s")...).Exited(1, "two replicas of shard 0 that agree")
			})
			exports()

			// As soon as the lagging replica can catch up, the read needs no third.
			whileFrozen(c, storage(1, order[0]), func() {
				time.AfterFunc(time.Second, func() { board.part(nil) })
				exports()
			})
		})
	}
}

func TestTwoReplicasDownIsAnErrorThatNamesTheShard(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	mustSave(t, c.URL, of("up", 1000, 1))
	c.Kill("storage-0-a")
	c.Kill("storage-0-c")
	response, err := c.HTTP.PostForm(c.URL+"/api/v1/export",
		url.Values{"match[]": {"up"}, "start": {"0"}, "end": {"9"}, "shard_wait": {"0.2"}})
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), `"shards":[0]`) {
		t.Errorf("an export: %d %s", response.StatusCode, body)
	}
	status, text, err := post(t.Context(), c.URL, of("up", 2000, 1))
	if status != http.StatusServiceUnavailable || !strings.Contains(text, "shard 0") {
		t.Errorf("a write: %d %s, %v", status, text, err)
	}
}

// At full size: go test ./internal/dev/e2e/replicas -run MissedWrites -v -series 200000
func TestMissedWritesAreExportedThroughSmallServers(t *testing.T) {
	t.Parallel()
	const shards = 4
	c := e2e.Up(t, "--shards", "4", "--leaves", "4", "--mids", "2", "--memory", "128MiB")
	board := rewire(t, c, buildWithoutFences(t))
	// In a fifth of the series each replica in turn misses an hour of its own, and the last one still lacks it.
	missing := func(n, m int) rune {
		if hour := (m + 30) / 60; n%5 == 0 && hour >= 11 && hour <= 13 {
			return rune("acb"[hour-11]) // the second lies across midnight
		}
		return 0
	}
	began := time.Now()
	writeGrid(t, c.URL, dayMinutes, func(n, m int) bool { return missing(n, m) == 0 })
	for _, replica := range "abc" {
		board.partOnly(t, c, shards, replica)
		writeGrid(t, c.URL, dayMinutes, func(n, m int) bool { return missing(n, m) == replica })
	}
	t.Logf("written in %v", time.Since(began))

	want := gridReference(dayMinutes)
	began = time.Now()
	requireUnited(t, c, shards, 'c', 'b', func() { requireGrid(t, c, want) })
	t.Logf("exported %+v in %v", want, time.Since(began))
	for _, name := range []string{"root-0", "mid-0", "leaf-1"} {
		if usage, ok := c.Usage(name); ok {
			t.Logf("%s: %+v", name, usage)
		}
	}
	c.RequireAlive()
}
