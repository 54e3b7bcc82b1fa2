package planners_test

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// sheet writes a table that has bars for line feeds, and T1 and T2 for times.
func sheet(t *testing.T, table string) (path string) {
	path = filepath.Join(t.TempDir(), "t.csv")
	table = strings.NewReplacer("|", "\n", "T1", "2027-01-03T10:00:00Z", "T2", "2027-01-03T11:00:00Z").Replace(table)
	check(t, os.WriteFile(path, []byte(table), 0o666))
	return path
}

func TestTheClusterRefusesAConflictThatIsNotCompared(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	const header, labels = "timestamp,value,labels", `,"{""__name__"":""kw""}"`
	c.Sluice("import", sheet(t, header+"|T1,10"+labels)).Succeeded()
	c.Sluice("import", sheet(t, header+"|T1,12"+labels+"|T2,13"+labels)).
		Exited(1, "the cluster has refused", "another value is already saved", `__name__="kw"`, "--replace", "\n1 sample saved")
	if out := c.Sluice("export", "--match", "kw", "--day", "2027-01-03", "--format", "ndjson").Succeeded(); !strings.Contains(out.Stdout, "[10,13]") {
		t.Errorf("the cluster holds %s", out.Stdout)
	}
}

func TestACorrectionReplacesWhatItCorrectsOrStops(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	const named, status = "--label __name__=load", "--label-column meter --label-column status"
	for i, test := range []struct {
		// The second table is imported with flags as well as with both.
		first, second, both, flags string
		// answer is the flags that the stopped import offers, and want the values in the cluster after them.
		answer, want string
	}{
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12|T2,m,13", "", "", "--replace", "[12,13]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12|T2,m,13", "", "--replace", "", "[12,13]"},
		{"time,meter,kw|T1,m,10", "time,Meter,KW|T1,m,12", "", "--replace", "", "[12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,10|T2,m,12", named, "", "--drop-label column", "[10,12]"},
		// These would count twice, so only the user can say that they are other series.
		{"time,meter,kw,status|T1,m,10,estimated", "time,meter,kw,status|T1,m,12,actual", status, "--replace", "--new-series", "[12][10]"},
		{"time,meter,site,kw|T1,m,estimated,10", "time,meter,site,kw|T1,m,actual,12", "", "--replace", "--new-series", "[12][10]"},
		{"time,__name__,status,value|T1,kw,E,10", "time,__name__,status,value|T1,kw,A,12", "", "--replace", "--new-series", "[12][10]"},
		{"time,feeder,meter,kw|T1,f,m.1,10", "time,meter,kw|T1,m.1,12", "", "--replace", "--new-series", "[10][12]"},
		{"time,meter,kw|T1,m,10", "time,feeder,meter,kw|T1,f,m,12", "", "--replace", "--new-series", "[12][10]"},
		{"time,meter,kw,kvar|T1,m,10,3", "time,meter,kw|T1,m,12", named, "--replace", "--new-series", "[3][10][12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12", "", "--replace --label feeder=f", "--new-series", "[12][10]"},
		{"time,meter,value,unit|T1,m,10,kWh", "time,meter,value,unit|T1,m,12,KWH", "", "--replace", "--new-series", "[12][10]"},
		{"time,feeder,kw|T1,f1,10", "time,feeder,kw|T1,F1,12", "", "--replace", "--new-series", "[12][10]"},
		{"time,meter,kw|T1,00123,10", "time,meter,kw|T1,123,12", "", "--replace", "--new-series", "[10][12]"},
		{"time,meter,kw|T1,a,10", "time,meter,kw|T1,a,12|T1,b,13", "", "--replace", "--new-series", "[12][13]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T2,m,12", "", "--replace", "--new-series", "[10,12]"},
		// With the saved series' labels, they replace.
		{"time,meter,kw,status|T1,m,10,E", "time,meter,kw,status|T1,m,12,A", status, "--replace --label status=E", "", "[12]"},
		{"time,meter,kw,kvar|T1,m,10,3", "time,meter,kw|T1,m,12", named, "--replace --label column=kw", "", "[3][12]"},
		// A status gets no role unasked.
		{"time,meter,kw|T1,m,10", "time,meter,kw,status|T1,m,12,actual", "", "--replace", "--drop-label status", "[12]"},
	} {
		command := func(table string, flags ...string) []string {
			return append(strings.Fields(fmt.Sprintf("--label case=%d %s %s", i, test.both, strings.Join(flags, " "))), sheet(t, table))
		}
		saved := func() (values string) {
			out := c.Sluice("export", "--match", fmt.Sprintf(`{case="%d"}`, i), "--day", "2027-01-03", "--format", "ndjson").Succeeded()
			for line := range strings.Lines(out.Stdout) {
				_, list, _ := strings.Cut(line, `"values":`)
				values += strings.TrimSuffix(list, "}\n")
			}
			return values
		}
		c.Sluice("import", command(test.first)...).Succeeded()
		if before := saved(); test.answer != "" {
			c.Sluice("import", command(test.second, test.flags, "--dry-run", "--server", c.URL)...).Exited(1, test.answer)
			c.Sluice("import", command(test.second, test.flags)...).Exited(1, test.answer, "\n0 samples saved")
			if after := saved(); after != before {
				t.Errorf("%s has stopped, but changed %s to %s", test.second, before, after)
			}
		}
		for range 2 {
			c.Sluice("import", command(test.second, test.flags, test.answer)...).Succeeded()
		}
		if got := saved(); got != test.want {
			t.Errorf("%s after %s gives %s, not %s", test.second, test.first, got, test.want)
		}
	}
}

