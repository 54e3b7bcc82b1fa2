package exports_test

import (
	"strconv"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestAnEstimateCountsTheSeriesOfAllSteps(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "1", "--mids", "0")
	const midnight, hour = 1798934400000, 3600_000 // 2027-01-03
	var meters []client.Series
	for i := range 20_000 { // nine in ten report only in the morning
		s := client.Series{Labels: map[string]string{"__name__": "kw", "meter": strconv.Itoa(i)}}
		if s.Timestamps, s.Values = []int64{midnight + 6*hour}, []float64{1}; i%10 == 0 {
			s.Timestamps, s.Values = append(s.Timestamps, midnight+18*hour), append(s.Values, 2)
		}
		meters = append(meters, s)
	}
	write(t, c, meters...)
	const between = "2027-01-03T06:00:30Z"
	for _, job := range [][]string{
		{"--query", "kw * 1000", "--step", "6h", "--day", "2027-01-03"},
		{"--match", `kw{meter=~"1.."}`, "--step", "1m", "--start", between, "--end", between},
		{"--match", "kw", "--step", "1m", "--start", between, "--end", between},
		{"--match", "kw", "--step", "18h", "--day", "2027-01-03"},
	} {
		want := trailerOf(t, c.Sluice("export", append(job, "--format", "none")...).Succeeded().LastLine())
		if got := estimateOf(t, c, job...); !within(got.Series, want.Series, 0.1) {
			t.Errorf("%q: the estimate is %+v, for %+v", job, got, want.Totals)
		}
	}
}

func TestAnEstimateOfParquetCountsWhatNeighboursShare(t *testing.T) {
	t.Parallel()
	c, out := e2e.Up(t, "--shards", "1", "--leaves", "1", "--mids", "0", "--synthetic-series", "200000"), t.TempDir()
	job := []string{"--match", "*", "--day", "2027-01-03", "--out", out}
	c.Sluice("export", job...).Succeeded()
	manifest, err := files.LoadManifest(files.ManifestPath(out))
	if err != nil {
		t.Fatal(err)
	}
	var want int64
	for _, file := range manifest.Files {
		want += file.Bytes
	}
	if got := estimateOf(t, c, job...).Bytes; !within(got, want, 0.06) {
		t.Errorf("the estimate is %d bytes, for %d", got, want)
	}
}
