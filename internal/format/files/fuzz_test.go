package files_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

// fuzzFile replaces one file of a small export. Whatever it then holds, verifying
// must not crash, and may pass only with the samples that were exported.
func fuzzFile(f *testing.F, format string, pick func(export string) string) {
	want := awkward(f, 0, 6, 6)
	manifest := files.Manifest{Format: format, LabelColumns: []string{"feeder"}}
	manifest.Trailer.Missing = []result.MissingShard{{Shard: 1}}
	export := want.write(f, manifest)
	seed, err := os.ReadFile(pick(export))
	check(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if filepath.Ext(pick(export)) == ".parquet" { // of another size, it would not be opened
			data = append(bytes.Clone(data), make([]byte, len(seed))...)[:len(seed)]
		}
		check(t, os.WriteFile(pick(export), data, 0o666))
		if trailer, err := verify(t, export); err == nil && trailer.Totals != want.trailer().Totals {
			t.Fatalf("passes with %v", trailer)
		}
	})
}

func FuzzParquet(f *testing.F) {
	fuzzFile(f, "parquet", func(dir string) string { return filepath.Join(dir, "part-00000.parquet") })
}

func FuzzArrow(f *testing.F) { fuzzFile(f, "arrow", filepath.Clean) }

func FuzzManifest(f *testing.F) { fuzzFile(f, "parquet", files.ManifestPath) }

func FuzzAnyStream(f *testing.F) {
	for _, seed := range []string{"\x1f\x8b\x08", "\x28\xb5\x2f\xfd", "ARROW1\x00\x00", "\x89SLUICE\x01", `{"trailer":{}}`, "a,time,value\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		r, err := files.NewReader("stream", bytes.NewReader(data))
		if err != nil {
			return
		}
		defer r.Close()
		if _, err := r.Verify(t.Context(), nil); err == nil && !r.Exported() {
			t.Fatal("passes without a trailer")
		}
	})
}
