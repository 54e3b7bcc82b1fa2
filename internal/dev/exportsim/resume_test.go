package exportsim

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

func TestAResumedExportHoldsWhatChangedMeanwhile(t *testing.T) {
	for _, resumer := range kinds {
		first := resumer
		if first.Format == "parquet" { // so that some ranges are done, and others are not
			first = inCluster
		}
		options := apitest.Options{Data: apitest.Generate(40, 20)}
		events := simulate(t, 1, options, func(w *world) {
			w.stopHalfway(first)
			options.Data[0].Values[0]++
			w.requireHolds(w.start(resumer, 20, nil).mustSucceed().want)
			w.requireNoUploads()
		})
		requireEvents(t, events, "going on after")
	}
}

// stopHalfway runs a job until one of its ranges is done.
func (w *world) stopHalfway(job export.Job) {
	for _, s := range w.servers {
		s.slowDown(300 * time.Millisecond) // a record is saved only once a second
	}
	_ = w.start(job, 20, func(r *run) {
		r.slowDown(100 * time.Millisecond)
		w.stopWhen(r, func(record s3test.Object) bool { return strings.Contains(string(record.Content), `"done": true`) })
	}).wait()
	w.calmDown()
}
