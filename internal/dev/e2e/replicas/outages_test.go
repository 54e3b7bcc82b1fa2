package replicas_test

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// Each of these faults once stopped a shard, or needed an operator. All must end by themselves with nothing lost.

var fullSize = flag.Bool("full-size", false, "give the tests of outages the sizes at which they were found")

// sized returns the size for this run.
func sized(usual, full int) int {
	if *fullSize {
		return full
	}
	return usual
}

const dayMillis = dayMinutes * minute

// requireAllTime requires that the series with a name hold exactly what is given.
func requireAllTime(t *testing.T, c *e2e.Cluster, name string, want trailer) {
	t.Helper()
	requireExport(t, c, want, "--match", name, "--start", "0", "--end", "9999-01-01T00:00:00Z", "--format", "none")
}

func TestRivalWritersAndACrashNeedNoOperator(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--roots", "2")
	for round, victim := range []string{replicaC, "leader"} {
		if victim == "leader" {
			victim = leader(t, c)
		}
		name := fmt.Sprint("volts", round)
		var stopped atomic.Bool
		var writers sync.WaitGroup
		var answers [2][]int // the last status of each writer, by time
		for writer, value := range []float64{230.0, 230.1} {
			url := c.Node(fmt.Sprint("root-", writer)).URL
			writers.Go(func() {
				for !stopped.Load() {
					status, text, err := post(t.Context(), url, of(name, float64(len(answers[writer])), value))
					switch status {
					case http.StatusNoContent, http.StatusBadRequest:
						answers[writer] = append(answers[writer], status)
					case http.StatusServiceUnavailable:
					default:
						t.Errorf("a write: %d %s, %v", status, text, err)
						return
					}
				}
			})
		}
		time.Sleep(300 * time.Millisecond)
		c.Kill(victim)
		time.Sleep(3 * time.Second)
		c.Start(victim)
		c.AwaitReady()
		stopped.Store(true)
		writers.Wait()

		want := of(name)
		for at := range max(len(answers[0]), len(answers[1])) {
			first := at < len(answers[0]) && answers[0][at] == http.StatusNoContent
			second := at < len(answers[1]) && answers[1][at] == http.StatusNoContent
			if first == second && at < min(len(answers[0]), len(answers[1])) {
				t.Fatalf("at time %d, the writers got %d and %d", at, answers[0][at], answers[1][at])
			}
			value := map[bool]float64{true: 230.0, false: 230.1}[first]
			want.Samples = append(want.Samples, prompb.Sample{Timestamp: int64(at), Value: value})
		}
		// A writer's last request may have got 503 and been saved, so the range ends at the last answer.
		end := time.UnixMilli(int64(min(len(answers[0]), len(answers[1])) - 1)).UTC()
		want.Samples = want.Samples[:end.UnixMilli()+1]
		throughEveryPair(c, func() {
			requireExport(t, c, reference(termOf(want)),
				"--match", name, "--start", "0", "--end", end.Format(time.RFC3339Nano), "--format", "none")
		})
	}
}

// flipBit changes one bit of a stopped replica's sample files, at a fraction of all their bytes.
func flipBit(t *testing.T, c *e2e.Cluster, name string, fraction float64) {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(c.Node(name).DataDir, "store", "*.samples"))
	must(t, err)
	var files [][]byte
	total := 0
	for _, path := range paths {
		data, err := os.ReadFile(path)
		must(t, err)
		files, total = append(files, data), total+len(data)
	}
	offset := int(fraction * float64(total))
	for i, data := range files {
		if offset < len(data) {
			data[offset] ^= 4
			must(t, os.WriteFile(paths[i], data, 0o600))
			return
		}
		offset -= len(data)
	}
	t.Fatalf("%s has no sample files", name)
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// awaitMended waits until each replica has been checked since its start, and has no damaged file.
func awaitMended(t *testing.T, c *e2e.Cluster) {
	t.Helper()
	for _, name := range replicas {
		e2e.Eventually(t, func() error {
			metrics, err := c.Node(name).Metrics(t.Context(), c.HTTP)
			if metrics["sluice_replica_checked_timestamp_seconds"] == 0 || metrics["sluice_replica_damaged_files"] > 0 {
				return errors.Join(fmt.Errorf("%s is not checked and mended", name), err)
			}
			return nil
		})
	}
}

