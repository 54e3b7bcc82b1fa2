package bucket_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

var (
	refreshRounds = flag.Int("refresh-rounds", 10, "rounds of TestRefreshedNightsEqualNewOnes")
	refreshSeed   = flag.Uint64("refresh-seed", 1, "its seed")
)

const hour, day = 3_600_000, 24 * 3_600_000

func meter(i int) string { return fmt.Sprintf("m%04d", i) }

// readings returns a sample every hour of the days that end with midnight's, for so many meters.
func readings(meters, days int) e2e.Samples {
	samples := e2e.Samples{}
	for i := range meters {
		for t := int64(midnight - (days-1)*day); t < midnight+day; t += hour {
			samples[e2e.Point{Name: meter(i), Time: t}] = float64(i) + float64(t/hour%24)/32
		}
	}
	return samples
}

func (r *rig) replace(samples e2e.Samples) {
	r.t.Helper()
	if reply := e2e.Send(r.t, r.URL+"/api/v1/admin/replace", samples); reply.Status != http.StatusNoContent {
		r.t.Fatalf("replacing: %d %s", reply.Status, reply.Text)
	}
}

// manifest returns that of the export at a path or in the bucket.
func (r *rig) manifest(out string) *files.Manifest {
	r.t.Helper()
	key, inBucket := strings.CutPrefix(out, "s3://lake/")
	path := files.ManifestOf(key, filepath.Ext(out) == "")
	text, _ := os.ReadFile(path) // one that is missing does not parse
	if inBucket {
		text, _ = r.store.Read(path)
	}
	m, err := files.ParseManifest(text)
	must(r.t, err)
	return m
}

// countWrites counts the requests that change the store.
func (r *rig) countWrites() *atomic.Int64 {
	writes := new(atomic.Int64)
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if request.Method != http.MethodGet && request.Method != http.MethodHead {
			writes.Add(1)
		}
		pass()
	})
	return writes
}

func TestRefreshedNightsEqualNewOnes(t *testing.T) {
	const meters = 40
	r, random := newRig(t), rand.New(rand.NewPCG(*refreshSeed, 0))
	r.Save(readings(meters, 2))
	dir, all := t.TempDir(), []string{"--match", `{__name__=~"m[0-9]+"}`}
	maxima := slices.Concat(all, []string{"--step", "6h", "--agg", "max"})
	type night struct {
		out          string
		query, flags []string
	}
	nights := []night{
		{r.url("raw"), all, []string{"--in-cluster", "--parallel", "2"}},
		{r.url("maxima"), maxima, []string{"--split-after=0", "--parallel", "3"}},
		{r.url("steps.csv"), slices.Concat(all, []string{"--step", "20m", "--lookback", "90m"}), nil},
		{r.url("sum"), []string{"--query", `sum({__name__=~"m[0-9]+"} offset 1h)`, "--step", "1h"}, []string{"--in-cluster"}},
		{filepath.Join(dir, "raw"), all, []string{"--split-after=0", "--parallel", "4"}},
		{filepath.Join(dir, "raw.native"), all, nil},
	}
	export := func(n night, more ...string) []string {
		return slices.Concat([]string{"export", "--day", "2027-01-03", "--tz", "Europe/Oslo"}, n.query, more)
	}
	refresh := func(n night) []string {
		return export(n, slices.Concat(n.flags, []string{"--out", n.out, "--if-changed", "--resume"})...)
	}
	for _, n := range nights {
		r.run(refresh(n)...).Succeeded()
	}
	stale := 0
	for round := range *refreshRounds {
		victim := fmt.Sprintf("storage-%d-%c", random.IntN(2), 'a'+random.IntN(3))
		r.Kill(victim) // so that it misses the change
		at := e2e.Point{Name: meter(random.IntN(meters + 2)), Time: midnight + int64(random.IntN(30)-5)*hour}
		switch random.IntN(4) {
		case 0:
			at.Time += 1 + int64(round)
			r.Save(e2e.Samples{at: random.NormFloat64() * 30})
		case 1:
			r.replace(e2e.Samples{at: random.NormFloat64() * 30})
		case 2:
			r.Sluice("delete", "--match", at.Name, "--start", fmt.Sprint(at.Time/1000), "--end", fmt.Sprint(at.Time/1000+7200), "--yes").Succeeded()
		case 3:
			r.Save(e2e.Samples{{Name: "other", Time: at.Time + int64(round)}: 1})
		}
		if random.IntN(2) == 0 {
			r.Start(victim)
			victim = ""
		}
		for _, n := range nights {
			want, before := r.run(export(n, "--format", "none")...).Succeeded().LastLine(), r.manifest(n.out)
			isStale := strings.TrimSpace(string(before.Trailer.Line())) != want
			if verified := r.run("verify", "--server", r.URL, n.out); isStale {
				verified.Exited(4, n.out+" is stale")
				stale++
			} else {
				verified.Succeeded()
			}
			if isStale && random.IntN(2) == 0 {
				killed := r.start(refresh(n)...)
				time.Sleep(time.Duration(random.IntN(150)) * time.Millisecond)
				_ = killed.Process.Kill() // it may have ended
				killed.finish()
			}
			writes := r.countWrites()
			got := r.run(refresh(n)...).Succeeded().LastLine()
			held := strings.TrimSpace(r.run("verify", "--server", r.URL, n.out).Succeeded().Stdout)
			after := r.manifest(n.out)
			if got != want || held != want {
				t.Fatalf("round %d: the refresh of %s gives %s, and it holds %s; want %s", round, n.out, got, held, want)
			}
			if !isStale && (after.BeganMillis != before.BeganMillis || writes.Load() > 0) {
				t.Fatalf("round %d: %s was fresh, and is written again, in %d requests", round, n.out, writes.Load())
			}
			if fresh := newFiles(before, after); len(fresh) > 1 {
				t.Fatalf("round %d: one series has changed, and %s has the new files %v", round, n.out, fresh)
			}
		}
		if victim != "" {
			r.Start(victim)
		}
		r.AwaitReady()
	}
	if checks := *refreshRounds * len(nights); stale == 0 || stale == checks {
		t.Errorf("%d of %d checks have found a stale night", stale, checks)
	}
}

