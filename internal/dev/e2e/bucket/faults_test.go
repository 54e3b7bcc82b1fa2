package bucket_test

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

// changes picks the requests that change the bucket.
func changes(r *http.Request) bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

// A driver is stopped with a request on its way, which arrives only when a newer run has ended.
func stopADriverAtEveryStep(t *testing.T, signal syscall.Signal, out string, flags ...string) {
	r := newRig(t, "--synthetic-series", "40")
	want, finished := r.reference("40"), 0
	r.exports(want, r.night("2027-01-03", out, flags...)...)
	for step := 0; ; step++ {
		trap := r.trap(step, changes)
		older := r.start(r.night("2027-01-02", out, flags...)...)
		if !trap.catches(older) {
			break
		}
		must(t, older.Process.Signal(signal))
		r.stopIntercepting()
		if strings.Contains(r.run(r.night("2027-01-03", out, flags...)...).Succeeded().Stderr, "finishing an earlier run") {
			finished++
		}
		trap.release()
		<-trap.released
		if step == 0 { // it has done nothing yet, and would be the newer run
			_ = older.Process.Kill()
		}
		_ = older.Process.Signal(syscall.SIGCONT) // unless it is dead
		if status, said := older.finish(); status != -1 && (status != 1 || !strings.Contains(said, "has taken over")) {
			t.Fatalf("step %d: the older run exits with %d:\n%s", step, status, said)
		}
		r.requireHolds(out, want)
	}
	if finished < 3 {
		t.Errorf("only %d runs were stopped inside their commit", finished)
	}
	r.AwaitIdle()
}

func TestADriverIsKilledAtEveryStep(t *testing.T) {
	stopADriverAtEveryStep(t, syscall.SIGKILL, "night", "--in-cluster", "--parallel", "1", "--resume")
}

func TestADriverIsFrozenAtEveryStep(t *testing.T) {
	stopADriverAtEveryStep(t, syscall.SIGSTOP, "night", "--in-cluster", "--parallel", "1")
}

func TestAClientOfOneFileIsFrozenAtEveryStep(t *testing.T) {
	stopADriverAtEveryStep(t, syscall.SIGSTOP, "night.native")
}

func TestAWorkerIsKilledOrFrozenAtEveryPart(t *testing.T) {
	r := newRig(t, "--synthetic-series", "200")
	want := r.reference("200")
	// There is one task at a time. It goes to worker-0, unless a busy machine has made that seem silent.
	workers := []string{"worker-0", "worker-1"}
	hasTask := func(worker string) bool { return r.Metric(worker, "sluice_memory_reserved_bytes") > 0 }
	for part := range 4 {
		for _, fault := range []struct{ strike, undo func(string) }{{r.Kill, r.Start}, {r.Pause, r.Resume}} {
			trap := r.trap(part, isPart)
			driver := r.start(r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1")...)
			if !trap.catches(driver) {
				t.Fatal(driver.finish())
			}
			i := slices.IndexFunc(workers, hasTask)
			if i < 0 {
				t.Fatalf("no worker has the task of part %d", part)
			}
			fault.strike(workers[i])
			if status, said := driver.finish(); status != 0 {
				t.Fatalf("part %d: the driver exits with %d:\n%s", part, status, said)
			}
			fault.undo(workers[i])
			trap.release()
			<-trap.released
			r.requireHolds("night", want)
			r.AwaitReady(workers[i])
		}
	}
	r.AwaitIdle()
}

func TestARootIsKilledWhileAWorkerCrawls(t *testing.T) {
	r := newRig(t, "--synthetic-series", "2000", "--roots", "2")
	flags := []string{"--in-cluster", "--parallel", "3", "--server", r.URL, "--server", r.Node("root-1").URL}
	trap, driver := r.trap(1, isPart), r.start(r.night("2027-01-03", "night", flags...)...)
	if !trap.catches(driver) {
		t.Fatal(driver.finish())
	}
	r.Kill("root-0")
	trap.release()
	for ended := false; !ended; {
		r.Pause("worker-0")
		select {
		case <-driver.ended:
			ended = true
		case <-time.After(400 * time.Millisecond):
		}
		r.Resume("worker-0")
		time.Sleep(5 * time.Millisecond)
	}
	if status, said := driver.finish(); status != 0 || !strings.Contains(said, "trying again") {
		t.Fatalf("the driver exits with %d:\n%s", status, said)
	}
	r.requireHolds("night", r.reference("2000"))
}

// Two jobs meet each fault together, one with a part on its way and one inside its commit.
func TestTheStoreIsKilledOrFrozen(t *testing.T) {
	t.Parallel()
	store, err := s3test.Start(e2e.Tool(t, s3test.Program()))
	must(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the store's log begins with:\n%.30000s", store.Log())
		}
		must(t, store.Close())
	})
	isCompletion := func(r *http.Request) bool { return r.Method == http.MethodPost && r.URL.Query().Has("uploadId") }
	steps := map[*rig]func(*http.Request) bool{
		rigOn(t, store, "--synthetic-series", "200"): isPart, rigOn(t, store, "--synthetic-series", "200"): isCompletion,
	}
	job := func(r *rig, more ...string) []string {
		return r.night("2027-01-03", "night", append(more, "--in-cluster", "--parallel", "1", "--resume")...)
	}
	meet := func(fault func(), retryFor string, wantStatus int, wantSaid string) {
		traps, drivers := map[*rig]*trap{}, map[*rig]*background{}
		for r, step := range steps {
			traps[r], drivers[r] = r.trap(2, step), r.start(job(r, "--retry-for", retryFor)...)
		}
		for r, trap := range traps {
			if !trap.catches(drivers[r]) {
				t.Fatal(drivers[r].finish())
			}
		}
		fault()
		for _, trap := range traps {
			trap.release()
		}
		for r := range drivers {
			if status, said := drivers[r].finish(); status != wantStatus || !strings.Contains(said, wantSaid) {
				t.Fatalf("a driver exits with %d:\n%s", status, said)
			}
		}
	}
	meet(func() {
		store.Signal(syscall.SIGSTOP)
		time.AfterFunc(2*time.Second, func() { store.Signal(syscall.SIGCONT) })
	}, "2m", 0, "complete")
	for r := range steps {
		r.requireHolds("night", r.reference("200"))
	}
	meet(store.Kill, "8s", 1, `"code":"unavailable"`)
	must(t, store.Start())
	for r := range steps {
		r.exports(r.reference("200"), job(r)...)
	}
}

