package auth

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/operator"
	"kestrelgrid.example/sluice/internal/model/token"
)

// Access is what a route demands of a request.
type Access int

// The kinds of access. The zero value is the strictest that a client can have.
const (
	// Administer changes the cluster, or profiles a node.
	Administer Access = iota
	// Inspect shows the cluster's state, other people's queries included.
	Inspect
	// Correct replaces samples.
	Correct
	Write
	// Withdraw takes back a write or a replacement.
	Withdraw
	Read
	// Public reveals no data: readiness, metrics and the status page's code.
	Public
	// Peer is a link from another node.
	Peer
)

// A Guard checks requests against the access that their routes demand.
type Guard struct {
	// Credentials is nil on a node without tokens and TLS.
	Credentials *Folder
	// Tokens and CheckNamed are set with them.
	Tokens     *token.Registry
	CheckNamed func(context.Context, token.Hash) (*token.Account, error)
	// Operator takes their place, and Node is the name that links must have a key for.
	Operator *operator.Token
	Node     string
	// TrustedNetwork is the operator's word that only trusted programs reach the node.
	TrustedNetwork bool

	crossOrigin http.CrossOriginProtection
}

// Check returns fault.Unauthorized unless r has the given access, or fault.Unavailable if it cannot tell.
// The account is nil if the request needs no token.
func (g *Guard) Check(r *http.Request, access Access) (*token.Account, error) {
	switch {
	case access == Public:
		return nil, nil
	case g.Credentials == nil:
		return nil, g.checkOrigin(r, access)
	case access == Peer:
		if r.TLS == nil || len(r.TLS.VerifiedChains) == 0 ||
			r.TLS.VerifiedChains[0][0].VerifyHostname(g.Credentials.Current().peerName) != nil {
			return nil, refuse("links between nodes need a certificate of this cluster")
		}
		return nil, nil
	default:
		return g.checkToken(r, access)
	}
}

func (a Access) right() token.Right {
	switch a {
	case Read:
		return token.Read
	case Write, Withdraw:
		return token.Write
	case Correct:
		return token.Correct
	default:
		return token.Admin
	}
}

// tokens names the tokens that grant the access, for a refusal.
func (a Access) tokens() string {
	if a == Correct {
		return "the admin token, or a named one that can correct"
	}
	return "the " + string(a.right()) + " token, or a named one with that right"
}

func (g *Guard) checkToken(r *http.Request, access Access) (*token.Account, error) {
	secret, isSent := secretOf(r)
	if !isSent {
		return nil, refuse("this request needs %s, as \"Authorization: Bearer TOKEN\"; "+
			"commands read it from SLUICE_TOKEN", access.tokens())
	}
	if _, _, isBasic := r.BasicAuth(); isBasic { // which a browser adds by itself, also to a foreign page's form
		if err := g.crossOrigin.Check(r); err != nil {
			return nil, refuse("%v", err)
		}
	}
	return g.checkSecret(r.Context(), secret, access)
}

func (g *Guard) checkSecret(ctx context.Context, secret string, access Access) (*token.Account, error) {
	account, err := g.identify(ctx, secret)
	if err != nil {
		return nil, err
	}
	if err := account.Revoked(); err != nil {
		return account, err
	}
	if rights := account.Rights(); !rights.Allow(access.right()) && (access != Withdraw || !rights.Allow(token.Correct)) {
		return account, refuse("this request needs %s, and %s can only %s", access.tokens(), account.Name(), rights)
	}
	return account, nil
}

// identify looks in the grants first, since those must work without the map.
func (g *Guard) identify(ctx context.Context, secret string) (*token.Account, error) {
	hash := token.HashOf(secret)
	switch role, isGranted := g.Credentials.Current().grants[hash]; {
	case isGranted && secret != "": // which a script grants if its variable is not set
		return g.Tokens.Granted(role), nil
	case token.IsNamed(secret):
		return g.CheckNamed(ctx, hash)
	default:
		return nil, token.ErrUnknown
	}
}

// secretOf returns the token that r carries: after "Bearer", after InfluxDB's "Token", or as the password of Basic authentication.
func secretOf(r *http.Request) (secret string, isSent bool) {
	if _, password, isBasic := r.BasicAuth(); isBasic {
		return strings.TrimSpace(password), true
	}
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.TrimSpace(secret), strings.EqualFold(scheme, "Bearer") || strings.EqualFold(scheme, "Token")
}

// checkOrigin guards a node without tokens. Whoever reaches it may read and
// write, except a foreign web page that acts through a browser: by a form, or by
// pointing its own name at loopback. And as all who reach it are readers, only
// an operator on its own machine may administer it.
func (g *Guard) checkOrigin(r *http.Request, access Access) error {
	if access == Correct {
		access = Administer
	}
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
	switch access {
	case Peer:
		return g.checkLink(r)
	case Administer:
		return g.checkOperator(r)
	default:
		return nil
	}
}

// checkLink demands the key. Unless the token is shared, a peer may have another or none: on another
// machine, which only TrustedNetwork allows, or on this one, where the kernel says who it is.
func (g *Guard) checkLink(r *http.Request) error {
	switch {
	case g.Operator.AdmitsLink(g.Node, r.Header.Get(operator.Header)):
		return nil
	case g.Operator.IsShared:
		return refuse("this node links only to those that have the token in %s, which each `sluice up` draws anew", g.Operator.File)
	case g.TrustedNetwork || g.isFromOwnNode(r):
		return nil
	default:
		return refuse("this node links only to its user's nodes; put one %s beside the topology of all nodes, and restart them", operator.FileName)
	}
}

func (g *Guard) isFromOwnNode(r *http.Request) bool {
	to, isKnown := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	from, err := netip.ParseAddrPort(r.RemoteAddr)
	return isKnown && err == nil && g.Operator.IsOwnNode(from, to.AddrPort())
}

func (g *Guard) checkOperator(r *http.Request) error {
	proof := r.Header.Get(operator.Header)
	if sent, isSent := secretOf(r); proof == "" && isSent {
		proof = sent
	}
	switch {
	case g.Operator.Admits(proof):
		return nil
	case r.Header.Get(operator.SignatureHeader) != "":
		return g.Operator.CheckSignature(r)
	default:
		return refuse("a node without --credentials takes admin requests only from its operator: "+
			"run `sluice` on its machine, as its user, or send the token in %s as the header %s", g.Operator.File, operator.Header)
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
