package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/lineage"
	"kestrelgrid.example/sluice/internal/storage/replica"
)

// FormatDisks prepares the disks of those nodes that have one, for a new cluster.
func FormatDisks(ctx context.Context, t *topology.Topology, nodes []*topology.Node) error {
	return forEach(ctx, nodes, func(_ context.Context, n *topology.Node) error {
		if n.Role != topology.Storage {
			return nil
		}
		err := replica.Init(t, n)
		if err == nil {
			err = lineage.In(n.DataDir).Begin()
		}
		if err != nil {
			return fmt.Errorf("formatting the disk of %s: %w", n.Name, err)
		}
		return nil
	})
}

// placeDisks puts every storage node's data in the folder, and returns the paths.
func (f *folder) placeDisks(t *topology.Topology) []string {
	var disks []string
	for _, n := range t.Nodes {
		if n.Role == topology.Storage {
			n.DataDir = f.file(n.Name)
			disks = append(disks, n.DataDir)
		}
	}
	return disks
}

// followFolder makes a loopback cluster whose folder was moved or copied use what came along,
// and not what is in the earlier place. A disk outside the folder is the operator's choice, and stays.
//
// It also follows a mere change of name, as by a link. That may be gone, or lead elsewhere, by the next start.
func (f *folder) followFolder(t *topology.Topology, state *State) error {
	if state.Host != "" {
		return nil
	}
	earlier := f.path
	if len(state.Nodes) > 0 {
		earlier = filepath.Dir(filepath.Dir(state.Nodes[0].Log))
	} else if err := cmp.Or(f.requireOneDiskEach(t), f.requireNoStrayCopy(t, "")); err != nil {
		return err
	}
	changed := earlier != f.path
	bring := func(path *string) {
		brought := f.bring(*path, earlier)
		*path, changed = brought, changed || brought != *path
	}
	for _, n := range t.Nodes {
		bring(&n.DataDir)
	}
	if err := cmp.Or(f.requireOtherDisks(t, earlier), f.requireNoStrayCopy(t, earlier)); err != nil {
		return err
	}
	bring(&state.Credentials)
	for i := range state.Nodes {
		n := &state.Nodes[i]
		if !f.holds(n.Log) {
			n.PID, n.Cgroup = 0, ""
		}
		bring(&n.Log)
		bring(&n.DataDir)
	}
	if err := f.saveInode(); err != nil || !changed {
		return err
	}
	if err := t.Save(f.file(TopologyFile)); err != nil {
		return err
	}
	return state.save(f.path)
}

// bring returns a path under the folder's present name, if it lies in the folder or in its earlier place, by any name.
func (f *folder) bring(path, earlier string) string {
	for dir := filepath.Dir(path); dir != f.path && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if ospath.Same(dir, earlier) || ospath.Same(dir, f.path) {
			inside, _ := filepath.Rel(dir, path) // dir is a part of it
			return f.file(inside)
		}
	}
	return path
}

// isOutside reports whether n may have a disk outside the folder, perhaps behind a link.
func (f *folder) isOutside(n *topology.Node) bool {
	if n.Role != topology.Storage {
		return false
	}
	dir, dirErr := ospath.Target(f.path)
	disk, diskErr := ospath.Target(n.DataDir)
	inside, err := filepath.Rel(dir, disk)
	return errors.Join(dirErr, diskErr, err) != nil || !filepath.IsLocal(inside)
}

// requireOtherDisks refuses a copy that would run on a disk of its original.
func (f *folder) requireOtherDisks(t *topology.Topology, originalDir string) error {
	if ospath.Same(originalDir, f.path) || !slices.ContainsFunc(t.Nodes, f.isOutside) {
		return nil
	}
	original, err := topology.Load(filepath.Join(originalDir, TopologyFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it was moved
	} else if err != nil {
		return fmt.Errorf("%s is a copy of %s, whose disks cannot be told: %w", f.path, originalDir, err)
	}
	for _, n := range t.Nodes {
		if twin := original.Node(n.Name); twin != nil && n.Role == topology.Storage && ospath.Same(n.DataDir, twin.DataDir) {
			return fmt.Errorf(`%s is a copy of %s, and both would use %s; copy that too and change its "data_dir" in %s, `+
				"or delete the original's %s and this folder's %s", f.path, originalDir, n.DataDir, f.file(TopologyFile), TopologyFile, inodeFile)
		}
	}
	return nil
}

// requireOneDiskEach is for a folder without a record of its last start, where a move and an edit look alike.
func (f *folder) requireOneDiskEach(t *topology.Topology) error {
	for _, n := range t.Nodes {
		own := f.file(n.Name)
		if _, err := os.Stat(own); err == nil && n.Role == topology.Storage && !ospath.Same(own, n.DataDir) {
			return fmt.Errorf(`without %s, it is unclear whether the data of %s is in %s or in %s; `+
				`change its "data_dir" in %s to the first, or move the first away`,
				stateFile, n.Name, own, n.DataDir, f.file(TopologyFile))
		}
	}
	return nil
}
