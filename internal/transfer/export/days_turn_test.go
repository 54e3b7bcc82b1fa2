package export

import (
	"context"
	"errors"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
)

func TestOneDayAtATimeHasItsStepsComputed(t *testing.T) {
	t.Parallel()
	server := apitest.Serve(t, apitest.Options{Data: pastData(10)})
	job := newJob(t, server, "out.parquet")
	job.Query.Start, job.Query.End, job.Query.Step = 1, overBy, overBy/100
	if _, err := Run(t.Context(), job); err != nil {
		t.Fatal(err)
	}
	m, err := files.LoadManifest(files.ManifestPath(job.Out))
	if err != nil {
		t.Fatal(err)
	}
	job.days = &days{computing: make(turn, 1)}
	endOther, _ := job.days.computing.await(t.Context())
	short, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	run, was := &exportRun{Job: job}, earlier{manifest: m, has: func(table.File) bool { return true }}
	if err := run.compare(short, was); err == nil || !errors.Is(short.Err(), context.DeadlineExceeded) {
		t.Errorf("beside another day, the comparison ends with %v", err)
	}
	if endOther(); run.compare(t.Context(), was) != nil {
		t.Error("it fails in its own turn")
	}
}
