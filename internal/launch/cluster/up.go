package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/launch/ports"
	"kestrelgrid.example/sluice/internal/link/auth"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// Options say what Up starts.
type Options struct {
	Dir string
	// Program is the sluice binary.
	Program string

	// Spec is the loopback cluster to make, if Dir has none yet. Otherwise it only amends that one.
	Spec Spec
	// Accept, if it is set, may refuse the cluster that Dir has already.
	Accept func(existing Spec) error

	// TopologyFile and Host, if they are set, pick one machine's share of a larger cluster instead.
	TopologyFile string
	Host         string

	// Secure issues credentials into Dir, and has the nodes use them.
	Secure bool
	// Credentials and NodeFlags go to every node. If they are empty, the last ones stay.
	Credentials string
	NodeFlags   []string

	// Warn hears of what is amiss but does not stop the nodes, such as missing memory caps.
	Warn func(error)
}

// Up starts the nodes, and returns once they all listen. If one cannot, it stops them all.
func Up(ctx context.Context, opts Options) (_ *State, failure error) {
	f, err := createFolder(ctx, opts.Dir)
	if err != nil {
		return nil, err
	}
	defer f.close()
	if err := f.requireStopped(ctx); err != nil {
		return nil, err
	}
	state, err := ReadState(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		state = &State{Version: stateVersion}
		state.Credentials, err = f.recallCredentials()
	}
	if err != nil {
		return nil, err
	}
	if err := f.removeCgroups(ctx, state); err != nil {
		return nil, err
	}

	var guard ports.Guard // until the nodes listen
	defer guard.Release()
	t, err := topology.Load(f.file(TopologyFile))
	isNew := errors.Is(err, fs.ErrNotExist)
	switch {
	case err != nil && !isNew:
	case opts.TopologyFile != "":
		state.Host = opts.Host
		t, err = f.adopt(opts.TopologyFile, t, state)
	case isNew:
		t, err = f.create(ctx, opts.Spec, &guard)
	default:
		if t, err = f.followSource(t, state, opts.Warn); err == nil {
			before := addressesOf(t)
			defer func() {
				if failure != nil && !maps.Equal(before, addressesOf(t)) {
					failure = errors.Join(failure, f.moveBack(before, opts.Warn))
				}
			}()
			err = f.reopen(ctx, t, state, &guard, opts)
		}
	}
	if err == nil {
		err = f.amend(t, state.Host, opts.Spec)
	}
	if err != nil {
		return nil, err
	}
	if err := f.configure(state, t, opts); err != nil {
		return nil, err
	}

	l := &launcher{folder: f, topology: t, state: state, program: opts.Program, warn: opts.Warn}
	if err = l.launch(ctx, state.nodePointers()); err == nil {
		err = f.awaitListening(ctx, state, state.Nodes)
	}
	if err != nil {
		return nil, errors.Join(err, f.stop(context.WithoutCancel(ctx), state))
	}
	if err := repository.HoldForCopy(ctx, t); err != nil {
		opts.Warn(fmt.Errorf("the archive may not keep this cluster's files, until it is started or backed up with the right to write there: %w", err))
	}
	return state, nil
}

// Create makes a new cluster on loopback, and does not start it.
func Create(ctx context.Context, dir string, spec Spec) (*topology.Topology, error) {
	f, err := createFolder(ctx, dir)
	if err != nil {
		return nil, err
	}
	defer f.close()
	if _, err := os.Lstat(f.file(TopologyFile)); err == nil {
		return nil, fmt.Errorf("%s has a cluster: %w", f.path, fs.ErrExist)
	}
	var guard ports.Guard
	defer guard.Release()
	return f.create(ctx, spec, &guard)
}

// exitGrace covers the moment between a kill and the end of the process.
const exitGrace = time.Second

func (f *folder) requireStopped(ctx context.Context) error {
	files, err := f.pidFiles()
	if err != nil {
		return err
	}
	for _, file := range files {
		pid, err := file.awaitExit(ctx, exitGrace)
		if err != nil {
			return err
		}
		if pid != 0 {
			return fmt.Errorf("the cluster in %s is already running (%s has pid %d); "+
				"`sluice down` stops it, and `sluice start` starts one stopped node",
				f.path, file.node(), pid)
		}
	}
	return nil
}

