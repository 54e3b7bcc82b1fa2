package files_test

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/format/files"
)

func gzipped(t *testing.T, plain []byte) []byte {
	var zipped bytes.Buffer
	w := gzip.NewWriter(&zipped)
	_, err := w.Write(plain)
	check(t, err)
	check(t, w.Close())
	return zipped.Bytes()
}

func TestVerifyFindsAnEditThatTheChecksumMisses(t *testing.T) {
	path := awkward(t, 4, 20, 200).write(t, files.Manifest{Format: "csv"})
	sound, err := os.ReadFile(path)
	check(t, err)
	manifest, err := os.ReadFile(files.ManifestPath(path))
	check(t, err)
	edited := bytes.Replace(sound, []byte(",true,"), []byte(",false,"), 1)
	renamed, link := filepath.Join(t.TempDir(), "renamed"), filepath.Join(t.TempDir(), "link")
	check(t, os.WriteFile(renamed+files.ManifestSuffix, manifest, 0o666))
	check(t, os.Symlink(path, link))
	for _, at := range []string{path, renamed, link} {
		for _, form := range []func([]byte) []byte{bytes.Clone, func(plain []byte) []byte { return gzipped(t, plain) }} {
			check(t, os.WriteFile(at, form(sound), 0o666))
			_, err := verify(t, at)
			check(t, err)
			check(t, os.WriteFile(at, form(edited), 0o666))
			_, err = verify(t, at)
			mustFail(t, err, "but was written with")
		}
	}
}

func TestVerifySaysWhenItCannotCheckACRC(t *testing.T) {
	path := awkward(t, 0, 5, 5).write(t, files.Manifest{Format: "csv", Compression: "gzip"})
	_, err := verify(t, path)
	mustFail(t, err, "its CRC cannot be checked")

	unpacked := path + ".unpacked"
	check(t, os.Rename(path, unpacked))
	check(t, os.Rename(path+files.ManifestSuffix, unpacked+files.ManifestSuffix))
	if verified, err := files.VerifyAll(t.Context(), []string{unpacked}); err != nil || verified[0].Unchecked == "" {
		t.Errorf("got %+v, %v", verified, err)
	}
}

func TestVerifyFindsWhatReadersWouldAddToAFolder(t *testing.T) {
	for name, isRead := range map[string]bool{
		"power/part-00000.parquet": true, "part-00000.parquet.bak": true, "a/b/c": true, "_site=north/x": true, "_x.parquet": true,
		".git/x": false, "_temporary/x": false, "_SUCCESS": false, "_notes.txt": false, "lost+found/x": false,
	} {
		dir := awkward(t, 0, 5, 5).write(t, files.Manifest{Format: "parquet"})
		extra := filepath.Join(dir, name)
		check(t, os.MkdirAll(filepath.Dir(extra), 0o777))
		check(t, os.Link(filepath.Join(dir, "part-00000.parquet"), extra))
		if _, err := verify(t, dir); isRead {
			mustFail(t, err, name+" is not in the manifest")
		} else {
			check(t, err)
		}
	}
}

func TestPartsMustBeOfOnePlan(t *testing.T) {
	f, now := awkward(t, 0, 10, 5), time.Now()
	lastWeek := now.AddDate(0, 0, -7)
	first := f[:5].write(t, files.Manifest{Format: "csv", Planned: now, Query: files.Query{Through: f[4].key}})
	for _, c := range []struct {
		planned, began time.Time
		joins          bool
	}{{now, lastWeek, true}, {lastWeek, now, false}, {began: now, joins: true}, {began: lastWeek}} {
		second := f[5:].write(t, files.Manifest{Format: "csv", Planned: c.planned, Began: c.began, Query: files.Query{After: f[4].key}})
		parts, err := files.VerifyAll(t.Context(), []string{first, second})
		check(t, err)
		if _, err := files.Join(parts); c.joins {
			check(t, err)
		} else {
			mustFail(t, err, second+" is older than the plan")
		}
	}
}

func TestAFileThatWasCompressedLaterKeepsItsManifest(t *testing.T) {
	path := awkward(t, 0, 5, 5).write(t, files.Manifest{Format: "arrow"})
	plain, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path+".gz", gzipped(t, plain), 0o666))
	check(t, os.Remove(path))
	for _, named := range []string{path + ".gz", path + files.ManifestSuffix, filepath.Dir(path), path + "*"} {
		verified, err := files.VerifyAll(t.Context(), []string{named})
		if err != nil || len(verified) != 1 || verified[0].Manifest == nil {
			t.Errorf("%s gives %+v, %v", named, verified, err)
		}
	}
}
