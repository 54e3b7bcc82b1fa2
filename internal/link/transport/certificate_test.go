package transport

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"log"
	"net/http/httptest"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

func TestARefusedCertificateShowsThatANodeRuns(t *testing.T) {
	tooLate := func() time.Time { return time.Date(9000, 1, 1, 0, 0, 0, 0, time.UTC) }
	for name, c := range map[string]struct {
		spoil func(dialler, peer *tls.Config)
		runs  bool
	}{
		"it has expired":           {func(dialler, _ *tls.Config) { dialler.Time = tooLate }, true},
		"its authority is unknown": {func(dialler, _ *tls.Config) { dialler.RootCAs = x509.NewCertPool() }, true},
		"it refuses the dialler":   {func(_, peer *tls.Config) { peer.ClientAuth = tls.RequireAnyClientCert }, true},
		"another program answers":  {func(dialler, _ *tls.Config) { dialler.ServerName = "other.invalid" }, false},
		"that one speaks old TLS":  {func(_, peer *tls.Config) { peer.MaxVersion = tls.VersionTLS12 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			topo := small()
			root, storage := newTestNetwork(t, topo, "root-0"), newTestNetwork(t, topo, "storage-0-a")
			server, trusted := httptest.NewUnstartedServer(storage), x509.NewCertPool()
			server.Config.ErrorLog, server.TLS = log.New(io.Discard, "", 0), new(tls.Config)
			own := &tls.Config{RootCAs: trusted, MinVersion: tls.VersionTLS13}
			root.cfg.TLS = func() *tls.Config { return own }
			c.spoil(own, server.TLS)
			server.StartTLS()
			defer server.Close()
			trusted.AddCert(server.Certificate())
			storage.cfg.Self.Address = server.Listener.Addr().String()
			if _, err := root.Call(t.Context(), storage.cfg.Self, "echo", nil); err == nil || (fault.ReasonOf(err) == fault.CertificateRefused) != c.runs {
				t.Errorf("got %v", err)
			}
		})
	}
}
