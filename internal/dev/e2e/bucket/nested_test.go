package bucket_test

import (
	"strings"
	"testing"
)

func TestABucketTakesNoExportInsideAnother(t *testing.T) {
	r := newRig(t, "--synthetic-series", "10")
	r.run(r.night("2027-01-03", "night", "--format", "parquet")...).Succeeded()
	for _, job := range [][]string{
		r.night("2027-01-03", "night/hourly", "--format", "parquet"),
		r.night("2027-01-03", "night/a/b/c.csv"),
		r.night("2027-01-03", "beside", "--format", "parquet", "--table", r.url("night/table")),
		r.night("2027-01-03", "beside", "--format", "parquet", "--series-out", r.url("night/series")),
	} {
		if ended := r.run(job...); ended.Status == 0 || !strings.Contains(ended.Stderr, "is an export, and its readers") {
			t.Errorf("%q exits with %d: %s", job, ended.Status, ended.Stderr)
		}
	}
	r.run(r.night("2027-01-03", "nightly/hourly", "--format", "parquet")...).Succeeded()
}
