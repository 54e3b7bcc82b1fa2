package exports_test

import (
	"bytes"
	"errors"
	"flag"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/launch/cluster"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

var rootFaults = flag.Int("root-faults", 1, "how many faults of each kind TestRootFailover measures")

// A reader is a command that has begun its output, and is held up until someone reads on.
type reader struct {
	cmd    *exec.Cmd
	stdout io.Reader
	stderr bytes.Buffer
}

func begin(t *testing.T, cmd *exec.Cmd) *reader {
	t.Helper()
	r := &reader{cmd: cmd}
	cmd.Stderr = &r.stderr
	var err error
	if r.stdout, err = cmd.StdoutPipe(); err == nil {
		err = cmd.Start()
	}
	if err == nil {
		_, err = io.CopyN(io.Discard, r.stdout, 100_000)
	}
	if err != nil {
		t.Fatal(err, &r.stderr)
	}
	return r
}

// finish reads on, and returns the exit status and the ends of both outputs.
func (r *reader) finish() (status int, tail []byte, lastLine string) {
	for block := make([]byte, 64<<10); ; {
		n, err := r.stdout.Read(block)
		if tail = append(tail[max(0, len(tail)-4096):], block[:n]...); err != nil {
			break
		}
	}
	_ = r.cmd.Wait() // the status tells
	lines := strings.Split(strings.TrimSpace(r.stderr.String()), "\n")
	return r.cmd.ProcessState.ExitCode(), tail, lines[len(lines)-1]
}

func TestAFailureNeverLooksLikeSuccess(t *testing.T) {
	curl := e2e.Tool(t, "curl")
	t.Setenv("GOMAXPROCS", "2") // eight clients at once, with little read ahead to drain
	for code, victims := range map[fault.Code][]string{
		fault.ShardUnavailable: {"storage-1-a", "storage-1-c"},
		fault.Unavailable:      {"root-0"},
	} {
		t.Run(string(code), func(t *testing.T) {
			// The export is far too large to end before the fault.
			c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1", "--memory", "128MiB", "--synthetic-series", "100000000", "--synthetic-values", "noise")
			j := job{Cluster: c, query: []string{"--match", `{source="synthetic"}`, "--day", "2027-01-03", "--shard-wait", "500ms", "--retry-for", "500ms"}}
			readers := map[string]*reader{}
			for _, format := range []string{"arrow", "csv", "ndjson", "native"} {
				readers[format] = begin(t, e2e.Command(t, j.args("--format", format)...))
			}
			for _, format := range []string{"ndjson", "native"} {
				readers["curl "+format] = begin(t, exec.CommandContext(t.Context(), curl, "-sS", "--noproxy", "*", c.URL+"/api/v1/export",
					"-d", `match[]={source="synthetic"}&start=1798934400&end=1799020799&shard_wait=0.5&format=`+format))
			}
			out := filepath.Join(t.TempDir(), "out")
			for format, more := range map[string][]string{"none": nil, "parquet": {"--out", out}} {
				r := &reader{cmd: e2e.Command(t, j.args(append(more, "--format", format)...)...), stdout: strings.NewReader("")}
				if r.cmd.Stderr, readers[format] = &r.stderr, r; r.cmd.Start() != nil {
					t.Fatal("the command did not start")
				}
			}
			e2e.Eventually(t, func() error {
				_, err := os.Stat(filepath.Join(out+".partial", "_data", "part-00-00000.parquet.tmp"))
				return err
			})

			for _, name := range victims {
				c.Kill(name)
			}
			for name, r := range readers {
				status, tail, lastLine := r.finish()
				_, err := result.ParseEnding([]byte(lastLine))
				if status == 0 || bytes.Contains(tail, []byte(`"checksum"`)) || r.cmd.Path != curl && (status != 1 || !fault.Is(err, code)) {
					t.Errorf("%s: exit status %d after %s", name, status, lastLine)
				}
			}
			if _, err := os.Stat(out); err == nil {
				t.Error("the folder has its final name")
			}
		})
	}
}

// Each of these would keep the storage nodes busy for longer than the test waits.
func TestWorkEndsWithItsClient(t *testing.T) {
	c := e2e.Up(t, "--shards", "2", "--leaves", "2", "--mids", "1", "--synthetic-series", "100000000000")
	for name, query := range map[string]string{
		"mid-stream": "--day 2027-01-03",
		// No generated series has a sample in the first second of a minute.
		"in a scan that matches nothing": "--start 1798934400 --end 1798934400.001",
	} {
		cmd := e2e.Command(t, strings.Fields(`export --format none --match {source="synthetic"} --server `+c.URL+" "+query)...)
		if err := cmd.Start(); err != nil {
			t.Fatal(err)
		}
		e2e.Eventually(t, func() error {
			if c.Metric("leaf-0", cluster.StreamsMetric) == 0 || c.Metric("leaf-1", cluster.StreamsMetric) == 0 {
				return errors.New("the export has not begun")
			}
			return nil
		})
		if _ = cmd.Process.Kill(); cmd.Wait() == nil {
			t.Errorf("%s: the export ended before its client left", name)
		}
		c.AwaitIdle()
	}
}

// A shard loses its quorum, the root dies, and the shard is back before the export goes on.
func TestAGapSurvivesTheRoot(t *testing.T) {
	j := newJob(t, 30_000, "--roots", "2")
	j.Kill("storage-1-a")
	j.Kill("storage-1-b")
	e2e.Run(t, j.args("--format", "none", "--shard-wait", "200ms")...).Exited(1, `"shard_unavailable"`, `"shards":[1]`)

	r := begin(t, e2e.Command(t, j.args("--server", j.Node("root-1").URL, "--format", "native", "--allow-partial", "--shard-wait", "200ms")...))
	j.Start("storage-1-a")
	j.Start("storage-1-b")
	j.AwaitReady()
	j.Kill("root-0")
	status, _, lastLine := r.finish()
	partial := trailerOf(t, lastLine)
	if status != 3 || !strings.Contains(lastLine, `"missing_shards":[{"shard":1,"after":null}]`) || !strings.Contains(r.stderr.String(), "unavailable") {
		t.Fatalf("exit status %d after %s", status, &r.stderr)
	}

	j.URL = j.Node("root-1").URL
	present := trailerOf(t, e2e.Run(t, j.args("--format", "none", "--shards", "0")...).Succeeded().LastLine())
	missed := trailerOf(t, e2e.Run(t, j.args("--format", "none", "--shards", "1")...).Succeeded().LastLine())
	if partial.Totals != present.Totals || partial.Samples+missed.Samples != trailerOf(t, j.want).Samples {
		t.Errorf("got %+v and then %+v, of %s", partial, missed, j.want)
	}
}

// Run it with -v and -root-faults to see the pauses.
func TestRootFailover(t *testing.T) {
	j := newJob(t, 30_000, "--roots", "2")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGSTOP, syscall.SIGTERM} {
		var pauses []time.Duration
		for range *rootFaults {
			pauses = append(pauses, j.exportThrough(t, signal))
			if signal == syscall.SIGSTOP {
				j.Resume("root-0")
			} else {
				e2e.Eventually(t, func() error {
					if cluster.Running(j.Dir, "root-0") {
						return errors.New("the root still runs")
					}
					return nil
				})
				j.Start("root-0")
			}
			j.AwaitReady("root-0")
		}
		slices.Sort(pauses)
		t.Logf("%v: the longest pause of each of %d exports has a median of %v and a maximum of %v", signal, len(pauses), pauses[len(pauses)/2], slices.Max(pauses))
	}
	j.AwaitIdle()
}