func TestAHeaderKeepsTheSpellingThatTheClusterHas(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	c.Sluice("import", "--label-column=Meter", "--value-column=kW", sheet(t, "Time,Meter,kW|T1,m,1.5")).Succeeded()
	file := filepath.Join(t.TempDir(), "feed.json")
	check(t, os.WriteFile(file, []byte(`{"zone": "UTC", "columns": {"Meter": "label meter", "kW": "reading kw"}}`), 0o666))
	for _, flags := range []string{"", "--label-column meter --value-column kw", "--replace --new-series", "--mapping " + file} {
		out, ok := user.run(fmt.Sprintf("import --server %s %s %s", c.URL, flags, sheet(t, "Time,Meter,kW|T2,m,2.5")))
		if ok {
			t.Fatalf("with %q, the next file makes another series", flags)
		}
		user.must(user.choose(out, "--label-column Meter"))
	}
	got := c.Sluice("export", "--match", "*", "--all-time", "--format", "ndjson").Succeeded().Stdout
	if !strings.HasPrefix(got, `{"metric":{"Meter":"m","__name__":"kW"}`) || strings.Count(got, `"values"`) != 1 || !strings.Contains(got, "[1.5,2.5]") {
		t.Errorf("the cluster holds %s", got)
	}
	c.Sluice("import", sheet(t, "TIME,P_AVG|T1,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "TIME,P_AVG,kvar|T2,2.5,3")).Exited(1, "--value-column p_avg --value-column kvar")
	c.Sluice("import", "--respell", sheet(t, "Time,Meter,kW|T2,m,2.5")).Succeeded()
	c.Sluice("import", "--label-column=Meter", "--value-column=kW", sheet(t, "Time,Meter,kW|T1,n,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "Time,Feeder,kw|T1,f,1.5")).Succeeded()
	c.Sluice("import", "--label-column=Feeder", sheet(t, "Time,Feeder,kw|T2,f,2.5")).Exited(1, "--label-column feeder")
}

func TestComputedValuesStayOutOfTheRawSamples(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, "time,meter,kwh|2027-01-03 10:07,m,2.5|2027-01-03 10:22,m,2.5")).Succeeded()
	raw := func() string {
		return c.Sluice("export", "--match", `kwh{derived=""}`, "--all-time", "--format", "ndjson").Succeeded().Stdout
	}
	before := raw()
	for word, query := range map[string]string{
		"sum": "--match kwh --step 1h --agg sum", "steps": "--match kwh --step 5m", "query": "--query kwh --step 5m",
	} {
		for _, format := range []string{"parquet", "csv", "native"} {
			path := filepath.Join(t.TempDir(), "out")
			c.Sluice("export", append(strings.Fields(query), "--day", "2027-01-03", "--format", format, "--out", path)...).Succeeded()
			for _, flags := range []string{"", "--unchecked", "--label meter=m", "--drop-label site", "--replace"} {
				c.Sluice("import", append(strings.Fields(flags), path)...).Exited(1, "--label derived="+word, "\n0 samples saved")
			}
			c.Sluice("import", "--dry-run", "--label", "derived="+word, path).Succeeded()
			c.Sluice("import", "--dry-run", "--as-raw", path).Succeeded()
		}
		for _, format := range []string{"native", "arrow"} {
			piped := e2e.Command(t, "import", "--server", c.URL, "-")
			stream := c.Sluice("export", append(strings.Fields(query), "--day", "2027-01-03", "--format", format)...).Succeeded().Stdout
			piped.Stdin = strings.NewReader(stream)
			e2e.Finish(t, piped).Exited(1, "--label derived="+word, "\n0 samples saved")
		}
	}
	if after := raw(); after != before {
		t.Errorf("the raw samples were %s, and are %s", before, after)
	}
}

func TestComputedValuesWithoutAManifestStayOutToo(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, "time,meter,kwh|2027-01-03 10:07,m,2.5|2027-01-03 10:22,m,2.5")).Succeeded()
	pipe := func(stream string, flags ...string) e2e.Outcome {
		piped := e2e.Command(t, slices.Concat([]string{"import", "--dry-run"}, flags, []string{"-"})...)
		piped.Stdin = strings.NewReader(stream)
		return e2e.Finish(t, piped)
	}
	for word, query := range map[string]string{"": "match=kwh", "sum": "match=kwh&step=1h&agg=sum", "steps": "match=kwh&step=5m", "query": "query=kwh&step=5m"} {
		flags := append(strings.Split("--"+strings.ReplaceAll(query, "&", " --"), " "), "--day", "2027-01-03")
		// requireTold runs an import whose input must be taken if it is raw, and otherwise only with a label of its own.
		requireTold := func(run func(flags ...string) e2e.Outcome) {
			t.Helper()
			for _, flags := range [][]string{nil, {"--label", "meter=m"}} {
				if word == "" {
					run(flags...).Succeeded()
				} else {
					run(flags...).Exited(1, "--label derived="+word)
				}
			}
			run("--label", "derived=x").Succeeded()
			run("--as-raw").Succeeded()
		}
		for _, format := range []string{"ndjson", "native", "arrow"} {
			path := filepath.Join(t.TempDir(), "out")
			trailer := c.Sluice("export", append(flags, "--format", format, "--out", path)...).Succeeded().Stderr
			file, err := os.ReadFile(path)
			check(t, err)
			response := get(t, c.URL+"/api/v1/export?start=2027-01-03T00:00:00Z&end=2027-01-03T23:59:59.999Z&format="+format+"&"+
				strings.Replace(query, "match", "match[]", 1))
			for _, stream := range []string{c.Sluice("export", append(flags, "--format", format)...).Succeeded().Stdout, string(file), response} {
				requireTold(func(flags ...string) e2e.Outcome { return pipe(stream, flags...) })
				requireTold(func(flags ...string) e2e.Outcome { return pipe(stream, append(flags, "--unchecked")...) })
			}
			check(t, os.Remove(path+".manifest.json"))
			if verified := e2e.Finish(t, e2e.Command(t, "verify", path)).Succeeded().Stdout; !strings.HasSuffix(trailer, verified) {
				t.Errorf("as %s the export printed %s, and verify prints %s", format, trailer, verified)
			}
		}
		folder := filepath.Join(t.TempDir(), "out")
		c.Sluice("export", append(flags, "--format", "parquet", "--out", folder)...).Succeeded()
		check(t, os.Remove(filepath.Join(folder, "_manifest.json")))
		for _, path := range []string{folder, filepath.Join(folder, "part-00-00000.parquet")} {
			requireTold(func(flags ...string) e2e.Outcome {
				return c.Sluice("import", append(flags, "--dry-run", "--unchecked", path)...)
			})
		}

		// CSV has no place for the word, so even raw samples must be stated.
		text := c.Sluice("export", append(flags, "--format", "csv")...).Succeeded().Stdout
		pipe(text).Exited(1, "--unchecked --as-raw -", "--unchecked --label derived=computed -")
		pipe(text, "--unchecked", "--label", "meter=m").Exited(1, "--as-raw -", "--label derived=computed -")
		pipe(text, "--unchecked", "--as-raw").Succeeded()
		pipe(text, "--unchecked", "--label", "derived=computed").Succeeded()
	}
}

