package releases_test

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// exports returns the flags of each output in the archive of that name.
func (r release) exports() map[string][]string {
	outputs := map[string][]string{
		"backup.native": nil, "parquet": nil, "text.csv.gz": nil, "text.ndjson.zst": nil, "table.arrow": nil,
	}
	if r.isSince(second) {
		outputs["version1.native"], outputs["version2.native"] = []string{"--native-version", "1"}, []string{"--native-version", "2"}
		delete(outputs, "backup.native")
	}
	return outputs
}

// They have all that the archive "edited" holds. So has the folder "parts", in two backups of one plan.
func TestRecordExports(t *testing.T) {
	r := recording(t, first)
	c, dir := r.unpack(t, "edited"), t.TempDir()
	c.Up()
	job := []string{"--match", `{__name__=~".+"}`, "--start", "1969-01-01T00:00:00Z", "--end", "2026-12-31T00:00:00Z"}
	if r.isSince(third) {
		job = []string{"--match", "*", "--all-time"}
	}
	for name, flags := range r.exports() {
		c.Sluice("export", slices.Concat(job, flags, []string{"--out", filepath.Join(dir, name)})...).Succeeded()
	}
	plan := filepath.Join(t.TempDir(), "plan.json")
	c.Sluice("export", append(job, "--plan", plan, "--parts", "2")...).Succeeded()
	for part := range 2 {
		out := filepath.Join(dir, "parts", fmt.Sprint(part, ".native"))
		must(t, os.MkdirAll(filepath.Dir(out), 0o755))
		c.Sluice("export", "--plan", plan, "--part", fmt.Sprint(part), "--out", out).Succeeded()
	}
	r.packFiles(t, "exports", dir, ".")
}

func TestExportsVerifyAndGoBackIn(t *testing.T) {
	forEach(t, first, func(t *testing.T, r release) {
		c, dir := upSmall(t, "1"), t.TempDir()
		r.unpackFiles(t, "exports", dir)
		for _, name := range append(slices.Sorted(maps.Keys(r.exports())), "parts") {
			trailer := e2e.Run(t, "verify", filepath.Join(dir, name)).Succeeded().Stdout
			if want := fmt.Sprintf(`"samples":%d,`, len(r.edited())); !strings.Contains(trailer, want) {
				t.Errorf("%s has the trailer %s, want %s", name, trailer, want)
			}
			c.Sluice("import", filepath.Join(dir, name)).Succeeded()
			c.RequireHolds(allTime, r.edited())
			c.Sluice("delete", "--match", `{__name__=~".+"}`, "--all-time", "--yes").Succeeded()
		}
	})
}