func newFiles(before, after *files.Manifest) []string {
	names := make(map[string]bool)
	for _, file := range after.Files {
		if !slices.Contains(before.Files, file) {
			names[file.Name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

func TestOneLinePicksUpLateReadingsAndMissedNights(t *testing.T) {
	r := newRig(t)
	r.Save(readings(3, 5).Only(func(p e2e.Point) bool { return p.Name == meter(0) || p.Time/day != midnight/day-2 }))
	job := r.night("2027-01-03", "{day}", "--last", "7", "--if-changed", "--min-series", "3", "--in-cluster", "--quiet")
	r.run(job...).Exited(1, "2027-01-01: the export has 1 series", "1 of 5 days have failed")
	if nights := strings.Count(r.run("verify", "--server", r.URL, r.url("")).Succeeded().Stdout, "complete"); nights != 4 {
		t.Errorf("%d nights are there, want 4", nights)
	}

	r.Save(readings(3, 5))
	r.replace(e2e.Samples{{Name: meter(1), Time: midnight - 3*day}: 317})
	r.run("verify", r.url("")).Succeeded() // although $SLUICE_SERVER is set
	if said := r.run("verify", "--server", r.URL, r.url("")).Exited(4, "2026-12-31 is stale").Stderr; strings.Count(said, "is stale") != 1 {
		t.Errorf("verify says %s", said)
	}
	if said := r.run(job...).Succeeded().Stderr; said != "" {
		t.Errorf("cron would mail %s", said)
	}
	if nights := strings.Count(r.run("verify", "--server", r.URL, r.url("")).Succeeded().Stdout, "complete"); nights != 5 {
		t.Errorf("%d nights are there, want 5", nights)
	}
	r.run(r.night("2027-01-03", "{day}", "--if-changed", "--min-series", "4")...).Exited(1, "--min-series is 4")
}

func TestANewClusterDoesNotOverwriteGoodNights(t *testing.T) {
	r := newRig(t)
	saved := readings(3, 1)
	r.Save(saved)
	jobs := [][]string{
		r.night("2027-01-03", "raw", "--if-changed"),
		r.night("2027-01-03", "steps.csv", "--if-changed", "--step", "1h"),
	}
	for _, job := range jobs {
		r.run(job...).Succeeded()
	}
	r.Down()
	r.Up()
	saved[e2e.Point{Name: meter(0), Time: midnight + hour/2}], saved[e2e.Point{Name: meter(3), Time: midnight}] = 1, 1
	r.Save(saved)
	for _, job := range jobs { // a restart is no loss
		r.run(job...).Succeeded()
	}

	r.Down()
	storage := []string{"storage-0-a", "storage-0-b", "storage-0-c", "storage-1-a", "storage-1-b", "storage-1-c"}
	for _, name := range storage {
		r.Wipe(name)
		e2e.Run(t, "init", "--topology", r.TopologyFile(), "--name", name).Succeeded()
	}
	r.DeleteServerRecords()
	r.Up()
	r.Save(readings(1, 1))
	writes := r.countWrites()
	for _, job := range jobs {
		r.run(job...).Exited(1, "may be the better copy", "--overwrite")
	}
	r.Save(saved) // as a restore would
	for _, job := range jobs {
		r.run(job...).Exited(0, "is fresh")
	}
	if writes.Load() > 0 {
		t.Errorf("the store has had %d writes", writes.Load())
	}
	r.replace(e2e.Samples{{Name: meter(1), Time: midnight}: 317})
	for _, job := range jobs {
		r.run(job...).Exited(1, "may be the better copy")
		r.run(append(job, "--overwrite")...).Succeeded()
	}
	r.replace(e2e.Samples{{Name: meter(1), Time: midnight}: 318})
	for _, job := range jobs {
		r.run(job...).Succeeded()
	}
	r.run("verify", "--server", r.URL, r.url("")).Succeeded()
}

func TestACutFileOfANightIsWrittenAgain(t *testing.T) {
	r := newRig(t, "--synthetic-series", "10")
	job := r.night("2027-01-03", "night", "--format", "parquet", "--if-changed")
	r.run(job...).Succeeded()
	key := strings.TrimPrefix(r.url("night/"), "s3://lake/") + r.manifest(r.url("night")).Files[0].Name
	if content, found := r.store.Read(key); !found || !r.store.Write(key, content[:len(content)/2]) {
		t.Fatalf("%s cannot be cut", key)
	}
	r.run(job...).Succeeded()
	r.run("verify", r.url("night")).Succeeded()
}