func TestComputedValuesOfTheLastReleaseStayOutToo(t *testing.T) {
	t.Parallel()
	c, other, user := up(t, 1), up(t, 1), importer{T: t}
	c.Sluice("import", sheet(t, "time,meter,kwh|2027-01-03 10:00,m,1.5|2027-01-03 10:15,m,2.5|2027-01-03 10:30,m,3.5|"+
		"2027-01-03 10:45,m,4.5|2027-01-03 11:00,m,5.5|2027-01-03 11:15,m,6.5")).Succeeded()
	export := func(format, flags string) string {
		args := append([]string{"export", "--server", c.URL, "--format", format}, strings.Fields(flags)...)
		path := filepath.Join(t.TempDir(), "export")
		old := e2e.Finish(t, exec.CommandContext(t.Context(), e2e.Release(t, "94bc2de8"), args...)).Succeeded()
		check(t, os.WriteFile(path, []byte(old.Stdout), 0o666))
		return path
	}
	trailer := func(c *e2e.Cluster) string {
		return c.Sluice("export", "--match", `kwh{derived=""}`, "--all-time", "--format", "none").Succeeded().LastLine()
	}
	want := trailer(c)
	for _, flags := range []string{
		"--match kwh --step 1h --agg sum", "--match kwh --step 1d --agg sum", "--match kwh --step 20m --lookback 1h",
		"--query max_over_time(kwh[1h])*2 --step 1h", "--query last_over_time(kwh[2h]) --step 2h",
	} {
		for _, format := range []string{"ndjson", "native", "arrow"} {
			if strings.Contains(flags, "*2") { // its series have lost their name, and so meet no others
				user.must(fmt.Sprintf("import --server %s %s", c.URL, export(format, flags+" --day 2027-01-03")))
				continue
			}
			path := export(format, flags+" --day 2027-01-03")
			c.Sluice("import", path).Exited(1, "between them", "--label derived=computed", "--as-raw", "\n0 samples saved")
			c.Sluice("import", "--replace", path).Exited(1, "between them")
		}
	}
	c.Sluice("import", "--label", "derived=sum", export("ndjson", "--match kwh --step 1h --agg sum --day 2027-01-03")).Succeeded()
	if got := trailer(c); got != want {
		t.Errorf("the raw samples have changed from %s to %s", want, got)
	}

	// Raw exports need no flag: into their own cluster, or piece by piece into another.
	for _, span := range []string{"10:00:00Z 10:15:00Z", "11:00:00Z 11:15:00Z", "10:15:00Z 11:00:00Z"} {
		path := export("ndjson", fmt.Sprintf(`--match kwh{derived=""} --start 2027-01-03T%s --end 2027-01-03T%s`, span[:9], span[10:]))
		c.Sluice("import", path).Succeeded()
		other.Sluice("import", path).Succeeded()
	}
	c.Sluice("import", export("ndjson", "--match kwh --start 2027-01-03T10:15:00Z --end 2027-01-03T10:16:00Z")).Succeeded()
	if got := trailer(other); got != want {
		t.Errorf("the copy has %s, want %s", got, want)
	}
}

