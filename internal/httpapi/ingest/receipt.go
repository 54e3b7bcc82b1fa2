package ingest

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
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
	// leftOut counts what never reached the coordinator, by the reason.
	leftOut map[gateway.Reason]int
	// ignoresText is the sender's word that text is no reason for an error.
	ignoresText bool
	// listsAllBelow repeats the first reason below the first line, where `sluice import` looks for reasons.
	listsAllBelow bool

	// future counts the samples that lie beyond horizon, and firstFuture describes one.
	future      int
	horizon     int64
	firstFuture string
}

// leaveOut counts a decoder's refusal.
func (r *receipt) leaveOut(err error) {
	reason, samples := reasonOther, 1
	if refusal, ok := errors.AsType[*gateway.Refusal](err); ok {
		reason, samples = refusal.Reason, max(refusal.Samples, 1)
	}
	if reason == gateway.Text && r.ignoresText {
		reason = reasonIgnoredText
	} else {
		r.refuse(err)
		r.refusals += samples - 1
	}
	if r.leftOut == nil {
		r.leftOut = map[gateway.Reason]int{}
	}
	r.leftOut[reason] += samples
}

func (r *receipt) refuse(reason error) {
	r.refusals++
	if len(r.reasons) < shownRefusals {
		r.reasons = append(r.reasons, reason.Error())
	}
}

// checkClock counts the samples that lie far in the future. They are saved all the same, since forecasts lie there too.
func (r *receipt) checkClock(key series.Key, samples *chunk.Samples) {
	for _, t := range samples.Times {
		if t > r.horizon && t <= series.MaxTime {
			if r.future++; r.future == 1 {
				r.firstFuture = fmt.Sprintf("%.300s at %s", key.String(), time.UnixMilli(t).UTC().Format(time.RFC3339))
			}
		}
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
// Its first line names a cause, since Prometheus logs no other.
func (r *receipt) err() error {
	if r.refusals == 0 {
		return nil
	}
	reasons := strings.Join(r.reasons, "\n")
	if r.listsAllBelow {
		reasons = r.reasons[0] + "\n" + reasons
	}
	if more := r.refusals - len(r.reasons); more > 0 {
		reasons += fmt.Sprintf("\nand %d more", more)
	}
	return fault.New(fault.BadRequest, "%d samples were saved, and the rest refused: %s", r.saved, reasons)
}
