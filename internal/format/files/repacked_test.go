package files_test

import (
	"bytes"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
)

// packedExport writes an export as PATH.gz, and returns PATH and the unpacked content.
func packedExport(t *testing.T) (path string, plain []byte) {
	path = awkward(t, 0, 5, 5).write(t, files.Manifest{Format: "arrow"})
	plain, err := os.ReadFile(path)
	check(t, err)
	m, err := files.LoadManifest(path + files.ManifestSuffix)
	check(t, err)
	packed := gzipped(t, plain)
	sum := crc32.Checksum(packed, crc32.MakeTable(crc32.Castagnoli))
	m.Compression, m.Files = "gzip", []table.File{{Name: filepath.Base(path) + ".gz", Bytes: int64(len(packed)), CRC32C: sum}}
	check(t, os.WriteFile(path+".gz", packed, 0o666))
	check(t, m.Save(path+".gz"+files.ManifestSuffix))
	check(t, os.Remove(path))
	check(t, os.Remove(path+files.ManifestSuffix))
	return path, plain
}

func requireManifest(t *testing.T, named string, want bool) {
	t.Helper()
	verified, err := files.VerifyAll(t.Context(), []string{named})
	if err != nil || len(verified) != 1 || (verified[0].Manifest != nil) != want {
		t.Errorf("%s gives %+v, %v", named, verified, err)
	}
}

func TestAFileThatWasUnpackedKeepsItsManifest(t *testing.T) {
	path, plain := packedExport(t)
	check(t, os.WriteFile(path, plain, 0o666))
	requireManifest(t, path, true)
	check(t, os.Remove(path+".gz"))
	for _, named := range []string{path, path + ".gz" + files.ManifestSuffix, filepath.Dir(path), path + "*"} {
		requireManifest(t, named, true)
	}
}

func TestAPackedCopySharesAManifestOnlyWithItsSource(t *testing.T) {
	path := awkward(t, 0, 5, 5).write(t, files.Manifest{Format: "arrow"})
	source, err := os.ReadFile(path)
	check(t, err)
	older, err := os.ReadFile(awkward(t, 1, 5, 5).write(t, files.Manifest{Format: "arrow"}))
	check(t, err)
	for _, plain := range [][]byte{source, older} {
		check(t, os.WriteFile(path+".gz", gzipped(t, plain), 0o666))
		requireManifest(t, path+".gz", bytes.Equal(plain, source))
	}
}
