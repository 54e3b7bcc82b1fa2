package planners_test

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/model/series"
)

// saveLeapYear writes 2024 and its neighbouring days: meters that report every hour, and points that report only changes.
func saveLeapYear(t *testing.T, c *e2e.Cluster) {
	random := rand.New(rand.NewPCG(3, 4))
	var all []client.Series
	for i := range 8 {
		s := client.Series{Labels: map[string]string{"__name__": "amps", "point": fmt.Sprint(i)}}
		for at := time.Date(2023, 12, 20, 0, 0, 0, 0, time.UTC); at.Year() < 2025 || at.Day() < 5; at = at.Add(time.Hour) {
			value := float64(random.IntN(9000)) / 10
			if i >= 4 {
				at = at.Add(time.Duration(random.Int64N(int64(i*i)*time.Hour.Milliseconds())) * time.Millisecond)
			}
			if random.IntN(50) == 0 {
				value = math.Float64frombits(series.StaleNaN)
			}
			s.Timestamps, s.Values = append(s.Timestamps, at.UnixMilli()), append(s.Values, value)
		}
		all = append(all, s)
	}
	check(t, connect(t, c).Write(t.Context(), all...))
}

func TestMonthsAndTimeWeightedMeansAgreeWithDuckDB(t *testing.T) {
	t.Parallel()
	python, dir := needPython(t, "duckdb"), t.TempDir()
	store, err := s3test.Start(e2e.Tool(t, s3test.MinIO))
	check(t, err)
	t.Cleanup(func() { check(t, store.Close()) })
	c := up(t, 2, "--export-to", store.URL+"/lake/")
	saveLeapYear(t, c)
	raw := filepath.Join(dir, "raw")
	c.Sluice("export", "--match", "amps", "--all-time", "--out", raw).Succeeded()
	flagsOf := func(step, agg string, more ...string) []string {
		flags := []string{"--match", "amps", "--tz", "Europe/Oslo", "--step", step, "--agg", agg}
		if agg == "twa" {
			flags = append(flags, "--lookback", "2d")
		}
		return append(flags, more...)
	}

	oracle := []string{"testdata/months.py", raw, "2880"}
	for unit, step := range map[string]string{"day": "1d", "month": "1mo", "year": "1y"} {
		for _, agg := range []string{"sum", "max", "twa"} {
			out := filepath.Join(dir, unit+agg)
			want := c.Sluice("export", flagsOf(step, agg, "--year", "2024", "--out", out)...).Succeeded().LastLine()
			c.Sluice("verify", out).Succeeded()
			oracle = append(oracle, fmt.Sprintf("%s:%s:%s/*.parquet", unit, agg, out))

			inCluster := e2e.Command(t, slices.Concat([]string{"export", "--server", c.URL},
				flagsOf(step, agg, "--year", "2024", "--in-cluster", "--out", "s3://lake/"+unit+agg))...)
			inCluster.Env = s3test.Environment(store.URL)
			if got := e2e.Finish(t, inCluster).Succeeded().LastLine(); got != want {
				t.Errorf("%s of each %s: the cluster's files have %s, want %s", agg, unit, got, want)
			}
			form := url.Values{
				"match[]": {"amps"}, "start": {"2024-01-01T00:00:00+01:00"}, "end": {"2024-12-31T23:59:59.999+01:00"},
				"tz": {"Europe/Oslo"}, "step": {step}, "agg": {agg}, "format": {"ndjson"},
			}
			if agg == "twa" {
				form.Set("lookback_delta", "2d")
			}
			if got := get(t, c.URL+"/api/v1/export?"+form.Encode()); !strings.HasSuffix(got, want+"\n") {
				t.Errorf("%s of each %s: HTTP gives %s, want %s", agg, unit, got[max(len(got)-300, 0):], want)
			}
		}
	}

	// Each month by itself, into one table.
	table := filepath.Join(dir, "table")
	monthly := flagsOf("1mo", "twa", "--month", "2024-12", "--last", "12", "--if-changed", "--table", table, "--out", filepath.Join(dir, "m/{month}"))
	c.Sluice("export", monthly...).Succeeded()
	oracle = append(oracle, "month:twa:"+table+"/data/*/*.parquet")
	e2e.Finish(t, exec.CommandContext(t.Context(), python, oracle...)).Succeeded()
	days := flagsOf("1d", "twa", "--day", "2024-03-02", "--table", table, "--out", filepath.Join(dir, "d"), "--overwrite")
	c.Sluice("export", days...).Exited(1, "a partition for each month")

	// A late sample just before March holds into March.
	late := time.Date(2024, 2, 29, 22, 59, 59, 0, time.UTC).UnixMilli()
	check(t, connect(t, c).Write(t.Context(),
		client.Series{Labels: map[string]string{"__name__": "amps", "point": "late"}, Timestamps: []int64{late}, Values: []float64{5}}))
	for month, status := range map[string]int{"2024-01": 0, "2024-02": 1, "2024-03": 1, "2024-04": 0} {
		if got := c.Sluice("verify", filepath.Join(dir, "m", month)); min(got.Status, 1) != status {
			t.Errorf("after a late sample, verifying %s exits with %d: %s", month, got.Status, got.Stderr)
		}
	}
	c.Sluice("export", monthly...).Succeeded()
	c.Sluice("verify", filepath.Join(dir, "m", "2024-03")).Succeeded()

	want := c.Sluice("export", flagsOf("1mo", "twa", "--all-time", "--format", "none")...).Succeeded().LastLine()
	query := client.Query{Match: []string{"amps"}, Zone: "Europe/Oslo", Months: 1, Agg: "twa", Lookback: 48 * time.Hour}
	trailer, err := connect(t, c).Export(t.Context(), query, func(client.Series) error { return nil })
	if check(t, err); !strings.Contains(want, fmt.Sprintf("%016x", trailer.Checksum)) || trailer.Samples != 8*14+2 {
		t.Errorf("the Go client gets %+v, want %s", trailer, want)
	}
}

func TestAMisplacedMonthIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	for flags, cause := range map[string]string{
		"--step 1mo --agg sum --start 2024-03-02 --end 2024-04-30":                           "must begin with one",
		"--step 1mo --agg sum --start 2024-03-01T00:00:00Z --end 2024-04-30 --tz Asia/Tokyo": "2024-02-29T15:00:00Z",
		"--step 1y --agg max --month 2024-03":                                                "counts years",
		"--step 1mo --agg sum --start 2024-03-01 --end 2024-04-29":                           "whole steps",
		"--step 1mo --month 2024-03":                                                         "only with agg",
		"--step 0mo --agg max --month 2024-03":                                               "between a month and 100 years",
		"--step 1h --agg avg --lookback 1h --month 2024-03":                                  "only twa",
		"--month 2024-13":                         "not last, this or a date such as 2027-01",
		"--month 2024-03 --day 2024-03-01":        "give either",
		"--month 2999-01":                         "--month this gives what there is so far",
		"--month 2999-01 --step 1d --agg twa":     "begins in the future",
		"--month 2024-03 --last 2 --out x/{year}": "{month} in --out",
	} {
		e2e.Run(t, append([]string{"export", "--server", "http://127.0.0.1:1", "--match", "kw"}, strings.Fields(flags)...)...).Exited(2, cause)
	}
}

// A register rises by 1 in each hour, and is read at 20 past. On 26 October, which has 25 hours, it is replaced by a new one.
func TestThePlannersRecipeReadsARegister(t *testing.T) {
	t.Parallel()
	c, dir := up(t, 1), t.TempDir()
	register := client.Series{Labels: map[string]string{"__name__": "grid_energy_watthours_total", "plan": "p07"}}
	for at, count := utc(0, 0, 20), 5000.0; at.Before(utc(33, 0, 0)); at, count = at.Add(time.Hour), count+1 {
		if at.Equal(utc(26, 12, 20)) {
			count = 1
		}
		register.Timestamps, register.Values = append(register.Timestamps, at.UnixMilli()), append(register.Values, count)
	}
	check(t, connect(t, c).Write(t.Context(), register))
	recipe := strings.Replace(e2e.Recipe(t, "docs/planners.md", "anchored"), "--month last", "--month 2025-10", 1)
	out := e2e.Shell(t, dir, recipe+"\ncat energy.csv", "SLUICE_SERVER="+c.URL).Succeeded().Stdout
	if strings.Count(out, "Z,24.0,") != 30 || !strings.Contains(out, "2025-10-25T22:00:00.000Z,25.0,") {
		t.Errorf("the recipe gives\n%s", out)
	}
}

