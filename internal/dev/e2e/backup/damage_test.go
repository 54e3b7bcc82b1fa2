package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

func cut(path string) error { return os.Truncate(path, 10) }

// flip damages a day file's first chunk.
func flip(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	content[1] ^= 1
	return os.WriteFile(path, content, 0o600)
}

// block makes every read of a file fail, as a bad sector does.
func block(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return os.Mkdir(path, 0o700)
}

// written returns the first list or day file of a run.
func written(t *testing.T, dir string, run int, suffix string) string {
	paths := objects(t, filepath.Join(dir, catalog.DaysFolder), suffix)
	return paths[slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(filepath.Base(path), fmt.Sprintf("%06d-", run)) })]
}

func openBackups(t *testing.T, dir string) *repository.Repository {
	backups, err := repository.Open(t.Context(), dir, s3.Link{})
	must(t, err)
	return backups
}

// latestFiles returns the paths of the slices and then the patches of a backup with one day of one shard.
func latestFiles(t *testing.T, dir string) (paths []string) {
	backups := openBackups(t, dir)
	head, err := backups.Inventory(t.Context())
	must(t, err)
	latest, _ := head.Latest()
	manifest, err := backups.Manifest(t.Context(), latest.Manifest)
	must(t, err)
	list, err := backups.List(t.Context(), manifest.Days[0])
	must(t, err)
	for _, f := range list.Files() {
		paths = append(paths, filepath.Join(dir, f.Name))
	}
	return paths
}

func lettered(names string) e2e.Samples {
	samples := e2e.Samples{}
	for _, name := range names {
		samples = samples.With(sample(string(name), midnight))
	}
	return samples
}

func TestABackupWritesAnewWhatTheLastOneHasLost(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(meters())
	for _, harm := range []func(string) error{os.Remove, cut} {
		for _, suffix := range []string{".day", ".json"} {
			dir := t.TempDir()
			c.Sluice("backup", "--to", dir, "--file-size", "300").Succeeded()
			lost := written(t, dir, 1, suffix)
			must(t, harm(lost))
			c.Sluice("backup", "--to", dir).Exited(0, filepath.Base(lost))
			if out := c.Sluice("restore", "--from", dir, "--dry-run", "--match", `{__name__=~"m.*"}`).Succeeded(); !strings.HasPrefix(out.Stdout, "2000 ") {
				t.Errorf("after the loss of %s: %s", lost, out.Stdout)
			}
			c.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
			c.Sluice("verify", dir).Succeeded()
		}
	}
}

func TestKeepRemovesNoBackupWhoseSuccessorIsDamaged(t *testing.T) {
	t.Parallel()
	c := up(t)
	c.Save(meters())
	backUpTwice := func(deleted string) (dir string) {
		dir = t.TempDir()
		c.Sluice("backup", "--to", dir).Succeeded()
		c.Sluice("delete", "--match", deleted, "--all-time", "--yes").Succeeded()
		c.Sluice("backup", "--to", dir).Succeeded()
		must(t, flip(written(t, dir, 2, ".day")))
		return dir
	}
	mended := backUpTwice("m1")
	c.Sluice("backup", "--to", mended, "--keep", "0s").Succeeded()
	c.Sluice("verify", mended).Succeeded()

	// The cluster cannot mend this one, so only the first backup can undo the last deletion.
	dir := backUpTwice("m2")
	age(t, dir, 50, 40)
	c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	c.Sluice("backup", "--to", dir, "--keep", "35d").Exited(0, "backup 1 stays", "backup 2 has lost")
	c.Sluice("restore", "--from", dir, "--as-of", "-45d").Succeeded()
	c.RequireHolds(0, meters().Only(func(p e2e.Point) bool { return p.Name != "m1" }))
}

func TestOneBadFileCostsARestoreOnlyThatFile(t *testing.T) {
	t.Parallel()
	c, sound, late := up(t), t.TempDir(), sample("e", midnight+1)
	for _, samples := range []e2e.Samples{lettered("abcde"), late} {
		c.Save(samples)
		c.Sluice("backup", "--to", sound, "--file-size", "1").Succeeded()
	}
	harmed := func(harm func(string) error, file int) (dir, name string) {
		dir = t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(sound)))
		files := latestFiles(t, dir) // ab, cd, e, and the patch
		must(t, harm(files[file]))
		c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
		return dir, filepath.Base(files[file])
	}
	for _, test := range []struct {
		harm func(string) error
		file int
		want e2e.Samples
	}{
		{os.Remove, 0, lettered("cde").With(late)},
		{cut, 1, lettered("abe").With(late)},
		{block, 1, lettered("abe").With(late)},
		{flip, 1, lettered("abde").With(late)},
		{os.Remove, 3, lettered("abcde")},
		{flip, 3, lettered("abcd")},
	} {
		dir, name := harmed(test.harm, test.file)
		c.Sluice("restore", "--from", dir).Exited(1, name, fmt.Sprint(len(test.want), " samples saved"))
		c.RequireHolds(0, test.want)
	}

	dir, name := harmed(os.Remove, 3)
	corrected := e2e.Samples{{Name: "e", Time: midnight}: 2}
	c.Save(corrected)
	c.Sluice("restore", "--from", dir, "--replace").Exited(1, name)
	c.RequireHolds(0, lettered("abcd").With(corrected))
}