// exportAsLastRelease returns the path of an export that has neither a mark nor a manifest.
func exportAsLastRelease(t *testing.T, from *e2e.Cluster, flags string) string {
	args := append([]string{"export", "--server", from.URL, "--format", "ndjson"}, strings.Fields(flags)...)
	path := filepath.Join(t.TempDir(), "export.ndjson")
	old := e2e.Finish(t, exec.CommandContext(t.Context(), e2e.Release(t, "94bc2de8"), args...)).Succeeded()
	check(t, os.WriteFile(path, []byte(old.Stdout), 0o666))
	return path
}

// quarterHours lacks the reading of 11:00.
const quarterHours = "time,meter,kw|2027-01-03 10:00,m,1.5|2027-01-03 10:15,m,2.5|2027-01-03 10:30,m,3.5|2027-01-03 10:45,m,4.5|" +
	"2027-01-03 11:15,m,5.5|2027-01-03 11:30,m,6.5"

func TestFineStepsOfTheLastReleaseStayOutToo(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, quarterHours)).Succeeded()
	var paths []string
	for _, flags := range []string{
		"--match kw --step 1m --lookback 16m", "--match kw --step 1s", "--match kw --step 100ms", "--query last_over_time(kw[1h]) --step 5m",
	} {
		paths = append(paths, exportAsLastRelease(t, c, flags+" --day 2027-01-03"))
	}
	requireRefused := func() {
		for _, path := range paths {
			c.Sluice("import", path).Exited(1, "only repeats", "--label derived=computed", "--as-raw", "\n0 samples saved")
		}
	}
	requireRefused()
	c.Sluice("delete", "--match", "kw", "--start", "2027-01-03T10:15:00Z", "--end", "2027-01-03T10:15:00Z", "--yes").Succeeded()
	requireRefused()
}

func TestStepsOfTheLastReleaseFillNoGap(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, quarterHours)).Succeeded()
	for _, span := range []string{"--day 2027-01-03", "--start 2027-01-03T10:00:00Z --end 2027-01-03T11:30:00Z", "--start 2027-01-03T11:00:00Z --end 2027-01-03T11:30:00Z"} {
		path := exportAsLastRelease(t, c, "--match kw --step 15m --lookback 16m "+span)
		c.Sluice("import", path).Exited(1, "only repeats", "\n0 samples saved")
		c.Sluice("import", "--unchecked", path).Exited(1, "only repeats", "\n0 samples saved")
	}
}

