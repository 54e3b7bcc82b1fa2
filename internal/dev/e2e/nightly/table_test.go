package nightly_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const thirdOfJanuary = 1798934400000

// oneNight returns a cluster with one reading, and a way to export its day.
func oneNight(t *testing.T) (_ *e2e.Cluster, export func(flags ...string) e2e.Outcome) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	c.Save(e2e.Samples{{Name: "kw", Time: thirdOfJanuary}: 1})
	return c, func(flags ...string) e2e.Outcome {
		return c.Sluice("export", append(flags, "--match", "kw", "--day", "2027-01-03")...)
	}
}

func TestVerifyFindsWhatIsWrongWithATable(t *testing.T) {
	c, export := oneNight(t)
	dir := t.TempDir()
	job := []string{"--out", dir + "/night", "--table", dir + "/power", "--series-out", dir + "/series", "--table-keep", "0"}
	export(job...).Succeeded()
	for _, table := range []string{"power", "series"} {
		paths, _ := filepath.Glob(filepath.Join(dir, table, "data/*/*"))
		content, err := os.ReadFile(paths[0])
		if content[30] ^= 1; err != nil || os.WriteFile(paths[0], content, 0o666) != nil || os.RemoveAll(dir+"/night") != nil {
			t.Fatal("the file was not damaged")
		}
		e2e.Run(t, "verify", dir).Exited(1, paths[0], "has changed")
		export(job...).Succeeded()
		e2e.Run(t, "verify", dir).Exited(0, "power is sound", "series is sound")
	}
	c.Save(e2e.Samples{{Name: "kw", Time: thirdOfJanuary + 1}: 1})
	e2e.Run(t, "verify", "--server", c.URL, dir+"/power").Exited(4, "2027-01-03 in")
}

func TestATableRefusesAnotherLookBack(t *testing.T) {
	_, export := oneNight(t)
	table := t.TempDir()
	export("--out", t.TempDir(), "--table", table, "--step", "1m", "--lookback", "20m").Succeeded()
	export("--out", t.TempDir(), "--table", table, "--step", "1m").Exited(1, "another look-back")
	export("--out", t.TempDir(), "--table", table, "--step", "1m", "--overwrite").Succeeded()
}

func TestANightWithOtherFlagsIsNotFresh(t *testing.T) {
	_, export := oneNight(t)
	dir := t.TempDir()
	for _, version := range []string{"2", "1"} {
		export("--if-changed", "--out", dir+"/night.native", "--native-version", version).Succeeded()
		if file, err := os.ReadFile(dir + "/night.native"); err != nil || file[7] != version[0]-'0' {
			t.Errorf("the file is not in version %s: %.8q, %v", version, file, err)
		}
	}
	for _, zone := range []string{"Europe/Oslo", "Europe/Berlin"} {
		export("--if-changed", "--out", dir+"/night", "--table", dir+"/power", "--tz", zone, "--overwrite").Succeeded()
	}
}

func TestNoTimeToKeepIsTakenForMinutes(t *testing.T) {
	dir := t.TempDir()
	e2e.Run(t, "export", "--match", "kw", "--day", "yesterday", "--out", dir+"/night", "--table", dir+"/power", "--table-keep", "6m").
		Exited(2, "not months")
	e2e.Run(t, "topology", "--archive", "s3://lake/grid", "--keep-local", "6m", "db1", "db2", "db3").Exited(2, "not months")
	e2e.Run(t, "topology", "--retention", "1y6m", "db1", "db2", "db3").Exited(2, "not months")

	text := e2e.Run(t, "topology", "--retention", "1y360s", "db1", "db2", "db3").Succeeded().Stdout
	_, err := topology.Parse([]byte(text))
	must(t, err)
	if _, err := topology.Parse([]byte(strings.Replace(text, "365d6m0s", "1y6m", 1))); err == nil {
		t.Error("a topology file may have a retention of 1y6m")
	}
}

func TestThePartsOfAJobShareNoListOfSeries(t *testing.T) {
	t.Parallel()
	c, dir, plan := up(t, "--synthetic-series", "200"), t.TempDir(), t.TempDir()+"/plan.json"
	for _, parts := range []int{2, 3} { // a new plan moves the borders
		c.Sluice("export", generated("--plan", plan, "--parts", strconv.Itoa(parts))...).Succeeded()
		out := fmt.Sprint(dir, "/of-", parts)
		var listed int64
		for part := range parts {
			list := fmt.Sprint(dir, "/series-", part)
			must(t, os.MkdirAll(list, 0o700))
			must(t, os.WriteFile(list+"/.part.json", []byte("{}"), 0o600)) // as release 94bc2de8 has left it
			c.Sluice("export", "--plan", plan, "--part", strconv.Itoa(part), "--out", out+"/{part}", "--series-out", dir+"/series-{part}").Succeeded()
			if _, err := os.Stat(list + "/.part.json"); err == nil {
				t.Errorf("%s still has .part.json", list)
			}
			listed += rowsOf(t, list+"/series.parquet")
		}
		if listed != 200 {
			t.Errorf("the lists of %d parts have %d series, want 200", parts, listed)
		}
		e2e.Run(t, "verify", out).Succeeded()
	}
}

func rowsOf(t *testing.T, path string) int64 {
	content, err := os.ReadFile(path)
	must(t, err)
	file, err := parquet.OpenFile(bytes.NewReader(content), int64(len(content)))
	must(t, err)
	return file.NumRows()
}

func TestAPartLeavesTheListOfTheWholeJob(t *testing.T) {
	t.Parallel()
	c, dir, plan := up(t, "--synthetic-series", "200"), t.TempDir(), t.TempDir()+"/plan.json"
	c.Sluice("export", generated("--out", dir+"/whole", "--series-out", dir+"/list")...).Succeeded()
	before, err := os.ReadFile(dir + "/list/series.parquet")
	must(t, err)
	c.Sluice("export", generated("--plan", plan, "--parts", "2")...).Succeeded()
	c.Sluice("export", "--plan", plan, "--part", "0", "--out", dir+"/0", "--series-out", dir+"/list").Exited(2, "needs {part}")
	c.Sluice("export", generated("--after", `{"__name__":"a"}`, "--out", dir+"/rest", "--series-out", dir+"/list")...).Exited(2, "no range of keys")
	c.Sluice("export", generated("--out", dir+"/whole", "--series-out", dir+"/{part}")...).Exited(2, "needs --part")
	after, err := os.ReadFile(dir + "/list/series.parquet")
	if must(t, err); !bytes.Equal(after, before) {
		t.Error("the list of the whole job has been replaced")
	}
}
