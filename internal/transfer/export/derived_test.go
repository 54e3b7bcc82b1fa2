package export

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

type listedSeries struct {
	ID     int64   `parquet:"series_id"`
	Labels string  `parquet:"labels"`
	Name   string  `parquet:"__name__,optional"`
	Absent *string `parquet:"absent,optional"`
}

func withSeries(t *testing.T, data apitest.Data) (_ Job, list string) {
	job := newJob(t, apitest.Serve(t, apitest.Options{Data: data}), "out.parquet")
	job.LabelColumns, job.Derived = []string{"absent", "__name__"}, Derived{SeriesOut: t.TempDir(), Lake: new(lake.Lake)}
	return job, filepath.Join(job.Derived.SeriesOut, "series.parquet")
}

func TestEachSeriesIsListedOnce(t *testing.T) {
	long := apitest.Generate(30, 1440)
	long[10].Samples = apitest.Generate(1, 2_500_000)[0].Samples // spans row groups, and with small ones stretches
	for _, data := range []apitest.Data{long, apitest.Generate(40_000, 2), nil} {
		var want []listedSeries
		for _, s := range data {
			want = append(want, listedSeries{ID: table.ID(s.Key), Labels: string(s.Key.AppendJSON(nil)), Name: "m"})
		}
		job, list := withSeries(t, data)
		for _, job.Layout.GroupRows = range []int{0, 4000} {
			job.Parallel = 1 + job.Layout.GroupRows/2000
			requireRun(t, job, data)
			if got, err := parquet.ReadFile[listedSeries](list); err != nil || !slices.Equal(got, want) {
				t.Fatalf("%+v: %d series are listed, want %d (%v)", job.Layout, len(got), len(want), err)
			}
		}
	}
}

func TestTheListOfAFreshExportIsWrittenOnlyIfItIsMissing(t *testing.T) {
	data := apitest.Generate(30, 100)
	job, list := withSeries(t, data)
	job.IfChanged = true
	var seen []os.FileInfo
	for run := range 3 {
		if run == 2 {
			if err := os.Rename(list, filepath.Join(t.TempDir(), "old")); err != nil {
				t.Fatal(err)
			}
		}
		requireRun(t, job, data)
		info, err := os.Stat(list)
		if err != nil {
			t.Fatal(err)
		}
		seen = append(seen, info)
	}
	if !os.SameFile(seen[0], seen[1]) || seen[2].Size() != seen[0].Size() {
		t.Error("a fresh list was written again, or a missing one differently")
	}
}

func TestObstaclesToAListAreFoundBeforeTheWork(t *testing.T) {
	data := apitest.Generate(3, 10)
	for symptom, spoil := range map[string]func(job *Job, list string) error{
		"no part of a list": func(_ *Job, list string) error { return os.WriteFile(list+".txt", nil, 0o666) },
		"not Sluice's":      func(_ *Job, list string) error { return os.WriteFile(list, bytes.Repeat([]byte("x"), 50), 0o666) },
		"by another export": func(job *Job, _ string) error {
			other := *job
			other.Out, other.Query.Match = t.TempDir(), []string{"m", "n"}
			_, err := Run(t.Context(), other)
			return err
		},
		"must lie apart": func(job *Job, _ string) error {
			job.Derived.SeriesOut = job.Out + "/series"
			return nil
		},
	} {
		job, list := withSeries(t, data)
		if err := spoil(&job, list); err != nil {
			t.Fatal(err)
		}
		if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), symptom) || exists(job.Out) {
			t.Errorf("want %q and no export, got %v", symptom, err)
		}
	}
}

func TestVerifyingALakePassesOverWhatIsDerived(t *testing.T) {
	data, dir := apitest.Generate(3, 10), t.TempDir()
	job, _ := withSeries(t, data)
	job.Out, job.Layout.Micros = filepath.Join(dir, "night"), true
	for series, samples := range map[string]string{"list": "", "series-table": filepath.Join(dir, "table")} {
		job.Derived.Date, job.Derived.SeriesOut, job.Derived.Table = "2027-01-03", filepath.Join(dir, series), samples
		requireRun(t, job, data)
		if read, err := verify(t, dir); err != nil || read.Totals != data.Totals() {
			t.Errorf("the lake gives %+v, %v", read, err)
		}
	}
}
