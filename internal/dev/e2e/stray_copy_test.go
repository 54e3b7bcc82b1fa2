package e2e_test

import (
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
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