// create makes a new cluster on loopback. The topology is written last: until then there is no cluster.
func (f *folder) create(ctx context.Context, spec Spec, guard *ports.Guard) (*topology.Topology, error) {
	if err := spec.Validate(); err != nil {
		return nil, err
	}
	t := spec.newTopology(1)
	dealToSites(t.Sites, nil, t.Nodes)
	disks := f.placeDisks(t)
	for _, disk := range disks {
		if _, err := os.Lstat(disk); err == nil {
			return nil, fmt.Errorf("%s is there, but %s is not; put the topology back, or use another folder",
				disk, f.file(TopologyFile))
		}
	}
	if err := assignAddresses(t.Nodes, guard); err != nil {
		return nil, err
	}
	err := FormatDisks(ctx, t, t.Nodes)
	if err == nil {
		err = t.Save(f.file(TopologyFile))
	}
	if err != nil {
		for _, disk := range disks {
			err = errors.Join(err, os.RemoveAll(disk))
		}
		return nil, err
	}
	return t, nil
}

// reopen prepares the folder's own cluster for a restart.
func (f *folder) reopen(ctx context.Context, t *topology.Topology, state *State, guard *ports.Guard, opts Options) error {
	if opts.Accept != nil {
		if err := opts.Accept(SpecOf(t)); err != nil {
			return err
		}
	}
	if state.Host != "" {
		return f.requireOwnDisks(t)
	}
	if !isLoopback(t) {
		return fmt.Errorf("%s spans machines; name this one with --topology and --host", f.file(TopologyFile))
	}
	if err := f.followFolder(t, state); err != nil {
		return err
	}
	if err := f.requireOwnDisks(t); err != nil {
		return err
	}
	return f.reclaimAddresses(ctx, t, guard, opts.Warn)
}

// amend saves the settings that this start changes.
func (f *folder) amend(t *topology.Topology, host string, spec Spec) error {
	hadArchive := t.Archive.IsOn()
	if !spec.amend(t) {
		return nil
	}
	if !hadArchive {
		drawArchiveHolder(t)
	}
	if host != "" {
		return SpecError{errors.New(`on several machines, set "archive", "colocate" and "export_to" in the topology file`)}
	}
	if err := t.ValidateSettings(); err != nil {
		return SpecError{err}
	}
	return t.Save(f.file(TopologyFile))
}

// configure fills state with the nodes to start and their settings.
func (f *folder) configure(state *State, t *topology.Topology, opts Options) error {
	var err error
	switch {
	case opts.Secure:
		state.Credentials = f.file(credentialsDir)
		err = auth.Issue(state.Credentials, t, false)
	case opts.Credentials != "":
		if state.Credentials, err = ospath.Abs(opts.Credentials); err == nil {
			_, err = state.HTTPClient() // a wrong folder would otherwise stay for all later starts
		}
	}
	if err != nil {
		return err
	}
	if err := f.drawToken(t, state); err != nil {
		return err
	}
	if len(opts.NodeFlags) > 0 {
		state.NodeFlags = opts.NodeFlags
	}

	state.URL, state.Nodes = state.urlOf(t.Tier(t.Height())[0]), nil
	for _, n := range t.Nodes {
		if state.isLocal(n) {
			state.Nodes = append(state.Nodes, f.describe(n, state))
		}
	}
	return nil
}

// drawToken gives a stopped cluster on loopback a new secret, so that its nodes work with no others.
// A copy of the folder has the same id, and may have the same addresses.
func (f *folder) drawToken(t *topology.Topology, state *State) error {
	if state.Credentials != "" || !isLoopback(t) {
		return nil
	}
	return operator.Draw(f.path, t.Cluster)
}

// describe returns the entry of a node that has no process or cgroup yet.
func (f *folder) describe(n *topology.Node, state *State) Node {
	node := Node{
		Name: n.Name, Role: n.Role, URL: state.urlOf(n), DataDir: n.DataDir,
		Log: filepath.Join(f.path, logsDir, n.Name+".log"),
	}
	if n.Role == topology.Storage && !n.IsSpare() {
		node.Shard = &n.Shard
	}
	return node
}
