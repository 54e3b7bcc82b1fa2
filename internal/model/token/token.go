// Package token defines named tokens, their rights and limits, and a node's account of what each has done.
//
// Nodes keep only the [Hash] of a secret. A [Set] keeps its revoked tokens, and sets are only ever united, so an old
// disk cannot undo a revocation.
//
// For example, a node looks a request's token up in its [Registry], and gets the token's [Account]. That counts the new
// series of a write, and refuses those beyond the hour's limit.
package token

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// ErrUnknown refuses a secret that the cluster has never had.
var ErrUnknown = fault.New(fault.Unauthorized, "this cluster does not know that token")

// secretPrefix marks the secrets of named tokens, so that a node can refuse any other without asking the map.
const secretPrefix = "sluice_"

// NewSecret draws what the holder of a named token sends.
func NewSecret() string { return secretPrefix + rand.Text() }

// IsNamed reports whether NewSecret may have drawn a secret.
func IsNamed(secret string) bool { return strings.HasPrefix(secret, secretPrefix) }

// A Hash is a secret's SHA-256, in lower-case hex. Nodes keep nothing else of a secret,
// and the time that a look-up takes reveals nothing about one.
type Hash string

// HashOf returns the hash of a secret.
func HashOf(secret string) Hash {
	sum := sha256.Sum256([]byte(secret))
	return Hash(hex.EncodeToString(sum[:]))
}

var (
	validHash = regexp.MustCompile(`^[0-9a-f]{64}$`)
	validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,62}$`)
)

// IsValid reports whether h has the form of a hash.
func (h Hash) IsValid() bool { return validHash.MatchString(string(h)) }

// Limits hold on each query server by itself. Zero means none.
type Limits struct {
	// MaxNewSeries is the most series that a token may begin in any hour.
	MaxNewSeries int64 `json:"max_new_series,omitzero"`
	// MaxExports is the most large queries that it may run at once.
	MaxExports int64 `json:"max_exports,omitzero"`
}

// A Token is what the cluster knows of one secret.
type Token struct {
	Name   string `json:"name"`
	Hash   Hash   `json:"sha256,omitempty"`
	Rights Rights `json:"rights"`
	Limits
	// Revision rises with each change of the Limits.
	Revision int       `json:"revision,omitzero"`
	Added    time.Time `json:"added,omitzero"`
	Revoked  time.Time `json:"revoked,omitzero"`
}

// ID returns a short text that stands for the token where its name must not show. It is the same on all nodes,
// and it derives from the secret, so that guessing names does not reveal it.
func (t Token) ID() string { return "id" + string(HashOf(string(t.Hash))[:12]) }

// IsRevoked reports whether the token has been revoked, which is for good.
func (t Token) IsRevoked() bool { return !t.Revoked.IsZero() }

// Validate returns fault.BadRequest unless the token may be added.
func (t Token) Validate() error {
	switch {
	case IsNamed(t.Name): // the message must not repeat it
		return fault.New(fault.BadRequest, "a token's name must not begin with %s, as its secret does", secretPrefix)
	case !validName.MatchString(t.Name):
		return fault.New(fault.BadRequest, "a token's name is a letter or digit, and then up to 62 of those or of . _ @ -, not %.80q", t.Name)
	case t.MaxNewSeries < 0 || t.MaxExports < 0:
		return fault.New(fault.BadRequest, "a limit cannot be negative")
	case !t.Hash.IsValid():
		return fault.New(fault.BadRequest, "a token needs its secret's SHA-256, in lower-case hex")
	}
	return t.Rights.validate()
}

// compareVersions orders two records of one secret, so that all nodes agree which counts. A revocation beats all else.
func compareVersions(a, b Token) int {
	return cmp.Or(a.Revoked.Compare(b.Revoked), cmp.Compare(a.Revision, b.Revision),
		cmp.Compare(a.MaxNewSeries, b.MaxNewSeries), cmp.Compare(a.MaxExports, b.MaxExports), a.Added.Compare(b.Added))
}

// Refusal returns fault.Unauthorized if t is revoked.
func (t Token) Refusal() error {
	if !t.IsRevoked() {
		return nil
	}
	return fault.New(fault.Unauthorized, "the token %s has been revoked", t.Name)
}
