package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"syscall"

	"github.com/google/renameio/v2"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// inodeFile holds the number of the folder's inode at its last start. A move keeps that, and a copy does not.
const inodeFile = "folder.inode"

// inodes returns the folder's present inode, and that of its last start, or "" if none is known.
func (f *folder) inodes() (present, last string, _ error) {
	var info syscall.Stat_t
	if err := syscall.Stat(f.path, &info); err != nil {
		return "", "", fmt.Errorf("%s: %w", f.path, err)
	}
	text, err := os.ReadFile(f.file(inodeFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return strconv.FormatUint(info.Ino, 10), string(text), err
}

func (f *folder) saveInode() error {
	present, last, err := f.inodes()
	if err != nil || present == last {
		return err
	}
	return renameio.WriteFile(f.file(inodeFile), []byte(present), 0o644)
}

// requireNoStrayCopy refuses a copy that would run on a disk of its original, which has left its place.
func (f *folder) requireNoStrayCopy(t *topology.Topology, state *State, originalDir string) error {
	if _, err := os.Stat(originalDir); err == nil {
		return nil
	}
	present, last, err := f.inodes()
	if err != nil || last == "" || last == present {
		return err
	}
	for _, n := range t.Nodes {
		was := state.Node(n.Name)
		if was != nil && f.isOutside(n) && ospath.Same(n.DataDir, f.bring(was.DataDir, originalDir)) {
			return fmt.Errorf(`%s is a copy of %s, which may have moved, and both would use %s; `+
				`copy that too and change its "data_dir" in %s, or if the original is gone for good, delete %s`,
				f.path, originalDir, n.DataDir, f.file(TopologyFile), f.file(inodeFile))
		}
	}
	return nil
}
