package planners_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

const (
	power    = "grid_active_power_kilowatts"
	lookback = 16 * time.Minute
)

// needPython skips the test unless python3 has the modules. In CI the test goes on, and fails.
func needPython(t *testing.T, modules string) (python string) {
	python = e2e.Tool(t, "python3")
	out, err := exec.CommandContext(t.Context(), python, "-c", "import "+modules).CombinedOutput()
	if err != nil && os.Getenv("CI") == "" {
		t.Skipf("python3 lacks one of %s: %s", modules, out)
	}
	return python
}

// follow runs the page in dir, with 26 October 2025 for yesterday. edit may change a snippet, or empty it. It returns the rows of each answer,
// such as "fdr-1=20" or "fdr-1 2025-10-25=20", and all output.
func follow(t *testing.T, dir string, edit func(string) string, environment ...string) (answers []string, out string) {
	needPython(t, "duckdb, pandas, polars, pyarrow")
	const border = "=== a block ==="
	var script strings.Builder
	for _, snippet := range e2e.Snippets(t, "docs/planners.md", "sh", "sql", "python") {
		switch snippet.Text = edit(snippet.Text); {
		case snippet.Text == "":
		case snippet.Language == "sh":
			fmt.Fprintf(&script, "echo '%s'\n%s", border, strings.ReplaceAll(snippet.Text, "yesterday", "2025-10-26"))
		case snippet.Language == "sql":
			fmt.Fprintf(&script, "echo '%s'\npython3 - <<'END'\nimport duckdb\nprint(duckdb.sql(%q))\nEND\n", border, snippet.Text)
		default:
			fmt.Fprintf(&script, "echo '%s'\npython3 - <<'END'\n%sEND\n", border, snippet.Text)
		}
	}
	out = e2e.Shell(t, dir, script.String(), environment...).Succeeded().Stdout
	row := regexp.MustCompile(`(fdr-\d+)[^\w"]+?( \d{4}-\d\d-\d\d)?\W+(\d+)\.0`)
	for text := range strings.SplitSeq(out, border) {
		var rows []string
		for _, m := range row.FindAllStringSubmatch(text, -1) {
			rows = append(rows, m[1]+m[2]+"="+m[3])
		}
		if rows != nil {
			answers = append(answers, strings.Join(rows, ", "))
		}
	}
	return answers, out
}

// keepTheCluster leaves out the snippets that start and stop one.
func keepTheCluster(text string) string {
	if strings.Contains(text, "--dir cluster") {
		return ""
	}
	return text
}

func requireAnswers(t *testing.T, got []string, out, top, byDay string, readings int, highest float64) {
	t.Helper()
	if want := []string{top, top, top, byDay}; !slices.Equal(got, want) {
		t.Errorf("the page gives\n%q, want\n%q", got, want)
	}
	if want := fmt.Sprintf("the highest of %d readings is %v", readings, highest); !strings.Contains(out, want) {
		t.Errorf("the page does not say %s\n%s", want, out)
	}
}

func connect(t *testing.T, c *e2e.Cluster) *client.Client {
	conn, err := client.New(client.Config{Servers: []string{c.URL}})
	check(t, err)
	t.Cleanup(conn.Close)
	return conn
}

func utc(day, hour, minute int) time.Time {
	return time.Date(2025, 10, day, hour, minute, 0, 0, time.UTC)
}

// The answers are worked out here from raw samples, without the cluster's steps, sums or calendar.
func TestThePlannersPageRunsFromTopToBottom(t *testing.T) {
	t.Parallel()
	c, dir := e2e.New(t), t.TempDir()
	check(t, os.Symlink(c.Dir, filepath.Join(dir, "cluster"))) // so that it is stopped after a failure too
	answers, out := follow(t, dir, func(text string) string { return text })

	midnights := []time.Time{utc(24, 22, 0), utc(25, 22, 0), utc(26, 23, 0), utc(27, 23, 0)} // in Oslo
	minuteOf := func(when time.Time) int { return int(when.Sub(midnights[0]).Minutes()) }
	loads, readings, highest := map[string][]float64{}, 0, 0.0
	c.Up()
	raw := client.Query{Match: []string{power}, Start: midnights[0].Add(-lookback), End: midnights[3]}
	_, err := connect(t, c).Export(t.Context(), raw, func(s client.Series) error {
		feeder := s.Labels["feeder"]
		if loads[feeder] == nil {
			loads[feeder] = make([]float64, minuteOf(midnights[3]))
		}
		latest := -1
		for minute := range loads[feeder] {
			now := midnights[0].Add(time.Duration(minute) * time.Minute).UnixMilli()
			for latest+1 < len(s.Timestamps) && s.Timestamps[latest+1] <= now {
				latest++
			}
			if latest >= 0 && now-s.Timestamps[latest] < lookback.Milliseconds() && !math.IsNaN(s.Values[latest]) {
				loads[feeder][minute] += s.Values[latest]
			}
		}
		for i, at := range s.Timestamps {
			if at >= utc(26, 0, 0).UnixMilli() && at < utc(27, 0, 0).UnixMilli() {
				if readings++; s.Values[i] > highest {
					highest = s.Values[i]
				}
			}
		}
		return nil
	})
	check(t, err)
	peak := func(feeder string, day int) float64 {
		return slices.Max(loads[feeder][minuteOf(midnights[day]):minuteOf(midnights[day+1])])
	}
	feeders := slices.Sorted(maps.Keys(loads))
	var top, byDay []string
	for i := range 6 {
		byDay = append(byDay, fmt.Sprintf("%s 2025-10-%d=%.0f", feeders[i/3], 25+i%3, peak(feeders[i/3], i%3)))
	}
	slices.SortFunc(feeders, func(a, b string) int { return cmp.Compare(peak(b, 1), peak(a, 1)) })
	for _, feeder := range feeders[:3] {
		top = append(top, fmt.Sprintf("%s=%.0f", feeder, peak(feeder, 1)))
	}
	requireAnswers(t, answers, out, strings.Join(top, ", "), strings.Join(byDay, ", "), readings, highest)
}

