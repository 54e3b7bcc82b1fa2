package store

import (
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Commit fd531f7c wrote testdata/halves, with metric1 colocated. Each of its two days has
// a segment for those series and one for the others, and its table has two more trees.
func TestAStoreWithColocatedHalvesOpensWhole(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		open := func() *Store {
			fs := vfs.NewMem()
			must(vfs.Clone(vfs.Default, fs, "testdata/halves", testDir))
			return openStore(t, Options{FS: fs})
		}
		s, m := open(), model{}
		for i := range 30 {
			m.add(numbered(i), evenly(epoch+day-5*minute, minute, 10, float64(i)))
		}
		holds(t, s, m)
		for f := range s.versions.Current().Files {
			flipBit(t, s.versions.FS, f.Disk.Path, 0.5)
		}
		scrubAll(t, s)
		check(t, mend(s, open()))
		holds(t, s, m)
		leaveAlone()
		holds(t, s, m)
		if n := len(s.versions.Current().Segments); n != 2 {
			t.Errorf("two days lie in %d segments", n)
		}
	})
}
