package auth

import (
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// While an authority is being replaced, CAFile holds the new one first, and then the old. Only the first signs.
// It is replaced atomically, since clients such as Prometheus read it again for each request.

// RenewAuthority puts a new authority before those in dir. The nodes' certificates stay valid until DropOldAuthority.
func RenewAuthority(dir string) error {
	caFile := filepath.Join(dir, CAFile)
	old, err := os.ReadFile(caFile)
	if err != nil {
		return err
	}
	return issueAuthority(caFile, filepath.Join(dir, caKeyFile), old)
}

// DropOldAuthority leaves only the newest authority in dir. It refuses while a node's certificate there is of another.
func DropOldAuthority(dir string, t *topology.Topology) error {
	caFile := filepath.Join(dir, CAFile)
	newest, err := tls.LoadX509KeyPair(caFile, filepath.Join(dir, caKeyFile))
	if err != nil {
		return fmt.Errorf("load the certificate authority: %w", err)
	}
	issued, err := readIssued(dir)
	if err != nil {
		return err
	}
	for name, c := range issued {
		if file := filepath.Join(dir, NodeFile(name)); isOf(t, c) && c.CheckSignatureFrom(newest.Leaf) != nil {
			return fmt.Errorf("%s is of an old authority; first run `sluice certs --renew`, and give every node its new certificate", file)
		}
	}
	return renameio.WriteFile(caFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: newest.Leaf.Raw}), 0o644)
}
