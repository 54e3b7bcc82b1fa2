package bucket_test

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

const oneDay = calendar.Day

func today() int64 { return time.Now().Truncate(24 * time.Hour).UnixMilli() }

// meterDays returns so many readings of each meter on each of some days, from the first on.
func meterDays(first int64, days, meters, each int) e2e.Samples {
	random, samples := rand.New(rand.NewPCG(uint64(first), 0)), e2e.Samples{}
	for meter := range meters {
		for i := range int64(days * each) {
			samples[e2e.Point{Name: fmt.Sprint("m", meter), Time: first + i*oneDay/int64(each)}] = float64(random.IntN(100_000)) / 100
		}
	}
	return samples
}

// save imports samples, which may be too many for one request. With --replace they may be late ones too, or of a day that is lost.
func (r *rig) save(samples e2e.Samples, flags ...string) {
	r.t.Helper()
	var table strings.Builder
	table.WriteString("__name__,timestamp,value\n")
	for p, value := range samples {
		fmt.Fprintf(&table, "%s,%d,%v\n", p.Name, p.Time, value)
	}
	cmd := r.command(append([]string{"import", "--time-unit", "ms", "--new-series", "-"}, flags...)...)
	cmd.Stdin = strings.NewReader(table.String())
	e2e.Finish(r.t, cmd).Succeeded()
}

func (r *rig) backUp(flags ...string) e2e.Outcome {
	r.t.Helper()
	return r.run(append([]string{"backup", "--to", r.url("backup")}, flags...)...)
}

func (r *rig) restore(into *e2e.Cluster, flags ...string) e2e.Outcome {
	r.t.Helper()
	return r.run(append([]string{"restore", "--server", into.URL, "--from", r.url("backup")}, flags...)...)
}

// other starts a further cluster that may use the rig's folder.
func (r *rig) other(shards int, flags ...string) *e2e.Cluster {
	r.t.Helper()
	shape := []string{"--shards", fmt.Sprint(shards), "--leaves", "0", "--mids", "0", "--export-to", r.endpoint + "/" + r.folder}
	return e2e.Up(r.t, append(shape, flags...)...)
}

// requireRestores restores into a new cluster, and compares every sample.
func (r *rig) requireRestores(want e2e.Samples, shards int, flags ...string) {
	r.t.Helper()
	into := r.other(shards)
	r.restore(into, flags...).Succeeded()
	into.RequireHolds(0, want)
	into.Down()
}

func now() string { return time.Now().UTC().Format(time.RFC3339Nano) }

func readsDayFile(r *http.Request) bool {
	return r.Method == http.MethodGet && strings.HasSuffix(r.URL.Path, ".day") && r.Header.Get("Range") != ""
}

func TestABackupWritesLittleMoreThanTheNewDay(t *testing.T) {
	const days, meters, each = 15, 300, 288
	r, random := newRig(t), rand.New(rand.NewPCG(1, 1))
	saved := meterDays(midnight-days*oneDay, days, meters, each)
	r.save(saved)
	day := r.uploads(func() { r.backUp().Succeeded() }) / days

	more := meterDays(midnight, 1, meters, each)
	for range 14 {
		more[e2e.Point{Name: fmt.Sprint("m", random.IntN(meters)), Time: midnight - 1 - random.Int64N(14)*oneDay}] = 1
	}
	r.save(more)
	if written := r.uploads(func() { r.backUp().Succeeded() }); written > day*13/10 {
		t.Errorf("a day has %d bytes, and the backup wrote %d", day, written)
	}
	if written := r.uploads(func() { r.backUp().Succeeded() }); written > day/20 {
		t.Errorf("without a change, the backup wrote %d bytes", written)
	}
	into := r.other(3)
	r.restore(into).Succeeded()
	into.RequireHolds(0, saved.With(more))
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if readsDayFile(request) {
			t.Error("a restore that is run again reads a day that the cluster has")
		}
		pass()
	})
	r.restore(into).Succeeded()
}

