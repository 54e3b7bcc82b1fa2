package bucket_test

import (
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestArchivedDaysFollowTheirSeriesThroughSplits(t *testing.T) {
	r, first, saved := newArchive(t, "--spares", "9")
	r.run("grow", "--shards", "5").Succeeded()
	r.RequireHolds(0, saved)

	if reply := e2e.Send(t, r.URL+"/api/v1/write", meterDays(first, 1, 40, 1).With(e2e.Samples{{Name: "m2", Time: first}: -1})); reply.Status != http.StatusBadRequest {
		t.Errorf("a second value for an archived sample gets %+v", reply)
	}
	r.run("delete", "--match", `{__name__=~"m.*3"}`, "--all-time", "--yes").Succeeded()
	saved = saved.Only(func(p e2e.Point) bool { return p.Name[len(p.Name)-1] != '3' })
	r.backUp("--keep", "0s").Succeeded() // while the children's stubs still point into their parents' files
	r.RequireHolds(0, saved)
}
