package bucket_test

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// lose has the store deny the day files that the first backup wrote for some days.
func (r *rig) lose(days ...int64) {
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		isAsked := func(day int64) bool { return strings.Contains(request.URL.Path, catalog.FolderOf(day)+"/000001-") }
		if !readsDayFile(request) || !slices.ContainsFunc(days, isAsked) {
			pass()
			return
		}
		w.WriteHeader(http.StatusNotFound)
		_, _ = io.WriteString(w, "<Error><Code>NoSuchKey</Code></Error>")
	})
}

func outside(days ...int64) func(e2e.Point) bool {
	return func(p e2e.Point) bool { return !slices.Contains(days, p.Time-p.Time%oneDay) }
}

func TestALostFileHidesNoOtherDay(t *testing.T) {
	r, first := newRig(t), today()-10*oneDay
	saved, older, newer := meterDays(first, 10, 40, 48), first+oneDay, first+9*oneDay
	r.save(saved)
	r.backUp().Succeeded()
	r.lose(older, newer)
	both := []string{catalog.FolderOf(older), catalog.FolderOf(newer)}
	for _, into := range []*e2e.Cluster{r.other(1), e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")} { // the client reads for the second
		r.restore(into).Exited(1, both...)
		into.RequireHolds(0, saved.Only(outside(older, newer)))
	}
	r.run("verify", r.url("backup")).Exited(1, append(both, "the latest backup is damaged")...)

	late := e2e.Samples{{Name: "m1", Time: newer + 1}: 1}
	r.Save(late)
	r.backUp().Succeeded() // whose patch has nothing to build on
	r.backUp("--rewrite", catalog.Date(older), "--rewrite", catalog.Date(newer)).Succeeded()
	if said := r.run("verify", "--server", r.URL, r.url("backup")).Exited(1, both...).Stderr; strings.Contains(said, "the latest backup is damaged") {
		t.Errorf("after a rewrite, verify says:\n%s", said)
	}
	r.requireRestores(saved.With(late), 1)
}

func TestADayThatTheArchiveHasLostComesBackFromASecondBackup(t *testing.T) {
	r, first, saved := newArchive(t, "--leaves", "2")
	original, second, lost := r.Cluster, t.TempDir(), first+7*oneDay
	r.run("backup", "--to", second).Succeeded()
	r.lose(lost)
	r.archiving(e2e.New(t), "--shards", "1")
	r.restore(r.Cluster).Exited(1, catalog.FolderOf(lost), "nothing else was left out")
	r.RequireHolds(0, saved.Only(outside(lost)))

	r.use(original)
	r.run("delete", "--match", "*", "--day", catalog.Date(lost), "--yes").Succeeded()
	r.backUp().Succeeded()
	r.run("restore", "--from", second, "--day", catalog.Date(lost)).Succeeded()
	r.backUp().Succeeded()
	r.review(8)
	r.RequireEveryPairHolds(0, saved)

	r.Down()
	e2e.Run(t, "up", "--dir", r.Dir, "--archive", "").Exited(2, "raise --keep-local")
}

func TestAChangedDayThatTheArchiveHasLostKeepsNoOtherOutOfTheBackups(t *testing.T) {
	r, lost, saved := newArchive(t)
	places, date := []string{t.TempDir(), r.url("backup")}, catalog.Date(lost)
	r.run("backup", "--to", places[0]).Succeeded()
	r.lose(lost)
	live := e2e.Samples{{Name: "m1", Time: today()}: 1}
	r.Save(live)
	r.save(e2e.Samples{{Name: "m2", Time: lost}: -1}, "--replace")
	for _, place := range places {
		r.run("backup", "--to", place, "--keep", "0s", "--retry-for", "2s").Exited(1, "lacks the changes to "+date, "is missing")
	}
	r.run("verify", places[0]).Exited(1, "lacks the changes to "+date)
	into := r.other(1)
	r.restore(into, "--day", catalog.Date(today())).Succeeded()
	into.RequireHolds(0, live)
	into.Sluice("restore", "--from", places[0]).Exited(1, date+" only as the one before")
	into.RequireHolds(0, saved.With(live))
}

func TestRestoringADayThatTheArchiveHasLostDoesNotPassForARepair(t *testing.T) {
	r, lost, _ := newArchive(t)
	second := t.TempDir()
	r.run("backup", "--to", second).Succeeded()
	r.lose(lost)
	r.run("restore", "--from", second, "--day", catalog.Date(lost), "--retry-for", "2s").Exited(1, "is missing")
}

func TestADayThatTheArchiveHasLostStopsTheRestoreOfNoOther(t *testing.T) {
	r, deleted, saved := newArchive(t)
	places, lost := []string{t.TempDir(), r.url("second")}, deleted+oneDay
	for _, place := range places {
		r.run("backup", "--to", place).Succeeded()
	}
	r.run("backup", "--to", places[1], "--rewrite", catalog.Date(lost)).Succeeded() // or lose would take that file too
	r.lose(lost)
	for _, place := range places {
		r.run("delete", "--match", "*", "--day", catalog.Date(deleted), "--yes").Succeeded()
		r.run("restore", "--from", place, "--match", "m1", "--start", moment(deleted), "--end", moment(lost+oneDay-1), "--parallel", "1", "--retry-for", "2s").
			Exited(1, "restore of "+catalog.Date(lost), "is missing", "going on with the rest")
	}
	r.stopIntercepting()
	r.RequireHolds(0, saved.Only(func(p e2e.Point) bool { return p.Name == "m1" || outside(deleted)(p) }))
}

func TestABackupOfAnUnchangedDayIsWholeOnceItsFileIsBack(t *testing.T) {
	r, lost, _ := newArchive(t)
	r.lose(lost)
	r.backUp("--rewrite", catalog.Date(lost), "--retry-for", "2s").Exited(1, catalog.Date(lost), "is missing")
	r.run("verify", r.url("backup")).Exited(1, "the latest backup is damaged")
	r.stopIntercepting()
	r.run("verify", r.url("backup")).Succeeded()
}
