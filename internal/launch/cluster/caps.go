package cluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/cgroup"
)

// A cluster's cgroups are one branch below the caller's own, with a capped group for each node.
const branchPrefix = "sluice-"

// ownBranch returns where this process would put the cluster's cgroups.
func (f *folder) ownBranch() (cgroup.Group, error) {
	own, err := cgroup.Own()
	if err != nil {
		return "", err
	}
	return own.Child(fmt.Sprintf("%s%016x", branchPrefix, xxhash.Sum64String(f.path))), nil
}

// createCgroups gives each node a cgroup, if it has none from an earlier start.
// A node whose cgroup cannot be made is left without one.
func (l *launcher) createCgroups(ctx context.Context, nodes []*Node) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return n.Cgroup.Exists() })
	if len(nodes) == 0 {
		return nil
	}
	for _, n := range nodes {
		n.Cgroup = ""
	}
	branch, err := l.folder.ownBranch()
	if err != nil {
		return err
	}
	if err := branch.CreateBranch(); err != nil {
		return err
	}
	return forEach(ctx, nodes, func(_ context.Context, n *Node) error {
		group, memory := branch.Child(n.Name), l.topology.Node(n.Name).Memory
		if err := group.CreateCapped(memory); err != nil {
			return err
		}
		n.Cgroup, n.Memory = group, memory
		return nil
	})
}

// canJoin reports whether a child of this process may enter the group. Under cgroup v2
// that depends on where the process is now: from a login session it cannot enter a
// scope of the user's service manager, although it may write to the group's files.
func canJoin(ctx context.Context, group cgroup.Group) bool {
	return group.Exists() && exec.CommandContext(ctx, "/bin/sh", "-c", `echo 0 >"$0"`, group.JoinFile()).Run() == nil
}

// owns reports whether this folder's commands made the node's cgroup. A copied
// folder's record names the original's cgroups, and the original's logs.
func (f *folder) owns(n Node) bool {
	return strings.HasPrefix(filepath.Base(string(n.Cgroup.Parent())), branchPrefix) && f.holds(n.Log)
}

// removeCgroups removes the cgroups of a cluster whose nodes have ended.
func (f *folder) removeCgroups(ctx context.Context, state *State) error {
	branches := make(map[cgroup.Group]bool)
	if own, err := f.ownBranch(); err == nil {
		branches[own] = true // an interrupted command may have made it without a record
	}
	for _, n := range state.Nodes {
		if f.owns(n) {
			branches[n.Cgroup.Parent()] = true
		}
	}
	var errs []error
	for branch := range branches {
		if branch.Exists() {
			errs = append(errs, removeBranch(ctx, branch))
		}
	}
	return errors.Join(errs...)
}

// holds reports whether the path is that of a log in this folder, by whatever name.
func (f *folder) holds(log string) bool {
	theirs, err := os.Stat(filepath.Dir(log))
	if err != nil {
		return true // the folder was moved here
	}
	ours, err := os.Stat(f.file(logsDir))
	return err == nil && os.SameFile(ours, theirs)
}

func removeBranch(ctx context.Context, branch cgroup.Group) error {
	// A process leaves its cgroup a moment after it closes its files.
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	entries, err := os.ReadDir(string(branch))
	if err != nil {
		return err
	}
	for _, e := range entries {
		if !e.IsDir() {
			continue
		}
		poll(ctx, func() bool {
			err = branch.Child(e.Name()).Remove()
			return !errors.Is(err, syscall.EBUSY)
		})
		if err != nil {
			return err
		}
	}
	return branch.Remove()
}