// exportThrough signals the root in use after a tenth of the export, and returns the longest pause.
func (j job) exportThrough(t *testing.T, signal syscall.Signal) (longest time.Duration) {
	t.Helper()
	var notices []string
	conn, err := fetch.New(fetch.Config{
		Servers: []string{j.URL, j.Node("root-1").URL},
		Notify:  func(message string) { notices = append(notices, message) },
	})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	total := trailerOf(t, j.want).Series
	var last time.Time
	trailer, err := export.Run(t.Context(), export.Job{
		Client: conn, Format: "none",
		Query: fetch.Query{Match: []string{`{source="synthetic"}`}, Start: 1798934400_000, End: 1799020799_000},
		Progress: func(p export.Progress) {
			switch {
			case !last.IsZero():
				longest, last = max(longest, time.Since(last)), time.Now()
			case p.Series > total/10 && j.TrySignal("root-0", signal) == nil:
				last = time.Now()
			}
		},
	})
	// A root that drains may finish the export itself.
	if got := string(bytes.TrimSpace(trailer.Line())); err != nil || got != j.want || len(notices) == 0 && signal != syscall.SIGTERM {
		t.Fatalf("%v: got %s, %v, after %q; want %s", signal, got, err, notices, j.want)
	}
	return longest
}

func TestAnExportWaitsForItsOnlyRoot(t *testing.T) {
	j := newJob(t, 20_000)
	r := begin(t, e2e.Command(t, j.args("--format", "native")...))
	j.Kill("root-0")
	ended := make(chan string)
	go func() {
		_, _, lastLine := r.finish()
		ended <- lastLine
	}()
	j.Start("root-0")
	if got := <-ended; got != j.want || !strings.Contains(r.stderr.String(), "retrying") {
		t.Errorf("got %s, want %s", &r.stderr, j.want)
	}
}

func TestFourTiersOutliveALossInEach(t *testing.T) {
	data := []string{"--synthetic-series", "40000", "--synthetic-values", "noise"}
	shape := []string{"--shards", "4", "--leaves", "4", "--mids", "4", "--upper-mids", "2", "--memory", "64MiB"}
	j := job{Cluster: e2e.Up(t, slices.Concat(shape, data)...), data: data}.matching(t, `{source="synthetic"}`)
	t.Setenv("GOMAXPROCS", "2") // little read ahead, so that the faults come in mid-export
	r := begin(t, e2e.Command(t, j.args("--format", "native")...))
	j.Kill("mid3-0")
	j.Pause("mid-1")
	j.Kill("leaf-1")
	j.Pause("storage-1-b")
	if status, _, trailer := r.finish(); status != 0 || trailer != j.want {
		t.Errorf("got status %d and %s, want %s", status, trailer, j.want)
	}
	if j.Metric("root-0", "sluice_input_switches_total") == 0 {
		t.Error("the root never moved a stream")
	}
}
