package bucket_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

func TestKeepBesideADeadReplicaOnlyWarns(t *testing.T) {
	r, first, saved := newArchive(t)
	var removed atomic.Int64
	r.intercept(func(_ http.ResponseWriter, request *http.Request, pass func()) {
		if request.Method == http.MethodDelete && strings.HasSuffix(request.URL.Path, ".day") && !request.URL.Query().Has("uploadId") {
			removed.Add(1)
		}
		pass()
	})
	r.Kill("storage-0-c")
	local := first + 9*oneDay
	r.backUp("--keep", "0s", "--rewrite", catalog.Date(local), "--retry-for", "5s").Exited(0, "for a later backup to remove", "storage-0-c")
	if removed.Load() > 0 {
		t.Errorf("%d day files were removed beside a replica that may read them", removed.Load())
	}
	r.Start("storage-0-c")
	r.AwaitReady("storage-0-c")
	if out := r.backUp("--keep", "0s").Succeeded(); removed.Load() == 0 {
		t.Errorf("no day file is removed once the replica is back: %s", out.Stderr)
	}
	r.RequireEveryPairHolds(0, saved)
}

// disableKeyOf has the store refuse to read the day files of one run, as after their KMS key was disabled.
func (r *rig) disableKeyOf(run string) {
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if readsDayFile(request) && strings.Contains(request.URL.Path, "/"+run+"-") {
			s3test.Refuse(http.StatusBadRequest, "KMS.DisabledException")(w, request, nil)
		} else {
			pass()
		}
	})
}

func TestADisabledKeyStopsNoBackup(t *testing.T) {
	r, saved, late := newRig(t), meterDays(midnight, 1, 10, 24), meterDays(midnight+1, 1, 10, 1)
	r.save(saved)
	r.backUp().Succeeded()
	r.disableKeyOf("000001")
	r.save(late)
	r.backUp().Succeeded()
	r.requireRestores(saved.With(late), 1)
}

func TestKeepTakesNoFileUnderADisabledKeyForSound(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 1, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	r.backUp("--rewrite", catalog.Date(midnight)).Succeeded()
	r.disableKeyOf("000002")
	r.backUp("--keep", "0s").Exited(0, "backup 1 stays")
	r.requireRestores(saved, 1)
}
