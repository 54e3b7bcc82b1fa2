package backup

import (
	"cmp"
	"io"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// addBackup publishes one with a single day file, whose name it returns.
func addBackup(t *testing.T, to *repository.Repository, finished time.Time) (*catalogClaim, string) {
	c, err := newClaim(t.Context(), to, func(*catalog.Head) error { return nil })
	must(t, err)
	part, manifest := partOf(0, 1, 0, "a", 0), catalog.NewManifestName(c.run)
	part.Files[0].Name = catalog.NewFileName(0, c.run)
	key, err := series.KeyFromMap(map[string]string{"meter": "1"})
	must(t, err)
	var samples chunk.Samples
	samples.Append(0, 1)
	part.Add(key, samples.Summarize())
	must(t, to.Folder.Create(t.Context(), part.Files[0].Name, func(out io.Writer) (err error) {
		w := dayfile.NewWriter(out, 0)
		must(t, w.Add(key, samples.Summarize(), new(chunk.Encoder).Append(nil, samples)))
		part.Files[0].Info, err = w.Finish()
		return err
	}))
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
		lastAge     time.Duration // of the backup before the run's own
		stays       [4]bool
	}{
		"all that is too old":                {stays: [4]bool{false, false, true, true}},
		"none that --as-of gives":            {lastAge: day, stays: [4]bool{false, true, true, true}},
		"nothing that another cluster reads": {heldThrough: 2, stays: [4]bool{true, true, true, true}},
		"what was written after that":        {heldThrough: 1, stays: [4]bool{true, false, true, true}},
		"no more by a server's wrong clock":  {clockAhead: 365 * day, lastAge: day, stays: [4]bool{false, true, true, true}},
	} {
		to, err := repository.Open(t.Context(), t.TempDir(), s3.Link{})
		must(t, err)
		r, files := &backupRun{Job: Job{To: to, Keep: new(2 * day), Notify: func(string) {}}}, make([]string, 5)
		for i, age := range []time.Duration{5 * day, 4 * day, cmp.Or(c.lastAge, 3*day), -c.clockAhead} {
			r.claim, files[i] = addBackup(t, to, time.Now().Add(-age))
		}
		head, err := r.claim.update(t.Context(), func(head *catalog.Head) { head.Hold("other", c.heldThrough) })
		must(t, err)
		files[4] = catalog.FolderOf(0) + "/notes.day"
		must(t, to.Folder.Create(t.Context(), files[4], func(io.Writer) error { return nil }))

		r.runner = to.Local(repository.Tasks{})
		_, err = r.prune(t.Context(), head.Backups[3])
		must(t, err)
		for i, stays := range append(c.stays[:], true) {
			if _, err := to.Folder.Size(t.Context(), files[i]); (err == nil) != stays {
				t.Errorf("%s: %s should stay: %t; %v", name, files[i], stays, err)
			}
		}
	}
}

func TestKeepSparesADayOfWhichAReplicaNamesAListThatIsGone(t *testing.T) {
	to, err := repository.Open(t.Context(), t.TempDir(), s3.Link{})
	must(t, err)
	r := &backupRun{Job: Job{To: to, Keep: new(time.Duration), Notify: func(string) {}}, runner: to.Local(repository.Tasks{})}
	_, old := addBackup(t, to, time.Now().Add(-2*time.Hour))
	r.claim, _ = addBackup(t, to, time.Now().Add(-time.Hour))
	head, _, err := to.Head(t.Context())
	must(t, err)
	for _, held := range [][]string{{catalog.NewListName(0, 1)}, nil} {
		r.archive = archive{"cluster", to, func() ([]string, error) { return held, nil }}
		_, err = r.prune(t.Context(), head.Backups[1])
		must(t, err)
		if _, err := to.Folder.Size(t.Context(), old); (err == nil) != (held != nil) {
			t.Errorf("the replicas read %v, and looking for the old file gives %v", held, err)
		}
	}
}
