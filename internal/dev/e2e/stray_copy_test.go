package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestACopyIsNotTakenForItsOriginalThatHasMoved(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct{ ranOnMovedDisks, placeIsTaken bool }{
		"and left its place empty":    {true, false},
		"and left its place to a new": {true, true},
		"just after its disks did":    {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			original, copied, moved := e2e.Up(t, tiny()...), e2e.New(t), e2e.New(t)
			original.Save(e2e.Samples{{Name: "kw", Time: 1000}: 1})
			original.Down()
			moveDisks(t, original)
			if way.ranOnMovedDisks {
				original.Up()
				original.Down()
			}
			must(t, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
			must(t, os.Remove(moved.Dir))
			must(t, os.Rename(original.Dir, moved.Dir))
			if way.placeIsTaken {
				must(t, os.Mkdir(original.Dir, 0o700))
			}

			e2e.Run(t, "up", "--dir", copied.Dir).Exited(1, "is a copy of", "both would use", "folder.inode")
			moved.Up()
			requireSamples(t, moved, "1")
			moved.Down()

			must(t, os.Remove(filepath.Join(copied.Dir, "folder.inode"))) // as after a move to another file system
			copied.Up()
			requireSamples(t, copied, "1")
		})
	}
}

// copyWithOutsideDisks returns a stopped cluster whose disks are outside its folder, and a copy of that folder.
func copyWithOutsideDisks(t *testing.T) (original, copied *e2e.Cluster) {
	original, copied = e2e.Up(t, tiny()...), e2e.New(t)
	original.Down()
	moveDisks(t, original)
	must(t, os.CopyFS(copied.Dir, os.DirFS(original.Dir)))
	return original, copied
}

func TestACopyIsNotTakenForAnOriginalWhoseContentsHaveMoved(t *testing.T) {
	t.Parallel()
	original, copied := copyWithOutsideDisks(t)
	must(t, os.Rename(original.TopologyFile(), filepath.Join(t.TempDir(), "topology.json")))
	e2e.Run(t, "up", "--dir", copied.Dir).Exited(1, "is a copy of", "folder.inode")
}

func TestACopyWithoutTheRecordOfItsLastStartIsStillACopy(t *testing.T) {
	t.Parallel()
	_, copied := copyWithOutsideDisks(t)
	must(t, os.Remove(filepath.Join(copied.Dir, "cluster.json")))
	for _, disk := range []string{"storage-0-a", "storage-0-b", "storage-0-c"} {
		must(t, os.RemoveAll(filepath.Join(copied.Dir, disk)))
	}
	e2e.Run(t, "up", "--dir", copied.Dir).Exited(1, "is a copy of another folder", "folder.inode")
}

// Both know only of the folder that they came from.
func TestACopyOfACopyThatHasNeverRunIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "runs on the first copy's disks", func(t *testing.T) {
		_, first := copyWithOutsideDisks(t)
		moveDisks(t, first)
		second := e2e.New(t)
		must(t, os.CopyFS(second.Dir, os.DirFS(first.Dir)))
		first.Up()
		first.Down()
		if e2e.Run(t, "up", "--dir", second.Dir, "--wait", e2e.Patience.String()).Status == 0 {
			t.Error("the second copy runs on the first copy's disks")
		}
	})
}

// It looks like a folder that was put back from a backup, or like a new container.
func TestACopyThatTakesItsOriginalsNameIsRefused(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "runs on the original's disks", func(t *testing.T) {
		original, copied := copyWithOutsideDisks(t)
		must(t, os.Rename(original.Dir, filepath.Join(t.TempDir(), "moved")))
		must(t, os.Rename(copied.Dir, original.Dir))
		if e2e.Run(t, "up", "--dir", original.Dir, "--wait", e2e.Patience.String()).Status == 0 {
			t.Error("the copy runs on the original's disks")
		}
	})
}
