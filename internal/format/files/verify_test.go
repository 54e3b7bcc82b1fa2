package files_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

func verify(t *testing.T, path string) (result.Trailer, error) {
	verified, err := files.VerifyAll(t.Context(), []string{path})
	return verified[0].Trailer, err
}

func mustFail(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Errorf("got the error %v, want one with %q", err, cause)
	}
}

func TestEveryBitComesBack(t *testing.T) {
	long.Only(t)
	// Each shape is a number of series, and the most samples in one.
	shapes := [][2]int{{0, 1}, {1, 1}, {2000, 3}, {60, 6000}, {60, 6000}, {200, 600}, {3, 150_000}}
	if long.Short() {
		shapes = shapes[:4]
	}
	for _, format := range tableFormats() {
		for seed, shape := range shapes {
			t.Run(fmt.Sprint(format, seed), func(t *testing.T) {
				t.Parallel()
				f := awkward(t, uint64(seed), shape[0], shape[1])
				path := f.write(t, files.Manifest{Format: format, LabelColumns: []string{"feeder", "absent", "=region"}})
				readBack(t, path).mustEqual(t, f)
				if trailer, err := verify(t, path); err != nil || trailer.Totals != f.trailer().Totals {
					t.Errorf("verified %v, %v; want %v", trailer, err, f.trailer())
				}
			})
		}
	}
}

func TestVerifyFindsWrongContent(t *testing.T) {
	for _, format := range tableFormats() {
		for cause, change := range map[string]func(fixture) fixture{
			"it holds 39 series":   func(f fixture) fixture { return slices.Delete(f, 7, 8) },
			"it holds 40 series":   func(f fixture) fixture { f[2].Values[0]++; return f },
			"out of order":         func(f fixture) fixture { f[20], f[21] = f[21], f[20]; return f },
			"has two samples at 2": func(f fixture) fixture { f[5].Append(f[5].Times[f[5].Len()-1], 1); return f },
		} {
			f := awkward(t, 0, 40, 50)
			m := files.Manifest{Format: format, Trailer: f.trailer()}
			_, err := verify(t, change(f).write(t, m))
			mustFail(t, err, cause)
		}
		_, err := verify(t, awkward(t, 0, 9, 50).write(t, files.Manifest{Format: format, Query: files.Query{Start: midnight, End: midnight + 1}}))
		mustFail(t, err, "outside the manifest's range of time")
	}
}

func TestVerifyFindsEveryCut(t *testing.T) {
	long.Only(t)
	for _, format := range []string{"arrow", "csv"} {
		path := awkward(t, 0, 3, 3).write(t, files.Manifest{Format: format})
		whole, err := os.ReadFile(path)
		check(t, err)
		for size := range whole {
			check(t, os.WriteFile(path, whole[:size], 0o666))
			if _, err := verify(t, path); err == nil {
				t.Fatalf("%s cut to %d of %d bytes passes", format, size, len(whole))
			}
		}
	}
}

func TestVerifyFindsDamagedFolders(t *testing.T) {
	const second = "part-00001.parquet"
	edit := func(path string, change func([]byte) []byte) error {
		data, err := os.ReadFile(path)
		check(t, err)
		return os.WriteFile(path, change(data), 0o666)
	}
	for cause, damage := range map[string]func(dir string) error{
		"there is no _manifest.json": func(dir string) error { return os.Remove(files.ManifestPath(dir)) },
		second + ": no such file":    func(dir string) error { return os.Remove(filepath.Join(dir, second)) },
		"is not in the manifest":     func(dir string) error { return os.Link(filepath.Join(dir, second), filepath.Join(dir, "copy.parquet")) },
		"but was written with":       func(dir string) error { return os.Truncate(filepath.Join(dir, second), 100) },
		second + ", row group 1": func(dir string) error {
			return edit(filepath.Join(dir, second), func(data []byte) []byte { data[60] ^= 1; return data })
		},
		"in version 2": func(dir string) error {
			return edit(files.ManifestPath(dir), func(data []byte) []byte {
				return bytes.Replace(data, []byte(`"version": 1`), []byte(`"version": 2`), 1)
			})
		},
	} {
		dir := awkward(t, 0, 300, 20).write(t, files.Manifest{Format: "parquet"})
		check(t, damage(dir))
		_, err := verify(t, dir)
		mustFail(t, err, cause)
	}
}

