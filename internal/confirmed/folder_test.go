package confirmed

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

func TestTheDefaultFolderCanBeWrittenAndKeepsItsRecord(t *testing.T) {
	top, dir := topology.New(topology.Shape{Shards: 1, Tiers: []int{1}}), t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "file"), nil, 0o600))
	// The test may run as root, whom no file mode stops.
	unwritable, fresh, used := filepath.Join(dir, "file", "state"), filepath.Join(dir, "home", "state"), t.TempDir()
	folders := []string{unwritable, fresh, used}
	if got := ChooseFolder(folders, top, "root-0"); got != fresh {
		t.Errorf("without a record it chooses %s", got)
	}
	must(t, os.WriteFile(FilesIn(used, top, "root-0").Prefix+suffixes[0], nil, 0o600))
	if got := ChooseFolder(folders, top, "root-0"); got != used {
		t.Errorf("with a record it chooses %s", got)
	}
}
