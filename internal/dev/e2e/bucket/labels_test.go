package bucket_test

import (
	"fmt"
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

// The root relays the task to itself, so it holds the message three times.
func TestATaskWithALongSelectorLeavesRoomForItsPolls(t *testing.T) {
	r := newRig(t, "--shards", "8", "--leaves", "0", "--mids", "0", "--memory", "64MiB", "--synthetic-series", "5000")
	names := make([]string, 9000)
	for i := range names {
		names[i] = fmt.Sprintf("ied-%08d", i)
	}
	r.run("export", "--match", `{device=~"`+strings.Join(names, "|")+`"}`, "--day", "2027-01-03",
		"--out", r.url("night"), "--in-cluster").Exited(0, `"series":5000,`)
}