// The same bytes are the next piece of a steady series, which TestASteadySeriesIsCopiedPieceByPieceWithoutAFlag lets in.
func TestStepsOfTheLastReleaseThatOnlyLookBackStayOut(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, quarterHours)).Succeeded()
	path := exportAsLastRelease(t, c, "--match kw --step 15m --lookback 1h --start 2027-01-03T11:45:00Z --end 2027-01-03T12:15:00Z")
	isSaved := c.Sluice("import", path).Status == 0
	knownbug.Expect(t, "pass for raw samples", func(t *testing.T) {
		if isSaved {
			t.Error("the steps pass for raw samples")
		}
	})
}

func TestComputedValuesStayOutAfterAnotherProgramHasSavedThem(t *testing.T) {
	t.Parallel()
	c, other := up(t, 1), up(t, 1)
	c.Sluice("import", sheet(t, quarterHours)).Succeeded()
	other.Sluice("import", sheet(t, "time,meter,kw|2027-01-03 10:00,m,1.5")).Succeeded()
	// savedAgain returns a copy of a CSV export with other quotes, and with its rows in reverse.
	savedAgain := func(flags string) string {
		export := c.Sluice("export", strings.Fields("--match kw --day 2027-01-03 --format csv "+flags)...).Succeeded().Stdout
		rows, err := csv.NewReader(strings.NewReader(export)).ReadAll()
		check(t, err)
		slices.Reverse(rows[1:])
		var text bytes.Buffer
		check(t, csv.NewWriter(&text).WriteAll(rows))
		path := filepath.Join(t.TempDir(), "copy.csv")
		check(t, os.WriteFile(path, text.Bytes(), 0o666))
		return path
	}
	raw := savedAgain("")
	for _, flags := range []string{"--step 1h --agg sum", "--step 1d --agg max", "--step 1m --lookback 16m", "--step 15m --lookback 16m"} {
		path := savedAgain(flags)
		c.Sluice("import", path).Exited(1, "--label derived=computed", "--as-raw", "\n0 samples saved")
		c.Sluice("import", "--replace", "--new-series", "--duplicates", "last", raw, path).Exited(1, "--as-raw", "\n0 samples saved")
		c.Sluice("import", "--dry-run", "--label", "derived=computed", path).Succeeded()
	}
	c.Sluice("import", raw).Succeeded()
	other.Sluice("import", raw).Succeeded()
}

func TestACorrectionInTheWrongZoneOverwritesNothing(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	day := func(value func(hour int) int) string {
		table := "time,meter,kw"
		for hour := range 24 {
			table += fmt.Sprintf("|2027-01-03 %02d:00,m,%d.5", hour, value(hour))
		}
		return sheet(t, table)
	}
	right := func(hour int) int { return hour * hour % 17 }
	c.Sluice("import", "--tz", "Europe/Oslo", day(func(hour int) int { return map[bool]int{true: 9999, false: right(hour)}[hour == 12] })).Succeeded()
	for flags, shift := range map[string]string{"--tz UTC": "1h0m0s earlier", "--tz UTC --new-series": "1h0m0s earlier", "--tz Asia/Tokyo": "8h0m0s later"} {
		c.Sluice("import", append(strings.Fields(flags), "--replace", day(right))...).Exited(1, shift, "--allow-shift", "\n0 samples saved")
	}
	c.Sluice("import", "--replace", "--tz", "Europe/Oslo", day(right)).Succeeded()
	c.Sluice("import", "--replace", "--tz", "Europe/Oslo", day(func(int) int { return 0 })).Succeeded()
	c.Sluice("import", "--replace", "--tz", "Europe/Oslo", day(right)).Succeeded()
	c.Sluice("import", "--replace", "--tz", "UTC", "--allow-shift", day(right)).Succeeded()
}

func TestACorrectionInTheWrongZoneIsFoundAcrossSummerTime(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	// Each season has under half of the readings, once the wrong ones in the middle are left out.
	days := func(wrong bool) string {
		table := "time,meter,kw"
		for i, date := range []string{"2026-01-15", "2026-01-16", "2026-03-01", "2026-06-15", "2026-06-16"} {
			for hour := 8; hour < 20; hour++ {
				value := 100*i + hour
				if wrong && i == 2 {
					value = 9999
				}
				table += fmt.Sprintf("|%s %02d:00,m,%d.5", date, hour, value)
			}
		}
		return sheet(t, table)
	}
	c.Sluice("import", "--tz", "Europe/Oslo", days(true)).Succeeded()
	c.Sluice("import", "--replace", "--tz", "UTC", days(false)).Exited(1, "--allow-shift", "\n0 samples saved")
	c.Sluice("import", "--replace", "--tz", "Europe/Oslo", days(false)).Succeeded()
}

