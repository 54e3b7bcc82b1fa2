package operator

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// Path is where a node says which token it takes.
const Path = "/-/operator"

const adminPath = "/api/v1/admin/"

// A description names a token, and does not reveal it.
type description struct {
	File   string `json:"file"`
	SHA256 string `json:"sha256"`
}

func describe(file, secret string) description {
	return description{file, fmt.Sprintf("%x", sha256.Sum256([]byte(secret)))}
}

// ServeHTTP answers at Path.
func (t *Token) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(describe(t.File, t.secret)) // the client has gone
}

// Prove adds a token to an admin request that goes to loopback without TLS. It first asks the server which one it takes,
// so that none goes to another cluster, or to a program that has got a node's port. Without one, the node says what is wrong.
func Prove(r *http.Request, transport http.RoundTripper) error {
	prefix, _, isAdmin := strings.Cut(r.URL.Path, adminPath)
	if !isAdmin || r.URL.Scheme != "http" || !isLocal(r.URL.Hostname()) {
		return nil
	}
	where := url.URL{Scheme: r.URL.Scheme, Host: r.URL.Host, Path: prefix + Path}
	question, err := http.NewRequestWithContext(r.Context(), http.MethodGet, where.String(), nil)
	if err != nil {
		return err
	}
	answer, err := transport.RoundTrip(question)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(io.LimitReader(answer.Body, 8<<10))
	if err != nil {
		return err
	}
	if status := answer.StatusCode; status >= http.StatusBadGateway || status == http.StatusTooManyRequests {
		return fmt.Errorf("asking for its token: %s", answer.Status) // it may pass, where a request without one fails for good
	}
	var wanted description
	if json.Unmarshal(text, &wanted) == nil && strings.HasSuffix(wanted.File, FileName) {
		if secret, err := read(wanted.File); err == nil && describe(wanted.File, secret) == wanted {
			r.Header.Set(Header, secret)
		}
	}
	return nil
}

func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || address.IsUnspecified() || strings.EqualFold(host, "localhost")
}
