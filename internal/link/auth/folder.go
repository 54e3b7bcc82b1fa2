package auth

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Folder holds a node's Credentials, and can read them again while the node runs.
// A connection keeps the certificates that it began with.
type Folder struct {
	dir      string
	cluster  *topology.Topology
	node     *topology.Node
	current  atomic.Pointer[Credentials]
	reloaded chan struct{}
}

// Open reads a folder that Issue made.
func Open(dir string, t *topology.Topology, node *topology.Node) (*Folder, error) {
	c, err := Load(dir, t, node)
	if err != nil {
		return nil, err
	}
	f := &Folder{dir: dir, cluster: t, node: node, reloaded: make(chan struct{}, 1)}
	f.current.Store(c)
	return f, nil
}

// Reload reads the folder again. If any file is bad, nothing changes.
func (f *Folder) Reload() error {
	c, err := Load(f.dir, f.cluster, f.node)
	if err != nil {
		return err
	}
	if len(c.grants) == 0 && len(f.Current().grants) > 0 { // as after a copy that has failed
		return fmt.Errorf("%s lists no token", filepath.Join(f.dir, GrantsFile))
	}
	f.current.Store(c)
	flow.Signal(f.reloaded)
	return nil
}

// Reloaded tells one goroutine that Current has changed.
func (f *Folder) Reloaded() <-chan struct{} { return f.reloaded }

// Current returns the credentials that were last read.
func (f *Folder) Current() *Credentials { return f.current.Load() }

// ServerTLS returns a configuration that follows Current.
func (f *Folder) ServerTLS() *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return f.Current().ServerTLS(), nil }}
}

// PeerTLS returns the configuration for dialling other nodes with the current credentials.
func (f *Folder) PeerTLS() *tls.Config { return f.Current().PeerTLS() }