func TestALoneCorrectedReadingNeedsItsZone(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", "--tz", "Europe/Oslo", sheet(t, "time,meter,kw|2027-01-03 10:00,m,9999.5|2027-01-03 11:00,m,2.5")).Succeeded()
	const local = "time,meter,kw|2027-01-03 10:00,m,1.5"
	for _, table := range []string{local, "date,meter,10:00|2027-01-03,m,1.5", "labels,timestamp,value|" + kwOfM + ",2027-01-03 10:00,1.5"} {
		c.Sluice("import", "--replace", "--new-series", "--allow-shift", sheet(t, table)).Exited(1, "name no zone", "\n0 samples saved")
	}
	c.Sluice("import", "--replace", "--tz", "Europe/Oslo", sheet(t, local)).Succeeded()
	for _, table := range []string{"time,meter,kw|2027-01-03 10:00:00+01:00,m,1.5", "time_utc,meter,kw|2027-01-03 09:00,m,1.5", "time,meter,kw|1798966800,m,1.5"} {
		c.Sluice("import", "--replace", sheet(t, table)).Succeeded()
	}
	if got := c.Sluice("export", "--match", "kw", "--all-time", "--format", "ndjson").Succeeded().Stdout; !strings.Contains(got, "[1.5,2.5]") {
		t.Errorf("the cluster holds %s", got)
	}
}

func TestALoneCorrectedReadingInTheWrongZoneOverwritesNothing(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", "--tz", "Europe/Oslo", sheet(t, "time,meter,kw|2027-01-03 10:00,m,9999.5|2027-01-03 11:00,m,2.5")).Succeeded()
	isSaved := c.Sluice("import", "--replace", "--tz", "UTC", sheet(t, "time,meter,kw|2027-01-03 10:00,m,1.5")).Status == 0
	knownbug.Expect(t, "overwrites its neighbour", func(t *testing.T) {
		if isSaved {
			t.Error("the correction overwrites its neighbour")
		}
	})
}

// kwOfM is a cell of the column labels.
const kwOfM = `"{""__name__"":""kw"",""meter"":""m""}"`

func TestAFewRowsWithLabelsNeedNoFlag(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, quarterHours)).Succeeded()
	c.Sluice("import", sheet(t, "labels,timestamp,value|"+kwOfM+",T2,5")).Succeeded()
	c.Sluice("import", "--replace", sheet(t, "labels,timestamp,value|"+kwOfM+",T1,7.5")).Succeeded()
	const exported = "labels,timestamp,value,stale,series_id|" + kwOfM
	c.Sluice("import", "--replace", "--as-raw", sheet(t, exported+",T2,8.5,false,0")).Succeeded()
	c.Sluice("import", "--replace", sheet(t, exported+",2027-01-03T00:00:00Z,99,false,0")).Exited(1, "between them")
	const line = `{"metric":{"__name__":"kw","meter":"m"},"timestamps":[1798971300000,1798974900000],"values":[9.5,10.5]}`
	c.Sluice("import", "--replace", "--unchecked", sheet(t, line)).Succeeded()
	const want = "[7.5,9.5,3.5,4.5,8.5,10.5,6.5]"
	if got := c.Sluice("export", "--match", "kw", "--all-time", "--format", "ndjson").Succeeded().Stdout; !strings.Contains(got, want) {
		t.Errorf("the cluster holds %s, want %s", got, want)
	}
}

func TestAFewSumsReplaceNoReadings(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	table := "time,meter,kw"
	for _, day := range []string{"03", "04", "06"} {
		table += fmt.Sprintf("|2027-01-%[1]s 00:00,m,1.5|2027-01-%[1]s 00:15,m,2.5", day)
	}
	c.Sluice("import", sheet(t, table)).Succeeded()
	for _, flags := range []string{"03T00:59:59Z --step 1h", "03T23:59:59Z --step 1d", "04T23:59:59Z --step 1d", "06T23:59:59Z --step 1d"} {
		sums := c.Sluice("export", strings.Fields("--match kw --format csv --agg sum --start 2027-01-03 --end 2027-01-"+flags)...).Succeeded().Stdout
		_, rows, _ := strings.Cut(sums, "\n")
		resaved := sheet(t, "labels,timestamp,value,stale,series_id|"+rows)
		c.Sluice("import", "--replace", resaved).Exited(1, "between them", "\n0 samples saved")
	}
}

