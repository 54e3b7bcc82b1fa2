// Package backup_test backs up to folders, and restores the exports that earlier releases used as backups.
package backup_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const day = 24 * 60 * 60 * 1000

// These are the procedures of fd531f7c's manual, which must keep working.
const (
	full    = `sluice export --server $OLD --match '*' --all-time --out backup/$(date -u +%F-%H%M%S-%3N)-full.native`
	daily   = `sluice export --server $OLD --match '*' --day yesterday --out backup/$(date -u +%F-%H%M%S-%3N)-{day}.native`
	restore = `sluice import --server $NEW backup/*.native
sluice export --server $NEW --match '*' --all-time --format none`
	move = `set -o pipefail
sluice export --server $OLD --match '*' --all-time --format native | sluice import --server $NEW -`
	compare = `set -o pipefail
past="--start 0 --end $(date -d '10 minutes ago' +%s) --min-series 1"
old=$(sluice export --server $OLD --match '*' $past --format native | sluice verify -) &&
new=$(sluice export --server $NEW --match '*' $past --format native | sluice verify -) &&
test "$old" = "$new" && echo 'the same'`
)

// An operator follows the page in a folder of their own.
type operator struct {
	t   *testing.T
	dir string
	old *e2e.Cluster
}

func newOperator(t *testing.T, flags ...string) operator {
	return operator{t, t.TempDir(), up(t, flags...)}
}

func (o operator) run(script string, target *e2e.Cluster) e2e.Outcome {
	o.t.Helper()
	return o.shell(script, target)
}

// shell goes on after a failure, as the shell at which somebody types does.
func (o operator) shell(script string, target *e2e.Cluster) e2e.Outcome {
	o.t.Helper()
	return e2e.Shell(o.t, o.dir, "set +e\n"+script, "OLD="+o.old.URL, "NEW="+target.URL)
}

func (o operator) backups() []string {
	paths, _ := filepath.Glob(filepath.Join(o.dir, "backup", "*.native"))
	return paths
}

func (o operator) delete(name string, at int64) {
	o.t.Helper()
	when := time.UnixMilli(at).UTC().Format(time.RFC3339Nano)
	o.old.Sluice("delete", "--match", name, "--start", when, "--end", when, "--yes").Succeeded()
}

func up(t *testing.T, flags ...string) *e2e.Cluster {
	return e2e.Up(t, append([]string{"--shards", "1", "--leaves", "0", "--mids", "0"}, flags...)...)
}

func awaitCutoff(t *testing.T, c *e2e.Cluster, after int64) {
	e2e.Eventually(t, func() error {
		if c.ExportFrom(after).Status == 0 {
			return errors.New("the cluster still keeps that time")
		}
		return nil
	})
}

func today() int64 { return time.Now().Truncate(24 * time.Hour).UnixMilli() }

func sample(name string, at int64) e2e.Samples { return e2e.Samples{{Name: name, Time: at}: 1} }

func TestBackupRestoreAndMove(t *testing.T) {
	t.Parallel()
	o, today := newOperator(t, "--retention", "30d"), today()
	early := sample("a", today-20*day).With(sample("b", today-2*day)).With(sample("a", today-day))
	// Just after midnight, the comparison of clusters leaves out the end of yesterday.
	late := sample("a", today-1).With(sample("c", today-2)).With(sample("c", today-day/2))
	o.old.Save(early)
	o.run(full, o.old).Succeeded()
	o.run(daily, o.old).Succeeded()
	o.old.Save(late)
	o.run(daily, o.old).Succeeded()

	restored := up(t, "--shards", "2")
	for range 2 {
		o.run(restore, restored).Succeeded()
		restored.RequireHolds(0, early.With(late))
	}

	// A cluster that keeps less stands for a restore on a later day.
	later := up(t, "--retention", "10d")
	awaitCutoff(t, later, 1000)
	if out := o.run(restore, later).Succeeded(); !strings.Contains(out.Stdout, "1 expired sample") {
		t.Errorf("the restore says %s", out.Stdout)
	}
	later.RequireHolds(0, early.With(late).Only(func(p e2e.Point) bool { return p.Time > today-10*day }))

	larger := up(t, "--shards", "3", "--retention", "30d")
	larger.Save(early)
	o.run(compare, larger).Exited(1)
	o.run(move, larger).Succeeded()
	o.run(compare, larger).Succeeded()
	larger.RequireHolds(0, early.With(late))
}

