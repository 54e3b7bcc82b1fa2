package releases_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// backedUp returns what the second of the recorded backups holds. The first holds batch 0.
func backedUp() e2e.Samples {
	return batch(0).Only(func(p e2e.Point) bool { return p.Name != "meter1" }).With(batch(1)).With(e2e.Samples{{Name: "long", Time: newYear}: -1})
}

// The archive "backups" has two runs of `sluice backup`, and "backed-up" is the cluster that they are of.
func TestRecordBackups(t *testing.T) {
	r := recording(t, fifth)
	c, dir := upSmall(t, "2"), t.TempDir()
	c.Save(batch(0))
	c.Sluice("backup", "--to", filepath.Join(dir, "backup")).Succeeded()
	c.Sluice("delete", "--match", "meter1", "--all-time", "--yes").Succeeded()
	c.Save(batch(1))
	correct := e2e.Command(t, "import", "--server", c.URL, "--replace", "--unchecked", "-")
	correct.Stdin = strings.NewReader(fmt.Sprintf(`{"metric":{"__name__":"long"},"timestamps":[%d],"values":[-1]}`, newYear))
	e2e.Finish(t, correct).Succeeded()
	c.Sluice("backup", "--to", filepath.Join(dir, "backup")).Succeeded()
	c.RequireHolds(allTime, backedUp())
	c.Down()
	r.pack(t, "backed-up", c)
	r.packFiles(t, "backups", dir, ".")
}

func TestBackupsRestoreAndGoOn(t *testing.T) {
	forEach(t, fifth, func(t *testing.T, r release) {
		dir := t.TempDir()
		r.unpackFiles(t, "backups", dir)
		backup, empty := filepath.Join(dir, "backup"), upSmall(t, "1")
		requireRestores := func(want e2e.Samples, flags ...string) {
			t.Helper()
			empty.Sluice("restore", append(flags, "--from", backup)...).Succeeded()
			empty.RequireHolds(allTime, want)
			empty.Sluice("delete", "--match", `{__name__=~".+"}`, "--all-time", "--yes").Succeeded()
		}
		e2e.Run(t, "verify", backup).Succeeded()
		requireRestores(batch(0), "--backup", "1")
		requireRestores(backedUp())

		c := r.unpack(t, "backed-up")
		c.Up()
		c.Save(batch(9))
		c.Sluice("backup", "--to", backup).Succeeded()
		e2e.Run(t, "verify", backup).Succeeded()
		requireRestores(backedUp().With(batch(9)))
	})
}
