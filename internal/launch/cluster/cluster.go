// Package cluster runs nodes as processes on this machine: a whole cluster on
// loopback, or one machine's share of a larger one.
//
// There is no supervisor. Everything about a cluster is in its folder:
//
//	topology.json  the nodes, as they read it
//	cluster.json   their processes, for other programs to read
//	operator.token the secret of a cluster without credentials
//	secured-by     where the credentials of any other are
//	logs/          a log for each node
//	run/           a pid file for each node, and the lock that commands take turns by
package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// TopologyFile is the name of the topology in a cluster's folder.
const TopologyFile = "topology.json"

const (
	stateFile      = "cluster.json"
	credentialsDir = "credentials"
	logsDir        = "logs"
	runDir         = "run"
)

// A folder is a cluster's folder, held by one command at a time.
type folder struct {
	path string
	lock *os.File
}

// openFolder waits for its turn at an existing cluster's folder.
func openFolder(ctx context.Context, dir string) (*folder, error) {
	dir, err := ospath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, TopologyFile)); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no cluster in %s; `sluice up` makes one", dir)
	}
	return createFolder(ctx, dir)
}

// createFolder makes a cluster's folder if need be, and waits for its turn at it.
func createFolder(ctx context.Context, dir string) (*folder, error) {
	path, err := ospath.Abs(dir)
	if err != nil {
		return nil, err
	}
	f := &folder{path: path}
	for _, sub := range []string{logsDir, runDir} {
		if err := os.MkdirAll(f.file(sub), 0o755); err != nil {
			return nil, err
		}
	}
	if f.lock, err = os.Create(filepath.Join(path, runDir, "lock")); err != nil {
		return nil, err
	}
	poll(ctx, func() bool {
		err = syscall.Flock(int(f.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		return !errors.Is(err, syscall.EWOULDBLOCK)
	})
	if err != nil {
		f.close()
		return nil, fmt.Errorf("waiting for another command in %s: %w", path, err)
	}
	return f, nil
}

// close ends the command's turn. It may be called again.
func (f *folder) close() { f.lock.Close() }

func (f *folder) file(name string) string { return filepath.Join(f.path, name) }

func (f *folder) pidFile(node string) pidFile {
	return pidFile(filepath.Join(f.path, runDir, node+pidSuffix))
}

// pidFiles lists every node that was ever started here.
func (f *folder) pidFiles() ([]pidFile, error) {
	entries, err := os.ReadDir(f.file(runDir))
	var files []pidFile
	for _, e := range entries {
		if filepath.Ext(e.Name()) == pidSuffix {
			files = append(files, pidFile(filepath.Join(f.path, runDir, e.Name())))
		}
	}
	return files, err
}

// hasRunningNode reports whether any node runs that was started here. A copy of a folder has none.
func (f *folder) hasRunningNode() bool {
	files, _ := f.pidFiles() // those that can be listed
	return slices.ContainsFunc(files, func(file pidFile) bool {
		pid, _ := file.holder()
		return pid != 0
	})
}

// isLoopback reports whether t is a whole cluster on this machine, as Up makes one.
func isLoopback(t *topology.Topology) bool {
	return !slices.ContainsFunc(t.Nodes, func(n *topology.Node) bool { return n.Host() != ports.Host })
}

// NodesOn returns the nodes that t places on a machine.
func NodesOn(t *topology.Topology, host string) ([]*topology.Node, error) {
	var nodes []*topology.Node
	for _, n := range t.Nodes {
		if n.Host() == host {
			nodes = append(nodes, n)
		}
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("the topology has no node on %q; name the machine as its addresses do, such as %q", host,
			t.Nodes[0].Host())
	}
	return nodes, nil
}

// forEach calls do for several items at a time, and returns the first error.
// The work is mostly waiting in system calls, each of which holds a thread.
func forEach[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(16, 2*runtime.GOMAXPROCS(0)))
	for _, item := range items {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}

// Build compiles the sluice binary into dir, and returns its path. It works anywhere inside the source tree.
func Build(ctx context.Context, dir string) (string, error) {
	program := filepath.Join(dir, "sluice")
	build := exec.CommandContext(ctx, "go", "build", "-o", program, "kestrelgrid.example/sluice/cmd/sluice")
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building sluice: %w\n%s", err, output)
	}
	return program, nil
}
