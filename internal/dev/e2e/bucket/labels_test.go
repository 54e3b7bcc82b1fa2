package bucket_test

import (
	"strconv"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// In JSON and in a form, such a label grows to eight times its length.
func TestSmallServersExportTheLongestLabels(t *testing.T) {
	r := newRig(t, "--roots", "2", "--memory", "64MiB")
	samples := e2e.Samples{}
	for i := range 5 {
		samples[e2e.Point{Name: strings.Repeat("<", 29_000) + strconv.Itoa(i), Time: midnight}] = 1
	}
	r.Save(samples)
	want := r.run(r.night("2027-01-03", "plain")...).Succeeded().LastLine()
	for _, tasks := range []string{"2", "256"} {
		r.exports(want, r.night("2027-01-03", "night", "--in-cluster", "--parallel", tasks,
			"--server", r.URL, "--server", r.Node("root-1").URL)...)
	}
	r.RequireAlive()
}