// Each register rises by 10 in an hour. One is read once a day, and the other is silent for a night.
func TestThePlannersRecipeLosesNoEnergyInASilence(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	for meter, isRead := range map[string]func(time.Time) bool{
		"daily":  func(at time.Time) bool { return at.Hour() == 6 },
		"outage": func(at time.Time) bool { return at.Before(utc(10, 18, 0)) || at.After(utc(11, 5, 0)) },
	} {
		register := client.Series{Labels: map[string]string{"__name__": "grid_energy_watthours_total", "plan": "p07", "meter": meter}}
		for at, count := utc(-1, 0, 0), 0.0; at.Before(utc(33, 0, 0)); at, count = at.Add(time.Hour), count+10 {
			if isRead(at) {
				register.Timestamps, register.Values = append(register.Timestamps, at.UnixMilli()), append(register.Values, count)
			}
		}
		check(t, connect(t, c).Write(t.Context(), register))
	}
	recipe := strings.NewReplacer("--month last", "--month 2025-10", "--out energy.csv", "").Replace(e2e.Recipe(t, "docs/planners.md", "anchored"))
	export := func(recipe string) (totals map[string]float64, hasWarned bool) {
		out := e2e.Shell(t, t.TempDir(), recipe, "SLUICE_SERVER="+c.URL).Succeeded()
		totals = map[string]float64{}
		for text := range strings.Lines(out.Stdout) {
			var line struct {
				Metric map[string]string
				Values []float64
			}
			check(t, json.Unmarshal([]byte(text), &line))
			for _, value := range line.Values {
				totals[line.Metric["meter"]] += value
			}
		}
		return totals, strings.Contains(out.Stderr, "longest silence")
	}
	// Oslo's October has 745 hours, and 744 lie between the daily readings at either end.
	if totals, hasWarned := export(recipe); totals["daily"] != 7440 || totals["outage"] != 7450 || hasWarned {
		t.Errorf("the days add up to %v; has it warned: %v", totals, hasWarned)
	}
	for _, meter := range []string{"daily", "outage"} {
		for _, modifier := range []string{"anchored", "smoothed"} {
			short := strings.NewReplacer("--lookback 35d", "--lookback 2h", `plan="p07"`, `meter="`+meter+`"`, "anchored", modifier)
			if totals, hasWarned := export(short.Replace(recipe)); !hasWarned {
				t.Errorf("with a short look-back, %s ranges add up to %v without a warning", modifier, totals)
			}
		}
	}
}

func TestTheMeanSoFarCountsNoTimeThatHasNotCome(t *testing.T) {
	t.Parallel()
	c, now, table := up(t, 1), time.Now(), filepath.Join(t.TempDir(), "table")
	times := []int64{now.AddDate(0, 0, -400).UnixMilli(), now.Add(-time.Second).UnixMilli()}
	check(t, connect(t, c).Write(t.Context(), client.Series{Labels: map[string]string{"__name__": "amps"}, Timestamps: times, Values: []float64{100, 1000}}))
	flags := []string{"--match", "amps", "--step", "1d", "--agg", "twa", "--lookback", "2y"}
	for _, period := range []string{"--day=today", "--month=this", "--year=this"} {
		if out := c.Sluice("export", append(flags, period)...).Succeeded().Stdout; strings.Contains(out, ",1000]") || strings.Contains(out, "[1000]") {
			t.Errorf("%s has a day with only the last sample: %s", period, out)
		}
	}
	// However little of the year has passed, its table takes the year before.
	c.Sluice("export", append(flags, "--year=this", "--last=2", "--table", table, "--out", table+"-{year}")...).Succeeded()
}

