package auth

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// RevokedDir is where, in a credentials folder, nodes keep the revocations that they hear of.
const RevokedDir = "revoked"

// Revocations is a folder with a file for each revoked token. It outlasts a return to copies of the nodes' disks.
// All nodes of a machine may use it at once.
type Revocations struct{ dir string }

// Revocations returns those of the node's cluster. Copies of a cluster that share the credentials each have their own.
// Credentials beside the data are not shared, but copied or moved with it, and take their revocations along.
func (f *Folder) Revocations() Revocations {
	copyName := f.cluster.Copy
	if slices.ContainsFunc(f.cluster.Nodes, func(n *topology.Node) bool { return n.DataDir == filepath.Join(filepath.Dir(f.dir), n.Name) }) {
		copyName = ""
	}
	owner := sha256.Sum256(fmt.Appendf(nil, "%q %q", f.cluster.Cluster, copyName))
	return Revocations{filepath.Join(f.dir, RevokedDir, fmt.Sprintf("%x", owner[:8]))}
}

// Read returns those that it can read, also beside an error.
func (r Revocations) Read() (token.Set, error) {
	entries, failure := os.ReadDir(r.dir)
	if errors.Is(failure, fs.ErrNotExist) {
		return nil, nil
	}
	var revoked token.Set
	for _, entry := range entries {
		if hash := token.Hash(entry.Name()); hash.IsValid() {
			t, err := r.read(hash)
			if failure = errors.Join(failure, err); err == nil {
				revoked = append(revoked, t)
			}
		}
	}
	return revoked, failure
}

// read takes nothing but a revocation, so that no file here can add a token.
func (r Revocations) read(hash token.Hash) (t token.Token, _ error) {
	file := filepath.Join(r.dir, string(hash))
	text, err := os.ReadFile(file)
	if err == nil && (json.Unmarshal(text, &t) != nil || t.Hash != hash || !t.IsRevoked()) {
		err = fmt.Errorf("%s is damaged", file)
	}
	return t, err
}

// keepWait is all that a disk which hangs may hold up the node's tokens.
const keepWait = 2 * time.Second

// Keep adds the revoked tokens of a set. If that takes too long, it fails, and goes on trying.
func (r Revocations) Keep(set token.Set) error {
	done := make(chan error, 1)
	go func() { done <- r.write(set) }()
	select {
	case err := <-done:
		return err
	case <-time.After(keepWait):
		return fmt.Errorf("writing to %s takes over %v", r.dir, keepWait)
	}
}

func (r Revocations) write(set token.Set) error {
	for _, t := range set {
		if !t.IsRevoked() || !t.Hash.IsValid() {
			continue
		}
		if _, err := r.read(t.Hash); err == nil {
			continue
		}
		if err := os.MkdirAll(r.dir, 0o750); err != nil {
			return err
		}
		text, _ := json.Marshal(t) // it is plain data
		if err := renameio.WriteFile(filepath.Join(r.dir, string(t.Hash)), text, 0o640); err != nil {
			return err
		}
	}
	return nil
}
