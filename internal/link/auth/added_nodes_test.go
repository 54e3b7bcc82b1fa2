package auth

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// addRoot issues a cluster's credentials, and then those of one more root. It returns the topology from before.
func addRoot(t *testing.T, dir, name string) *topology.Topology {
	first := newTopology()
	issue(t, dir, first)
	root, grown := *first.Node("root-0"), newTopology()
	root.Name = name
	added := []*topology.Node{&root}
	grown.Nodes = slices.Concat(grown.Nodes, added)
	if err := IssueNodes(dir, grown, added); err != nil {
		t.Fatal(err)
	}
	return first
}

func TestAnAddedRootHasTheAlias(t *testing.T) {
	dir := t.TempDir()
	addRoot(t, dir, "root-9")
	file := filepath.Join(dir, NodeFile("root-9"))
	c, err := tls.LoadX509KeyPair(file, file)
	if err != nil {
		t.Fatal(err)
	}
	if err := c.Leaf.VerifyHostname("metrics.example"); err != nil {
		t.Error(err)
	}
}

func TestAnAddedNodeIsRenewedWithAnOlderTopology(t *testing.T) {
	dir := t.TempDir()
	first := addRoot(t, dir, "root-9")
	if err := errors.Join(RenewAuthority(dir), Issue(dir, first, true), DropOldAuthority(dir, first)); err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(dir, NodeFile("root-9"))
	c, err := tls.LoadX509KeyPair(file, file)
	if err != nil {
		t.Fatal(err)
	}
	trusted, err := loadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := c.Leaf.Verify(x509.VerifyOptions{Roots: trusted}); err != nil {
		t.Error(err)
	}
}

func TestAnAuthorityStaysWhileAnAddedNodeNeedsIt(t *testing.T) {
	dir := t.TempDir()
	first := addRoot(t, dir, "root-9")
	old := []byte(read(t, dir, NodeFile("root-9")))
	if err := errors.Join(RenewAuthority(dir), Issue(dir, first, true), os.WriteFile(filepath.Join(dir, NodeFile("root-9")), old, 0o600)); err != nil {
		t.Fatal(err)
	}
	if DropOldAuthority(dir, first) == nil {
		t.Error("the old authority is dropped")
	}
}
