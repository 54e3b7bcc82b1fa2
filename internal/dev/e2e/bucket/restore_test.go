package bucket_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestOneCommandRestoresAPrefixOrAPattern(t *testing.T) {
	r := newRig(t)
	kept := e2e.Samples{{Name: "a", Time: midnight - 1}: 1, {Name: "a", Time: midnight}: 2}
	r.Save(kept.With(e2e.Samples{{Name: "b", Time: midnight}: 3}))
	r.run("export", "--match", "*", "--all-time", "--out", r.url("backup/1-full.native")).Succeeded()
	r.run("delete", "--match", "b", "--all-time", "--yes").Succeeded()
	r.run(r.night("2027-01-03", "backup/2-day.native")...).Succeeded()
	r.run(r.night("2027-01-03", "night/{day}")...).Succeeded()

	for name, exports := range map[string]int{"backup": 2, "backup/": 2, "backup/*": 2, "backup/*.native": 2, "b*/?-*.native": 2, "": 3} {
		said := r.run("import", "--dry-run", r.url(name)).Succeeded().Stdout
		if !strings.Contains(said, "2 samples would be saved, in 1 series") || strings.Contains(said, "passed over") {
			t.Errorf("a dry run of %q says %s", name, said)
		}
		if said := r.run("verify", r.url(name)).Succeeded().Stdout; strings.Count(said, "\n") != exports {
			t.Errorf("verifying %q says %s", name, said)
		}
	}
	r.run("import", "--dry-run", r.url("backup/*.arrow")).Exited(1, "nothing matches")

	other := e2e.Up(t, "--shards", "1", "--leaves", "0", "--mids", "0")
	r.run("import", "--server", other.URL, r.url("backup")).Succeeded()
	other.RequireHolds(0, kept)
}
