package token

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// A client reports the end of each named job, and an alert fires if a name has had no success for a day.
// A server can only take the client's word for it. So that no token can silence another's alert, a job's name
// says whose it is: the job planning-night belongs to the token planning.

// OwnerOfJob returns the token whose name is the first word or words of a job's name. Of several, the longest name wins.
func (s Set) OwnerOfJob(job string) (owner Token, ok bool) {
	for _, t := range s {
		rest, isPrefix := strings.CutPrefix(job, t.Name)
		next, _ := utf8.DecodeRuneInString(rest)
		if isPrefix && !unicode.IsLetter(next) && !unicode.IsDigit(next) && (!ok || len(t.Name) > len(owner.Name)) {
			owner, ok = t, true
		}
	}
	return owner, ok
}

// CheckJob returns fault.BadRequest unless an account may report a job of that name. A named token may report its own jobs,
// the shared read token those of no named token, and an administrator all. The account is nil on a node without credentials.
func (r *Registry) CheckJob(a *Account, job string) error {
	if a == nil || job == "" || a.Rights().Allow(Admin) {
		return nil
	}
	known, _ := r.Known()
	switch owner, isOwned := known.Active().OwnerOfJob(job); {
	case isOwned && owner.Name != a.Name():
		return fault.New(fault.BadRequest, "the job %q belongs to another token, since it begins with that token's name; give it another --name", job)
	case !isOwned && a.Hash() != "":
		return fault.New(fault.BadRequest, "the token %s may report only jobs that begin with its name; use --name %q", a.Name(), a.Name()+"-"+job)
	}
	return nil
}
