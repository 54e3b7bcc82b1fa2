package bucket_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/httpapi/status"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// archiving starts a cluster of the smallest nodes, whose archive is the rig's backup, and has the rig's commands use it.
func (r *rig) archiving(c *e2e.Cluster, flags ...string) {
	r.t.Helper()
	c.Environment, flags = r.environment, append(flags, "--export-to", r.endpoint+"/"+r.folder)
	c.Up(append([]string{"--leaves", "0", "--mids", "0", "--storage-memory", "64MiB", "--archive", r.url("backup"), "--keep-local", "2d"}, flags...)...)
	r.use(c)
}

func (r *rig) use(c *e2e.Cluster) {
	r.Cluster, r.environment = c, append(slices.Clip(r.environment), "SLUICE_SERVER="+c.URL)
}

// review restarts the cluster, whose nodes then look at the catalog at once, and waits until each has so many days archived.
func (r *rig) review(days float64, flags ...string) {
	r.t.Helper()
	r.Down()
	r.Up(flags...)
	r.use(r.Cluster)
	r.awaitArchived(days)
}

func (r *rig) awaitArchived(days float64) {
	r.t.Helper()
	for _, n := range r.State().WithRole(topology.Storage) {
		e2e.Eventually(r.t, func() error {
			if n.Shard != nil && r.Metric(n.Name, "sluice_archive_days") != days {
				return fmt.Errorf("%s has not archived %v days", n.Name, days)
			}
			return nil
		})
	}
}

// newArchive has the ten days before today, of which eight are archived.
func newArchive(t *testing.T, flags ...string) (_ *rig, first int64, _ e2e.Samples) {
	r := newRig(t)
	if left := time.Until(time.UnixMilli(today() + oneDay)); left < 3*time.Minute {
		time.Sleep(left) // or another day would become due
	}
	first = today() - 10*oneDay
	saved := meterDays(first, 10, 40, 48)
	r.Down()
	r.archiving(e2e.New(t), append(flags, "--shards", "2")...)
	r.save(saved)
	r.backUp().Succeeded()
	r.review(8)
	return r, first, saved
}

func moment(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339Nano) }

func TestArchivedDaysAreEditedBackedUpAndFetchedBack(t *testing.T) {
	r, first, saved := newArchive(t)
	r.RequireEveryPairHolds(0, saved)
	r.RequireHolds(first+oneDay/3, saved.Only(func(p e2e.Point) bool { return p.Time >= first+oneDay/3 }))

	late, corrected := e2e.Samples{{Name: "m1", Time: first + 1}: 1}, e2e.Samples{{Name: "m2", Time: first + oneDay}: -1}
	if reply := e2e.Send(t, r.URL+"/api/v1/write", corrected); reply.Status != http.StatusBadRequest {
		t.Errorf("a second value for an archived sample gets %+v", reply)
	}
	r.Save(late)
	r.save(corrected, "--replace")
	r.run("delete", "--match", "m3", "--start", moment(first+oneDay/2), "--end", moment(today()), "--yes").Succeeded()
	saved = saved.With(late).With(corrected).Only(func(p e2e.Point) bool { return p.Name != "m3" || p.Time < first+oneDay/2 })
	r.RequireHolds(0, saved)

	r.backUp("--keep", "0s").Succeeded() // while the stubs still point into the first backup
	r.RequireEveryPairHolds(0, saved)
	r.review(0, "--keep-local", "1y")
	r.intercept(func(w http.ResponseWriter, _ *http.Request, _ func()) { w.WriteHeader(http.StatusNotFound) })
	r.RequireHolds(0, saved)
}

func TestAHungArchiveStopsNothingLocal(t *testing.T) {
	r, first, saved := newArchive(t, "--spares", "1")
	var waiting atomic.Int64
	r.intercept(func(_ http.ResponseWriter, request *http.Request, _ func()) {
		waiting.Add(1)
		<-request.Context().Done()
	})
	var readers sync.WaitGroup
	for i := range 24 { // far more scans than a node has the memory for
		readers.Go(func() {
			query := fmt.Sprintf("%s/api/v1/query?query=m%d&time=%d", r.URL, i, (first+oneDay/2)/1000)
			if reply := e2e.Post(t, query, nil, nil); reply.Status < 500 || !strings.Contains(reply.Text, "the archive cannot be read") {
				t.Errorf("a query of an archived day gets %+v", reply)
			}
		})
	}
	e2e.Eventually(t, func() error {
		if waiting.Load() < 24 {
			return fmt.Errorf("only %d requests wait", waiting.Load())
		}
		return nil
	})
	live := e2e.Samples{{Name: "m1", Time: today()}: 1}
	r.Save(live)
	r.RequireHolds(first+8*oneDay, saved.With(live).Only(func(p e2e.Point) bool { return p.Time >= first+8*oneDay }))
	header, body := e2e.Samples{{Name: "m1", Time: first + 1}: 1}.RemoteWrite()
	if reply := e2e.Post(t, r.URL+"/api/v1/write", header, body); reply.Status != http.StatusServiceUnavailable {
		t.Errorf("a write between archived samples gets %+v", reply)
	}
	readers.Wait()
	r.run("drain", "storage-0-a").Succeeded()
	r.stopIntercepting()
	r.RequireEveryPairHolds(0, saved.With(live))
	r.AwaitIdle()
}