func TestNoMistakeAndNoOtherClusterSpoilsABackup(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 3, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	before := now()

	other := r.other(3)
	for _, flags := range [][]string{{"--keep", "0s"}, {"--take-over"}} {
		r.backUp(append(flags, "--server", other.URL)...).Exited(1, "another cluster")
		r.restore(other, "--day", "2027-01-03").Succeeded() // which is not all
	}
	r.run("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	r.backUp("--keep", "1h").Succeeded()
	r.requireRestores(e2e.Samples{}, 1)

	r.Down()
	for _, node := range r.State().Nodes {
		if strings.HasPrefix(node.Name, "storage") {
			r.Wipe(node.Name)
			e2e.Run(t, "init", "--topology", r.TopologyFile(), "--name", node.Name).Succeeded()
		}
	}
	r.DeleteServerRecords()
	r.Up()
	r.backUp("--keep", "0s").Exited(1, "may be the better copy")
	r.backUp("--keep", "0s", "--take-over").Exited(2)
	r.backUp("--take-over").Exited(1, "is empty")

	r.restore(r.Cluster, "--as-of", before).Succeeded()
	r.RequireHolds(0, saved)
	r.backUp("--keep", "0s").Exited(1, "--take-over")
	r.backUp("--take-over").Succeeded()
	r.backUp("--keep", "0s").Succeeded()
	r.restore(other, "--as-of", before).Exited(1, "no backup")
	r.requireRestores(saved, 1)
}

func TestTheManualsBackupAndItsRunbookForALostSite(t *testing.T) {
	r := newRig(t)
	site := r.other(3, "--shard-by", "__name__")
	blocks, mistake := e2e.Snippets(t, "docs/backup.md", "sh"), ""
	const nightly, check, undo, list, recent, all, takeOver = 0, 1, 2, 3, 4, 5, 6
	follow := func(block int, cluster *e2e.Cluster) e2e.Outcome {
		t.Helper()
		script := strings.ReplaceAll(blocks[block].Text, "s3://lake/", r.url(""))
		return e2e.Shell(t, t.TempDir(), script, append(r.environment, "URL="+cluster.URL, "NEW="+site.URL, "MISTAKE="+mistake)...)
	}
	today := today()
	saved := meterDays(today-4*oneDay, 5, 10, 24).With(e2e.Samples{{Name: "grid_volts", Time: today - 3*oneDay}: 230})
	r.save(saved)
	follow(nightly, r.Cluster).Succeeded()

	mistake = now()
	r.run("delete", "--match", "grid_volts", "--all-time", "--yes").Succeeded()
	follow(nightly, r.Cluster).Succeeded()
	follow(undo, r.Cluster).Succeeded()
	r.RequireHolds(0, saved)

	correctedAndLate := e2e.Samples{{Name: "m1", Time: today - 4*oneDay}: 10, {Name: "late", Time: today - 9*oneDay}: 1}
	r.save(correctedAndLate, "--replace")
	saved = saved.With(correctedAndLate)
	follow(nightly, r.Cluster).Succeeded()
	follow(check, r.Cluster).Succeeded()
	r.Down()

	live := e2e.Samples{{Name: "m1", Time: today + 5*oneDay}: 1}
	site.Save(live)
	follow(list, site).Succeeded()
	follow(recent, site).Succeeded()
	if time.Now().UnixMilli() < today+oneDay {
		site.RequireHolds(0, saved.Only(func(p e2e.Point) bool { return p.Time >= today-oneDay }).With(live))
	}
	follow(all, site).Succeeded()
	site.RequireHolds(0, saved.With(live))
	follow(nightly, site).Exited(1, "--take-over")
	if files := r.smallFiles(func() { follow(takeOver, site).Succeeded() }); files != 1 {
		t.Errorf("one shard's day is new, and the backup wrote %d files", files)
	}
	live[e2e.Point{Name: "m2", Time: today - 2*oneDay + 1}] = 2 // to a day that has the old cluster's shards
	site.Save(live)
	follow(nightly, site).Succeeded()
	r.requireRestores(saved.With(live), 2)

	r.Up()
	follow(nightly, r.Cluster).Exited(1, "another cluster")
}

func TestAKilledBackupGoesOn(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 10, 20, 24)
	r.save(saved)
	var parts, attempts, heads atomic.Int64
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		savesDraft := request.Method == http.MethodPut && strings.HasSuffix(request.URL.Path, "catalog.json") && parts.Load() > 15
		switch {
		case isPart(request) && parts.Add(1) > 15:
			_, _ = io.Copy(io.Discard, request.Body) // or the server would not notice the sender's end
			<-request.Context().Done()
		case savesDraft && attempts.Add(1) == 1: // as a busy store may
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			pass()
		}
		if savesDraft && w.Header().Get("ETag") != "" {
			heads.Add(1)
		}
	})
	killed := r.start("backup", "--to", r.url("backup"), "--parallel", "1", "--retry-for", "5m")
	e2e.Eventually(t, func() error {
		if heads.Load() == 0 {
			return errors.New("no draft has been saved")
		}
		return nil
	})
	must(t, killed.Process.Kill())
	killed.finish()
	r.restore(r.Cluster).Exited(1, "no finished backup")

	if files := r.smallFiles(func() { r.backUp("--keep", "0s", "--parallel", "1").Succeeded() }); files > 7 { // two may have been under way
		t.Errorf("15 of 20 files were written, and the next run wrote %d", files)
	}
	r.requireRestores(saved, 1)
}

