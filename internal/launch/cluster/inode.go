package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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
	present, err := inodeOf(f.path)
	if err != nil {
		return "", "", err
	}
	text, err := os.ReadFile(f.file(inodeFile))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return present, string(text), err
}

func inodeOf(path string) (string, error) {
	var info syscall.Stat_t
	if err := syscall.Stat(path, &info); err != nil {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	return strconv.FormatUint(info.Ino, 10), nil
}

func (f *folder) saveInode() error {
	present, last, err := f.inodes()
	if err != nil || present == last {
		return err
	}
	return renameio.WriteFile(f.file(inodeFile), []byte(present), 0o644)
}

// holdsOriginal needs more than the inode, since a folder's contents can move out, and a new folder can get an old one's.
func holdsOriginal(dir, inode, cluster string) bool {
	there, statErr := inodeOf(dir)
	t, loadErr := topology.Load(filepath.Join(dir, TopologyFile))
	return statErr == nil && loadErr == nil && there == inode && t.Cluster == cluster
}

// requireNoStrayCopy refuses a copy whose original has left its place, unless all its disks are inside it.
// Nothing can then tell whether the original uses an outside disk too. originalDir is empty if it is not known.
func (f *folder) requireNoStrayCopy(t *topology.Topology, originalDir string) error {
	present, last, err := f.inodes()
	if err != nil || last == "" || last == present || ospath.Same(originalDir, f.path) {
		return err
	}
	if holdsOriginal(originalDir, last, t.Cluster) {
		return nil
	}
	if i := slices.IndexFunc(t.Nodes, f.isOutside); i >= 0 {
		return fmt.Errorf(`%s is a copy of %s, which may have moved, and then both would use %s; `+
			`make sure that each "data_dir" in %s is this folder's alone, and delete %s`,
			f.path, cmp.Or(originalDir, "another folder"), t.Nodes[i].DataDir, f.file(TopologyFile), f.file(inodeFile))
	}
	return nil
}
