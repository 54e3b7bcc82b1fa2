package export

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/format/files"
)

func TestAnExportDoesNotGoInsideATable(t *testing.T) {
	knownbug.Expect(t, "an export may go inside the table", func(t *testing.T) {
		table := t.TempDir()
		for _, folder := range []string{"data", "metadata"} {
			if err := os.Mkdir(filepath.Join(table, folder), 0o700); err != nil {
				t.Fatal(err)
			}
		}
		if err := os.WriteFile(filepath.Join(table, "metadata", files.VersionHint), []byte("1"), 0o600); err != nil {
			t.Fatal(err)
		}
		if (Job{}).checkNotNested(t.Context(), filepath.Join(table, "2026-01-01")) == nil {
			t.Error("an export may go inside the table")
		}
	})
}
