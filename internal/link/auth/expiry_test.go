package auth

import (
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// ownAuthority returns a folder with only an authority, which ends at the given time.
func ownAuthority(t *testing.T, ends time.Time) string {
	t.Helper()
	dir := t.TempDir()
	certificate, key, err := sign(&x509.Certificate{
		NotAfter: ends, KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}, nil)
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, CAFile), certificate, 0o600),
		os.WriteFile(filepath.Join(dir, caKeyFile), key, 0o600)); err != nil {
		t.Fatal(err)
	}
	return dir
}

func TestCredentialsExpireWithTheirAuthority(t *testing.T) {
	ends := time.Now().Add(20 * 24 * time.Hour).Truncate(time.Second)
	if got := issue(t, ownAuthority(t, ends), newTopology()).Expiry(); !got.Equal(ends) {
		t.Errorf("they expire at %v, and their authority at %v", got, ends)
	}
	if c := issue(t, t.TempDir(), newTopology()); !c.Expiry().Equal(c.Certificate().NotAfter) {
		t.Errorf("they expire at %v, and the node's certificate at %v", c.Expiry(), c.Certificate().NotAfter)
	}
}

func TestAnExpiredAuthorityIssuesNothing(t *testing.T) {
	err := Issue(ownAuthority(t, time.Now().Add(-time.Minute)), newTopology(), true)
	if err == nil || !strings.Contains(err.Error(), "has expired") {
		t.Errorf("got %v", err)
	}
}

func TestIssueReplacesCertificatesOfAnotherAuthority(t *testing.T) {
	dir, cluster := t.TempDir(), newTopology()
	if err := errors.Join(Issue(dir, cluster, false, "metrics.example", "old.example"), os.Remove(filepath.Join(dir, CAFile))); err != nil {
		t.Fatal(err)
	}
	if err := issue(t, dir, cluster).Certificate().VerifyHostname("old.example"); err != nil {
		t.Error(err)
	}
}
