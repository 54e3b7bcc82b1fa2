// Package planners_test follows exports through files, planners' tools and back into clusters.
package planners_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	midnight   = 1798934400000 // 2027-01-03
	everything = `{__name__=~".+"}`
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func up(t *testing.T, shards int, flags ...string) *e2e.Cluster {
	return e2e.Up(t, append(flags, "--shards", strconv.Itoa(shards), "--leaves", "1", "--mids", "1")...)
}

// export returns the trailer of the day's samples.
func export(c *e2e.Cluster, flags ...string) string {
	return c.Sluice("export", append(flags, "--match", everything, "--day", "2027-01-03")...).Succeeded().LastLine()
}

// fill writes series of each kind, with labels and values that formats trip over, and returns them in order.
func fill(t *testing.T, c *e2e.Cluster) (all []client.Series) {
	random := rand.New(rand.NewPCG(1, 2))
	feeders := []string{"f1", "", "NA", "007", "=1+1", `a "b", c;d`, "two\nlines", "Tromsø ⚡", `back\slash`}
	specials := []float64{
		math.Float64frombits(series.PlainNaN), math.Float64frombits(series.StaleNaN), math.Inf(1), math.Inf(-1),
		math.Copysign(0, -1), math.MaxFloat64, math.SmallestNonzeroFloat64, 1e21,
	}
	for n := range 25 {
		s := client.Series{Labels: map[string]string{"__name__": fmt.Sprintf("m%02d", n), "Value": "x"}}
		if feeder := feeders[n%len(feeders)]; feeder != "" {
			s.Labels["feeder"] = feeder
		}
		for i := range []int{1440, 1, 1440, 300, 1440}[n%5] {
			kinds := []float64{1e8 + float64(450*i+1e6*n), random.NormFloat64(), float64(random.IntN(999)) / 100, specials[random.IntN(len(specials))], 1}
			s.Timestamps, s.Values = append(s.Timestamps, midnight+int64(60_000*i+random.IntN(99))), append(s.Values, kinds[n/5])
		}
		all = append(all, s)
	}
	writer, err := client.New(client.Config{Servers: []string{c.URL}})
	check(t, err)
	defer writer.Close()
	check(t, writer.Write(t.Context(), all...))
	return all
}

func TestPlannersToolsReadEveryTable(t *testing.T) {
	t.Parallel()
	python := needPython(t, "duckdb, pyarrow")
	c := up(t, 2)
	all := fill(t, c)
	for _, format := range []string{"parquet", "arrow", "csv"} {
		path := filepath.Join(t.TempDir(), "night."+format)
		export(c, "--format", format, "--out", path, "--label-columns", "feeder", "--split-after=0", "--parallel", "2")
		for _, tool := range []string{"duckdb", "pyarrow"} {
			t.Run(tool+"/"+format, func(t *testing.T) {
				t.Parallel()
				out := e2e.Finish(t, exec.CommandContext(t.Context(), python, "testdata/read.py", tool, format, path)).Succeeded()
				compareRows(t, out.Stdout, all, format)
			})
		}
	}
}

// fastparquet misreads run-length booleans in silence, and refuses split values aloud.
func TestFastparquetReadsTheStaleColumn(t *testing.T) {
	t.Parallel()
	python := needPython(t, "duckdb, fastparquet, pyarrow")
	c, path := up(t, 1), filepath.Join(t.TempDir(), "night")
	all := fill(t, c)
	export(c, "--out", path, "--label-columns", "feeder", "--plain-values")
	out := e2e.Finish(t, exec.CommandContext(t.Context(), python, "testdata/read.py", "fastparquet", "parquet", path))
	compareRows(t, out.Succeeded().Stdout, all, "parquet")
}

