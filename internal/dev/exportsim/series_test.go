package exportsim

import (
	"bytes"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"kestrelgrid.example/sluice/internal/dev/s3test"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

const listKey = "series/series.parquet"

// exportWithList checks the list of series, and reports whether the client has read it from the export's files.
func (w *world) exportWithList() (hasRead bool) {
	job := inCluster
	job.Derived = export.Derived{SeriesOut: "s3://lake/series", Lake: new(lake.Lake)}
	w.spoil(func(r *http.Request, _ string, _ int) s3test.Mishap {
		hasRead = hasRead || r.Header.Get("Range") != "" && strings.Contains(r.URL.Path, "/part-")
		return nil
	})
	w.start(job, 20, func(r *run) {
		job.Derived.Lake.Link.Transport, job.Derived.Lake.Link.Patience = storeLink{r.process}, w.clientOf("http://root-0").RetryFor()
	}).mustSucceed()
	w.calmDown()

	type row struct {
		Labels string `parquet:"labels"`
	}
	var want []row
	for _, s := range w.data {
		want = append(want, row{string(s.Key.AppendJSON(nil))})
	}
	file := w.bucket.Objects()[listKey].Content
	got, err := parquet.Read[row](bytes.NewReader(file), int64(len(file)))
	slices.SortFunc(got, func(a, b row) int { return strings.Compare(a.Labels, b.Labels) })
	if err != nil || !slices.Equal(got, want) {
		w.t.Fatalf("wrong answer: %d series are listed, want %d (%v)", len(got), len(want), err)
	}
	return hasRead
}

func TestWorkersListTheirSeries(t *testing.T) {
	roomy := small
	roomy.Memory = 1 << 30
	for seed := range uint64(5) {
		simulate(t, seed, roomy, func(w *world) {
			w.setMishaps(0.04)
			if w.exportWithList() {
				t.Error("the client has read the series from the files")
			}
		})
	}
}

func TestTheClientListsTheSeriesIfWorkersHaveNot(t *testing.T) {
	simulate(t, 1, small, func(w *world) {
		if !w.exportWithList() {
			t.Error("workers without the memory have made lists")
		}
	})
	roomy := small
	roomy.Memory = 1 << 30
	simulate(t, 1, roomy, func(w *world) {
		w.dieAt(inCluster, hasWork)
		if !w.exportWithList() {
			t.Error("a resumed job has had lists of the earlier run's files")
		}
		w.requireNoUploads()
	})
}
