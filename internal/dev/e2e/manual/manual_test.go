// Package manual_test runs the short recipes of the README and the manual as their pages have them. It
// holds each against an answer that is worked out here, from samples that the test has written itself.
package manual_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// The recipes run with this date for yesterday, and for the one that they name. In Oslo it has 25 hours.
const date = "2025-10-26"

func utc(day, hour, minute int) int64 {
	return time.Date(2025, 10, day, hour, minute, 0, 0, time.UTC).UnixMilli()
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A point is a sample's place: its series as Key.String spells it, and its time.
type point struct {
	series string
	time   int64
}

type samples map[point]float64

func (s samples) add(t *testing.T, labels map[string]string, times []int64, values []float64) {
	key, err := series.KeyFromMap(labels)
	check(t, err)
	for i, at := range times {
		s[point{key.String(), at}] = values[i]
	}
}

// within returns the samples from one time up to another, of the series that have the text.
func (s samples) within(text string, from, to int64) samples {
	kept := maps.Clone(s)
	maps.DeleteFunc(kept, func(p point, _ float64) bool {
		return !strings.Contains(p.series, text) || p.time < from || p.time >= to
	})
	return kept
}

func (s samples) mustBe(t *testing.T, want samples) {
	t.Helper()
	for p, value := range want {
		if got, ok := s[p]; !ok || math.Abs(got-value) > 1e-9 {
			t.Fatalf("%s at %v is %v (%t), want %v", p.series, time.UnixMilli(p.time).UTC(), got, ok, value)
		}
	}
	if len(s) != len(want) || len(want) == 0 {
		t.Fatalf("%d samples, want %d", len(s), len(want))
	}
}

// A reader follows the manual in a folder of their own.
type reader struct {
	*e2e.Cluster
	t      *testing.T
	dir    string
	client *client.Client
}

func newReader(t *testing.T, c *e2e.Cluster) reader {
	conn, err := client.New(client.Config{Servers: []string{c.URL}})
	check(t, err)
	t.Cleanup(conn.Close)
	return reader{c, t, t.TempDir(), conn}
}

// withMeters returns a reader of a cluster that holds three days of a few meters, and their samples.
// Each reports every five minutes, and its power is its number plus the hour of the day in UTC.
func withMeters(t *testing.T) (reader, samples) {
	r, written := newReader(t, e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")), samples{}
	for meter := range 12 {
		for _, name := range []string{"grid_volts", "grid_active_power_kilowatts"} {
			s := client.Series{Labels: map[string]string{
				"__name__": name, "meter": fmt.Sprintf("m%02d", meter), "feeder": fmt.Sprint("f", meter/4),
				"region": []string{"north", "south"}[meter/8], "plan": fmt.Sprint("p0", 7+meter%2),
			}}
			for at := utc(25, 0, 0); at < utc(28, 0, 0); at += 5 * 60_000 {
				s.Timestamps, s.Values = append(s.Timestamps, at), append(s.Values, float64(meter+time.UnixMilli(at).UTC().Hour()))
			}
			check(t, r.client.Write(t.Context(), s))
			written.add(t, s.Labels, s.Timestamps, s.Values)
		}
	}
	return r, written
}

func (r reader) shell(script string) string {
	r.t.Helper()
	script = strings.NewReplacer("yesterday", date, "2027-01-03", date).Replace(script)
	environment := []string{"URL=" + r.URL, "ROOT_3=" + r.URL, "SLUICE_TOKEN=", "SLUICE_CA_FILE=", "no_proxy=*"}
	return e2e.Shell(r.t, r.dir, script, environment...).Succeeded().Stdout
}

func (r reader) follow(page, text string) string {
	r.t.Helper()
	return r.shell(e2e.Recipe(r.t, page, text))
}

// read returns the samples of exports.
func (r reader) read(pattern string) samples {
	r.t.Helper()
	found := samples{}
	paths, _ := filepath.Glob(filepath.Join(r.dir, pattern))
	for _, path := range paths {
		export, err := files.Open(context.Background(), path)
		check(r.t, err)
		defer export.Close()
		check(r.t, export.Visit(r.t.Context(), func(key series.Key, s chunk.Samples) error {
			found.add(r.t, key.Map(), s.Times, s.Values)
			return nil
		}))
	}
	return found
}

func (r reader) holds(match string, from, to int64) samples {
	r.t.Helper()
	found := samples{}
	query := client.Query{Match: []string{match}, Start: time.UnixMilli(from), End: time.UnixMilli(to - 1)}
	_, err := r.client.Export(r.t.Context(), query, func(s client.Series) error {
		found.add(r.t, s.Labels, s.Timestamps, s.Values)
		return nil
	})
	check(r.t, err)
	return found
}

func TestExportingALocalDayAndASplitJob(t *testing.T) {
	t.Parallel()
	r, written := withMeters(t)
	r.follow("docs/exporting.md", "night/{day}")
	r.read("night/"+date).mustBe(t, written.within("p07", utc(25, 22, 0), utc(26, 23, 0)))

	var script strings.Builder
	for line := range strings.Lines(e2e.Recipe(t, "docs/exporting.md", "--plan job.json")) {
		if !strings.Contains(line, "--part 3") {
			script.WriteString(line)
			continue
		}
		for part := range 8 {
			script.WriteString(strings.NewReplacer("--part 3", fmt.Sprint("--part ", part), "parts/3", fmt.Sprint("parts/", part)).Replace(line))
		}
	}
	want := written.within("p07", utc(26, 0, 0), utc(27, 0, 0))
	if out := r.shell(script.String()); !strings.Contains(out, fmt.Sprintf(`"series":12,"samples":%d`, len(want))) {
		t.Errorf("the job prints %s", out)
	}
	r.read("parts/*").mustBe(t, want)
}

func TestExportingOverHTTP(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "curl")
	r, written := withMeters(t)
	check(t, os.WriteFile(filepath.Join(r.dir, "answer"), []byte(r.follow("docs/formats.md", "/api/v1/export")), 0o666))
	r.read("answer").mustBe(t, written.within("p07", utc(26, 10, 30), utc(26, 10, 36)))
}

func TestHourlyLoadInPromQL(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "curl")
	r, _ := withMeters(t)
	r.follow("docs/promql.md", "avg_over_time")
	want := samples{}
	for feeder, meters := range []float64{0 + 1 + 2 + 3, 4 + 5 + 6 + 7, 8 + 9 + 10 + 11} {
		for hour := range 24 {
			want[point{fmt.Sprintf(`{feeder="f%d"}`, feeder), utc(26, hour, 0)}] = meters + 4*float64(hour)
		}
	}
	r.read("load").mustBe(t, want)
}

