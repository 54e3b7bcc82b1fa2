package export

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A night is an earlier export, and the job that replaces it.
type night struct {
	before, after apitest.Data
	first, second Job
	down          Job // second, when no server will answer
}

func newNight(t *testing.T, name string) night {
	data := pastData(9)
	for i := range data {
		data[i].Samples = data[i].Slice(0, 5)
	}
	n := night{before: data[:6], after: data[1:]}
	refuse := func(http.Handler) http.Handler { return http.NotFoundHandler() }
	for job, options := range map[*Job]apitest.Options{&n.first: {Data: n.before}, &n.second: {Data: n.after}, &n.down: {Wrap: refuse}} {
		*job = newJob(t, apitest.Serve(t, options), name)
		job.Parallel, job.Query.End = 2, overBy
	}
	return n
}

// begin makes the earlier export in a new folder.
func (n *night) begin(t *testing.T, beside string) {
	out := filepath.Join(t.TempDir(), filepath.Base(n.first.Out))
	n.first.Out, n.second.Out, n.down.Out = out, out, out
	mustRun(t, n.first)
	if beside != "" {
		write(t, filepath.Join(out, beside), nil)
	}
}

// holds returns the totals of the whole export at --out, which are zero if there is none.
func (n *night) holds(t *testing.T) series.Totals {
	trailer, _ := verify(t, n.first.Out)
	return trailer.Totals
}

// failing gives job a disk on which so many calls fail, from call number first on, and tells whether one has.
// If all fail from there on, nothing changes any more, as after a kill.
func failing(job Job, first, count int, cannotSwap bool) (_ Job, hit *bool) {
	calls, hit := 0, new(bool)
	job.disk.fail = func() error {
		if cannotSwap && calledFrom("disk.swap") {
			return syscall.EINVAL
		}
		if calls++; calls > first && calls-first <= count {
			*hit = true
			return syscall.EIO
		}
		return nil
	}
	return job, hit
}

func calledFrom(function string) bool {
	caller, _, _, _ := runtime.Caller(3)
	return strings.HasSuffix(runtime.FuncForPC(caller).Name(), function)
}

const forEver = 1 << 30

func eachWayToPublish(t *testing.T, test func(t *testing.T, n night, beside string, cannotSwap bool)) {
	for way, c := range map[string]struct {
		name, beside string
		cannotSwap   bool
	}{
		"a file":              {name: "out.csv"},
		"a folder":            {name: "out.parquet"},
		"a folder on NFS":     {name: "out.parquet", cannotSwap: true},
		"a folder that stays": {name: "out.parquet", beside: ".keep"},
	} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			test(t, newNight(t, c.name), c.beside, c.cannotSwap)
		})
	}
}

func TestAnErrorAtAnyCallLeavesTheOutputAsItWas(t *testing.T) {
	long.Only(t)
	eachWayToPublish(t, func(t *testing.T, n night, beside string, cannotSwap bool) {
		for call := 0; ; call++ {
			n.begin(t, beside)
			job, hit := failing(n.second, call, 1, cannotSwap)
			_, err := Run(t.Context(), job)
			want := n.after
			if err != nil {
				want = n.before
			}
			if got := n.holds(t); got != want.Totals() {
				t.Fatalf("call %d: the run ends with %v, and the output has %+v", call, err, got)
			}
			if !*hit {
				return
			}
			job.disk, job.Resume = disk{}, true
			requireRun(t, job, n.after)
		}
	})
}

