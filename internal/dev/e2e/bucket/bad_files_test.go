package bucket_test

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

func readsFirstFileOf(day int64, request *http.Request) bool {
	return readsDayFile(request) && strings.Contains(request.URL.Path, catalog.FolderOf(day)+"/000001-")
}

// changeFiles replaces each file that the first backup wrote for a day, or removes it if change returns nil.
func (r *rig) changeFiles(day int64, change func([]byte) []byte) {
	var keys sync.Map
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if readsFirstFileOf(day, request) {
			keys.Store(strings.TrimPrefix(request.URL.Path, "/lake/"), nil)
		}
		pass()
	})
	defer r.stopIntercepting()
	r.run("verify", r.url("backup"))
	for key := range keys.Range {
		if content, found := r.store.Read(key.(string)); !found || !r.store.Write(key.(string), change(content)) {
			r.t.Fatalf("%s cannot be changed", key)
		}
	}
}

func TestACutOrFrozenFileStopsNoRestoreAndNoBackup(t *testing.T) {
	r := newRig(t)
	const cut, frozen = midnight + oneDay, midnight + 2*oneDay
	saved := meterDays(midnight, 3, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		switch {
		case readsFirstFileOf(cut, request):
			s3test.Refuse(http.StatusRequestedRangeNotSatisfiable, "InvalidRange")(w, request, nil)
		case readsFirstFileOf(frozen, request):
			s3test.Refuse(http.StatusForbidden, "InvalidObjectState")(w, request, nil)
		default:
			pass()
		}
	})
	into := r.other(1)
	r.restore(into).Exited(1, catalog.FolderOf(cut), catalog.FolderOf(frozen))
	into.RequireHolds(0, saved.Only(outside(cut, frozen)))
	r.backUp("--server", into.URL, "--take-over").Exited(1, "another cluster")

	late := meterDays(cut+1, 2, 10, 1)
	r.save(late)
	r.backUp().Succeeded()
	r.restore(into).Succeeded()
	into.RequireHolds(0, saved.With(late))
}

func TestARestoreThatAttachesNamesMissingAndDamagedFiles(t *testing.T) {
	r := newRig(t)
	first := today() - 10*oneDay
	saved, missing, damaged := meterDays(first, 10, 10, 24), first+8*oneDay, first+oneDay
	r.save(saved)
	r.backUp().Succeeded()
	r.Down()
	r.changeFiles(missing, func([]byte) []byte { return nil })
	r.changeFiles(damaged, func(content []byte) []byte {
		content[1] ^= 1
		return content
	})
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if isNode := !request.URL.Query().Has("X-Amz-Signature"); isNode && readsFirstFileOf(missing, request) {
			s3test.Refuse(http.StatusForbidden, "AccessDenied")(w, request, nil) // as to a reader who may not list
		} else {
			pass()
		}
	})
	r.archiving(e2e.New(t), "--shards", "1")
	r.restore(r.Cluster).Exited(1, catalog.FolderOf(missing), catalog.FolderOf(damaged), "nothing else was left out")
	r.run("delete", "--match", "*", "--day", catalog.Date(damaged), "--yes").Succeeded()
	r.RequireHolds(0, saved.Only(outside(missing, damaged)))
	r.backUp("--take-over").Succeeded()
}

func TestARestoreBeyondItsTokensLimitPermitsNoTakeOver(t *testing.T) {
	r := newRig(t, "--secure")
	old, dir := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0"), t.TempDir()
	old.Save(meterDays(midnight, 1, 100, 1))
	old.Sluice("backup", "--to", dir).Succeeded()
	r.environment = append(r.environment, r.token("admin"))
	limited := r.run("token", "add", "limited", "--can", "read,write", "--max-new-series", "10").Succeeded().Stdout
	r.environment = append(r.environment, "SLUICE_TOKEN="+strings.TrimSpace(limited))
	r.run("restore", "--from", dir).Exited(1, "has refused")
	r.run("backup", "--to", dir, "--take-over").Exited(1, "another cluster")
}

func TestATokenThatMayNotAttachRestoresFromTheArchive(t *testing.T) {
	r := newRig(t, "--secure")
	old := r.other(1)
	old.Save(meterDays(today()-10*oneDay, 1, 100, 1))
	r.backUp("--server", old.URL).Succeeded()
	r.Down()
	r.Up("--archive", r.url("backup"))
	r.use(r.Cluster)
	r.environment = append(r.environment, r.token("admin"))
	token := r.run("token", "add", "ops", "--can", "read,write").Succeeded().Stdout
	r.environment = append(r.environment, "SLUICE_TOKEN="+strings.TrimSpace(token))
	r.run("restore", "--from", r.url("backup")).Succeeded()
	r.run("verify", r.url("backup"), "--server", r.URL).Succeeded()
}

// A day of these series would take hours to compute.
func TestARestoreReadsNoGeneratedSeriesBack(t *testing.T) {
	r := newRig(t)
	r.save(meterDays(today()-10*oneDay, 1, 10, 24))
	r.backUp().Succeeded()
	r.Down()
	r.archiving(e2e.New(t), "--shards", "1", "--synthetic-series", "1000000000")
	r.restore(r.Cluster, "--replace").Succeeded()
}

func TestARestoreDoesNotSucceedOverADamagedFileOfItsDay(t *testing.T) {
	r, day := newRig(t), today()-10*oneDay
	saved := meterDays(day, 1, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	earlier := []string{"--as-of", time.Now().UTC().Format(time.RFC3339Nano), "--retry-for", "1s"}
	r.save(meterDays(day, 1, 20, 24)) // so many that the day is written anew
	r.backUp().Succeeded()
	r.Down()
	r.archiving(e2e.New(t), "--shards", "1")
	r.restore(r.Cluster).Succeeded()
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if readsDayFile(request) && !readsFirstFileOf(day, request) {
			s3test.Refuse(http.StatusNotFound, "NoSuchKey")(w, request, nil)
		} else {
			pass()
		}
	})
	r.restore(r.Cluster, earlier...).Exited(1, "archive")
	r.restore(r.Cluster, append(earlier, "--replace")...).Exited(1, "delete the day")
	r.run("delete", "--match", "*", "--day", catalog.Date(day), "--yes").Succeeded()
	r.restore(r.Cluster, earlier[:2]...).Succeeded()
	r.RequireHolds(0, saved)
}
