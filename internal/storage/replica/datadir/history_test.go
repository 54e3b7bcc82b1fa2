package datadir_test

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestAStoreWithTwoNamesKeepsOnlyTheNewOne(t *testing.T) {
	for _, id := range []raft.HistoryID{1, 2, 3, 4} {
		fs := vfs.NewMem()
		for _, name := range []string{"HISTORY-0000000000000002", "HISTORY-0000000000000003"} {
			if err := disk.Replace(fs, "/", name, nil); err != nil {
				t.Fatal(err)
			}
		}
		if err := datadir.NameHistory(fs, "/", raft.History{ID: id}); err != nil {
			t.Fatal(err)
		}
		names, _ := fs.List("/")
		if got, _, err := datadir.ReadHistory(fs, "/"); got.ID != id || err != nil || len(names) != 1 {
			t.Errorf("named %d, it reads as %d, %v, and has %q", id, got.ID, err, names)
		}
	}
}

// A process that is killed may have renamed the file, and not synced that.
func TestANameThatIsAlreadyRightOutlastsAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	err := errors.Join(datadir.NameHistory(fs, "/", raft.History{ID: 1}),
		fs.Rename("/HISTORY-0000000000000001", "/HISTORY-0000000000000002"), datadir.NameHistory(fs, "/", raft.History{ID: 2}))
	if err != nil {
		t.Fatal(err)
	}
	if got, _, err := datadir.ReadHistory(fs.CrashClone(vfs.CrashCloneCfg{}), "/"); got.ID != 2 || err != nil {
		t.Errorf("it reads as %d, %v", got.ID, err)
	}
}
