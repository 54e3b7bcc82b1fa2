package importer

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
)

// requireOfFolder requires the same of a folder, of its contents as a shell names them, and of that pattern.
// It returns the notes on the folder.
func requireOfFolder(t *testing.T, dir, want string) (notes string) {
	t.Helper()
	contents, _ := filepath.Glob(filepath.Join(dir, "[^.]*"))
	for _, paths := range [][]string{contents, {filepath.Join(dir, "*")}, {dir}} {
		notes = ""
		got, _ := delivered(t, Config{Paths: paths, Note: func(note string) { notes += note + "\n" }})
		require(t, got, want)
	}
	return notes
}

// moved puts an export of the test, and its manifest, into a folder.
func moved(t *testing.T, export, dir, name string) string {
	path := filepath.Join(dir, name)
	err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o777),
		os.Rename(export, path), os.Rename(export+files.ManifestSuffix, path+files.ManifestSuffix))
	if err != nil {
		t.Fatal(err)
	}
	return path
}

func TestTheContentOfAFoldersFilesDecidesTheirFormat(t *testing.T) {
	texts := map[string]string{
		"a.csv":     "time,kw\n2027-05-14 06:00,1\n",
		"b.tsv":     "kw\ttime\n2\t2027-05-14 07:00\n",
		"c/part_00": "time;kw\n2027-05-14 08:00;3\n",
		"c/part_01": "at;kw\n",
		"_SUCCESS":  "",
		".a.crc":    "crc",
	}
	notes := requireOfFolder(t, write(t, texts), `{__name__="kw"} 06:00=1 07:00=2 08:00=3`)
	for _, name := range []string{"_SUCCESS", ".a.crc", "part_01"} {
		if !strings.Contains(notes, name) {
			t.Errorf("%s is left out without a word:\n%s", name, notes)
		}
	}
	texts["README"] = "Readings of May\n"
	requireOfFolder(t, write(t, texts), "!README")
	requireOfFolder(t, write(t, map[string]string{"_SUCCESS": ""}), "!nothing to read")
	requireOfFolder(t, write(t, map[string]string{"_delta_log/0.json": "{}", "a.csv": texts["a.csv"]}), "!Delta")
}

func TestTheExportsInAFolderAreVerified(t *testing.T) {
	dir := t.TempDir()
	moved(t, exported(t, 1, "a@1=1", nil), dir, "monday/a.csv")
	path := moved(t, exported(t, 2, "a@25=1 a@26=1", nil), dir, "tuesday/a.csv")
	whole, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	cut := strings.Join(strings.SplitAfter(string(whole), "\n")[:2], "")
	if err := os.WriteFile(path, []byte(cut), 0o666); err != nil {
		t.Fatal(err)
	}
	requireOfFolder(t, dir, "!but its trailer says")
	if err := os.Remove(path); err != nil {
		t.Fatal(err)
	}
	requireOfFolder(t, dir, "!tuesday/a.csv: no such file")
}

func TestTheLaterBackupInAFolderDecides(t *testing.T) {
	dir := t.TempDir()
	moved(t, exported(t, 1, "a@1=1 a@2=1 b@1=1", nil), dir, "1-full.csv")
	moved(t, exported(t, 2, "a@1=1 b@1=1", nil), dir, "2-full.csv")
	requireOfFolder(t, dir, `{__name__="a"} 01:00=1 {__name__="b"} 01:00=1`)
}

func TestAnUnfinishedExportIsNeverRead(t *testing.T) {
	const rows = "time,kw\n2027-05-14 06:00,1\n"
	dir := write(t, map[string]string{"night.partial/lock": "", "night.partial/data/part.csv": rows})
	requireOfFolder(t, dir, "!night.partial is an unfinished export")
	requireOfFolder(t, filepath.Join(dir, "night.partial", "data"), "!night.partial is an unfinished export")
	for _, name := range []string{".partial", ".night.partial", "_night.partial"} {
		dir := write(t, map[string]string{name + "/lock": "", name + "/data/part.csv": rows, "a.csv": "time,kw\n2027-05-14,2\n"})
		if notes := requireOfFolder(t, dir, `{__name__="kw"} 00:00=2`); !strings.Contains(notes, name) {
			t.Errorf("%s is left out without a word:\n%s", name, notes)
		}
	}
}

