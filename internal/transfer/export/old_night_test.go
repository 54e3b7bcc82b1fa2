package export

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestAnExportWithoutAHistoryKeepsItsValuesAfterARollback(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the corrected value is gone", func(t *testing.T) {
		corrected, older := pastData(10), pastData(10)
		corrected[0].Values[0] = -12345
		job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), corrected, time.Minute, result.Lineage{})
		requireRun(t, job, corrected)
		_, err := Run(t.Context(), from(t, job, older, time.Minute, lineageAt(9, 7)))
		if kept, _ := verify(t, job.Out); kept.Totals != corrected.Totals() {
			t.Errorf("the corrected value is gone, and the run gives %v", err)
		}
	})
}
