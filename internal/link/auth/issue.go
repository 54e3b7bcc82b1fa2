package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/google/renameio/v2"

	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 20 * year
	nodeLifetime      = 2 * year
	clockSkew         = time.Hour
)

// Issue fills dir with whatever it lacks of a cluster's credentials: an
// authority, a token for each role and a certificate for each node. With renew
// it replaces the nodes' certificates. Query servers' certificates are also valid
// for the aliases, such as the name of a load balancer. A certificate that lacks
// its node's host or an alias, has expired or is of another authority is replaced too,
// and every replacement keeps the old names. That goes also for the nodes that dir has and t lacks.
func Issue(dir string, t *topology.Topology, renew bool, aliases ...string) error {
	return fill(dir, t, t.Nodes, renew, aliases)
}

// IssueNodes is Issue for some nodes of a cluster whose authority is in dir.
func IssueNodes(dir string, t *topology.Topology, nodes []*topology.Node) error {
	if absent(filepath.Join(dir, caKeyFile)) {
		return fmt.Errorf("%s has no %s; give the folder that `sluice certs` made", dir, caKeyFile)
	}
	return fill(dir, t, nodes, false, nil)
}

// Hand calls IssueNodes, and copies what those nodes need, and no more, into another folder.
func Hand(dir, into string, t *topology.Topology, nodes []*topology.Node) error {
	if err := IssueNodes(dir, t, nodes); err != nil {
		return err
	}
	if err := os.MkdirAll(filepath.Dir(filepath.Join(into, NodeFile(""))), 0o700); err != nil {
		return err
	}
	files := []string{CAFile, GrantsFile}
	for _, node := range nodes {
		files = append(files, NodeFile(node.Name))
	}
	for _, file := range files {
		text, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(into, file), text, 0o600); err != nil {
			return err
		}
	}
	return nil
}

func fill(dir string, t *topology.Topology, nodes []*topology.Node, renew bool, aliases []string) error {
	if err := os.MkdirAll(filepath.Dir(filepath.Join(dir, NodeFile(""))), 0o700); err != nil {
		return err
	}
	caFile, keyFile := filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile)
	if absent(caFile) {
		if err := issueAuthority(caFile, keyFile, nil); err != nil {
			return err
		}
	}
	authority, err := tls.LoadX509KeyPair(caFile, keyFile)
	if err != nil {
		return fmt.Errorf("load the certificate authority: %w", err)
	}
	if time.Now().After(authority.Leaf.NotAfter) {
		return fmt.Errorf("the authority in %s has expired; renew it, or delete it to get a new one", caFile)
	}
	trusted, err := loadAuthority(caFile)
	if err != nil {
		return err
	}
	if absent(filepath.Join(dir, GrantsFile)) {
		if err := issueTokens(dir); err != nil {
			return err
		}
	}
	issued, err := readIssued(dir)
	if err != nil {
		return err
	}
	for name, hosts := range issued.namesFor(t, nodes, aliases) {
		if old := issued[name]; old != nil {
			isMissing := func(host string) bool { return old.VerifyHostname(host) != nil && !slices.Contains(old.DNSNames, host) }
			_, invalid := old.Verify(x509.VerifyOptions{Roots: trusted})
			if !renew && invalid == nil && !slices.ContainsFunc(hosts, isMissing) {
				continue
			}
			hosts = append(hosts, namesOf(old)...)
		}
		if err := issueNode(filepath.Join(dir, NodeFile(name)), name, hosts, &authority); err != nil {
			return fmt.Errorf("issue the certificate of %s: %w", name, err)
		}
	}
	return nil
}

func absent(file string) bool {
	_, err := os.Stat(file)
	return errors.Is(err, fs.ErrNotExist)
}

func issueAuthority(caFile, keyFile string, older []byte) error {
	certificate, key, err := sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "Sluice authority " + rand.Text()[:8]},
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}, nil)
	if err != nil {
		return err
	}
	if err := os.WriteFile(keyFile, key, 0o600); err != nil {
		return err
	}
	return renameio.WriteFile(caFile, append(certificate, older...), 0o644)
}

func issueNode(file, name string, hosts []string, authority *tls.Certificate) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		NotAfter:    time.Now().Add(nodeLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	certificate, key, err := sign(template, authority)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(certificate, key...), 0o600)
}

// sign returns a new certificate and its key as PEM. Without an authority the
// certificate signs itself.
func sign(template *x509.Certificate, authority *tls.Certificate) (certificatePEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkew)
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(),
		authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}

func issueTokens(dir string) error {
	text := []byte("# A role (read, write or admin) and the SHA-256 of a token, one a line.\n")
	for _, role := range roles() {
		token := rand.Text()
		if err := os.WriteFile(filepath.Join(dir, TokenFile(role)), []byte(token+"\n"), 0o600); err != nil {
			return err
		}
		text = fmt.Appendf(text, "%s %x\n", role, sha256.Sum256([]byte(token)))
	}
	return os.WriteFile(filepath.Join(dir, GrantsFile), text, 0o600)
}
