package bucket_test

import (
	"net/http"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestARunThatFindsANightFreshTakesOverFromAnOlderOne(t *testing.T) {
	r := newRig(t)
	r.Save(twoDays())
	for _, out := range []string{"night", "night.csv"} {
		job := []string{"export", "--match", "*", "--day", "2027-01-03", "--if-changed", "--out", r.url(out)}
		r.run(job...).Succeeded()
		r.Save(e2e.Samples{{Name: "faulty", Time: midnight}: 99999})
		trap := r.trap(0, func(request *http.Request) bool { return request.URL.Query().Has("partNumber") })
		older := r.start(job...)
		if !trap.catches(older) {
			t.Fatal("the older run has sent no part")
		}
		r.Sluice("delete", "--match", "faulty", "--all-time", "--yes").Succeeded()
		r.run(job...).Exited(0, "is fresh")
		trap.release()
		if status, stderr := older.finish(); status != 1 {
			t.Errorf("the older run exits with %d:\n%s", status, stderr)
		}
		r.run(job...).Exited(0, "is fresh")
	}
}
