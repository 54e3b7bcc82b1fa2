package token

import (
	"maps"
	"slices"
	"sync"
)

// A Registry holds all that a node has heard of tokens, and the accounts of those that it has served.
// Any goroutine may use it. A nil one is that of a node without credentials, and stays empty.
type Registry struct {
	// Save, if set, is given each new set. Calls do not overlap.
	Save func(Set)

	granted map[Right]*Account
	uniting sync.Mutex

	mu       sync.Mutex
	set      Set
	digest   uint64
	accounts map[Hash]*Account
}

// NewRegistry returns a Registry without named tokens.
func NewRegistry() *Registry {
	r := &Registry{accounts: map[Hash]*Account{}, granted: map[Right]*Account{}}
	for _, role := range []Right{Read, Write, Admin} {
		r.granted[role] = newAccount(Token{Name: "grants:" + string(role), Rights: Rights{role}})
	}
	return r
}

// Known returns the set, and its digest.
func (r *Registry) Known() (_ Set, digest uint64) {
	if r == nil {
		return nil, 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.set, r.digest
}

// Unite adds what another node knows. That ends the reads of tokens which it has revoked.
func (r *Registry) Unite(other Set) {
	if known, _ := r.Known(); r == nil || len(other.Beyond(known)) == 0 {
		return
	}
	r.uniting.Lock()
	defer r.uniting.Unlock()
	known, _ := r.Known()
	united := known.Union(other)
	r.replace(united, united.Digest())
	if r.Save != nil {
		r.Save(united)
	}
}

func (r *Registry) replace(set Set, digest uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.set, r.digest = set, digest
	for hash, account := range r.accounts {
		t, _ := set.Find(hash) // sets only grow
		account.update(t)
	}
}

// Account returns the account of a named token, which may be revoked, or nil if the node has not heard of it.
func (r *Registry) Account(hash Hash) *Account {
	r.mu.Lock()
	defer r.mu.Unlock()
	if account := r.accounts[hash]; account != nil {
		return account
	}
	if t, ok := r.set.Find(hash); ok {
		r.accounts[hash] = newAccount(t)
	}
	return r.accounts[hash]
}

// Granted returns the account that the tokens of one role in the grants file share.
func (r *Registry) Granted(role Right) *Account { return r.granted[role] }

// Usage returns what each token has done on this node, in order of name.
func (r *Registry) Usage() []Usage {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	accounts := slices.AppendSeq(slices.Collect(maps.Values(r.accounts)), maps.Values(r.granted))
	r.mu.Unlock()
	usage := make([]Usage, len(accounts))
	for i, account := range accounts {
		usage[i] = account.usage()
	}
	return Sum(usage)
}
