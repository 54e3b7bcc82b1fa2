package transport

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
)

// retireGrace lets the calls on a link end before the link does.
const retireGrace = time.Second

var errDistrusted = fault.New(fault.Unavailable, "it runs, but the certificate of its link is no longer trusted").Because(fault.CertificateRefused)

// Recheck is called when Config.TLS has changed. It ends the links of peers whose certificates are no longer trusted.
// If this node's own certificate is new, it dials anew, so that its peers will have no link of the old one to end.
func (n *Network) Recheck(isRenewed bool) {
	n.mu.Lock()
	dialled, accepted := maps.Clone(n.dialled), slices.Collect(maps.Values(n.accepted))
	retired := slices.Collect(maps.Keys(n.retired))
	n.mu.Unlock()
	for r, l := range dialled {
		if !l.recheck() || isRenewed {
			n.retire(r, l)
		}
	}
	for _, l := range slices.Concat(accepted, retired) {
		l.recheck()
	}
}

func (l *link) recheck() (isTrusted bool) {
	l.mu.Lock()
	chains := l.chains
	l.mu.Unlock()
	if !slices.ContainsFunc(chains, l.network.distrusts) {
		return true
	}
	time.AfterFunc(retireGrace, func() { l.fail(errDistrusted) })
	return false
}

// noteCertificate checks the peer's once more, since the handshake may have come before the last Recheck.
func (l *link) noteCertificate(conn *tls.Conn) (isTrusted bool) {
	chain := conn.ConnectionState().PeerCertificates
	if len(chain) == 0 || l.network.cfg.TLS == nil { // whoever calls ServeHTTP has authenticated it
		return true
	}
	l.mu.Lock()
	l.chains = append(l.chains, chain)
	l.mu.Unlock()
	return !l.network.distrusts(chain)
}

func (n *Network) distrusts(chain []*x509.Certificate) bool {
	options := x509.VerifyOptions{Roots: n.cfg.TLS().RootCAs, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageAny}}
	for _, c := range chain[1:] {
		options.Intermediates.AddCert(c)
	}
	_, err := chain[0].Verify(options)
	return err != nil
}

// retire gives a dialled link no further exchanges, and closes it after its last.
func (n *Network) retire(r route, l *link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.dialled[r] != l {
		return
	}
	delete(n.dialled, r)
	n.retired[l] = struct{}{}
	l.forget = func() { delete(n.retired, l) }
	go func() {
		for timing.Sleep(l.ctx, retireGrace) {
			if l.isUnused() {
				l.fail(errIdle)
			}
		}
	}()
}

func (l *link) isUnused() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	return len(l.exchanges) == 0 && l.callers == 0
}
