package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestAStoreWithLostWritesIsKeptWithoutItsLog(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "the only store with those writes is overwritten", func(t *testing.T) {
		inStory(t, options{limits: tinyLimits}, func(s *story) {
			later, dir := s.goBackAndRestart(), s.machines[C].node.DataDir
			s.must(later.RemoveAll(later.PathJoin(dir, datadir.LogDir)))
			s.must(disk.SyncDir(later, dir))
			s.restore(C, later)
			applied := s.status(A).Applied
			s.start(C)
			time.Sleep(time.Minute)
			isRefilled := s.status(C).Applied >= applied
			names, err := s.backup(C).List(dir)
			s.must(err)
			isKept := slices.ContainsFunc(names, func(name string) bool {
				return strings.HasPrefix(name, "overridden") || strings.HasPrefix(name, "damaged")
			})
			if isRefilled && !isKept {
				s.t.Errorf("the only store with those writes is overwritten: the folder has %q", names)
			}
		})
	})
}