func TestADiskIsReplacedBesideAFlippedBit(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	writeGrid(t, c.URL, dayMinutes, everything)
	c.Down()
	flipBit(t, c, replicaB, 0.4)
	c.Wipe(replicaA)
	c.Up()
	want := gridReference(dayMinutes)
	requireGrid(t, c, want)
	awaitMended(t, c)
	throughEveryPair(c, func() { requireGrid(t, c, want) })
}

func TestAFlippedBitOnEachReplicaLosesNothing(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	writeGrid(t, c.URL, dayMinutes, everything)
	c.Down()
	for i, name := range replicas {
		flipBit(t, c, name, 0.15+0.3*float64(i))
	}
	c.Up()
	want := gridReference(dayMinutes)
	requireGrid(t, c, want)
	awaitMended(t, c)
	for _, name := range replicas {
		if c.Metric(name, "sluice_replica_damaged_disks_total") == 0 {
			t.Errorf("%s has found no damage", name)
		}
	}
	throughEveryPair(c, func() { requireGrid(t, c, want) })
}

func TestAReplicaRestartsSoonAfterAnotherHasDied(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"stop", "crash"} {
		for i, dead := range replicas {
			t.Run(how+" after "+dead, func(t *testing.T) {
				t.Parallel()
				c := upOneShard(t)
				mustSave(t, c.URL, of("up", 1000, 1))
				restarted := replicas[(i+1)%3]
				c.Kill(dead)
				if how == "stop" {
					c.Stop(restarted) // at once, since it has the peer fenced first
				} else {
					awaitFence(t, c, dead)
					c.Kill(restarted)
					c.Wipe(restarted)
				}
				c.Start(restarted)
				c.AwaitReady(restarted)
				mustSave(t, c.URL, of("up", 2000, 2))
				requireAllTime(t, c, "up", reference(termOf(of("up", 1000, 1, 2000, 2))))
			})
		}
	}
}

func awaitFence(t *testing.T, c *e2e.Cluster, fenced string) {
	t.Helper()
	began := time.Now()
	e2e.Eventually(t, func() error {
		for _, name := range replicas {
			if name != fenced && c.Metric(name, "sluice_replica_peer_fenced") == 0 {
				return fmt.Errorf("%s has not fenced %s", name, fenced)
			}
		}
		return nil
	})
	t.Logf("fenced after %v", time.Since(began))
}

// At full size: go test ./internal/dev/e2e/replicas -run 'Scattered|ManyDays' -v -full-size
func TestAReplicaThatMissedScatteredSamplesFetchesOnlyThose(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--storage-memory", "2GiB")
	seriesCount := sized(20_000, 1_000_000)
	terms := make([]term, seriesCount)
	var batch []prompb.TimeSeries
	for n := range terms {
		s := gridSeries(n, 1, everything)
		terms[n] = termOf(s)
		if batch = append(batch, s); len(batch) == 5000 {
			mustSave(t, c.URL, batch...)
			batch = nil
		}
	}
	throughEveryPair(c, func() { requireGrid(t, c, reference(slices.Clone(terms)...)) }) // so that C has it all
	c.Kill(replicaC)
	for i := range 1000 {
		n := i * (seriesCount / 1000)
		s := gridSeries(n, 1, everything)
		missed := prompb.Sample{Timestamp: noon - int64(1+i%400)*dayMillis + int64(i), Value: float64(i)}
		mustSave(t, c.URL, prompb.TimeSeries{Labels: s.Labels, Samples: []prompb.Sample{missed}})
		s.Samples = append(s.Samples, missed)
		terms[n] = termOf(s)
	}
	began := time.Now()
	c.Start(replicaC)
	c.AwaitReady(replicaC)
	fetched := c.Metric(replicaC, "sluice_replica_fetched_bytes_total")
	t.Logf("ready after %v, having fetched %.0f bytes", time.Since(began), fetched)
	if fetched > 1000*200 {
		t.Errorf("it fetched %.0f bytes for 1,000 samples", fetched)
	}
	c.Kill(replicaA)
	requireAllTime(t, c, `{job="grid"}`, reference(terms...))
}