func TestAfterAKillAtAnyCallTheNextRunLeavesAWholeExport(t *testing.T) {
	long.Only(t)
	eachWayToPublish(t, func(t *testing.T, n night, beside string, cannotSwap bool) {
		for call := 0; ; call++ {
			n.begin(t, beside)
			job, hit := failing(n.second, call, forEver, cannotSwap)
			_, err := Run(t.Context(), job)
			if !*hit {
				return
			}
			if n.holds(t) != n.before.Totals() && n.holds(t) != n.after.Totals() {
				if err == nil || !strings.Contains(err.Error(), "half replaced") {
					t.Fatalf("call %d: the output is not whole, and the error is %v", call, err)
				}
				if whole, guards := countParquet(t, job.Out, "*"); whole > 0 && guards == 0 {
					t.Fatalf("call %d: *.parquet reads %d parts of no whole export", call, whole)
				}
			}
			if job.Format == "parquet" { // as a wrapper's mkdir -p does
				if err := os.MkdirAll(job.Out, 0o777); err != nil {
					t.Fatal(err)
				}
			}
			// The next runs are killed too, each a little later, until one fails only for want of a server.
			for later, killed := 0, true; killed; later++ {
				next, hit := failing(n.down, later, forEver, cannotSwap)
				next.Resume = call%2 == 0
				if _, err := Run(t.Context(), next); err == nil {
					t.Fatalf("call %d: a run without a server succeeds", call)
				}
				killed = *hit
			}
			if got := n.holds(t); got != n.before.Totals() && got != n.after.Totals() {
				t.Fatalf("call %d: no whole export is left", call)
			}
			job.disk, job.Resume = disk{}, true
			if requireRun(t, job, n.after); beside != "" && !exists(filepath.Join(job.Out, beside)) {
				t.Fatalf("call %d: %s is gone", call, beside)
			}
		}
	})
}

// killWhen kills the second run of n at the first call at which a path is missing.
func (n *night) killWhen(t *testing.T, missing string) {
	job, dead := n.second, false
	job.disk.fail = func() error {
		if dead = dead || !exists(missing); dead {
			return syscall.EIO
		}
		return nil
	}
	if _, err := Run(t.Context(), job); err == nil {
		t.Fatal("the run was not killed")
	}
}

func TestTheEarlierExportOutlivesTheLossOfTheNewOne(t *testing.T) {
	n := newNight(t, "out.parquet")
	n.begin(t, ".keep")
	n.killWhen(t, filepath.Join(n.first.Out, "part-01-00000.parquet"))
	if err := os.RemoveAll(filepath.Join(n.first.Out+files.UnfinishedSuffix, readyName)); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), n.down); err == nil || n.holds(t) != n.before.Totals() {
		t.Errorf("the run ends with %v, and the output has %+v", err, n.holds(t))
	}
}

func TestAStoppedRunIsMendedFromAnyWorkingFolder(t *testing.T) {
	n := newNight(t, "out.parquet")
	for _, killedInside := range []bool{true, false} {
		n.begin(t, ".keep")
		dirs := map[bool]string{true: n.first.Out, false: t.TempDir()}
		t.Chdir(dirs[killedInside])
		n.killWhen(t, filepath.Join(n.first.Out, "part-00-00000.parquet"))
		t.Chdir(dirs[!killedInside])
		if _, err := Run(t.Context(), n.down); err == nil || n.holds(t) != n.before.Totals() {
			t.Errorf("killed inside: %v; the next run ends with %v, and the output has %+v", killedInside, err, n.holds(t))
		}
	}
}

func TestWhatAnEarlierReleaseSetAsideIsKept(t *testing.T) {
	job := newJob(t, apitest.Serve(t, apitest.Options{}), "out.csv")
	dir := job.Out + files.UnfinishedSuffix
	write(t, filepath.Join(dir, "lock"), nil)
	write(t, filepath.Join(dir, "replaced", "out.csv"), []byte("the only backup"))
	for range 2 {
		if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "_replaced; move that back") ||
			!exists(filepath.Join(dir, "_replaced", "out.csv")) {
			t.Errorf("got %v", err)
		}
	}
}

// Between the second job's flock and its next call, the first ends and a third begins.
func TestALockOnARemovedFileIsNoLock(t *testing.T) {
	job := newJob(t, apitest.Serve(t, apitest.Options{}), "out.csv")
	job.Notify = func(string) {}
	format, err := job.check()
	if err != nil {
		t.Fatal(err)
	}
	var third destination
	second := job
	second.disk.fail = func() (err error) {
		if third == nil {
			if err = os.RemoveAll(job.Out + files.UnfinishedSuffix); err == nil {
				third, err = openStaging(job, format, new(checkpoint))
			}
		}
		return err
	}
	if _, err := Run(t.Context(), second); err == nil || !strings.Contains(err.Error(), "another export") {
		t.Errorf("got %v", err)
	}
	if err := third.close(false); err != nil {
		t.Error(err)
	}
}

