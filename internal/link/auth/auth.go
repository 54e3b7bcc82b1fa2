// Package auth decides who may do what: TLS for clients, mutual TLS between
// nodes, and tokens for reading, writing and administering.
//
// Nodes never keep a token, but only its hash. A link needs a certificate of the cluster's own authority. A request is
// refused as unauthorized only if its token is known to be bad. If the node cannot tell, it answers unavailable, so
// that senders keep their samples.
//
// [Issue] fills a folder with credentials, a [Folder] holds one node's and can reload them, and a [Guard] checks
// requests:
//
//	account, err := guard.Check(request, access)
package auth

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The files of a credentials folder. A machine needs CAFile, GrantsFile and its
// own nodes' files; the authority's key and the tokens belong elsewhere.
const (
	CAFile     = "ca.pem"
	GrantsFile = "grants"
	caKeyFile  = "ca.key"
)

// NodeFile returns where a node's certificate and key lie in a credentials folder.
func NodeFile(node string) string { return filepath.Join("nodes", node+".pem") }

// TokenFile returns where Issue leaves a role's first token in a credentials folder.
func TokenFile(role Role) string { return string(role) + ".token" }

// A Role is the one right of a token in GrantsFile.
type Role = token.Right

// The roles.
const (
	Reader = token.Read
	Writer = token.Write
	Admin  = token.Admin
)

func roles() []Role { return []Role{Reader, Writer, Admin} }

// grants are the lines of GrantsFile.
type grants map[token.Hash]Role

func parseGrants(text string) (grants, error) {
	g := grants{}
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		hash := token.Hash(strings.ToLower(fields[len(fields)-1]))
		if len(fields) != 2 || !slices.Contains(roles(), Role(fields[0])) || !hash.IsValid() {
			return nil, fmt.Errorf("line %d: want read, write or admin, and then a token's SHA-256 in hex", i+1)
		}
		g[hash] = Role(fields[0])
	}
	return g, nil
}

// Credentials are what one node needs to prove who it is and to check others.
type Credentials struct {
	authority   *x509.CertPool
	certificate tls.Certificate
	expiry      time.Time
	peerName    string
	grants      grants
}

// Load reads a node's credentials from a folder that Issue made.
func Load(dir string, t *topology.Topology, node *topology.Node) (*Credentials, error) {
	authority, err := loadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	c := &Credentials{authority: authority, peerName: peerName(t)}

	file := filepath.Join(dir, NodeFile(node.Name))
	if c.certificate, err = tls.LoadX509KeyPair(file, file); err != nil {
		return nil, fmt.Errorf("load the certificate of %s: %w", node.Name, err)
	}
	chains, err := c.certificate.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: c.peerName})
	if err != nil {
		return nil, fmt.Errorf("%s is no valid certificate of this cluster (`sluice certs --renew` issues one): %w",
			file, err)
	}
	for _, chain := range chains { // there are several while ca.pem has an authority and its renewal
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(c.expiry) {
			c.expiry = first.NotAfter
		}
	}

	file = filepath.Join(dir, GrantsFile)
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	if c.grants, err = parseGrants(string(text)); err != nil {
		return nil, fmt.Errorf("%s: %w", file, err)
	}
	return c, nil
}

// Expiry returns when the node's certificate or its authority ends.
func (c *Credentials) Expiry() time.Time { return c.expiry }

// Certificate returns the node's own certificate.
func (c *Credentials) Certificate() *x509.Certificate { return c.certificate.Leaf }

// ServerTLS returns the configuration of the node's port. Clients bring no
// certificate, so it is the Guard that demands one of other nodes.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{c.certificate},
		ClientCAs:    c.authority,
		ClientAuth:   tls.VerifyClientCertIfGiven,
		NextProtos:   []string{"http/1.1"},
	}
}

// PeerTLS returns the configuration for dialling any other node of the cluster.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.authority,
		ServerName:   c.peerName,
		MinVersion:   tls.VersionTLS13,
	}
}

// ClientTLS returns a client's configuration that trusts the authority in caFile.
func ClientTLS(caFile string) (*tls.Config, error) {
	authority, err := loadAuthority(caFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: authority}, nil
}

func loadAuthority(file string) (*x509.CertPool, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	return pool, nil
}

// peerName is the name that all nodes of a cluster, and only they, have in their
// certificates. It is never resolved.
func peerName(t *topology.Topology) string {
	hash := sha256.Sum256([]byte(t.Cluster))
	return fmt.Sprintf("cluster-%x.sluice.invalid", hash[:12])
}
