package bucket_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestABucketTakesNoExportInsideAnother(t *testing.T) {
	const nested = "an export lies inside another"
	knownbug.Expect(t, nested, func(t *testing.T) {
		r := newRig(t, "--synthetic-series", "10")
		r.run(r.night("2027-01-03", "night", "--format", "parquet")...).Succeeded()
		if r.run(r.night("2027-01-03", "night/hourly", "--format", "parquet")...).Status == 0 {
			t.Error(nested)
		}
	})
}