func TestAFolderGivesItsLabelHoweverItsFilesAreNamed(t *testing.T) {
	dir := write(t, map[string]string{
		"feeder=north/kv=0.4/a.csv": "time,kw,kvar\n2027-05-14 06:00,1.5,2.5\n",
		"feeder=south/kv=22/a.csv":  "time,kvar,kw\n2027-05-14 07:00,4.5,3.5\n",
	})
	const want = `{__name__="kvar",feeder="north",kv="0.4"} 06:00=2.5 {__name__="kvar",feeder="south",kv="22"} 07:00=4.5 ` +
		`{__name__="kw",feeder="north",kv="0.4"} 06:00=1.5 {__name__="kw",feeder="south",kv="22"} 07:00=3.5`
	requireOfFolder(t, dir, want)
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "*", "*.csv"))
	got, _ := delivered(t, Config{Paths: paths})
	require(t, got, want)
}

func TestFoldersOfTimeCutNoSeriesUp(t *testing.T) {
	const whole = `{__name__="kw"} 00:00=1 00:00=2`
	for folders, want := range map[[2]string]string{
		{"dt=20270514", "dt=20270515"}:                   whole,
		{"dt=2027051400", "dt=2027051500"}:               whole,
		{"date=2027-06-01", "date=2027-06-01/hr=01"}:     whole,
		{"yyyy=2027/mm=05/dd=14", "ym=202705/day=15"}:    whole,
		{"lot=20270514", "lot=20270515"}:                 "!--drop-label lot",
		{"meter=20270514", "meter=20270514/dt=20270515"}: `{__name__="kw",meter="20270514"} 00:00=1 00:00=2`,
	} {
		requireOfFolder(t, write(t, map[string]string{
			folders[0] + "/a.csv": "read_on,kw\n2027-05-14,1\n", folders[1] + "/b.csv": "read_on,kw\n2027-05-15,2\n",
		}), want)
	}
	dir := write(t, map[string]string{"dt=20270514/a.csv": "time,kw\n06:00,1\n"})
	requireOfFolder(t, dir, `{__name__="kw"} 06:00=1`)
	dir = write(t, map[string]string{"hour=6/a.csv": "date,kw\n2027-05-14,1\n"})
	requireOfFolder(t, dir, `{__name__="kw"} 06:00=1`)
}

func TestAColumnIsNoLabelInOneFileAndAReadingInAnother(t *testing.T) {
	requireOfFolder(t, write(t, map[string]string{
		"a.csv": "time,bay,kw\n2027-05-14,3a,1.5\n",
		"b.csv": "time,bay,kw\n2027-05-16,3.1,1.5\n",
	}), "![--label-column bay] [--drop-label bay]")
}

func TestADryRunCountsEachSeriesOnce(t *testing.T) {
	other := func(m *files.Manifest) { m.Cluster = "other" }
	table := filepath.Join(write(t, map[string]string{"c.csv": "time,b,c\n2027-05-14,1.5,1.5\n"}), "c.csv")
	paths := []string{exported(t, 1, "a@2=1 b@2=1", nil), exported(t, 2, "a@1=5 b@1=1", other), table}
	preview, _, err := DryRun(t.Context(), Config{Paths: paths, Lost: Restore, Note: func(string) {}})
	if err != nil || preview.Series != 3 || preview.Samples != 6 || len(preview.First) != 3 || preview.First[0].Value != 5 {
		t.Errorf("%+v, %v", preview, err)
	}
}
