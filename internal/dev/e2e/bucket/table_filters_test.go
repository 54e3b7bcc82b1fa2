package bucket_test

import (
	"os"
	"os/exec"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func (r *rig) tryFilters(tables ...string) e2e.Outcome {
	return e2e.Finish(r.t, r.icebergPython(append([]string{"testdata/filters.py"}, tables...)...))
}

func TestEveryFilterFindsItsRowsWithAnyColumns(t *testing.T) {
	r := newRig(t)
	r.Save(twoDays())
	r.run(tableJob(r.url("nights"), r.url("table"), r.url("series"), "--last", "2", "--in-cluster")...).Succeeded()
	r.tryFilters(r.url("table"), r.url("series")).Succeeded()
}

func TestAJobMendsAllNightsOfATableOfTheLastRelease(t *testing.T) {
	r, nights, samples := newRig(t), t.TempDir(), t.TempDir()
	r.Save(twoDays())
	job := tableJob(nights, samples, r.url("series"), "--server", r.URL)
	old := exec.CommandContext(t.Context(), e2e.Release(t, "cbf88cf3"), append(job, "--last", "2")...)
	old.Env = append(os.Environ(), r.environment...)
	e2e.Finish(t, old).Succeeded()
	r.tryFilters(samples).Exited(1, "pyiceberg reads 0 rows")

	must(t, os.RemoveAll(nights+"/2027-01-02"))
	r.Sluice("delete", "--match", "*", "--day", "2027-01-02", "--yes").Succeeded()
	r.run(job...).Exited(0, "is fresh", "adding the column night")
	r.tryFilters(samples, r.url("series")).Succeeded()
	r.newTableReader().requireHolds(samples, r.url("series"), twoDays())
}
