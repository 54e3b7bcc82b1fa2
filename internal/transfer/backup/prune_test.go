package backup

import (
	"io"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addBackup publishes one with a single day file, whose name it returns.
func addBackup(t *testing.T, to *repository.Repository, finished time.Time) (*claim, string) {
	c, err := newClaim(t.Context(), to, func(*catalog.Head) error { return nil })
	must(t, err)
	part, manifest := partOf(0, 1, 1, "a", 0), catalog.NewManifestName(c.run)
	part.Files[0].Name = catalog.NewFileName(0, c.run)
	must(t, to.Folder.Create(t.Context(), part.Files[0].Name, func(io.Writer) error { return nil }))
	day, err := addList(t.Context(), c, catalog.List{Parts: []catalog.Part{part}})
	must(t, err)
	must(t, repository.Add(t.Context(), to, manifest, catalog.Manifest{Days: []catalog.Day{day}}))
	_, err = c.update(t.Context(), func(head *catalog.Head) {
		head.Backups = append(head.Backups, catalog.Backup{Run: c.run, Manifest: manifest, Finished: finished})
	})
	must(t, err)
	return c, part.Files[0].Name
}

func TestWhatKeepRemoves(t *testing.T) {
	const day = 24 * time.Hour
	for name, c := range map[string]struct {
		heldThrough int
		clockAhead  time.Duration
		stays       [4]bool
	}{
		"all that is too old":                {stays: [4]bool{false, false, true, true}},
		"nothing that another cluster reads": {heldThrough: 2, stays: [4]bool{true, true, true, true}},
		"what was written after that":        {heldThrough: 1, stays: [4]bool{true, false, true, true}},
		"no more by a server's wrong clock":  {clockAhead: 365 * day, stays: [4]bool{false, false, true, true}},
	} {
		to, err := repository.Open(t.Context(), t.TempDir(), s3.Link{})
		must(t, err)
		r, files := &backupRun{Job: Job{To: to, Keep: new(2 * day), Notify: func(string) {}}}, make([]string, 5)
		for i, age := range []time.Duration{4 * day, 3 * day, day, -c.clockAhead} {
			r.claim, files[i] = addBackup(t, to, time.Now().Add(-age))
		}
		_, err = r.claim.update(t.Context(), func(head *catalog.Head) { head.Hold("other", c.heldThrough) })
		must(t, err)
		files[4] = catalog.FolderOf(0) + "/notes.day"
		must(t, to.Folder.Create(t.Context(), files[4], func(io.Writer) error { return nil }))

		_, err = r.prune(t.Context(), time.Now().Add(c.clockAhead))
		must(t, err)
		for i, stays := range append(c.stays[:], true) {
			if _, err := to.Folder.Size(t.Context(), files[i]); (err == nil) != stays {
				t.Errorf("%s: %s should stay: %t; %v", name, files[i], stays, err)
			}
		}
	}
}