// upSmallest starts one shard whose nodes have the least memory allowed.
func upSmallest(t *testing.T) *e2e.Cluster {
	return e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "1", "--memory", "64MiB", "--storage-memory", "64MiB")
}

// requireSurvives exports a name, also after a crash of every replica and from one that was refilled.
func requireSurvives(t *testing.T, c *e2e.Cluster, match string, want trailer) {
	t.Helper()
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s took %v", what, time.Since(began))
	}
	timed("the export", func() { requireAllTime(t, c, match, want) })
	c.RequireAlive()
	for _, name := range replicas {
		c.Kill(name)
	}
	c.Wipe(replicaA)
	timed("the restart and the refill", func() {
		for _, name := range replicas {
			c.Start(name)
		}
		c.AwaitReady()
	})
	without(c, []string{replicaB}, func(string) { requireAllTime(t, c, match, want) })
	c.RequireAlive()
}

func TestASampleOnEachOfManyDaysFitsTheSmallestNode(t *testing.T) {
	t.Parallel()
	c := upSmallest(t)
	all := of("daily")
	for day := range sized(60_000, 420_000) {
		all.Samples = append(all.Samples, prompb.Sample{Timestamp: int64(day) * dayMillis, Value: float64(day)})
	}
	for part := range slices.Chunk(all.Samples, 5000) {
		mustSave(t, c.URL, prompb.TimeSeries{Labels: all.Labels, Samples: part})
	}
	requireSurvives(t, c, "daily", reference(termOf(all)))
}

func TestBackfillOverManyDaysFitsTheSmallestNode(t *testing.T) {
	t.Parallel()
	t.Run("in order", func(t *testing.T) { testBackfill(t, sized(50, 1300), 1) })
	t.Run("shuffled", func(t *testing.T) { testBackfill(t, sized(30, 1300), 7_368_787) })
}

// testBackfill writes a sample a day to each series. stride is 1 or a prime, so that every place comes once.
func testBackfill(t *testing.T, seriesCount, stride int) {
	t.Parallel()
	c := upSmallest(t)
	const days, requestSamples = 10_000, 2000
	sample := func(n, day int) prompb.Sample {
		return prompb.Sample{Timestamp: int64(day)*dayMillis + int64(n), Value: gridSample(n, day).Value}
	}
	began, total := time.Now(), seriesCount*days
	var writers sync.WaitGroup
	var next atomic.Int64
	for range 4 {
		writers.Go(func() {
			for !t.Failed() {
				from := int(next.Add(requestSamples)) - requestSamples
				if from >= total {
					return
				}
				batch := make([]prompb.TimeSeries, requestSamples)
				for i := range batch {
					place := (from + i) * stride % total
					n := place % seriesCount
					batch[i].Labels, batch[i].Samples = gridLabels(n), []prompb.Sample{sample(n, place/seriesCount)}
				}
				if err := save(t.Context(), c.URL, batch...); err != nil {
					t.Error(err)
				}
			}
		})
	}
	writers.Wait()
	t.Logf("%d samples were written in %v", total, time.Since(began))
	terms := make([]term, seriesCount)
	for n := range terms {
		s := prompb.TimeSeries{Labels: gridLabels(n)}
		for day := range days {
			s.Samples = append(s.Samples, sample(n, day))
		}
		terms[n] = termOf(s)
	}
	requireSurvives(t, c, `{job="grid"}`, reference(terms...))
}