func TestFindingSeriesAndLabels(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "curl")
	r, _ := withMeters(t)
	lines := strings.Split(strings.TrimSpace(r.follow("docs/prometheus.md", "sluice labels")), "\n")
	var answer struct{ Data []map[string]string }
	check(t, json.Unmarshal([]byte(lines[len(lines)-1]), &answer))
	if len(lines) != 9 || len(answer.Data) != 4 || strings.Join(lines[:4], " ") != "grid_active_power_kilowatts grid_volts f0 f1" {
		t.Fatalf("the recipe prints %q", lines)
	}
	for i, labels := range answer.Data {
		if meter := fmt.Sprint("m0", 4+i); labels["meter"] != meter || labels["__name__"] != "grid_volts" || !strings.Contains(lines[4+i], meter) {
			t.Errorf("series %d is %s and %v", i, lines[4+i], labels)
		}
	}
}

func TestDeletingAndReplacing(t *testing.T) {
	t.Parallel()
	r, want := withMeters(t)
	command, _, _ := strings.Cut(strings.TrimPrefix(e2e.Recipe(t, "docs/deleting.md", "sluice delete"), "$ "), "\n")
	r.shell("echo y | " + command)
	for p := range want.within(`"grid_volts",feeder="f1"`, utc(26, 0, 0), utc(27, 0, 0)) {
		delete(want, p)
	}
	if len(want) != (24*3-4)*288 {
		t.Fatalf("%d samples should be left", len(want))
	}
	const revised = "timestamp,__name__,feeder,meter,plan,region,value\n2025-10-25T01:00:00Z,grid_volts,f0,m00,p07,north,230.5\n"
	check(t, os.WriteFile(filepath.Join(r.dir, "revised.csv"), []byte(revised), 0o666))
	r.follow("docs/deleting.md", "--replace")
	labels := map[string]string{"__name__": "grid_volts", "feeder": "f0", "meter": "m00", "plan": "p07", "region": "north"}
	want.add(t, labels, []int64{utc(25, 1, 0)}, []float64{230.5})
	r.holds("*", utc(1, 0, 0), utc(31, 0, 0)).mustBe(t, want)
}

func TestImportsOtherExamples(t *testing.T) {
	t.Parallel()
	dir, tables := t.TempDir(), e2e.Snippets(t, "docs/importing.md", "csv")
	dryRun := func(name string, table e2e.Snippet) *exec.Cmd {
		check(t, os.WriteFile(filepath.Join(dir, name), []byte(table.Text), 0o666))
		cmd := e2e.Command(t, "import", "--dry-run", name)
		cmd.Dir, cmd.Args[0] = dir, "sluice"
		return cmd
	}
	_, question, _ := strings.Cut(e2e.Recipe(t, "docs/importing.md", "pumps.csv"), "\n")
	e2e.Finish(t, dryRun("pumps.csv", tables[1])).Exited(1, question)
	const want = `{meter="m1"} starts at 2027-01-13T00:00:00Z with 1.5` + "\n4 samples would be saved, in 1 series"
	if got := e2e.Finish(t, dryRun("days.csv", tables[2])).Succeeded().Stdout; !strings.Contains(got, want) {
		t.Errorf("a row for each day gives %s", got)
	}
}

