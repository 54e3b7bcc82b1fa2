package export

import (
	"errors"
	"os"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestAFileThatWasPackedLaterIsStillGuarded(t *testing.T) {
	data := apitest.Generate(5, 10)
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.csv")
	requireRun(t, job, data)
	if err := os.Rename(job.Out, job.Out+".gz"); err != nil { // the guard reads only the manifest
		t.Fatal(err)
	}
	job.Out, job.Compression, job.Query.Match = job.Out+".gz", "gzip", append(job.Query.Match, "other")
	if _, err := Run(t.Context(), job); !errors.Is(err, errRejected) {
		t.Errorf("another query's export gives %v", err)
	}
}

func TestZonesDifferByTheirClocksAndNotTheirNames(t *testing.T) {
	winter, summer := time.Date(2026, 1, 5, 0, 0, 0, 0, time.UTC).UnixMilli(), time.Date(2026, 7, 5, 0, 0, 0, 0, time.UTC).UnixMilli()
	for _, c := range []struct {
		a, b  string
		end   int64
		other bool
	}{
		{"UTC", "Etc/UTC", summer, false},
		{"Europe/Oslo", "Europe/Berlin", summer, false},
		{"UTC", "Europe/Oslo", winter, true},
		{"UTC", "Europe/London", winter, false},
		{"UTC", "Europe/London", summer, true},
		{"UTC", "No/Where", winter, true},
	} {
		query := files.Query{Start: winter, End: c.end}
		r := run{Job: Job{DateZone: c.b}, checkpoint: checkpoint{Spec: spec{Query: query}}}
		err := r.checkReplaces(earlier{manifest: &files.Manifest{DateZone: c.a, Query: query}, holdsData: true})
		if (err != nil) != c.other {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}