func compareRows(t *testing.T, text string, all []client.Series, format string) {
	rows := json.NewDecoder(strings.NewReader(text))
	for _, s := range all {
		key, err := series.KeyFromMap(s.Labels)
		check(t, err)
		labels := make(map[string]any)
		for name, value := range s.Labels {
			labels[name] = value
		}
		feeder := labels["feeder"]
		if format == "csv" && feeder == "=1+1" {
			feeder = "'=1+1"
		}
		for i, v := range s.Values {
			bits := fmt.Sprintf("%016x", math.Float64bits(v))
			if math.IsNaN(v) {
				bits = "NaN"
			}
			want := []any{labels, float64(s.Timestamps[i]), bits, math.Float64bits(v) == series.StaleNaN, strconv.FormatInt(int64(key.Hash()), 10), feeder}
			var got []any
			if err := rows.Decode(&got); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("read %v, %v; want %v", got, err, want)
			}
		}
	}
	if rows.More() {
		t.Error("there are more rows than samples")
	}
}

func TestEveryFormatComesBackFromAnEmptyCluster(t *testing.T) {
	t.Parallel()
	source, dir := up(t, 2), t.TempDir()
	fill(t, source)
	// The checksum takes all NaNs alike, so the text is compared too.
	asText := func(c *e2e.Cluster) string {
		return c.Sluice("export", "--match", everything, "--day", "2027-01-03", "--format", "ndjson").Succeeded().Stdout
	}
	want := asText(source)
	if !strings.Contains(want, `"stale"`) {
		t.Fatal("the data has no staleness marker")
	}
	for _, name := range []string{"parquet", "arrow", "csv", "csv.zst", "ndjson.gz", "native"} {
		path := filepath.Join(dir, "night."+name)
		trailer := export(source, "--format", strings.Split(name, ".")[0], "--out", path)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if got := e2e.Run(t, "verify", path).Succeeded().Stdout; got != trailer+"\n" {
				t.Errorf("verify prints %s, want %s", got, trailer)
			}
			target := up(t, 1)
			target.Sluice("import", path).Succeeded()
			if got := export(target, "--format", "none"); got != trailer || asText(target) != want {
				t.Errorf("the copy differs: it has %s, and the original %s", got, trailer)
			}
		})
	}
}

func TestImportDropsNoRowInSilence(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	path := filepath.Join(t.TempDir(), "meters.csv")
	three := func(name, second string) []byte {
		text := fmt.Appendf(nil, "__name__,timestamp,value\n%[1]s,1798934400,1\n%[1]s,%[2]s\n%[1]s,1798934520,3\n", name, second)
		check(t, os.WriteFile(path, text, 0o666))
		return text
	}
	holds := func(samples int) {
		t.Helper()
		if trailer := export(c, "--format", "none"); !strings.Contains(trailer, fmt.Sprintf(`"samples":%d,`, samples)) {
			t.Errorf("the cluster holds %s, want %d samples", trailer, samples)
		}
	}
	for i, second := range []string{"1798934460,oops", "1798934460000,2"} {
		text := three(fmt.Sprint("m", i), second)
		c.Sluice("import", path).Exited(1, "line 3 (data row 2)", "\n0 samples saved")
		piped := e2e.Command(t, "import", "--server", c.URL, "-")
		piped.Stdin = bytes.NewReader(text)
		e2e.Finish(t, piped).Exited(1, "line 3 (data row 2)", "\n0 samples saved")
		holds(0)
	}
	three("m0", "1798934400,7")
	c.Sluice("import", path).Exited(1, "line 2 and line 3", "\n0 samples saved")
	holds(0)
	three("m0", "1798934460,2")
	c.Sluice("import", path).Succeeded()
	three("m0", "1798934460,7") // the second row is saved already, with another value
	c.Sluice("import", path).Exited(1, `__name__="m0"`, "\n0 samples saved")
	holds(3)
}