// A point was at 100 for ten days, and has been at 1,000 for a second. Its last sample could hold for a month.
func TestATimeWeightedMeanEndsAtThePresent(t *testing.T) {
	t.Parallel()
	store, err := s3test.Start(e2e.Tool(t, s3test.MinIO))
	check(t, err)
	t.Cleanup(func() { check(t, store.Close()) })
	c, now := up(t, 1, "--export-to", store.URL+"/lake/"), time.Now()
	start, end := now.AddDate(0, 0, -10).UTC().Truncate(time.Second), now.AddDate(0, 0, 20).UTC()
	times := []int64{start.UnixMilli(), now.Add(-time.Second).UnixMilli()}
	check(t, connect(t, c).Write(t.Context(), client.Series{Labels: map[string]string{"__name__": "amps"}, Timestamps: times, Values: []float64{100, 1000}}))

	// The mean grows with the time for which the last sample has held.
	requireMeanSoFar := func(how string, ask func() float64) {
		t.Helper()
		meanAt := func(present time.Time) float64 {
			return 100 + 900*float64(present.UnixMilli()+1-times[1])/float64(present.UnixMilli()+1-times[0])
		}
		least, got, most := meanAt(time.Now()), ask(), meanAt(time.Now())
		if got < least-1e-9 || got > most+1e-9 {
			t.Errorf("%s gives %v, want from %v to %v", how, got, least, most)
		}
	}
	meanIn := func(ndjson string) float64 {
		var line struct{ Values []float64 }
		if check(t, json.NewDecoder(strings.NewReader(ndjson)).Decode(&line)); len(line.Values) != 1 {
			t.Fatalf("there is not just one point in %s", ndjson)
		}
		return line.Values[0]
	}
	flags := []string{"--match", "amps", "--step", "31d", "--agg", "twa", "--lookback", "31d", "--start", start.Format(time.RFC3339), "--end", end.Format(time.RFC3339)}
	requireMeanSoFar("the command", func() float64 { return meanIn(c.Sluice("export", flags...).Succeeded().Stdout) })
	form := url.Values{
		"match[]": {"amps"}, "start": {start.Format(time.RFC3339)}, "end": {end.Format(time.RFC3339)}, "step": {"31d"}, "agg": {"twa"}, "lookback_delta": {"31d"},
	}
	requireMeanSoFar("HTTP", func() float64 { return meanIn(get(t, c.URL+"/api/v1/export?"+form.Encode())) })
	requireMeanSoFar("the Go client", func() (mean float64) {
		query := client.Query{Match: []string{"amps"}, Start: start, Step: 31 * 24 * time.Hour, Agg: "twa", Lookback: 31 * 24 * time.Hour}
		_, err := connect(t, c).Export(t.Context(), query, func(s client.Series) error { mean = s.Values[0]; return nil })
		check(t, err)
		return mean
	})

	// No sample changes, but the mean does.
	run := func(args ...string) string {
		command := e2e.Command(t, append(args, "--server", c.URL)...)
		command.Env = s3test.Environment(store.URL)
		return e2e.Finish(t, command).Succeeded().Stdout
	}
	for i, more := range [][]string{{"--out", filepath.Join(t.TempDir(), "means")}, {"--in-cluster", "--out", "s3://lake/means"}} {
		for again := range 2 {
			requireMeanSoFar(fmt.Sprint(more), func() float64 {
				run(slices.Concat([]string{"export", "--resume", "--if-changed"}, flags, more)...)
				label := fmt.Sprintf("copy%d%d", i, again)
				run("import", "--label", "__name__="+label, more[len(more)-1])
				return meanIn(run("export", "--match", label, "--all-time"))
			})
		}
	}

	var line struct{ Timestamps []int64 }
	allTime := run("export", "--match", "amps", "--all-time", "--step", "1m", "--agg", "twa", "--lookback", "31d")
	for text := range strings.Lines(allTime) {
		if check(t, json.Unmarshal([]byte(text), &line)); slices.Max(line.Timestamps) > time.Now().UnixMilli() {
			t.Fatal("all time has points in the future")
		}
	}
}
