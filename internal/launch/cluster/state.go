package cluster

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/google/renameio/v2"

	"kestrelgrid.example/sluice/internal/base/cgroup"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const stateVersion = 1

// State is the content of cluster.json: how a cluster's nodes were last started.
type State struct {
	Version int `json:"version"`
	// URL is the first root's.
	URL string `json:"url"`
	// Host is set if the nodes are one machine's share of a larger cluster.
	Host string `json:"host,omitempty"`
	// Source is the file that the folder's topology was copied from, if any.
	Source Source `json:"topology_source,omitzero"`
	// Credentials is the folder of certificates and tokens, if the nodes use TLS.
	Credentials string `json:"credentials,omitempty"`
	// NodeFlags are added to every node's command line.
	NodeFlags []string `json:"node_flags,omitempty"`
	Nodes     []Node   `json:"nodes"`
}

// OwnRoot returns the URL of a root among the Nodes, or else the first root's. That may be in a site which is lost.
func (s *State) OwnRoot() string {
	for _, n := range s.Nodes {
		if n.Role == topology.Root {
			return n.URL
		}
	}
	return s.URL
}

// A Node is the latest process of one node, which may have ended since.
type Node struct {
	Name  string        `json:"name"`
	Role  topology.Role `json:"role"`
	Shard *int          `json:"shard,omitempty"`
	PID   int           `json:"pid"`
	URL   string        `json:"url"`
	// Cgroup is empty where the OS gave none.
	Cgroup cgroup.Group `json:"cgroup"`
	// Memory is the cgroup's cap.
	Memory  int64  `json:"memory,omitempty"`
	DataDir string `json:"data_dir,omitempty"`
	Log     string `json:"log"`
}

func (n Node) address() string {
	_, address, _ := strings.Cut(n.URL, "://")
	return address
}

// ReadState reads the cluster.json in dir.
func ReadState(dir string) (*State, error) {
	path := filepath.Join(dir, stateFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := new(State)
	if err := json.Unmarshal(text, s); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if s.Version != stateVersion {
		return nil, fmt.Errorf("%s has version %d, but this build of sluice reads version %d", path, s.Version,
			stateVersion)
	}
	return s, nil
}

func (s *State) isLocal(n *topology.Node) bool { return s.Host == "" || n.Host() == s.Host }

func (s *State) urlOf(n *topology.Node) string {
	if s.Credentials != "" {
		return "https://" + n.Address
	}
	return "http://" + n.Address
}

// Node returns the named node, or nil.
func (s *State) Node(name string) *Node {
	for i := range s.Nodes {
		if s.Nodes[i].Name == name {
			return &s.Nodes[i]
		}
	}
	return nil
}

// WithRole returns the nodes that have the role.
func (s *State) WithRole(role topology.Role) []Node {
	var nodes []Node
	for _, n := range s.Nodes {
		if n.Role == role {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (s *State) nodePointers() []*Node {
	nodes := make([]*Node, len(s.Nodes))
	for i := range s.Nodes {
		nodes[i] = &s.Nodes[i]
	}
	return nodes
}

func (s *State) save(dir string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, stateFile), append(text, '\n'), 0o644)
}
