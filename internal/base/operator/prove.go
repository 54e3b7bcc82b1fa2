package operator

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

// Path is where a node says which token it takes.
const Path = "/-/operator"

const adminPath = "/api/v1/admin/"

// A description names a token, and does not reveal it.
type description struct {
	File   string `json:"file"`
	SHA256 string `json:"sha256"`
	// Challenge goes into a signature.
	Challenge string `json:"challenge"`
}

func (t *Token) describe() description {
	return description{t.File, fmt.Sprintf("%x", sha256.Sum256([]byte(t.secret))), t.challenge(time.Now())}
}

// find returns nil unless this user can read the token.
func (d description) find() *Token {
	if !strings.HasSuffix(d.File, FileName) {
		return nil
	}
	secret, err := read(d.File)
	if t := (&Token{File: d.File, secret: secret}); err == nil && t.describe().SHA256 == d.SHA256 {
		return t
	}
	return nil
}

// ServeHTTP answers at Path.
func (t *Token) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(t.describe()) // the client has gone
}

// Prove signs an admin request that goes to loopback without TLS, with the token that the server names.
// Any program may have the port and repeat what a node says, so it gets nothing that is good for another request.
// Without the token the request stays as it is, and the node says what is wrong.
func Prove(r *http.Request, transport http.RoundTripper) error {
	prefix, _, isAdmin := strings.Cut(r.URL.Path, adminPath)
	if !isAdmin || r.URL.Scheme != "http" || !isLocal(r.URL.Hostname()) {
		return nil
	}
	wanted, err := ask(r.Context(), url.URL{Scheme: r.URL.Scheme, Host: r.URL.Host, Path: prefix + Path}, transport)
	if err != nil {
		return err
	}
	t := wanted.find()
	if t == nil || wanted.Challenge == "" {
		return nil
	}
	bodySum, err := sumBody(r)
	if err != nil {
		return err
	}
	r.Header.Set(SignatureHeader, t.signature(r, wanted.Challenge, bodySum))
	return nil
}

// ask returns the zero description if the server gives none.
func ask(ctx context.Context, where url.URL, transport http.RoundTripper) (wanted description, _ error) {
	question, err := http.NewRequestWithContext(ctx, http.MethodGet, where.String(), nil)
	if err != nil {
		return wanted, err
	}
	answer, err := transport.RoundTrip(question)
	if err != nil {
		return wanted, err
	}
	defer answer.Body.Close()
	text, err := io.ReadAll(io.LimitReader(answer.Body, 8<<10))
	if err != nil {
		return wanted, err
	}
	if status := answer.StatusCode; status >= http.StatusBadGateway || status == http.StatusTooManyRequests {
		return wanted, fmt.Errorf("asking for its token: %s", answer.Status) // it may pass, where a request without one fails for good
	}
	_ = json.Unmarshal(text, &wanted)
	return wanted, nil
}

// sumBody leaves r with all of its body.
func sumBody(r *http.Request) (string, error) {
	sum := sha256.New()
	var err error
	switch body := r.Body; {
	case body == nil || body == http.NoBody:
	case r.GetBody != nil:
		if body, err = r.GetBody(); err == nil {
			_, err = io.Copy(sum, body)
		}
	default:
		var kept bytes.Buffer
		_, err = io.Copy(io.MultiWriter(sum, &kept), body)
		r.Body, err = io.NopCloser(&kept), errors.Join(err, body.Close())
	}
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

func isLocal(host string) bool {
	address, _ := netip.ParseAddr(host)
	return address.IsLoopback() || address.IsUnspecified() || strings.EqualFold(host, "localhost")
}
