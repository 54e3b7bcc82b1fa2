package export

import (
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/format/result"
)

func TestAnExportWithoutAHistoryKeepsItsValuesAfterARollback(t *testing.T) {
	t.Parallel()
	for _, ifChanged := range []bool{false, true} {
		corrected, older := pastData(10), pastData(10)
		corrected[0].Values[0] = -12345
		job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), corrected, time.Minute, result.Lineage{})
		requireRun(t, job, corrected)
		job = from(t, job, older, time.Minute, lineageAt(9, 7))
		job.IfChanged = ifChanged
		if _, err := Run(t.Context(), job); err == nil || !strings.Contains(err.Error(), "--overwrite") {
			t.Errorf("with IfChanged %t, the run gives %v", ifChanged, err)
		}
		if kept, _ := verify(t, job.Out); kept.Totals != corrected.Totals() {
			t.Errorf("with IfChanged %t, the corrected value is gone", ifChanged)
		}
		job.Overwrite = true
		requireRun(t, job, older)
	}
}

func TestOneOverwriteGivesAFreshExportAHistory(t *testing.T) {
	t.Parallel()
	data, corrected := pastData(10), pastData(10)
	corrected[0].Values[0] = -12345
	job := from(t, newJob(t, apitest.Serve(t, apitest.Options{}), "out.parquet"), data, time.Minute, result.Lineage{})
	requireRun(t, job, data)
	job.IfChanged, job.Overwrite = true, true
	requireRun(t, from(t, job, data, time.Minute, lineageAt(9, 7)), data)
	job.Overwrite = false
	requireRun(t, from(t, job, corrected, time.Minute, lineageAt(10, 7)), corrected)
}