func TestScatteredHoursNeedNoFlag(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	readings := func(value int, hours []int) string {
		table := "labels,timestamp,value"
		for _, hour := range hours {
			table += fmt.Sprintf("|%s,%d,%d.5", kwOfM, 1798934400+hour*3600, value)
		}
		return sheet(t, table)
	}
	late := []int{3, 12, 20, 40}
	var onTime []int
	for hour := range 96 {
		if !slices.Contains(late, hour) {
			onTime = append(onTime, hour)
		}
	}
	c.Sluice("import", readings(0, onTime)).Succeeded()
	c.Sluice("import", readings(0, late)).Succeeded()
	for i, corrected := range [][]int{{3, 12, 20}, {3, 11, 19, 30}, {3, 40, 75}} {
		c.Sluice("import", "--replace", readings(i+1, corrected)).Succeeded()
	}
}

func TestCalendarStepsAndSecondsStayOut(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	table := "time,meter,kw|2027-01-03 10:00:00.137,m,1.5|2027-01-03 10:00:15.137,m,2.5|2027-01-03 10:00:30.137,m,3.5"
	for _, date := range []string{"01-15", "02-15", "03-28", "03-29", "03-30", "04-15"} {
		table += "|2026-" + date + " 06:00,m,1.5"
	}
	c.Sluice("import", "--tz", "UTC", sheet(t, table)).Succeeded()
	for _, flags := range []string{
		"--start 2026-01-01 --end 2026-04-30 --step 1mo --agg sum --tz Europe/Oslo",
		"--start 2026-03-28 --end 2026-03-31 --step 1d --agg sum --tz Europe/Oslo",
		"--day 2027-01-03 --step 1s",
	} {
		export := c.Sluice("export", strings.Fields("--match kw --format csv "+flags)...).Succeeded().Stdout
		_, rows, _ := strings.Cut(export, "\n")
		for _, lastColumn := range []string{"series_id", "note"} {
			path := filepath.Join(t.TempDir(), "copy.csv")
			check(t, os.WriteFile(path, []byte("labels,timestamp,value,stale,"+lastColumn+"\n"+rows), 0o666))
			c.Sluice("import", path).Exited(1, "between them", "\n0 samples saved")
		}
	}
}

func TestSteadyPiecesMayShareTheirBorders(t *testing.T) {
	t.Parallel()
	c, other := up(t, 1), up(t, 1)
	table := "time,closed"
	for minute := range 31 {
		table += fmt.Sprintf("|2027-01-03 10:%02d,1", minute)
	}
	c.Sluice("import", sheet(t, table)).Succeeded()
	for _, span := range []string{"00:00Z --end 2027-01-03T10:10", "20:00Z --end 2027-01-03T10:25", "25:00Z --end 2027-01-03T10:30", "10:00Z --end 2027-01-03T10:20"} {
		export := c.Sluice("export", strings.Fields("--match closed --start 2027-01-03T10:"+span+":00Z")...).Succeeded().Stdout
		other.Sluice("import", sheet(t, export)).Succeeded()
	}
	other.Sluice("import", exportAsLastRelease(t, c, "--match closed --step 20s --day 2027-01-03")).Exited(1, "only repeats")
}

func TestASteadySeriesIsCopiedPieceByPieceWithoutAFlag(t *testing.T) {
	t.Parallel()
	c, other := up(t, 1), up(t, 1)
	closed := client.Series{Labels: map[string]string{"__name__": "closed"}}
	for minute := range int64(60) {
		closed.Timestamps, closed.Values = append(closed.Timestamps, 1798970400000+minute*60_000), append(closed.Values, 1)
	}
	check(t, connect(t, c).Write(t.Context(), closed))
	for _, span := range [][2]string{{"00", "09"}, {"10", "19"}, {"40", "59"}, {"25", "30"}, {"00", "59"}} {
		piped := e2e.Command(t, "import", "--server", other.URL, "-")
		piped.Stdin = strings.NewReader(c.Sluice("export", "--match", "closed",
			"--start", "2027-01-03T10:"+span[0]+":00Z", "--end", "2027-01-03T10:"+span[1]+":00Z").Succeeded().Stdout)
		e2e.Finish(t, piped).Succeeded()
	}
	trailer := func(c *e2e.Cluster) string {
		return c.Sluice("export", "--match", "closed", "--all-time", "--format", "none").Succeeded().LastLine()
	}
	if got, want := trailer(other), trailer(c); got != want {
		t.Errorf("the copy has %s, want %s", got, want)
	}
}

