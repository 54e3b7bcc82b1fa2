package cluster

import (
	"crypto/sha256"
	"fmt"
	"os"

	"kestrelgrid.example/sluice/internal/base/ospath"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Source is the operator's own topology file, of which the folder has a copy.
type Source struct {
	Path string `json:"path"`
	// SHA256 is the file's hash from when it was copied.
	SHA256 string `json:"sha256"`
}

func readSource(path string) (Source, error) {
	path, err := ospath.Abs(path)
	if err != nil {
		return Source{}, err
	}
	text, err := os.ReadFile(path)
	return Source{Path: path, SHA256: fmt.Sprintf("%x", sha256.Sum256(text))}, err
}

// adopt copies a topology into the folder, where it may replace an earlier edition of itself.
func (f *folder) adopt(path string, earlier *topology.Topology, state *State) (*topology.Topology, error) {
	source, err := readSource(path)
	if err != nil {
		return nil, err
	}
	t, err := topology.Load(path)
	if err != nil {
		return nil, err
	}
	if _, err := NodesOn(t, state.Host); err != nil {
		return nil, err
	}
	if earlier != nil && earlier.Fingerprint() != t.Fingerprint() {
		return nil,
			fmt.Errorf("%s belongs to another cluster than %s (its id, shard count, shard_by or generated series differ); "+
				"use another folder", f.path, path)
	}
	state.Source = source
	return t, t.Save(f.file(TopologyFile))
}

// followSource returns the folder's topology, which it copies again if the source has been edited.
func (f *folder) followSource(copied *topology.Topology, state *State, warn func(error)) (*topology.Topology, error) {
	if state.Source.Path == "" {
		return copied, nil
	}
	source, err := readSource(state.Source.Path)
	if err != nil {
		warn(fmt.Errorf("using the copy of the topology in %s: %w", f.path, err))
		return copied, nil
	}
	if source == state.Source {
		return copied, nil
	}
	return f.adopt(source.Path, copied, state)
}
