package operator

import (
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// SignatureHeader carries a node's challenge, the SHA-256 of the body, and a MAC of both and of the request's line.
const SignatureHeader = "Sluice-Operator-Signature"

// challengeLife is how long whoever gets a signed request can pass it on.
const challengeLife = time.Minute

var errForged = fault.New(fault.Unauthorized, "the operator's signature is not that of this request and this cluster")

// challenge has the node's time, with a MAC so that nobody can have a request signed for a later one.
func (t *Token) challenge(issued time.Time) string {
	seconds := strconv.FormatInt(issued.Unix(), 10)
	return seconds + "." + t.mac("challenge\n"+seconds)
}

func (t *Token) isFresh(challenge string) bool {
	text, _, _ := strings.Cut(challenge, ".")
	seconds, err := strconv.ParseInt(text, 10, 64)
	issued := time.Unix(seconds, 0)
	return err == nil && equal(challenge, t.challenge(issued)) && time.Since(issued).Abs() < challengeLife
}

// signature leaves out what comes before adminPath, which a proxy may take off.
func (t *Token) signature(r *http.Request, challenge, bodySum string) string {
	_, route, _ := strings.Cut(r.URL.Path, adminPath)
	lines := []string{"request", challenge, bodySum, r.Method, r.Header.Get("Content-Type"), r.Header.Get("Content-Encoding"), r.URL.RawQuery, route}
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		if strings.HasPrefix(name, "X-Sluice-") { // such as the ticket that keeps it from acting twice
			lines = append(lines, name+": "+r.Header.Get(name))
		}
	}
	return challenge + " " + bodySum + " " + t.mac(strings.Join(lines, "\n"))
}

// CheckSignature fails unless Prove has signed r a short while ago. It has r's body fail, in place of its last bytes,
// if that is another than was signed. So a handler must read all of the body before it acts.
func (t *Token) CheckSignature(r *http.Request) error {
	sent := r.Header.Get(SignatureHeader)
	challenge, rest, _ := strings.Cut(sent, " ")
	bodySum, _, _ := strings.Cut(rest, " ")
	body := &signedBody{ReadCloser: r.Body, left: r.ContentLength, sum: sha256.New(), signed: bodySum}
	switch {
	case !strings.HasPrefix(r.URL.Path, adminPath) || !equal(sent, t.signature(r, challenge, bodySum)):
		return errForged
	case !t.isFresh(challenge):
		return fault.New(fault.Unavailable, "the operator's signature is over %v old; send the request again", challengeLife)
	case r.ContentLength == 0:
		return body.check()
	default:
		r.Body = body
		return nil
	}
}

type signedBody struct {
	io.ReadCloser
	left   int64 // negative if the length is unknown
	sum    hash.Hash
	signed string
}

func (b *signedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.sum.Write(p[:n])
	if b.left -= int64(n); b.left == 0 || err == io.EOF {
		if err := b.check(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (b *signedBody) check() error {
	if hex.EncodeToString(b.sum.Sum(nil)) != b.signed {
		return errForged
	}
	return nil
}
