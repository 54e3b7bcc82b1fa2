package cluster

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/heal"
	"kestrelgrid.example/sluice/internal/storage/lineage"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
)

// FormatDisks prepares the disks of those nodes that have one, for a new cluster.
func FormatDisks(ctx context.Context, t *topology.Topology, nodes []*topology.Node) error {
	return forEach(ctx, nodes, func(_ context.Context, n *topology.Node) error {
		if n.Role != topology.Storage {
			return nil
		}
		if err := formatDisk(t, n); err != nil {
			return fmt.Errorf("formatting the disk of %s: %w", n.Name, err)
		}
		return nil
	})
}

// formatDisk deletes nothing from a folder that it refuses.
func formatDisk(t *topology.Topology, n *topology.Node) error {
	dir := datadir.Dir{FS: vfs.Default, Root: n.DataDir}
	lock, err := dir.Lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := heal.RequireUnmoved(dir, n); err != nil {
		return err
	}
	if n.IsSpare() {
		err = placer.Format(dir.FS, dir.Root, t.Cluster)
	} else if err = replica.Init(t, n); err == nil {
		err = lineage.In(n.DataDir).Begin()
	}
	if err != nil {
		return err
	}
	return heal.ForgetLayout(dir)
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
// and not what is in the earlier place.
//
// It also follows a mere change of name, as by a link. That may be gone, or lead elsewhere, by the next start.
func (f *folder) followFolder(t *topology.Topology, state *State) error {
	if state.Host != "" {
		return nil
	}
	earlier := f.path
	if len(state.Nodes) > 0 {
		earlier = filepath.Dir(filepath.Dir(state.Nodes[0].Log))
	}
	changed := earlier != f.path
	bring := func(path *string) {
		brought := f.bring(*path, earlier)
		*path, changed = brought, changed || brought != *path
	}
	for _, n := range t.Nodes {
		bring(&n.DataDir)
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
	if !changed {
		return nil
	}
	if !f.hasRunningNode() {
		t.Copy = randomName()
		if err := f.drawToken(t, state); err != nil {
			return err
		}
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

// requireOwnDisks refuses a cluster on loopback that has a disk outside its folder. Nothing tells such a folder from
// a copy of it, which would run on the same disk. So only the operator can vouch for it, by naming the topology.
func (f *folder) requireOwnDisks(t *topology.Topology) error {
	i := slices.IndexFunc(t.Nodes, f.isOutside)
	if i < 0 || !isLoopback(t) {
		return nil
	}
	return fmt.Errorf(`the disk of %s, %s, lies outside %s, so a copy of that folder may use it too; if each "data_dir" in %s `+
		"is this cluster's alone, start it with `sluice up --dir %[3]s --topology %[4]s --host %[5]s`",
		t.Nodes[i].Name, t.Nodes[i].DataDir, f.path, f.file(TopologyFile), ports.Host)
}
