package stream

import "kestrelgrid.example/sluice/internal/base/fault"

// PastCutoff returns the start with which to ask again, if err says that retention has deleted r's.
//
// Only the shards know their cutoffs: a query server's clock and setting may be wrong. A merge yields
// nothing until every shard has answered, so such a refusal comes before a stream's first record.
func (r *Request) PastCutoff(err error) (start int64, ok bool) {
	if err == nil {
		return 0, false
	}
	if cutoff := fault.From(err).EarliestStart; cutoff != nil && *cutoff > r.Start {
		return *cutoff, true
	}
	return 0, false
}