// trickle answers a request for chunks just fast enough that it does not time out.
func trickle(w http.ResponseWriter, request *http.Request, pass func()) {
	if !readsDayFile(request) {
		pass()
		return
	}
	w.Header().Set("Content-Range", strings.Replace(request.Header.Get("Range"), "=", " ", 1))
	for w.WriteHeader(http.StatusPartialContent); timing.Sleep(request.Context(), time.Second/2); {
		_, _ = w.Write([]byte{0})
		_ = http.NewResponseController(w).Flush()
	}
}

func (r *rig) status() (cluster status.Cluster) {
	must(r.t, json.Unmarshal([]byte(r.run("status", "--json").Succeeded().Stdout), &cluster))
	return cluster
}

func TestQueriesThatWaitForASlowArchiveLeaveTheirPlacesAndMemory(t *testing.T) {
	const crowd, places = 100, 40
	r, first, _ := newArchive(t, "--memory", "128MiB", "--leaves", "2")
	ask := func(at int64) e2e.Reply {
		return e2e.Post(t, fmt.Sprintf("%s/api/v1/query?query=m1&time=%d", r.URL, at/1000), nil, nil)
	}
	r.intercept(trickle)
	var readers sync.WaitGroup
	var ended, refused atomic.Int64
	for i := range int64(crowd) { // identical ones would be computed once
		readers.Go(func() {
			if strings.Contains(ask(first+oneDay/2+i*1000).Text, "are waiting for the archive") {
				refused.Add(1)
			}
			ended.Add(1)
		})
	}
	var waiting []status.Query
	e2e.Eventually(t, func() error {
		waiting = slices.DeleteFunc(r.status().Queries, func(q status.Query) bool { return q.WaitsFor != "archive" })
		if len(waiting) < places || len(waiting)+int(ended.Load()) < crowd || refused.Load() == 0 {
			return fmt.Errorf("%d queries wait for the archive, %d have ended, and %d were refused for it", len(waiting), ended.Load(), refused.Load())
		}
		return nil
	})
	if reply := ask(today() - oneDay/2); reply.Status != http.StatusOK {
		t.Errorf("a query of a local day gets %+v", reply)
	}
	r.Down()
	readers.Wait()
}

func TestTheStatusAndTheMetricsShowAnArchiveThatNobodyCanRead(t *testing.T) {
	r, _, _ := newArchive(t)
	if text := r.run("status").Succeeded().Stdout; !strings.Contains(text, "Archive: 8 days") || strings.Contains(text, "fails for") {
		t.Errorf("the status is:\n%s", text)
	}
	r.intercept(func(w http.ResponseWriter, _ *http.Request, _ func()) { w.WriteHeader(http.StatusForbidden) })
	r.review(8)
	e2e.Eventually(t, func() error {
		if text := r.run("status").Stdout; !strings.Contains(text, "The archive fails for 6 replicas") || r.Metric("storage-0-a", "sluice_archive_failing") != 1 {
			return fmt.Errorf("the status is:\n%s", text)
		}
		return nil
	})
}

func TestANewClusterAttachesTheArchive(t *testing.T) {
	r, first, saved := newArchive(t)
	original := r.Cluster
	r.archiving(e2e.New(t), "--shards", "3")
	attached, earlier := r.Cluster, e2e.Samples{{Name: "m1", Time: first}: -1}
	r.Save(earlier)
	r.restore(attached).Exited(1, "has refused 1 sample")
	r.RequireEveryPairHolds(0, saved.With(earlier))
	r.review(8)

	r.use(original)
	r.run("delete", "--match", `{__name__=~"m1.*"}`, "--start", moment(first), "--end", moment(today()), "--yes").Succeeded()
	r.backUp().Succeeded()
	r.review(0, "--keep-local", "1y")
	r.backUp("--keep", "0s").Exited(0, "another cluster may read them")
	attached.RequireHolds(0, saved.With(earlier))
}

