package backup_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

const midnight = 1798934400000 // 2027-01-03

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// objects lists the files of a folder of backups whose names end so.
func objects(t *testing.T, dir, suffix string) (paths []string) {
	must(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name()[0] != '.' && strings.HasSuffix(path, suffix) {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func meters() e2e.Samples {
	samples := e2e.Samples{}
	for i := range int64(2000) {
		samples[e2e.Point{Name: fmt.Sprint("m", i%100), Time: midnight + i*1000}] = float64(i)
	}
	return samples
}

func TestAFolderKeepsEveryTimeAndEveryBit(t *testing.T) {
	t.Parallel()
	old, restored, dir := up(t, "--shards", "2"), up(t, "--shards", "3"), t.TempDir()
	old.Save(e2e.Interleaved(0, 3, 2000, 2000).With(e2e.Samples{
		{Name: "a", Time: series.MinTime}: math.Inf(-1), {Name: "a", Time: series.MaxTime}: math.Copysign(0, -1),
		{Name: "a", Time: -1}: math.Float64frombits(series.StaleNaN), {Name: "a", Time: 0}: math.NaN(),
	}))
	old.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	old.Sluice("verify", dir).Succeeded()
	restored.Sluice("restore", "--from", dir).Succeeded()
	all := func(c *e2e.Cluster) string {
		return c.Sluice("export", "--match", "*", "--all-time").Succeeded().Stdout
	}
	if all(restored) != all(old) {
		t.Error("the restored cluster differs")
	}
	restored.Sluice("verify", dir).Succeeded() // by tallies, which tell NaNs apart
	old.Save(sample("b", midnight))
	old.Sluice("verify", dir).Exited(4, "2027-01-03")
}

func TestDamageToAnyObjectIsFoundAndARewriteMendsIt(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	for _, samples := range []e2e.Samples{meters(), sample("m1", midnight+1)} {
		c.Save(samples)
		c.Sluice("backup", "--to", dir).Succeeded()
	}
	for _, path := range objects(t, dir, "") {
		sound, err := os.ReadFile(path)
		must(t, err)
		damaged := append([]byte(nil), sound...)
		damaged[len(damaged)/3] ^= 1
		must(t, os.WriteFile(path, damaged, 0o600))
		e2e.Run(t, "verify", dir).Exited(1, filepath.Base(path))
		must(t, os.WriteFile(path, sound, 0o600))
	}
	must(t, os.Remove(objects(t, dir, ".day")[0]))
	up(t).Sluice("restore", "--from", dir).Exited(1, "days/2027-01-03")
	c.Sluice("backup", "--to", dir, "--rewrite", "2027-01-03", "--keep", "0s").Succeeded()
	c.Sluice("verify", dir).Succeeded()

	must(t, os.RemoveAll(filepath.Join(dir, "backups")))
	c.Sluice("backup", "--to", dir).Exited(1, "--take-over")
	c.Sluice("backup", "--to", dir, "--take-over").Succeeded()

	must(t, os.Remove(filepath.Join(dir, "catalog.json")))
	c.Sluice("backup", "--to", dir, "--keep", "0s").Exited(1, "but no catalog.json")
}

func TestPatchesStayFewAndADeletionLeavesNoEarlierFile(t *testing.T) {
	t.Parallel()
	c, dir, saved := up(t), t.TempDir(), meters()
	for i := range 11 {
		saved = saved.With(sample(fmt.Sprint("m", i), midnight+1))
		c.Save(saved)
		c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	}
	files := objects(t, dir, ".day")
	if len(files) != 4 || !strings.HasPrefix(filepath.Base(files[0]), "000001-") {
		t.Errorf("the ninth backup should have joined the patches, and the folder has %v", files)
	}
	restored := up(t)
	restored.Sluice("restore", "--from", dir).Succeeded()
	restored.RequireHolds(0, saved)

	c.Sluice("delete", "--match", "m50", "--start", "2027-01-03T00:00:00Z", "--end", "2027-01-03T00:01:00Z", "--yes").Succeeded()
	c.Save(sample("m51", midnight+1).With(sample("m52", midnight+1))) // so the shard has no fewer samples
	c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	if now := objects(t, dir, ".day"); len(now) != 1 || now[0] == files[0] {
		t.Errorf("after a deletion, the folder has %v", now)
	}
}

func TestADeletionRewritesOnlyTheFilesWithItsSeries(t *testing.T) {
	t.Parallel()
	c, dir, saved := up(t), t.TempDir(), meters()
	backUp := func() []string {
		c.Sluice("backup", "--to", dir, "--keep", "0s", "--file-size", "300").Succeeded()
		return objects(t, dir, ".day")
	}
	var before []string
	for _, more := range []e2e.Samples{saved, sample("m50", midnight+1), sample("m51", midnight+1)} {
		saved = saved.With(more)
		c.Save(more)
		before = backUp()
	}
	// The first series and the last end their slices, and m50 has a patch.
	for name, want := range map[string]int{"m0": 1, "m99": 1, "m50": 2} {
		c.Sluice("delete", "--match", name, "--day", "2027-01-03", "--yes").Succeeded()
		saved = saved.Only(func(p e2e.Point) bool { return p.Name != name })
		after := backUp()
		gone := slices.DeleteFunc(slices.Clone(before), func(file string) bool { return slices.Contains(after, file) })
		if len(before) < 6 || len(gone) != want || len(after) != len(before)-want+1 {
			t.Errorf("deleting %s has removed %d of %d files, and left %d", name, len(gone), len(before), len(after))
		}
		before = after
	}
	c.Sluice("verify", dir).Succeeded()
	restored := up(t, "--shards", "2")
	restored.Sluice("restore", "--from", dir).Succeeded()
	restored.RequireHolds(0, saved)
}

// The folder was written by the first release that had day files. It must never be made again.
func TestABackupOfVersion1Restores(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	must(t, os.CopyFS(dir, os.DirFS("testdata/version-1")))
	e2e.Run(t, "verify", dir).Succeeded()
	c.Sluice("restore", "--from", dir).Succeeded()
	want := e2e.Samples{{Name: "a", Time: midnight + 1000}: 7}
	for i, name := range strings.Fields("a b c d e f") {
		want[e2e.Point{Name: name, Time: midnight}] = float64(i + 1)
	}
	c.RequireHolds(0, want)
}

func TestASlipOfTheKeyboardRemovesAndRevivesNothing(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	for command, want := range map[string]string{
		`backup --to . --keep 35`:               "such as 35d",
		`backup --to gs://lake/backup`:          "s3://BUCKET/PREFIX",
		`backup --to nas:/backup`:               "remote path",
		`backup --to=~/backup`:                  "no shell",
		`restore --from . --as-of "" --replace`: "--as-of is empty",
		`restore --from . --day "" --replace`:   "--day is empty",
		`restore --from . --start "" --end ""`:  "--start is empty",
	} {
		e2e.Shell(t, dir, "sluice "+command, "SLUICE_SERVER="+c.URL).Exited(2, want)
	}
}

func TestBackupsAreRestoredWithoutTheirCatalog(t *testing.T) {
	t.Parallel()
	c, dir, later := up(t), t.TempDir(), sample("m1", midnight+1)
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	between := time.Now().Format(time.RFC3339Nano)
	c.Save(later)
	c.Sluice("backup", "--to", dir).Succeeded()

	restored, head := up(t), filepath.Join(dir, "catalog.json")
	must(t, os.Truncate(head, 100))
	restored.Sluice("restore", "--from", dir, "--as-of", between).Exited(0, "catalog.json is missing or damaged")
	restored.RequireHolds(0, meters())
	must(t, os.Remove(head))
	restored.Sluice("restore", "--from", dir).Exited(0, "catalog.json is missing or damaged")
	restored.RequireHolds(0, meters().With(later))
	restored.Sluice("backup", "--to", dir, "--keep", "0s").Exited(1, "but no catalog.json")
}

func TestAnOlderCatalogHidesAndRemovesNoLaterBackup(t *testing.T) {
	t.Parallel()
	c, dir, later := up(t), t.TempDir(), sample("later", midnight+1)
	head := filepath.Join(dir, "catalog.json")
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	older, err := os.ReadFile(head)
	must(t, err)
	c.Save(later)
	c.Sluice("backup", "--to", dir).Succeeded()
	mistake := time.Now().Format(time.RFC3339Nano)
	must(t, os.WriteFile(head, older, 0o600))

	c.Sluice("delete", "--match", "later", "--day", "2027-01-03", "--yes").Succeeded()
	c.Sluice("restore", "--from", dir).Succeeded()
	c.RequireHolds(0, meters().With(later))

	c.Sluice("delete", "--match", "later", "--day", "2027-01-03", "--yes").Succeeded()
	c.Sluice("backup", "--to", dir, "--keep", "35d").Exited(0, "was an older copy", "--release unknown")
	c.Sluice("backup", "--to", dir, "--keep", "35d", "--release", "unknown").Succeeded()
	c.Sluice("verify", dir).Succeeded()
	c.Sluice("restore", "--from", dir, "--as-of", mistake).Succeeded()
	c.RequireHolds(0, meters().With(later))
}

func TestKeepTakesNoMinutesForMonths(t *testing.T) {
	e2e.Run(t, "backup", "--to", t.TempDir(), "--keep", "6m").Exited(2, "not months")
}

func TestABackupWaitsForARootToHearOfAGrowth(t *testing.T) {
	t.Parallel()
	c, dir := up(t, "--shards", "2"), t.TempDir()
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	root, err := url.Parse(c.URL)
	must(t, err)
	var asked atomic.Int64
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) { r.SetURL(root) }}
	lagging := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == result.LineagePath && asked.Add(1)%3 != 0 {
			_ = json.NewEncoder(w).Encode(result.Lineage{Now: time.Now().UnixMilli(), Logs: make([]result.Log, 1)})
			return
		}
		proxy.ServeHTTP(w, r)
	}))
	defer lagging.Close()
	e2e.Run(t, "backup", "--server", lagging.URL, "--to", dir).Succeeded()
}

func TestValuesThatWereDeletedAndWrittenOverLeaveTheBackups(t *testing.T) {
	t.Parallel()
	c, dir, point := up(t), t.TempDir(), e2e.Point{Name: "m0", Time: midnight}
	want := backUpACorrection(t, c, dir)
	before := latestFiles(t, dir)
	c.Sluice("delete", "--match", "m0", "--day", "2027-01-03", "--yes").Succeeded()
	want[point] = 8
	c.Save(want)
	c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	if now := objects(t, dir, ".day"); len(now) != 1 || slices.Contains(before, now[0]) {
		t.Errorf("the folder had %v before the deletion, and has %v", before, now)
	}

	correct(t, c, 9)
	want[point] = 9
	c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	if now := latestFiles(t, dir); len(now) != 2 {
		t.Errorf("a later correction should take only a patch, and the backup has %v", now)
	}
	restored := up(t)
	restored.Sluice("restore", "--from", dir).Succeeded()
	restored.RequireHolds(0, want)
}
