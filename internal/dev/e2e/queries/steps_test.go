package queries_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

type points struct {
	Timestamps []int64
	Values     []float64
}

// firstSeries returns the first line of ndjson.
func firstSeries(t *testing.T, text string) (p points) {
	if err := json.NewDecoder(strings.NewReader(text)).Decode(&p); err != nil {
		t.Fatalf("%.200s: %v", text, err)
	}
	return p
}

// everyQuarter returns a cluster in which each quarter of an hour of a range has a reading of its own.
func everyQuarter(t *testing.T, name string, from, to time.Time) (*e2e.Cluster, e2e.Samples) {
	c, samples := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "1"), e2e.Samples{}
	for at := from; at.Before(to); at = at.Add(15 * time.Minute) {
		samples[e2e.Point{Name: name, Time: at.UnixMilli()}] = float64(len(samples))
	}
	c.Save(samples)
	return c, samples
}

func TestStepsOfWholeDaysFollowTheCalendar(t *testing.T) {
	t.Parallel()
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	midnight := func(day int) time.Time { return time.Date(2026, 10, day, 0, 0, 0, 0, oslo) }
	c, samples := everyQuarter(t, "kw", midnight(0), midnight(33))
	var starts []int64
	counts, firsts := make([]float64, 31), make([]float64, 31)
	for day := range 31 {
		starts = append(starts, midnight(1+day).UnixMilli())
		firsts[day] = samples[e2e.Point{Name: "kw", Time: starts[day]}]
	}
	for point := range samples {
		if at := time.UnixMilli(point.Time).In(oslo); at.Month() == time.October {
			counts[at.Day()-1]++
		}
	}
	if counts[24] != 100 {
		t.Fatalf("the 25th has %v readings", counts[24])
	}
	check := func(what string, got points, want []float64) {
		if !slices.Equal(got.Timestamps, starts) || !slices.Equal(got.Values, want) {
			t.Errorf("%s: got %v, want %v at %v", what, got, want, starts)
		}
	}
	october := []string{"--start", "2026-10-01", "--end", "2026-10-31", "--tz", "Europe/Oslo", "--step", "1d"}
	const byQuery = "sum(count_over_time(kw[1d:15m] offset (1ms - 1d)))"
	for flags, want := range map[string][]float64{
		"--match=kw|--agg=count": counts, "--match=kw": firsts, "--query=sum(kw)": firsts, "--query=" + byQuery: counts,
		"--query=increase(kw[1d] offset -1d)": counts,
	} {
		check(flags, firstSeries(t, c.Sluice("export", append(strings.Split(flags, "|"), october...)...).Succeeded().Stdout), want)
	}

	plan := filepath.Join(t.TempDir(), "plan.json")
	c.Sluice("export", append(october, "--match", "kw", "--agg", "count", "--plan", plan, "--parts", "1")...).Succeeded()
	check("a part", firstSeries(t, c.Sluice("export", "--plan", plan, "--part", "0").Succeeded().Stdout), counts)

	all := firstSeries(t, c.Sluice("export", "--match=kw", "--all-time", "--tz=Europe/Oslo", "--step=1d", "--agg=count").Succeeded().Stdout)
	check("all time", points{all.Timestamps[1:32], all.Values[1:32]}, counts)

	form := []string{"query", byQuery, "start", "2026-10-01T00:00:00+02:00", "end", "2026-10-31T12:00:00Z", "step", "1d", "tz", "Europe/Oslo"}
	check("over HTTP", firstSeries(t, post(t, c, "/api/v1/export", form...).Text), counts)
	expect(t, "a range query", post(t, c, "/api/v1/query_range", form...), 200,
		fmt.Sprintf(`[%d,"100"],[%d,"96"]`, starts[24]/1000, starts[25]/1000))

	conn, err := client.New(client.Config{Servers: []string{c.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var got points
	query := client.Query{
		Match: []string{"kw"}, Start: midnight(1), End: midnight(32).Add(-time.Millisecond),
		Step: 24 * time.Hour, Agg: "count", Zone: "Europe/Oslo",
	}
	if _, err := conn.Export(t.Context(), query, func(s client.Series) error {
		got = points{slices.Clone(s.Timestamps), slices.Clone(s.Values)}
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	check("the Go client", got, counts)
}

func TestTheReferenceKnowsCalendarsAndLookback(t *testing.T) {
	t.Parallel()
	data := []string{"--synthetic-series", "2000"}
	c := e2e.Up(t, data...)
	days := []string{"--start", "2026-10-24", "--end", "2026-10-26", "--tz", "Europe/Oslo"}
	for _, flags := range [][]string{
		{"--match", "grid_voltage_volts", "--step", "1d", "--agg", "max"},
		{"--query", "sum by (region) (max_over_time(grid_voltage_volts[1d]))", "--step", "1d"},
		{"--match", "grid_voltage_volts", "--step", "61m", "--lookback", "2m"},
	} {
		flags = append(flags, days...)
		got := c.Sluice("export", append(flags, "--format", "none", "--split-after=0", "--parallel", "2")...).Succeeded().Stderr
		if want := reference(t, data, flags); !strings.HasSuffix(got, want+"\n") || strings.Contains(got, "warning") {
			t.Errorf("%v: got %s, want %s", flags, got, want)
		}
	}
}

func TestTheExamplesOfAQueryCoverTheirDay(t *testing.T) {
	t.Parallel()
	day := time.Date(2026, 1, 3, 0, 0, 0, 0, time.UTC)
	example := regexp.MustCompile(`--query '(sum by \(feeder\) \(avg_over_time\()\w+([^']*)'[\s\\]+--day yesterday --step 1h`)
	c, samples := everyQuarter(t, "kw", day.AddDate(0, 0, -1), day.AddDate(0, 0, 2))
	want := make([]float64, 24)
	for point, value := range samples {
		if at := time.UnixMilli(point.Time).UTC(); at.Day() == day.Day() {
			want[at.Hour()] += value / 4
		}
	}
	for _, text := range []string{e2e.Run(t, "export", "--help").Stdout, e2e.RepositoryFile(t, "docs/promql.md")} {
		found := example.FindStringSubmatch(text)
		if found == nil {
			t.Fatalf("there is no example in %.100s", text)
		}
		out := c.Sluice("export", "--query", found[1]+"kw"+found[2], "--day", "2026-01-03", "--step", "1h").Succeeded()
		if got := firstSeries(t, out.Stdout); !slices.Equal(got.Values, want) || got.Timestamps[0] != day.UnixMilli() {
			t.Errorf("%s gives %v, want %v", found[0], got, want)
		}
	}
}

func TestSparseMetersAreIncludedByALookbackOrReported(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "3", "--leaves", "2", "--mids", "1")
	table, day := "timestamp,__name__,meter,value\n", time.Date(2026, 1, 2, 0, 0, 0, 0, time.UTC)
	for minute := -30; minute < 1440; minute++ {
		at := day.Add(time.Duration(minute) * time.Minute).Format(time.RFC3339)
		for meter, phase := range []int{0, 7, 8} {
			if (minute+30)%15 == phase {
				table += fmt.Sprintf("%s,quarterly,m%d,10\n", at, meter)
			}
		}
		if minute < 100 || minute > 400 {
			table += at + ",with_outage,m,1\n"
		}
	}
	importCSV(t, c, table)
	const warning = "--lookback"
	for flags, want := range map[string]struct {
		sum   float64
		warns bool
	}{
		"--query=sum(quarterly) --step=15m":                      {10, true},
		"--query=sum(quarterly) --step=15m --lookback=15m":       {30, false},
		"--query=sum(quarterly) --step=5m --lookback=15m":        {30, false},
		"--query=sum(quarterly) --step=1h --lookback=7m1s":       {20, true},
		`--match=quarterly{meter="m0"} --step=15m`:               {10, false},
		`--match=quarterly{meter="m0"} --step=5m`:                {10, true},
		`--match=quarterly{meter="m1"} --step=15m`:               {0, true},
		`--match=quarterly{meter="m1"} --step=1h --lookback=15m`: {10, false},
		"--match=with_outage --step=1m":                          {1, false},
	} {
		out := c.Sluice("export", append(strings.Fields(flags), "--day", "2026-01-02")...).Succeeded()
		values := firstSeries(t, out.Stdout).Values
		isWrong := slices.ContainsFunc(values, func(v float64) bool { return v != want.sum }) || len(values) == 0 && want.sum != 0
		if isWrong || strings.Contains(out.Stderr, warning) != want.warns {
			t.Errorf("%s: got %v and %s, want %+v", flags, values, out.Stderr, want)
		}
	}

	oneStep := []string{"query", "sum(quarterly)", "start", "2026-01-02T10:15:00Z", "end", "2026-01-02T10:15:00Z", "step", "15m"}
	expect(t, "one step", post(t, c, "/api/v1/export", oneStep...), 200, "lie 15m or more apart")
	expect(t, "a range query", post(t, c, "/api/v1/query_range", oneStep...), 200, `"10"]]}]},"status":"success","warnings":["matching series`)
	expect(t, "an instant query", post(t, c, "/api/v1/query", "query", "sum(quarterly)", "time", "2026-01-02T10:15:00Z"), 200, "lie 15m or more apart")
	expect(t, "one in an outage", post(t, c, "/api/v1/query", "query", "with_outage", "time", "2026-01-02T02:00:00Z"), 200, `[]},"status":"success"}`)
	whole := post(t, c, "/api/v1/export", append(oneStep, "lookback_delta", "16m")...)
	expect(t, "lookback_delta", whole, 200, `"values":[30]`)
	expect(t, "its trailer", whole, 200, `"missing_shards":[]}}`)
}

func TestTheClustersLookbackIsTheDefaultOnEveryRoute(t *testing.T) {
	t.Parallel()
	day := time.Date(2026, 1, 2, 0, 0, 0, 0, time.UTC)
	c, _ := everyQuarter(t, "kw", day, day.AddDate(0, 0, 2))
	dir := t.TempDir()
	minutes := []string{"--match", "kw", "--step", "1m", "--day", "2026-01-03"}
	plan := filepath.Join(dir, "plan.json")
	c.Sluice("export", append(minutes, "--plan", plan, "--parts", "1")...).Succeeded()
	c.Down()
	c.Up("--lookback", "16m")

	const ofDay = "count_over_time(kw[1d:1m])"
	expect(t, "a query", post(t, c, "/api/v1/query", "query", ofDay, "time", "2026-01-03T00:00:00Z"), 200, `"1440"]}]},"status":"success"}`)
	expect(t, "one with its own", post(t, c, "/api/v1/query", "query", ofDay, "time", "2026-01-03T00:00:00Z", "lookback_delta", "5m"), 200, `"480"`)
	export := []string{"match[]", "kw", "step", "1m", "start", "2026-01-03T00:00:00Z", "end", "2026-01-03T23:59:59.999Z"}
	expect(t, "a plain export", post(t, c, "/api/v1/export", export...), 200, `"samples":1440,`)
	expect(t, "one with agg", post(t, c, "/api/v1/export", append(export, "agg", "sum")...), 200, `"samples":96,`)

	c.Sluice("export", append(minutes, "--last", "2", "--out", filepath.Join(dir, "{day}"))...).Exited(0, `"samples":1440,`)
	for _, night := range []string{"2026-01-02", "2026-01-03"} {
		if manifest, _ := os.ReadFile(filepath.Join(dir, night, "_manifest.json")); !strings.Contains(string(manifest), "960000") {
			t.Errorf("the manifest does not record the look-back: %s", manifest)
		}
	}
	c.Sluice("export", "--plan", plan, "--part", "0").Exited(0, `"samples":480,`) // as the parts before the change had

	conn, err := client.New(client.Config{Servers: []string{c.URL}})
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	query := client.Query{Match: []string{"kw"}, Start: day, End: day.Add(59 * time.Minute), Step: time.Minute}
	if trailer, err := conn.Export(t.Context(), query, func(client.Series) error { return nil }); err != nil || trailer.Samples != 60 {
		t.Errorf("the Go client gets %+v, %v", trailer, err)
	}
}