func TestABackupThatIsOvertakenNeitherPublishesNorRemovesTheNextOnesFiles(t *testing.T) {
	listsADay := func(r *http.Request) bool { return strings.HasSuffix(r.URL.Query().Get("prefix"), "/days/") }
	r, saved := newRig(t), meterDays(midnight, 2, 10, 24)
	for i, holdUp := range []func(*http.Request) bool{listsADay, isPart} {
		r.save(saved)
		trap := r.trap(0, holdUp)
		older := r.start("backup", "--to", r.url("backup"), "--keep", "0s", "--retry-for", "5m", "--rewrite", "2027-01-03", "--parallel", "1")
		if !trap.catches(older) {
			t.Fatal(older.finish())
		}
		must(t, older.Process.Signal(syscall.SIGSTOP))
		saved[e2e.Point{Name: "m1", Time: midnight + 1 + int64(i)}] = 1
		r.save(saved)
		r.backUp().Succeeded()
		trap.release()
		must(t, older.Process.Signal(syscall.SIGCONT))
		if status, said := older.finish(); status != i || i == 1 && !strings.Contains(said, "gives way") {
			t.Fatalf("the older run exits with %d: %s", status, said)
		}
		r.run("verify", "--server", r.URL, r.url("backup")).Succeeded()
	}
}

func TestARestoreOutlastsAFrozenWorker(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 1, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	r.run("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	trap := r.trap(1, readsDayFile) // the first task's chunks
	restoring := r.start("restore", "--from", r.url("backup"), "--parallel", "1", "--retry-for", "5m")
	if !trap.catches(restoring) {
		t.Fatal(restoring.finish())
	}
	r.Pause("worker-0")
	trap.release()
	if status, said := restoring.finish(); status != 0 {
		t.Fatal(said)
	}
	r.RequireHolds(0, saved)
	r.run("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	r.Resume("worker-0")
	r.AwaitIdle()
	r.RequireHolds(0, e2e.Samples{})
}

func TestARestoreSelectsCountsAndKeepsOtherValues(t *testing.T) {
	r, saved := newRig(t, "--shard-by", "__name__"), meterDays(midnight, 3, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	servers, client := r.other(2), e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	for _, into := range []*e2e.Cluster{servers, client} {
		some := []string{"--match", `{__name__=~"m1|m2"}`, "--day", "2027-01-04", "--tz", "Europe/Oslo"}
		if out := r.restore(into, append(some, "--dry-run")...).Succeeded(); !strings.HasPrefix(out.Stdout, "48 samples would be") {
			t.Errorf("the dry run says %s", out.Stdout)
		}
		into.RequireHolds(0, e2e.Samples{})
		if out := r.restore(into, some...).Succeeded(); strings.Contains(out.Stderr, "through this process") != (into == client) {
			t.Errorf("the restore says %s", out.Stderr)
		}
		const start = midnight + oneDay*23/24
		into.RequireHolds(0, saved.Only(func(p e2e.Point) bool {
			return (p.Name == "m1" || p.Name == "m2") && start <= p.Time && p.Time < start+oneDay
		}))

		own, differing := e2e.Samples{{Name: "own", Time: midnight}: 1}, e2e.Samples{{Name: "m3", Time: midnight + 2*oneDay}: -1}
		into.Save(own.With(differing))
		r.restore(into).Exited(1, "refused 1 sample,", "m3", "--replace")
		into.RequireHolds(0, saved.With(own).With(differing))
		r.restore(into, "--replace").Succeeded()
		into.RequireHolds(0, saved.With(own))
	}
}

func TestBackupsNeedOnlyTheirOwnRightsAndSmallServers(t *testing.T) {
	r := newRig(t, "--secure", "--memory", "64MiB", "--synthetic-series", "1000")
	as := func(role string) { r.environment = append(r.environment, r.token(role)) }
	as("write")
	r.save(meterDays(midnight, 1, 10, 24))
	as("read")
	if out := r.backUp().Succeeded(); !strings.Contains(out.Stdout, "1 day, 240 samples") {
		t.Errorf("the backup says %s", out.Stdout)
	}
	for _, role := range []string{"write", "admin"} {
		as("admin")
		r.run("delete", "--match", `{__name__=~"m."}`, "--all-time", "--yes").Succeeded()
		as("read")
		r.restore(r.Cluster).Exited(1, "token")
		as(role)
		if out := r.restore(r.Cluster).Succeeded(); !strings.HasPrefix(out.Stdout, "240 samples saved") || (out.Stderr == "") != (role == "admin") {
			t.Errorf("with the %s token: %s%s", role, out.Stdout, out.Stderr)
		}
	}
	for _, node := range r.State().Nodes {
		if strings.Contains(r.Log(node.Name), "X-Amz-") {
			t.Errorf("%s has logged a signature", node.Name)
		}
	}
}

func TestBackupsOutlastAStoreThatFailsEveryFourthRequest(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 3, 20, 24)
	mishaps := []s3test.Mishap{s3test.Passing["503, though it worked"], s3test.Passing["409 OperationAborted"], s3test.Passing["400 ExpiredToken"]}
	var requests atomic.Int64
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if n := requests.Add(1); n%4 == 0 {
			mishaps[n/4%3](w, request, r.proxy)
		} else {
			pass()
		}
	})
	for i := range int64(3) {
		saved[e2e.Point{Name: "m1", Time: midnight + 1 + i}] = 1
		r.save(saved)
		r.backUp("--keep", "0s").Succeeded()
	}
	r.requireRestores(saved, 2)
}