func TestWithoutTheCatalogADamagedManifestCostsOnlyItsBackup(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	for _, name := range []string{"a", "b", "c"} {
		c.Save(lettered(name))
		c.Sluice("backup", "--to", dir).Succeeded()
	}
	must(t, os.Remove(filepath.Join(dir, catalog.HeadName)))
	e2e.Run(t, "verify", dir).Exited(1, "catalog.json is missing")
	manifests := objects(t, filepath.Join(dir, catalog.ManifestsFolder), ".json")
	for _, test := range []struct {
		manifest, status int
		want             string
	}{{0, 0, "abc"}, {2, 1, "ab"}} {
		must(t, cut(manifests[test.manifest]))
		c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
		c.Sluice("restore", "--from", dir).Exited(test.status, filepath.Base(manifests[test.manifest]))
		c.RequireHolds(0, lettered(test.want))
	}
}

func TestATakeOverNeedsAllThatIsLeftOfTheLatestBackup(t *testing.T) {
	t.Parallel()
	old, heir, dir := up(t), up(t), t.TempDir()
	backUp := func(samples e2e.Samples) {
		old.Save(samples)
		old.Sluice("backup", "--to", dir).Succeeded()
	}
	takeOver := func() e2e.Outcome { return heir.Sluice("backup", "--to", dir, "--take-over") }
	backUp(lettered("a"))
	heir.Sluice("restore", "--from", dir).Succeeded()
	early, err := openBackups(t, dir).Inventory(t.Context())
	must(t, err)
	between := time.Now().Format(time.RFC3339Nano)
	backUp(sample("a", midnight+day).With(sample("a", midnight+2*day)))
	takeOver().Exited(1, "another cluster")
	heir.Sluice("restore", "--from", dir, "--as-of", between).Succeeded()
	takeOver().Exited(1, "another cluster")
	_, err = openBackups(t, dir).Update(t.Context(), func(head *catalog.Head) error {
		head.Restores = early.Restores // as release cbf88cf3 leaves them
		return nil
	})
	must(t, err)
	takeOver().Exited(1, "another cluster")

	file := written(t, dir, 2, ".day")
	must(t, block(file))
	heir.Save(e2e.Samples{{Name: "a", Time: midnight + 2*day}: 2})
	heir.Sluice("restore", "--from", dir).Exited(1, filepath.Base(file))
	takeOver().Exited(1, "another cluster")
	must(t, os.Remove(file))
	heir.Sluice("restore", "--from", dir).Exited(1, filepath.Base(file), "refused 1 sample")
	takeOver().Succeeded()
}

// freeze makes a file unreadable, until thaw is called.
func freeze(t *testing.T, path string) (thaw func()) {
	content, err := os.ReadFile(path)
	must(t, err)
	must(t, block(path))
	return func() {
		must(t, os.Remove(path))
		must(t, os.WriteFile(path, content, 0o600))
	}
}

// age makes the first backups so many days old.
func age(t *testing.T, dir string, days ...int) {
	_, err := openBackups(t, dir).Update(t.Context(), func(head *catalog.Head) error {
		for i, n := range days {
			head.Backups[i].Finished = time.Now().AddDate(0, 0, -n)
		}
		return nil
	})
	must(t, err)
}

// correct replaces the first value of m0.
func correct(t *testing.T, c *e2e.Cluster, value int) {
	file := filepath.Join(t.TempDir(), "correction.jsonl")
	must(t, os.WriteFile(file, fmt.Appendf(nil, `{"metric":{"__name__":"m0"},"values":[%d],"timestamps":[%d]}`+"\n", value, midnight), 0o600))
	c.Sluice("import", "--replace", "--unchecked", file).Succeeded()
}

// backUpACorrection makes two backups, of which the second is a patch, and returns the samples of that.
func backUpACorrection(t *testing.T, c *e2e.Cluster, dir string) e2e.Samples {
	corrected := meters()
	c.Save(meters())
	c.Sluice("backup", "--to", dir).Succeeded()
	correct(t, c, 7)
	c.Sluice("backup", "--to", dir).Succeeded()
	corrected[e2e.Point{Name: "m0", Time: midnight}] = 7
	return corrected
}

