package auth

import (
	"crypto/sha256"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
)

// Access is what a route demands of a request.
type Access int

// The kinds of access. The zero value is the strictest that a client can have.
const (
	// Administer changes the cluster, or profiles a node.
	Administer Access = iota
	// Inspect shows the cluster's state, other people's queries included.
	Inspect
	Write
	Read
	// Public reveals no data: readiness, metrics and the status page's code.
	Public
	// Peer is a link from another node.
	Peer
)

// A Guard checks requests against the access that their routes demand.
type Guard struct {
	// Credentials is nil on a node without tokens and TLS.
	Credentials *Credentials
	// Operator takes their place, and Node is the name that links must have a key for.
	Operator *operator.Token
	Node     string
	// TrustedNetwork is the operator's word that only trusted programs reach the node.
	TrustedNetwork bool

	crossOrigin http.CrossOriginProtection
}

// Check returns fault.Unauthorized unless r has the given access.
func (g *Guard) Check(r *http.Request, access Access) error {
	switch {
	case access == Public:
		return nil
	case g.Credentials == nil:
		return g.checkOrigin(r, access)
	case access == Peer:
		if r.TLS == nil || len(r.TLS.VerifiedChains) == 0 ||
			r.TLS.VerifiedChains[0][0].VerifyHostname(g.Credentials.peerName) != nil {
			return refuse("links between nodes need a certificate of this cluster")
		}
		return nil
	default:
		return g.checkToken(r, access)
	}
}

func (g *Guard) checkToken(r *http.Request, access Access) error {
	need := Admin
	switch access {
	case Read:
		need = Reader
	case Write:
		need = Writer
	}
	token, isSent := bearer(r)
	if !isSent {
		return refuse("this request needs the %s token, as \"Authorization: Bearer TOKEN\"; "+
			"commands read it from SLUICE_TOKEN", need)
	}
	role, known := g.Credentials.grants[sha256.Sum256([]byte(token))]
	if !known || token == "" { // which a script grants if its variable is not set
		return refuse("this cluster does not know that token")
	}
	if role != need && role != Admin {
		return refuse("this request needs the %s token, and has the %s token", need, role)
	}
	return nil
}

func bearer(r *http.Request) (token string, isSent bool) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(token), strings.EqualFold(scheme, "Bearer")
}

// checkOrigin guards a node without tokens. Whoever reaches it may read and
// write, except a foreign web page that acts through a browser: by a form, or by
// pointing its own name at loopback. And as all who reach it are readers, only
// an operator on its own machine may administer it.
func (g *Guard) checkOrigin(r *http.Request, access Access) error {
	if err := g.crossOrigin.Check(r); err != nil {
		return refuse("%v", err)
	}
	if access == Administer {
		if from, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !from.Addr().IsLoopback() {
			return refuse("a node without --credentials takes admin requests only over loopback")
		}
		if isForwarded(r) {
			return refuse("a node without --credentials takes no admin requests through a proxy")
		}
	}
	if access == Administer || access != Peer && !g.TrustedNetwork {
		host := (&url.URL{Host: r.Host}).Hostname()
		if _, err := netip.ParseAddr(host); err != nil && host != "" && !strings.EqualFold(host, "localhost") {
			return refuse("a node without --credentials serves this only as localhost or by IP address, not as %.100q",
				host)
		}
	}
	return g.checkOperator(r, access)
}

func (g *Guard) checkOperator(r *http.Request, access Access) error {
	token := r.Header.Get(operator.Header)
	if sent, isSent := bearer(r); token == "" && isSent {
		token = sent
	}
	switch {
	case access == Peer && !g.Operator.AdmitsLink(g.Node, token):
		return refuse("this node links only to those that have the token in %s, which each `sluice up` draws anew", g.Operator.File)
	case access == Administer && !g.Operator.Admits(token):
		return refuse("a node without --credentials takes admin requests only from its operator: "+
			"run `sluice` on its machine, as its user, or send the token in %s as the header %s", g.Operator.File, operator.Header)
	default:
		return nil
	}
}

// isForwarded reports whether a proxy says that it sent r for another.
// On the node's own machine, it comes from loopback.
func isForwarded(r *http.Request) bool {
	return slices.ContainsFunc([]string{"Forwarded", "X-Forwarded-For", "X-Real-Ip", "Via"}, func(name string) bool {
		return r.Header.Get(name) != ""
	})
}

func refuse(format string, args ...any) error { return fault.New(fault.Unauthorized, format, args...) }
