package ingest

import (
	"errors"
	"fmt"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/write"
)

// shownRefusals is how many reasons a response gives.
const shownRefusals = 10

// A receipt is what has become of a write request so far.
type receipt struct {
	saved, conflicts int
	// expired counts the samples that lay before a retention cutoff, and cutoff is the latest of those.
	expired  int
	cutoff   int64
	refusals int
	reasons  []string
}

func (r *receipt) refuse(reason error) {
	r.refusals++
	if len(r.reasons) < shownRefusals {
		r.reasons = append(r.reasons, reason.Error())
	}
}

// add counts the result of one write.
func (r *receipt) add(result write.Result) {
	r.saved += result.Saved
	r.conflicts += result.Conflicts
	if result.Expired > 0 && (r.expired == 0 || result.Cutoff > r.cutoff) {
		r.cutoff = result.Cutoff
	}
	r.expired += result.Expired
	for _, refusal := range result.Refusals {
		r.refuse(errors.New(refusal.String()))
	}
	r.refusals += result.Refused - len(result.Refusals)
}

// err returns the answer to a request that was worked through: nil if all was saved.
func (r *receipt) err() error {
	if r.refusals == 0 {
		return nil
	}
	if more := r.refusals - len(r.reasons); more > 0 {
		r.reasons = append(r.reasons, fmt.Sprintf("and %d more", more))
	}
	return fault.New(fault.BadRequest, "%d samples were saved, and the rest refused:\n%s",
		r.saved, strings.Join(r.reasons, "\n"))
}