func TestParquetOfTheLastReleaseNeedsNoManifestToStayOut(t *testing.T) {
	t.Parallel()
	c, other := up(t, 1), up(t, 1)
	const first = "time,meter,kw|2027-01-03 10:07,m,1.5"
	c.Sluice("import", sheet(t, first+"|2027-01-03 10:22,m,2.5")).Succeeded()
	other.Sluice("import", sheet(t, first)).Succeeded()
	export := func(flags ...string) string {
		folder := filepath.Join(t.TempDir(), "out")
		args := append([]string{"export", "--server", c.URL, "--match", "kw", "--day", "2027-01-03", "--out", folder}, flags...)
		e2e.Finish(t, exec.CommandContext(t.Context(), e2e.Release(t, "94bc2de8"), args...)).Succeeded()
		check(t, os.Remove(filepath.Join(folder, "_manifest.json")))
		return folder
	}
	for _, folder := range []string{export("--step", "1h", "--agg", "sum"), export("--step", "1m")} {
		c.Sluice("import", "--unchecked", folder).Exited(1, "--label derived=computed", "--as-raw", "\n0 samples saved")
		c.Sluice("import", filepath.Join(folder, "part-00-00000.parquet")).Exited(1, "--as-raw", "\n0 samples saved")
		c.Sluice("import", "--dry-run", "--unchecked", "--as-raw", folder).Succeeded()
		c.Sluice("import", "--dry-run", "--unchecked", "--label", "derived=computed", folder).Succeeded()
	}
	other.Sluice("import", "--unchecked", export()).Succeeded()
}

func get(t *testing.T, url string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	check(t, err)
	response, err := http.DefaultClient.Do(request)
	check(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	check(t, err)
	return string(body)
}

func TestAFeedKeepsItsMappingFromTheDraftOn(t *testing.T) {
	t.Parallel()
	c, file := up(t, 1), filepath.Join(t.TempDir(), "feed.json")
	const title, header = "Substation %s, January|", "Datum;Stunde;Abgang;P (kW);Q (kvar);Status|"
	first := sheet(t, fmt.Sprintf(title, "North")+header+"03.01.2027;10;1.1;1,5;3;ok|03.01.2027;11;1.1;2,5;4;geschätzt")
	c.Sluice("import", "--dry-run", "--draft", file, first).Succeeded()
	c.Sluice("import", "--mapping", file, first).Exited(1, "guesses", `"Abgang"`, `"zone"`)
	check(t, os.WriteFile(file, []byte(`{"title": "Substation {substation}, *", "zone": "Europe/Oslo", "columns": {
		"Datum": "time", "Stunde": "hour", "Abgang": "label feeder", "P (kW)": "reading kw", "Q (kvar)": "reading kvar", "Status": "drop"}}`), 0o666))
	c.Sluice("import", "--dry-run", "--draft", file, first).Exited(1, "is no draft")

	c.Sluice("import", "--mapping", file, first).Succeeded()
	c.Sluice("import", "--mapping", file, sheet(t, fmt.Sprintf(title, "South")+header+"03.01.2027;10;1.1;7;;ok")).Succeeded()
	c.Sluice("import", "--mapping", file, "--replace", sheet(t, fmt.Sprintf(title, "North")+"ABGANG;Datum;Stunde;P (kW)|1.1;03.01.2027;11;9")).Succeeded()
	for cause, table := range map[string]string{
		`no column is called "Abgang"`: fmt.Sprintf(title, "North") + "Datum;Stunde;P (kW)|03.01.2027;12;9",
		`the column "phase"`:           fmt.Sprintf(title, "North") + "Datum;Stunde;Abgang;phase;P (kW)|03.01.2027;12;1.1;A;9",
		`the label "Abgang" is empty`:  fmt.Sprintf(title, "North") + "Datum;Stunde;Abgang;P (kW)|03.01.2027;12;;9",
		"does not match":               "Forecast|" + header + "03.01.2027;12;1.1;7;;ok",
	} {
		c.Sluice("import", "--mapping", file, sheet(t, table)).Exited(1, cause, "\n0 samples saved")
	}
	const want = `{"metric":{"__name__":"kw","feeder":"1.1","substation":"North"},"timestamps":[1798966800000,1798970400000],"values":[1.5,9]}
{"metric":{"__name__":"kw","feeder":"1.1","substation":"South"},"timestamps":[1798966800000],"values":[7]}
{"trailer"`
	if got := c.Sluice("export", "--match", "kw", "--all-time", "--format", "ndjson").Succeeded().Stdout; !strings.HasPrefix(got, want) {
		t.Errorf("the cluster holds %s", got)
	}
}
