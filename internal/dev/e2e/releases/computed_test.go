package releases_test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// computations has the flags of some exports of computed values, by the word that marks them.
var computations = map[string]string{
	"steps": "--match long --step 12h --day 2026-01-02",
	"query": "--query long --step 12h --day 2026-01-02",
	"twa":   "--match long --step 1mo --agg twa --month 2026-01",
}

var markedFormats = []string{"native", "ndjson", "arrow", "parquet", "csv"}

func computedJob(word, format, dir string) []string {
	return slices.Concat(strings.Fields(computations[word]), []string{"--format", format, "--out", filepath.Join(dir, word+"."+format)})
}

func TestRecordComputedExports(t *testing.T) {
	r := recording(t, seventh)
	c, dir := upSmall(t, "1"), t.TempDir()
	c.Save(batch(0))
	for word := range computations {
		for _, format := range markedFormats {
			c.Sluice("export", computedJob(word, format, dir)...).Succeeded()
		}
	}
	r.packFiles(t, "computed", dir, ".")
}

func TestComputedExportsVerifyAndStayOutOfTheRawSamples(t *testing.T) {
	forEach(t, seventh, func(t *testing.T, r release) {
		dir := t.TempDir()
		r.unpackFiles(t, "computed", dir)
		for word := range computations {
			for _, format := range markedFormats {
				path := filepath.Join(dir, word+"."+format)
				e2e.Run(t, "verify", path).Succeeded()
				e2e.Run(t, "import", "--dry-run", path).Exited(1, "--label derived="+word)
			}
		}
	})
}