func TestOneExportAtATimeFromAnyWorkingFolder(t *testing.T) {
	data := apitest.Generate(1, 1)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	requireRun(t, job, data)
	dirs := map[bool]string{true: job.Out, false: t.TempDir()}
	for _, inside := range []bool{true, false} {
		first, err := job, error(nil)
		first.Progress = func(Progress) {
			t.Chdir(dirs[!inside])
			_, err = Run(t.Context(), job)
			t.Chdir(dirs[inside])
		}
		t.Chdir(dirs[inside])
		if requireRun(t, first, data); err == nil || !strings.Contains(err.Error(), "another export") {
			t.Errorf("the first is inside: %v; the second ends with %v", inside, err)
		}
	}
}

func TestAnExportWhoseManifestCannotBeReadNeedsOverwrite(t *testing.T) {
	data := apitest.Generate(2, 2)
	for _, name := range []string{"out.native", "out.parquet"} {
		for _, text := range []string{`{"version": 2}`, `{"version": 1, "clus`, ""} {
			job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), name)
			requireRun(t, job, data)
			write(t, files.ManifestPath(job.Out), []byte(text))
			if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "add --overwrite") {
				t.Errorf("%s, %q: got %v", name, text, err)
			}
			job.Overwrite = true
			requireRun(t, job, data)
		}
	}
}

func TestNoExportGoesInsideAnother(t *testing.T) {
	data := apitest.Generate(2, 2)
	server := apitest.Serve(t, apitest.Options{Data: data})
	outer := newJob(t, server, "out.parquet")
	requireRun(t, outer, data)
	for _, name := range []string{"hourly.parquet", "more/peaks.csv"} {
		inner := newJob(t, server, name)
		inner.Out = filepath.Join(outer.Out, name)
		if _, err := Run(t.Context(), inner); err == nil || !strings.Contains(err.Error(), "choose a path outside it") {
			t.Errorf("%s: got %v", name, err)
		}
	}
	requireRun(t, outer, data)
}

func TestAPathNamesWhatItDoesToTheOS(t *testing.T) {
	data := apitest.Generate(2, 2)
	server := apitest.Serve(t, apitest.Options{Data: data})
	for _, name := range []string{"out.csv", "out.parquet"} {
		for _, c := range []struct{ given, want string }{
			{"../%s", "data/%s"},
			{"../../home/job/../%s", "data/%s"},
			{"link-to-%s", "disk/new/%s"},
		} {
			top := t.TempDir()
			given, want := fmt.Sprintf(c.given, name), filepath.Join(top, fmt.Sprintf(c.want, name))
			mine := filepath.Join(top, "home", name)
			write(t, mine, []byte("mine"))
			if err := errors.Join(os.MkdirAll(top+"/data/job", 0o777), os.Symlink("../data/job", top+"/home/job"),
				os.Symlink("../../disk/new/"+name, top+"/data/job/link-to-"+name)); err != nil {
				t.Fatal(err)
			}
			t.Chdir(top + "/home/job")
			job := newJob(t, server, name)
			job.Out = given
			requireRun(t, job, data)
			text, _ := os.ReadFile(mine)
			link, _ := os.Lstat("link-to-" + name)
			if _, err := verify(t, want); err != nil || string(text) != "mine" || link.Mode()&fs.ModeSymlink == 0 {
				t.Errorf("%s: the export is not at %s, or has replaced something else: %v", given, want, err)
			}
			if _, err := verify(t, top+"/home/job/"+given); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAPlanGetsItsFolders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plans", "2027-01-03", "job.json")
	if err := (Plan{}).Save(path); err != nil || !exists(path) {
		t.Error(err)
	}
}
