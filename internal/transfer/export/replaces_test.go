package export

import (
	"errors"
	"os"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/series"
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
		r := exportRun{Job: Job{DateZone: c.b}, checkpoint: checkpoint{Spec: spec{Query: query}}}
		err := r.checkReplaces(earlier{manifest: &files.Manifest{DateZone: c.a, Query: query}, holdsData: true})
		if (err != nil) != c.other {
			t.Errorf("%+v gives %v", c, err)
		}
	}
}

func TestAClearlyShorterRangeNeedsOverwrite(t *testing.T) {
	const hour, day = 3_600_000, 24 * 3_600_000
	finished := time.Date(2027, 1, 8, 0, 15, 0, 0, time.UTC)
	today := finished.Truncate(24 * time.Hour).UnixMilli()
	between := func(start, end int64) files.Query { return files.Query{Start: start, End: end - 1} }
	allTime := files.Query{Start: series.MinTime, End: series.MaxTime}
	for name, c := range map[string]struct {
		was, now files.Query
		refused  bool
	}{
		"a day for all time":          {allTime, between(today-day, today), true},
		"a day for two":               {between(today-2*day, today), between(today-day, today), true},
		"23 hours for 25":             {between(today-25*hour, today), between(today, today+23*hour), false},
		"February for January":        {between(today-31*day, today), between(today, today+28*day), false},
		"all time for a day":          {between(today-day, today), allTime, false},
		"from 0 to now, for all time": {allTime, between(0, today+day), false},
	} {
		for _, overwrite := range []bool{false, true} {
			r := exportRun{Job: Job{Overwrite: overwrite}, checkpoint: checkpoint{Spec: spec{Query: c.now}}}
			err := r.checkReplaces(earlier{manifest: &files.Manifest{Query: c.was, Finished: finished}, holdsData: true})
			if errors.Is(err, errRejected) != (c.refused && !overwrite) {
				t.Errorf("%s, with overwrite %v: %v", name, overwrite, err)
			}
		}
	}
}