func TestDaysThatCannotBeAttachedAreWritten(t *testing.T) {
	r, _, saved := newArchive(t)
	r.archiving(e2e.New(t), "--shards", "1")
	root, err := url.Parse(r.URL)
	must(t, err)
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(root))
	routes.HandleFunc(catalog.AttachPath, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error":{"code":"unavailable","message":"nothing serves \"archive.attach\" here"}}`, http.StatusServiceUnavailable)
	})
	earlierRoot := httptest.NewServer(routes)
	defer earlierRoot.Close()
	r.run("restore", "--server", earlierRoot.URL, "--from", r.url("backup"), "--retry-for", "5s").Exited(0, "cannot be attached")
	r.RequireHolds(0, saved)
}

// newCopy returns two stopped clusters with the same stubs. The rig has the original.
func newCopy(t *testing.T) (_ *rig, copied *e2e.Cluster, _ e2e.Samples) {
	r, _, saved := newArchive(t)
	copied = e2e.New(t)
	r.Down()
	must(t, os.CopyFS(copied.Dir, os.DirFS(r.Dir)))
	copied.Environment = r.Environment
	return r, copied, saved
}

// abandonFiles starts the cluster, has it need none of its backup's files, and makes a backup that removes what it can.
func (r *rig) abandonFiles() e2e.Outcome {
	r.t.Helper()
	r.review(0, "--keep-local", "1y")
	r.run("delete", "--match", `{__name__=~"m1.*"}`, "--start", moment(0), "--end", moment(today()), "--yes").Succeeded()
	return r.backUp("--keep", "0s")
}

func TestACopyOfAFolderReleasesNothingOfItsOriginal(t *testing.T) {
	r, copied, saved := newCopy(t)
	original := r.Cluster
	r.archiving(copied)
	r.backUp().Exited(1, "another copy of this cluster")
	r.backUp("--take-over").Succeeded()
	r.abandonFiles().Exited(0, "another cluster may read them")
	original.Up()
	original.RequireHolds(0, saved)
}

func TestACopyOfAFolderKeepsItsDaysFromItsFirstStart(t *testing.T) {
	r, copied, saved := newCopy(t)
	copied.Up()
	r.abandonFiles().Succeeded()
	copied.RequireHolds(0, saved)
}

func TestTheNodesOfACopyKeepItsDaysByThemselves(t *testing.T) {
	r, copied, saved := newCopy(t)
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if request.Method == http.MethodPut {
			w.WriteHeader(http.StatusForbidden)
		} else {
			pass()
		}
	})
	copied.Up() // which records nothing, as on several machines
	r.stopIntercepting()
	copied.Restart("storage-0-a")
	e2e.Eventually(t, func() error {
		if copied.Metric("storage-1-a", "sluice_archive_failing") != 0 {
			return errors.New("the catalog keeps no files for the copy")
		}
		return nil
	})
	r.abandonFiles().Exited(0, "another cluster may read them")
	copied.RequireHolds(0, saved)
}

func TestARefusedBackupKeepsTheDaysOfACopyThatMayNotWrite(t *testing.T) {
	r, copied, _ := newCopy(t)
	denying := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer denying.Close()
	copied.Environment = append(slices.Clip(copied.Environment), "AWS_ENDPOINT_URL_S3="+denying.URL)
	copied.Up()
	r.backUp("--server", copied.URL).Exited(1, "another copy of this cluster")
	r.abandonFiles().Exited(0, "another cluster may read them")
}

func TestACopyThatGetsNewerDisksKeepsTheirDays(t *testing.T) {
	r, copied, saved := newCopy(t)
	copied.Up()
	copied.Down()
	older := meterDays(today()-20*oneDay, 1, 40, 48)
	r.review(8)
	r.save(older)
	r.backUp().Succeeded()
	r.review(9)
	r.Down()
	for i, n := range r.State().WithRole(topology.Storage) {
		disk := copied.State().WithRole(topology.Storage)[i].DataDir
		must(t, os.RemoveAll(disk))
		must(t, os.CopyFS(disk, os.DirFS(n.DataDir)))
	}
	copied.Up()
	r.abandonFiles().Succeeded()
	copied.RequireHolds(0, saved.With(older))
}

func TestAClusterIsReleasedOnlyFromAPlaceThatItsNodesDoNotRead(t *testing.T) {
	r := newRig(t)
	r.Down()
	r.archiving(e2e.New(t), "--shards", "1")
	var own catalog.Archive
	response, err := r.HTTP.Get(r.URL + catalog.ArchivePath)
	must(t, err)
	defer response.Body.Close()
	must(t, json.NewDecoder(response.Body).Decode(&own))
	release := []string{"backup", "--to", t.TempDir(), "--keep", "1d", "--release", own.Holder}
	r.Save(e2e.Samples{{Name: "m1", Time: today()}: 1})
	r.run(release...).Succeeded()
	r.intercept(func(w http.ResponseWriter, _ *http.Request, _ func()) { w.WriteHeader(http.StatusForbidden) })
	r.run(release...).Exited(1, "names this very cluster")
}

func TestACopyOnAShelfKeepsItsDaysUntilItsHoldIsReleased(t *testing.T) {
	r, copied, saved := newCopy(t)
	r.run("backup", "--to", t.TempDir(), "--hold", "shelf").Exited(1, "no finished backup")
	r.backUp("--hold", "\xff").Exited(2, "UTF-8")
	r.backUp("--hold", "shelf").Succeeded()
	r.abandonFiles().Exited(0, "--release copy:shelf")
	copied.Up()
	copied.RequireHolds(0, saved)
	if released := r.backUp("--keep", "0s", "--release", "copy:shelf").Succeeded(); strings.Contains(released.Stderr, "--release copy:shelf") {
		t.Errorf("the hold has outlasted its release: %s", released.Stderr)
	}
}

// Nothing can know of such a copy, and an erasure must not wait for it.
func TestACopyThatWasNeverStartedKeepsItsDays(t *testing.T) {
	knownbug.Expect(t, ".day is missing", func(t *testing.T) {
		r, copied, saved := newCopy(t)
		r.abandonFiles().Succeeded()
		copied.Up("--wait", "0s") // its nodes say what they lack, and are not ready
		copied.RequireHolds(0, saved)
	})
}

// If a copy has lost the files of series that its original has changed,
// it must say so, show neither a gap nor the original's later values, and regain all other series.
func TestACopyWithoutAHoldFailsExplicitlyAndLosesOnlyWhatHasChanged(t *testing.T) {
	r, copied, saved := newCopy(t)
	first := today() - 10*oneDay
	r.review(8)
	r.save(e2e.Samples{{Name: "m2", Time: first}: -1}, "--replace")
	r.abandonFiles().Succeeded() // which deletes m1 and m10 to m19
	r.Down()

	copied.Up("--wait", "0s")
	e2e.Eventually(t, func() error {
		if said := copied.Sluice("status").Stdout; !strings.Contains(said, `no peer can supply {__name__="m1"}`) || !strings.Contains(said, ".day is missing") {
			return fmt.Errorf("the status names no loss:\n%s", said)
		}
		return nil
	})
	if ready := copied.Sluice("status", "--check"); ready.Status == 0 {
		t.Error("the copy passes for sound")
	}
	copied.RequireHolds(today()-2*oneDay, saved.Only(func(p e2e.Point) bool { return p.Time >= today()-2*oneDay }))
	for _, name := range []string{"m1", "m2"} {
		copied.Sluice("export", "--match", name, "--day", catalog.Date(first), "--shard-wait", "2s", "--retry-for", "2s").Exited(1, "archive")
	}

	copied.Sluice("delete", "--match", `{__name__=~"m1.*"}`, "--all-time", "--yes").Succeeded()
	copied.Sluice("delete", "--match", "m2", "--day", catalog.Date(first), "--yes").Succeeded()
	copied.AwaitReady()
	copied.RequireHolds(0, saved.Only(func(p e2e.Point) bool {
		return !strings.HasPrefix(p.Name, "m1") && (p.Name != "m2" || p.Time >= first+oneDay)
	}))
}

func TestBothHalvesOfASplitShardKeepTheirParentsFiles(t *testing.T) {
	r, first, saved := newArchive(t, "--spares", "3")
	r.run("grow", "--shards", "3").Succeeded()
	for _, n := range r.State().WithRole(topology.Storage) { // an heir that has replayed the log reads indexes, to archive for itself
		if requests := r.Metric(n.Name, "sluice_archive_requests_total"); requests != 0 {
			t.Errorf("growing has made %s fetch %v chunks", n.Name, requests)
		}
	}
	r.run("delete", "--match", `{__name__=~"m1.*"}`, "--start", moment(first), "--end", moment(today()), "--yes").Succeeded()
	saved = saved.Only(func(p e2e.Point) bool { return !strings.HasPrefix(p.Name, "m1") })
	r.backUp("--keep", "0s").Succeeded()
	r.RequireEveryPairHolds(0, saved)
	r.requireRestores(saved, 1)
}
