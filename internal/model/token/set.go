package token

import (
	"cmp"
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// MaxTokens is how many a cluster may ever have had. Each adds about 200 bytes to the map.
const MaxTokens = 2000

// A Set is every token that a cluster has had, in order of hash. It is replaced, and never changed.
//
// A revoked token stays in it, and sets are only ever united. So copies need no order among them: an old disk or
// a rebuilt map may lack a revocation, but cannot undo it for a node that has heard of it.
type Set []Token

// Union returns the later record of each token in either set.
func (s Set) Union(other Set) Set {
	all := slices.Concat(s, other)
	slices.SortStableFunc(all, func(a, b Token) int { return cmp.Or(cmp.Compare(a.Hash, b.Hash), compareVersions(b, a)) })
	return slices.CompactFunc(all, func(a, b Token) bool { return a.Hash == b.Hash })
}

// Beyond returns the records that would change other.
func (s Set) Beyond(other Set) (news Set) {
	for _, t := range s {
		if known, ok := other.Find(t.Hash); !ok || compareVersions(t, known) > 0 {
			news = append(news, t)
		}
	}
	return news
}

// Digest tells sets apart, and is 0 for the empty one.
func (s Set) Digest() uint64 {
	if len(s) == 0 {
		return 0
	}
	text, _ := json.Marshal(s) // it is plain data
	return xxhash.Sum64(text)
}

// Find returns the token that has a hash.
func (s Set) Find(hash Hash) (_ Token, ok bool) {
	i, ok := slices.BinarySearchFunc(s, hash, func(t Token, hash Hash) int { return cmp.Compare(t.Hash, hash) })
	if !ok {
		return Token{}, false
	}
	return s[i], true
}

// Named returns a copy of the tokens that have or had a name.
func (s Set) Named(name string) Set {
	return slices.DeleteFunc(slices.Clone(s), func(t Token) bool { return t.Name != name })
}

// Active returns a copy of the tokens that are not revoked.
func (s Set) Active() Set { return slices.DeleteFunc(slices.Clone(s), Token.IsRevoked) }

// Add returns the set with a new token. Adding the same one again changes nothing.
func (s Set) Add(t Token) (Set, error) {
	switch known, isKnown := s.Find(t.Hash); {
	case isKnown && known.Name == t.Name && !known.IsRevoked():
		return s, nil
	case isKnown:
		return s, fault.New(fault.BadRequest, "that secret has been used, for the token %s", known.Name)
	case len(s.Named(t.Name).Active()) > 0:
		return s, fault.New(fault.BadRequest, "the token %s exists, and its secret cannot be shown again; revoke it, or choose another name", t.Name)
	case len(s) >= MaxTokens:
		return s, fault.New(fault.BadRequest, "the cluster has had %d tokens, which is its limit", MaxTokens)
	}
	return s.Union(Set{t}), nil
}

// IDs returns, for each name, the ID of the token that has it now, or had it last.
func (s Set) IDs() map[string]string {
	ids, latest := map[string]string{}, map[string]Token{}
	for _, t := range s {
		if other, ok := latest[t.Name]; !ok || other.IsRevoked() && (!t.IsRevoked() || t.Revoked.After(other.Revoked)) {
			ids[t.Name], latest[t.Name] = t.ID(), t
		}
	}
	return ids
}