func TestARestoreKeepsCorrectionsAndDeletions(t *testing.T) {
	t.Parallel()
	o, yesterday := newOperator(t), today()-day
	kept := sample("a", yesterday-day).With(sample("a", yesterday+1))
	o.old.Save(kept.With(sample("a", yesterday+2)).With(sample("a", yesterday+3)).With(sample("b", yesterday)))
	o.run(full, o.old).Succeeded()
	revised := fmt.Sprintf("printf 'timestamp,a\\n%d,7\\n' | sluice import --server $OLD --replace -", yesterday+2)
	o.shell(revised, o.old).Succeeded()
	o.delete("a", yesterday+3)
	o.delete("b", yesterday)
	o.run(daily, o.old).Succeeded()
	want := kept.With(e2e.Samples{{Name: "a", Time: yesterday + 2}: 7})

	restored := up(t)
	o.run(restore, restored).Succeeded()
	restored.RequireHolds(0, want)

	// A restore deletes nothing, and the order of its arguments doesn't matter.
	restored.Save(sample("c", yesterday))
	paths := o.backups()
	for range 2 {
		restored.Sluice("import", append([]string{"--replace"}, paths...)...).Succeeded()
		restored.RequireHolds(0, want.With(sample("c", yesterday)))
		slices.Reverse(paths)
	}
}

func TestALaterFullBackupDecidesForAllButExpiredTime(t *testing.T) {
	t.Parallel()
	o, today := newOperator(t), today()
	archived, recent := sample("a", today-20*day), sample("a", today-2*day)
	o.old.Save(archived.With(recent).With(sample("a", today-30*day)).With(sample("a", today-5*day)))
	o.run(full, o.old).Succeeded()
	o.delete("a", today-30*day) // each time the oldest sample, so that only the manifest shows why it is gone
	o.run(full, o.old).Succeeded()
	o.old.Down()
	o.shell(`sed -i '1a "retention": "10d",' `+o.old.TopologyFile(), o.old).Succeeded()
	o.old.Up()
	awaitCutoff(t, o.old, today-20*day)
	o.delete("a", today-5*day)
	o.run(full, o.old).Succeeded()

	restored := up(t)
	o.run(restore, restored).Succeeded()
	restored.RequireHolds(0, archived.With(recent))
}

func TestBackupsAfterAWrongDeletionLeaveTheEarlierOnes(t *testing.T) {
	t.Parallel()
	o := newOperator(t)
	saved := sample("a", today()-day).With(sample("a", today()-3*day)).With(sample("b", today()-day))
	o.old.Save(saved)
	o.run(full, o.old).Succeeded()
	o.run(daily, o.old).Succeeded()
	before := o.backups()
	o.old.Sluice("delete", "--match", "a", "--all-time", "--yes").Succeeded()
	o.run(full, o.old).Succeeded()
	o.run(daily, o.old).Succeeded()

	o.old.Sluice("import", before...).Succeeded()
	o.old.RequireHolds(0, saved)
}

func TestTheComparisonFailsUnlessItHasComparedSomething(t *testing.T) {
	t.Parallel()
	mustFail := func(out e2e.Outcome, cause string) {
		t.Helper()
		if out.Exited(1, cause); out.Stdout != "" {
			t.Errorf("it prints %s", out.Stdout)
		}
	}
	empty := newOperator(t)
	mustFail(empty.run(compare, empty.old), "--min-series")

	o := newOperator(t, "--secure")
	as := func(role string) string {
		return fmt.Sprintf("export SLUICE_CA_FILE=%[1]s/ca.pem SLUICE_TOKEN=$(cat %[1]s/%[2]s.token)\n", o.old.State().Credentials, role)
	}
	o.shell(as("write")+"printf 'timestamp,a\\n2026-01-01,1\\n' | sluice import --server $OLD -", o.old).Succeeded()
	o.shell(as("read")+compare, o.old).Succeeded()
	mustFail(o.shell(as("write")+compare, o.old), "token")
}

// CSV has no trailer, so a reader of a pipe cannot tell that it was cut.
func TestTheManualsPipesFailWhenTheExportIsCut(t *testing.T) {
	t.Parallel()
	o, samples := newOperator(t), e2e.Samples{}
	for i := range int64(50) {
		samples[e2e.Point{Name: "m", Time: today() + i}] = 1
	}
	o.old.Save(samples)
	cut := strings.Replace(move, "| sluice import", "| sed '$d' | sluice import", 1)
	o.shell(cut, up(t)).Exited(1, "sluice import")

	pages, _ := filepath.Glob("../../../../docs/*.md")
	piped := regexp.MustCompile(`sluice export [^|\n]*\| *(sluice|python)`)
	withTrailer := regexp.MustCompile(`--format (native|ndjson|arrow)`)
	for _, page := range pages {
		text, err := os.ReadFile(page)
		if err != nil {
			t.Fatal(err)
		}
		for _, pipe := range piped.FindAllString(string(text), -1) {
			if !withTrailer.MatchString(pipe) {
				t.Errorf("%s has the pipe %s", page, pipe)
			}
		}
	}
}