func TestCompressedFilesAreRead(t *testing.T) {
	f := awkward(t, 0, 20, 50)
	path := f.write(t, files.Manifest{Format: "csv"})
	plain, err := os.ReadFile(path)
	check(t, err)
	var zipped bytes.Buffer
	var zstandard []byte
	encoder, err := zstd.NewWriter(nil)
	check(t, err)
	for block := range slices.Chunk(plain, 5000) {
		w := gzip.NewWriter(&zipped)
		_, err := w.Write(block)
		check(t, err)
		check(t, w.Close())
		zstandard = encoder.EncodeAll(block, zstandard)
	}
	for _, data := range [][]byte{zipped.Bytes(), zstandard} {
		check(t, os.WriteFile(path, data, 0o666))
		readBack(t, path).mustEqual(t, f)
		check(t, os.WriteFile(path, data[:len(data)-2], 0o666))
		if _, err := verify(t, path); err == nil {
			t.Error("a compressed file without its end passes")
		}
	}
}

func TestPartsJoin(t *testing.T) {
	f := awkward(t, 0, 30, 20)
	// part holds f[from:to], and claims the keys after f[after] through f[through].
	part := func(format string, from, to, after, through int) string {
		m := files.Manifest{Format: format}
		if after >= 0 {
			m.Query.After = f[after].key
		}
		if through >= 0 {
			m.Query.Through = f[through].key
		}
		if from == 10 {
			m.Trailer.Missing = []result.MissingShard{{Shard: 7, After: series.Cursor{Key: f[12].key, Time: series.EndOfSeries}}}
		}
		return f[from:to].write(t, m)
	}
	join := func(paths ...string) (result.Trailer, error) {
		verified, err := files.VerifyAll(t.Context(), paths)
		if err != nil {
			return result.Trailer{}, err
		}
		return files.Join(verified)
	}
	a, b, c := part("parquet", 0, 10, -1, 9), part("csv", 10, 20, 9, 19), part("arrow", 20, 30, 19, -1)
	empty := part("parquet", 20, 20, 19, 19)
	if whole, err := join(c, empty, a, b); err != nil || whole.Totals != f.trailer().Totals || !whole.Partial() {
		t.Errorf("joined to %v, %v; want %v and shard 7 missing", whole, err, f.trailer())
	}
	otherDay := f[20:].write(t, files.Manifest{Format: "csv", Query: files.Query{After: f[19].key, Start: series.MinTime, End: 2 * midnight}})
	for _, wrong := range []struct {
		cause string
		paths []string
	}{
		{"gap", []string{a, c}},
		{"gap", []string{b, c}},
		{"gap", []string{a, b}},
		{"overlap", []string{a, b, b, c}},
		{"overlap", []string{a, b, c, c}},
		{"overlap", []string{a, b, part("csv", 19, 30, 18, -1)}},
		{"before the manifest's range", []string{a, b, part("csv", 19, 30, 19, -1)}},
		{"after the manifest's range", []string{part("csv", 0, 11, -1, 9), b, c}},
		{"not parts of one job", []string{a, b, otherDay}},
	} {
		_, err := join(wrong.paths...)
		mustFail(t, err, wrong.cause)
	}
}

func TestVerifyFindsAChangeInAnyByteOfAPart(t *testing.T) {
	dir := awkward(t, 0, 40, 4).write(t, files.Manifest{Format: "parquet", LabelColumns: []string{"feeder"}})
	path := filepath.Join(dir, "part-00000.parquet")
	whole, err := os.ReadFile(path)
	check(t, err)
	for at := 0; at < len(whole); at += 7 {
		whole[at] ^= 1
		check(t, os.WriteFile(path, whole, 0o666))
		if _, err := verify(t, dir); err == nil {
			t.Fatalf("a change in byte %d of %d passes", at, len(whole))
		}
		whole[at] ^= 1
	}
}