func TestPartsThatAreDamagedRefusedOrSlowAreSentAgain(t *testing.T) {
	r := newRig(t, "--synthetic-series", "200")
	var parts atomic.Int64
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if !isPart(request) {
			pass()
			return
		}
		body, _ := io.ReadAll(request.Body) // if it is cut, the store refuses it
		request.Body = io.NopCloser(bytes.NewReader(body))
		switch parts.Add(1) % 8 {
		case 1:
			body[len(body)/2] ^= 1
			pass()
		case 2:
			w.WriteHeader(http.StatusServiceUnavailable)
		case 3:
			_, _ = io.WriteString(w, "<Error><Code>InternalError</Code></Error>")
		case 4:
			panic(http.ErrAbortHandler)
		case 5:
			time.Sleep(300 * time.Millisecond)
			fallthrough
		default:
			pass()
		}
	})
	want := r.reference("200")
	for _, flags := range [][]string{{"night", "--in-cluster", "--parallel", "1"}, {"night"}, {"night.native"}} {
		parts.Store(0)
		r.exports(want, r.night("2027-01-03", flags[0], flags[1:]...)...)
		if parts.Load() < 5 {
			t.Errorf("%q sent only %d parts", flags, parts.Load())
		}
	}
}

func TestAnOperatorSeesTheJobAndCancelsIt(t *testing.T) {
	r := newRig(t, "--synthetic-series", "200")
	flags := r.night("2027-01-03", "night", "--in-cluster", "--parallel", "1", "--resume")
	trap, driver := r.trap(2, isPart), r.start(flags...)
	if !trap.catches(driver) {
		t.Fatal(driver.finish())
	}
	status := r.run("status").Succeeded().Stdout
	row := regexp.MustCompile(`(?m)^\s*(\w{10})\s.*in-cluster export, range 3 of 4`).FindStringSubmatch(status)
	if row == nil {
		t.Fatalf("the status is:\n%s", status)
	}
	r.run("cancel", row[1]).Succeeded()
	if status, said := driver.finish(); status != 1 || !strings.Contains(said, "an operator cancelled") {
		t.Fatalf("the driver exits with %d:\n%s", status, said)
	}
	r.AwaitIdle()
	if files := r.smallFiles(func() { r.exports(r.reference("200"), flags...).Exited(0, "going on after") }); files != 2 {
		t.Errorf("the second run sent %d files, and two were missing", files)
	}
}

func TestASingleFileGoesOnAfterItsLastPart(t *testing.T) {
	r := newRig(t, "--synthetic-series", "12000", "--synthetic-values", "noise")
	want := r.reference("12000", "--synthetic-values", "noise")
	flags := r.night("2027-01-03", "backup.native", "--resume")
	isLater := func(r *http.Request) bool { return r.URL.Query().Get("partNumber") == "11" }
	trap, client := r.trap(0, isLater), r.start(flags...)
	if !trap.catches(client) {
		t.Fatal(client.finish())
	}
	must(t, client.Process.Kill())
	client.finish()
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if request.Method == http.MethodPost && request.URL.Query().Has("uploadId") { // the late part comes just before the end
			trap.release()
			<-trap.released
		}
		pass()
	})
	r.exports(want, flags...).Exited(0, "going on after")
}
