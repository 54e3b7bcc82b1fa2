package datadir

import (
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A return to older disks gives indexes out again within a history. So an empty file in a store's folder names its branch too.
const branchFormat = "BRANCH-%016x-%016x"

// NameBranch gives the store in a folder a branch, unless it has a later one.
// It need not sync: the store does so with its folder, before it durably holds more entries.
func NameBranch(fs vfs.FS, dir string, branch raft.Position) error {
	path := func(p raft.Position) string { return fs.PathJoin(dir, fmt.Sprintf(branchFormat, p.Term, p.Index)) }
	named, err := ReadBranch(fs, dir)
	if err != nil || !named.Less(branch) {
		return err
	}
	return disk.MoveMarker(fs, path(named), path(branch))
}

// ReadBranch returns what NameBranch has saved, or zero.
func ReadBranch(fs vfs.FS, dir string) (latest raft.Position, _ error) {
	names, err := fs.List(dir)
	for _, name := range names { // a crash may have left two
		var branch raft.Position
		if _, err := fmt.Sscanf(name, branchFormat, &branch.Term, &branch.Index); err == nil && latest.Less(branch) {
			latest = branch
		}
	}
	return latest, err
}

// namingPause is the least time between two attempts to give a store the same branch.
const namingPause = time.Second

// A naming is such an attempt. retryAt is zero if it has succeeded.
type naming struct {
	store   *store.Store
	branch  raft.Position
	retryAt time.Time
}

// Follow gives the open store a branch, unless it has done so already. Only one goroutine may call it.
// After a failure later calls try again, and only the first returns the error.
func (s *Store) Follow(branch raft.Position) error {
	opened, last := s.Load(), s.named
	isRepeat := last.store == opened && last.branch == branch
	if isRepeat && (last.retryAt.IsZero() || time.Now().Before(last.retryAt)) {
		return nil
	}
	s.named = naming{store: opened, branch: branch}
	err := NameBranch(s.Dir.FS, s.Dir.Path(StoreDir), branch)
	if err != nil {
		s.named.retryAt = time.Now().Add(namingPause)
	}
	if isRepeat {
		return nil
	}
	return err
}
