package prom

import (
	"kestrelgrid.example/sluice/internal/base/cache"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/httpapi/results"
)

// keptAnswers are the bodies that wholly remembered results were sent as. Formatting and gzip are most of what those still cost.
type keptAnswers = cache.Cache[answerID, respond.Body]

// keptAnswersShare is their part of the ledger.
const keptAnswersShare = 64

// An answerID has all that decides the bytes of such a body.
type answerID struct {
	result      results.ID
	limit       int
	acceptsGzip bool
	ignored     string
}

// recall reports whether finish can send a body that was made before. Otherwise finish may keep this one.
func (a *answer) recall(result results.Source, kept *keptAnswers) (found bool) {
	id, isRemembered := result.ID()
	if !isRemembered || len(a.overrides.All().Shards) > 0 {
		return false
	}
	key := answerID{id, a.limit, a.out.AcceptsGzip(), a.ignored}
	a.keep = func(body respond.Body) { kept.Put(key, body, cap(body.Bytes)) }
	a.recalled, found = kept.Get(key)
	return found
}