func TestKeepSparesACorrectionThatAPartialRestoreHasPassedOver(t *testing.T) {
	t.Parallel()
	heir, dir := up(t), t.TempDir()
	want := backUpACorrection(t, up(t), dir)
	age(t, dir, 50, 40)
	patch, away := latestFiles(t, dir)[1], filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(patch, away))
	heir.Sluice("restore", "--from", dir, "--day", "2027-01-03").Exited(1)
	must(t, os.Rename(away, patch))
	heir.Sluice("restore", "--from", dir).Exited(1, "--replace")
	heir.Sluice("backup", "--to", dir, "--take-over").Succeeded()
	heir.Sluice("backup", "--to", dir, "--keep", "0s").Exited(0, "--release 2027-01-03")
	heir.Sluice("restore", "--from", dir, "--as-of", "-35d", "--replace").Succeeded()
	heir.RequireHolds(0, want)
}

func TestARestoreSavesNothingOutdatedPastAnUnreadablePatch(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	want := backUpACorrection(t, c, dir)
	c.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()

	patch := latestFiles(t, dir)[1]
	thaw := freeze(t, patch)
	c.Sluice("restore", "--from", dir).Exited(1, filepath.Base(patch))
	c.Sluice("restore", "--from", dir, "--replace").Exited(1, filepath.Base(patch))
	thaw()
	c.Sluice("restore", "--from", dir).Succeeded()
	c.RequireHolds(0, want)
}

func TestKeepGoesOnPastAnUnusableManifest(t *testing.T) {
	t.Parallel()
	c, dir := up(t), t.TempDir()
	c.Save(lettered("abcd"))
	for _, name := range []string{"a", "b", "c", "d"} {
		c.Sluice("backup", "--to", dir).Succeeded()
		c.Sluice("delete", "--match", name, "--all-time", "--yes").Succeeded()
	}
	age(t, dir, 50, 40, 30)
	first, manifest := written(t, dir, 1, ".day"), objects(t, filepath.Join(dir, catalog.ManifestsFolder), ".json")[2]
	thaw := freeze(t, manifest)
	c.Sluice("backup", "--to", dir, "--keep", "35d").Exited(0, filepath.Base(manifest))
	if slices.Contains(objects(t, dir, ".day"), first) {
		t.Error("the first backup's file stays")
	}
	thaw()
	c.Sluice("restore", "--from", dir, "--as-of", "-25d").Succeeded()
	c.RequireHolds(0, lettered("cd"))
}

func TestKeepSparesWhatATakeOverCouldNotRestore(t *testing.T) {
	t.Parallel()
	old, heir, sound := up(t), up(t), t.TempDir()
	other := sample("a", midnight+day)
	for _, samples := range []e2e.Samples{lettered("ab").With(other), sample("a", midnight+1)} {
		old.Save(samples)
		old.Sluice("backup", "--to", sound).Succeeded()
	}
	age(t, sound, 50, 40)
	for _, test := range []struct {
		harm       func(string) error
		file, asOf string
		status     int
	}{
		{os.Remove, written(t, sound, 2, ".json"), "-35d", 1},
		{flip, written(t, sound, 2, ".day"), "-35d", 1},
		{os.Remove, objects(t, filepath.Join(sound, catalog.ManifestsFolder), ".json")[1], "-45d", 0},
	} {
		dir := t.TempDir()
		must(t, os.CopyFS(dir, os.DirFS(sound)))
		must(t, test.harm(dir+strings.TrimPrefix(test.file, sound)))
		patch := written(t, dir, 2, ".day")
		heir.Sluice("restore", "--from", dir, "--as-of", test.asOf).Exited(test.status)
		heir.Sluice("backup", "--to", dir, "--take-over").Succeeded()
		heir.Sluice("backup", "--to", dir, "--keep", "0s").Exited(0, "--release 2027-01-03")
		if !slices.Contains(objects(t, dir, ".day"), patch) {
			t.Errorf("without %s, the patch is removed", test.file)
		}
		heir.Sluice("restore", "--from", dir, "--as-of", "-45d", "--day", "2027-01-03").Succeeded()
		heir.RequireHolds(0, lettered("ab").With(other))
		heir.Sluice("backup", "--to", dir, "--keep", "0s", "--release", "2027-01-03").Succeeded()
		if files := objects(t, dir, ".day"); len(files) != 2 {
			t.Errorf("after the release, two days have the files %v", files)
		}
		heir.Sluice("delete", "--match", "*", "--all-time", "--yes").Succeeded()
	}
}

func TestKeepSparesABackupWhoseLostFileMayComeBack(t *testing.T) {
	t.Parallel()
	old, heir, dir := up(t), up(t), t.TempDir()
	saved := lettered("ab").With(sample("a", midnight+day))
	old.Save(saved)
	old.Sluice("backup", "--to", dir).Succeeded()
	age(t, dir, 40)
	file, away := objects(t, dir, ".day")[0], filepath.Join(t.TempDir(), "away")
	must(t, os.Rename(file, away))
	heir.Sluice("restore", "--from", dir).Exited(1)
	heir.Sluice("backup", "--to", dir, "--take-over").Succeeded()
	heir.Sluice("backup", "--to", dir, "--keep", "0s").Succeeded()
	must(t, os.Rename(away, file))
	heir.Sluice("restore", "--from", dir, "--as-of", "-35d").Succeeded()
	heir.RequireHolds(0, saved)
}
