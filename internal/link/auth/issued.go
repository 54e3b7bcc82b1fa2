package auth

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// issued has the certificates in a credentials folder, by node. It knows the added machines, which a topology file may lack.
type issued map[string]*x509.Certificate

// readIssued leaves out the files that hold no certificate and key.
func readIssued(dir string) (issued, error) {
	entries, err := os.ReadDir(filepath.Dir(filepath.Join(dir, NodeFile(""))))
	if err != nil {
		return nil, err
	}
	all := issued{}
	for _, entry := range entries {
		name, isNode := strings.CutSuffix(entry.Name(), ".pem")
		if !isNode {
			continue
		}
		text, err := os.ReadFile(filepath.Join(dir, NodeFile(name)))
		if err != nil {
			return nil, err
		}
		if c, err := tls.X509KeyPair(text, text); err == nil {
			all[name] = c.Leaf
		}
	}
	return all, nil
}

// namesFor returns the names that each of nodes needs in its certificate, and each other node of the cluster that t lacks.
func (all issued) namesFor(t *topology.Topology, nodes []*topology.Node, aliases []string) map[string][]string {
	names, known := map[string][]string{}, all.aliases(t)
	for name, c := range all {
		if t.Node(name) == nil && isOf(t, c) {
			names[name] = slices.Clone(aliases) // it may be a query server
		}
	}
	for _, node := range nodes {
		if names[node.Name] = ownNames(t, node); node.Role != topology.Storage {
			names[node.Name] = append(names[node.Name], aliases...)
			if all[node.Name] == nil {
				names[node.Name] = append(names[node.Name], known...)
			}
		}
	}
	return names
}

// aliases returns the names that the roots have beside their own.
func (all issued) aliases(t *topology.Topology) (aliases []string) {
	for _, root := range t.Tier(t.Height()) {
		if c := all[root.Name]; c != nil {
			aliases = append(aliases, slices.DeleteFunc(namesOf(c), func(name string) bool { return slices.Contains(ownNames(t, root), name) })...)
		}
	}
	return aliases
}

func ownNames(t *topology.Topology, node *topology.Node) []string {
	return []string{peerName(t), node.Host(), "localhost", "127.0.0.1", "::1"}
}

func isOf(t *topology.Topology, c *x509.Certificate) bool {
	return slices.Contains(c.DNSNames, peerName(t))
}

func namesOf(certificate *x509.Certificate) []string {
	names := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		names = append(names, ip.String())
	}
	return names
}