func TestKeepingAFeedsMapping(t *testing.T) {
	t.Parallel()
	r, want := newReader(t, e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")), samples{}
	check(t, os.WriteFile(filepath.Join(r.dir, "north.csv"), []byte(e2e.Snippets(t, "docs/importing.md", "csv")[3].Text), 0o666))
	if out := r.follow("docs/importing.md", "--draft"); !strings.Contains(out, "2 samples would be saved") {
		t.Errorf("the draft's preview is %s", out)
	}
	check(t, os.WriteFile(filepath.Join(r.dir, "feed.json"), []byte(e2e.Snippets(t, "docs/importing.md", "json")[0].Text), 0o666))
	r.follow("docs/importing.md", "--mapping")
	first := time.Date(2027, 1, 13, 9, 0, 0, 0, time.UTC).UnixMilli()
	labels := map[string]string{"__name__": "kw", "feeder": "7", "substation": "North"}
	want.add(t, labels, []int64{first, first + time.Hour.Milliseconds()}, []float64{41.5, 40.2})
	r.holds("*", 1, series.MaxTime).mustBe(t, want)
}

func TestImportingATableAndAnExport(t *testing.T) {
	t.Parallel()
	r, want := newReader(t, e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")), samples{}
	table := e2e.Snippets(t, "docs/importing.md", "csv")[0].Text
	check(t, os.WriteFile(filepath.Join(r.dir, "meters.csv"), []byte(table), 0o666))
	r.Save(e2e.Samples{{Name: "m", Time: utc(26, 1, 0)}: 5})
	r.shell("sluice export --server $URL --match m --day yesterday --out power")
	if out := r.follow("docs/importing.md", "meters.csv"); !strings.Contains(out, "\n3 samples saved; skipped 1 empty cell\n") {
		t.Errorf("the recipe prints %s", out)
	}
	first := time.Date(2027, 1, 13, 9, 30, 0, 0, time.UTC).UnixMilli()
	want.add(t, map[string]string{"__name__": "kw", "feeder": "f1"}, []int64{first}, []float64{41.5})
	want.add(t, map[string]string{"__name__": "volts", "feeder": "f1"}, []int64{first, first + 15*60_000}, []float64{230.4, 229.8})
	for _, source := range []string{"", "copy"} {
		want.add(t, map[string]string{"__name__": "m", "source": source}, []int64{utc(26, 1, 0)}, []float64{5})
	}
	r.holds("*", 1, series.MaxTime).mustBe(t, want)
}

// The README's question is asked at a fixed time, and answered here from the generator's raw samples.
func TestTheREADMEsFirstAnswer(t *testing.T) {
	t.Parallel()
	e2e.Tool(t, "jq")
	c, noon := e2e.New(t), utc(26, 12, 0)
	adapt := strings.NewReplacer("go install", "#", "/tmp/sluice", c.Dir, "sluice eval ", fmt.Sprintf("sluice eval --time %d ", noon/1000))
	out := e2e.Shell(t, t.TempDir(), adapt.Replace(e2e.Recipe(t, "README.md", "topk(")), "no_proxy=*").Succeeded().Stdout
	c.URL = c.State().URL
	r := newReader(t, c)

	loads := map[string]float64{}
	query := client.Query{Match: []string{"grid_active_power_kilowatts"}, Start: time.UnixMilli(noon - 5*60_000 + 1), End: time.UnixMilli(noon)}
	_, err := r.client.Export(t.Context(), query, func(s client.Series) error {
		loads[s.Labels["feeder"]] += s.Values[len(s.Values)-1]
		return nil
	})
	check(t, err)
	feeders := slices.SortedFunc(maps.Keys(loads), func(a, b string) int { return cmp.Compare(loads[b], loads[a]) })
	lines := strings.Split(strings.TrimSpace(out), "\n")
	for i, line := range lines[max(0, len(lines)-3):] {
		var at, feeder string
		var load float64
		if _, err := fmt.Sscanf(line, "%s %f {feeder=%q}", &at, &load, &feeder); err != nil || feeder != feeders[i] || math.Abs(load-loads[feeder]) > 1e-6 {
			t.Errorf("line %d is %q, want %s with %v", i+1, line, feeders[i], loads[feeders[i]])
		}
	}
}