// saveKnownPeaks gives each feeder two meters of 100 kW, which report every 15 minutes, and never at one moment. They peak
// at times that a day in UTC, or one of 24 hours, would give to another date.
func saveKnownPeaks(t *testing.T, c *e2e.Cluster) (meters []client.Series) {
	for i, odd := range []map[time.Time]float64{
		{utc(25, 22, 15): 700, utc(26, 12, 0): 600}, {utc(26, 12, 0): 300, utc(26, 23, 15): 950},
		{utc(26, 22, 30): 650.5, utc(25, 21, 15): 500}, {utc(26, 22, 30): 100.5, utc(26, 5, 0): math.NaN()},
		{utc(25, 22, 15): 400}, {utc(26, 8, 0): 350},
	} {
		s := client.Series{Labels: map[string]string{"__name__": power, "feeder": fmt.Sprint("fdr-", i/2), "device": fmt.Sprint(i)}}
		for at := utc(24, 0, 0); at.Before(utc(29, 0, 0)); at = at.Add(15 * time.Minute) {
			s.Timestamps, s.Values = append(s.Timestamps, at.UnixMilli()+int64(1000+7000*i)), append(s.Values, cmp.Or(odd[at], 100))
		}
		meters = append(meters, s)
	}
	check(t, connect(t, c).Write(t.Context(), meters...))
	return meters
}

func TestThePlannersPageOnMetersWithKnownPeaks(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	meters := saveKnownPeaks(t, c)
	answers, out := follow(t, t.TempDir(), keepTheCluster, "SLUICE_SERVER="+c.URL)
	requireAnswers(t, answers, out, "fdr-0=900, fdr-1=751, fdr-2=500",
		"fdr-0 2025-10-25=200, fdr-0 2025-10-26=900, fdr-0 2025-10-27=1050, "+
			"fdr-1 2025-10-25=600, fdr-1 2025-10-26=751, fdr-1 2025-10-27=200", len(meters)*96, 950)
}

// Three meters change feeder in a ring at noon. Each feeder would have two of them for the length of the look-back.
func TestThePlannersPageCountsAMeterOnceWhenItChangesFeeder(t *testing.T) {
	t.Parallel()
	c := up(t, 2)
	var all []client.Series
	report := func(device, feeder int, kw float64, from, to time.Time) {
		s := client.Series{Labels: map[string]string{"__name__": power, "feeder": fmt.Sprint("fdr-", feeder), "device": fmt.Sprint(device)}}
		for at := from; at.Before(to); at = at.Add(15 * time.Minute) {
			s.Timestamps, s.Values = append(s.Timestamps, at.UnixMilli()+10_000), append(s.Values, kw)
		}
		all = append(all, s)
	}
	for device := range 3 {
		report(device, device, float64(30-10*device), utc(24, 0, 0), utc(26, 12, 0))
		report(device, (device+1)%3, 5, utc(26, 12, 0), utc(29, 0, 0))
	}
	check(t, connect(t, c).Write(t.Context(), all...))
	answers, out := follow(t, t.TempDir(), keepTheCluster, "SLUICE_SERVER="+c.URL)
	requireAnswers(t, answers, out, "fdr-0=30, fdr-1=20, fdr-2=10",
		"fdr-0 2025-10-25=30, fdr-0 2025-10-26=30, fdr-0 2025-10-27=5, "+
			"fdr-1 2025-10-25=20, fdr-1 2025-10-26=20, fdr-1 2025-10-27=5", 3*96, 30)
}

func TestTheRecipeForJoinsKeepsAMeterThatHasNeverMoved(t *testing.T) {
	t.Parallel()
	c, now := up(t, 1), time.Now()
	for meter, installed := range []time.Time{now.AddDate(-20, 0, 0), now.AddDate(0, 0, -7)} {
		id := fmt.Sprint(meter)
		check(t, connect(t, c).Write(t.Context(),
			client.Series{Labels: map[string]string{"__name__": "asset", "meter": id, "transformer": "t1"}, Timestamps: []int64{installed.UnixMilli()}, Values: []float64{1}},
			client.Series{Labels: map[string]string{"__name__": "kw", "meter": id}, Timestamps: []int64{now.UnixMilli()}, Values: []float64{10}}))
	}
	for _, snippet := range e2e.Snippets(t, "docs/promql.md", "promql") {
		if strings.Contains(snippet.Text, "asset[") {
			if out := c.Sluice("eval", "--format", "json", snippet.Text).Succeeded().Stdout; !strings.Contains(out, `,"20"]`) {
				t.Errorf("two meters of 10 kW give %s", out)
			}
			return
		}
	}
	t.Error("the manual has no such recipe")
}