// These are the procedures of the first release's manual, which scripts may still follow.
func TestBackupRestoreAndMoveToMoreShards(t *testing.T) {
	t.Parallel()
	old, dir := up(t, 1), t.TempDir()
	fill(t, old)
	all := []string{"--match", "*", "--start", "0", "--end", "2100-01-01T00:00:00Z"}
	whole := func(c *e2e.Cluster, flags ...string) string {
		return c.Sluice("export", slices.Concat(all, flags)...).Succeeded().LastLine()
	}
	nameless := filepath.Join(dir, "nameless.csv")
	check(t, os.WriteFile(nameless, []byte("feeder,timestamp,value\nf1,2031-05-06,1\n"), 0o666))
	old.Sluice("import", nameless).Succeeded()

	backup := filepath.Join(dir, "backup.native")
	trailer := whole(old, "--format", "native", "--out", backup, "--resume")
	if !strings.Contains(trailer, `"series":26,`) {
		t.Fatalf("the backup holds %s, want 26 series", trailer)
	}
	e2e.Run(t, "verify", backup).Succeeded()

	larger := up(t, 3)
	from := e2e.Command(t, slices.Concat([]string{"export", "--server", old.URL, "--format", "native"}, all)...)
	to := e2e.Command(t, "import", "--server", larger.URL, "-")
	var err error
	to.Stdin, err = from.StdoutPipe()
	check(t, err)
	check(t, from.Start())
	e2e.Finish(t, to).Succeeded()
	check(t, from.Wait())
	if got := whole(larger, "--format", "none"); got != trailer {
		t.Errorf("the larger cluster holds %s, want %s", got, trailer)
	}

	old.Down()
	restored := up(t, 2)
	restored.Kill("storage-0-a")
	for range 2 { // the second time stands for an import that was interrupted
		restored.Sluice("import", backup).Succeeded()
	}
	if got := whole(restored, "--format", "none"); got != trailer {
		t.Errorf("the restored cluster holds %s, want %s", got, trailer)
	}
}

func TestPartsOfGeneratedSeries(t *testing.T) {
	t.Parallel()
	c, dir := up(t, 2, "--synthetic-series", "600"), t.TempDir()
	trailer, plan := export(c, "--format", "none"), filepath.Join(dir, "plan.json")
	export(c, "--plan", plan, "--parts", "3")
	var parts []string
	for i, format := range []string{"parquet", "native", "arrow"} {
		parts = append(parts, filepath.Join(dir, strconv.Itoa(i)))
		c.Sluice("export", "--plan", plan, "--part", strconv.Itoa(i), "--format", format, "--out", parts[i]).Succeeded()
	}
	if got := e2e.Run(t, "verify", parts[2], parts[0], parts[1]).Succeeded().Stdout; got != trailer+"\n" {
		t.Errorf("the parts join to %s, want %s", got, trailer)
	}
	e2e.Run(t, "verify", parts[0], parts[2]).Exited(1, "gap")

	c.Sluice("import", parts[0]).Exited(1, "--label source=copy", "\n0 samples saved")
	target := up(t, 1)
	target.Sluice("import", append(parts, "--label", "source=copy")...).Succeeded()
	counts, _, _ := strings.Cut(trailer, `"checksum"`)
	if got := target.Sluice("export", "--match", `{source="copy"}`, "--day", "2027-01-03", "--format", "none").Succeeded().LastLine(); !strings.HasPrefix(got, counts) {
		t.Errorf("the copy is %s, want the counts of %s", got, trailer)
	}

	check(t, os.Truncate(parts[1], 5000))
	e2e.Run(t, "verify", parts[1]).Exited(1, parts[1])
	target.Sluice("import", parts[1], "--label", "source=again").Exited(1, "\n0 samples saved")
}

func TestPartialExportStaysPartial(t *testing.T) {
	t.Parallel()
	c, path := up(t, 2), filepath.Join(t.TempDir(), "night")
	fill(t, c)
	c.Kill("storage-1-a")
	c.Kill("storage-1-b")
	trailer := c.Sluice("export", "--match", everything, "--day", "2027-01-03", "--out", path, "--allow-partial", "--shard-wait", "1s").Exited(3).LastLine()
	if got := e2e.Run(t, "verify", path).Exited(3).Stdout; got != trailer+"\n" {
		t.Errorf("verify prints %s, want %s", got, trailer)
	}
	c.Sluice("import", path).Exited(1, "--allow-partial")
	c.Sluice("import", path, "--allow-partial").Exited(3)
}