// The override also begins a new epoch, which the restore's workers must learn.
func TestAfterAnOverrideBackupsWaitForTheOperator(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 2, 10, 24)
	r.Stop("storage-1-c")
	r.save(saved)
	r.backUp().Succeeded()
	for _, node := range []string{"storage-1-a", "storage-1-b"} {
		r.Kill(node)
		r.Wipe(node)
	}
	for _, replica := range "abc" {
		r.Start("storage-1-" + string(replica))
	}
	e2e.Eventually(t, func() error {
		r.run("override", "--all", "--accept-data-loss") // it is refused until the replicas have met
		if out := r.run("status", "--check"); out.Status != 0 {
			return fmt.Errorf("the shard still waits: %s", out.Stdout)
		}
		return nil
	})
	r.backUp("--keep", "0s").Exited(1, "may be the better copy")
	r.restore(r.Cluster).Succeeded()
	r.RequireHolds(0, saved)
	r.backUp("--take-over").Succeeded()
	r.backUp("--keep", "0s").Succeeded()
}

func TestASplitUploadsNothingAndAParentsFileRevivesNothing(t *testing.T) {
	r, saved := newRig(t, "--spares", "3"), meterDays(midnight, 3, 40, 24)
	r.save(saved)
	r.backUp().Succeeded()
	r.run("grow", "--shards", "3").Succeeded()
	var moved e2e.Point
	for p := range saved {
		if key, _ := series.KeyFromMap(map[string]string{"__name__": p.Name}); p.Time == midnight && key.Shard(4) == 2 {
			moved = p
		}
	}
	saved[moved] = -1
	r.save(e2e.Samples{moved: -1}, "--replace")
	if files := r.smallFiles(func() { r.backUp("--parallel", "1").Succeeded() }); files != 1 {
		t.Errorf("after a split and one correction, the backup wrote %d files", files)
	}
	r.run("verify", r.url("backup")).Succeeded()
	r.run("delete", "--match", moved.Name, "--day", "2027-01-04", "--yes").Succeeded()
	r.backUp("--keep", "0s").Succeeded()
	r.requireRestores(saved.Only(func(p e2e.Point) bool { return p.Name != moved.Name || p.Time/oneDay != midnight/oneDay+1 }), 1)
}
