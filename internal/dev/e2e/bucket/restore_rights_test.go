package bucket_test

import (
	"net/http"
	"regexp"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/s3test"
)

func TestARestoreThatMayNotListNeedsABackupsName(t *testing.T) {
	r, saved := newRig(t), meterDays(midnight, 1, 10, 24)
	r.save(saved)
	r.backUp().Succeeded()
	r.intercept(func(w http.ResponseWriter, request *http.Request, pass func()) {
		if s3test.Operation(request) == "ListObjectsV2" {
			s3test.Refuse(http.StatusForbidden, "AccessDenied")(w, request, nil)
		} else {
			pass()
		}
	})
	into := r.other(1)
	r.backUp("--list").Exited(0, "there may be later backups")
	refusal := r.restore(into).Exited(1, "the right to list", "--backup NAME")
	r.restore(into, "--backup", regexp.MustCompile(`000001-\w+`).FindString(refusal.Stderr)).Succeeded()
	into.RequireHolds(0, saved)
}
