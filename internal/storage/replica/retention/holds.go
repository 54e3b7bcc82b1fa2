package retention

import (
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
)

const (
	// HoldFor is the running time for which a step of the cutoff only hides its samples.
	HoldFor        = day
	holdCountEvery = 10 * time.Second
	// holdSaveEvery bounds the running time that a restart forgets of the first hold. It forgets the others.
	holdSaveEvery = 10 * time.Minute
)

// holds are the steps of the cutoff that hide samples and are not yet final.
type holds struct {
	steps   []wal.Hold // the oldest first
	counted time.Time  // up to when they have been counted
}

// count adds the time since its last call, and follows the store, which has no sample before oldest.
// A step that hides nothing needs no purge, and so can be taken back at any time.
func (h *holds) count(now time.Time, cutoff int64, retreat uint64, oldest int64) {
	h.steps = slices.DeleteFunc(h.steps, func(step wal.Hold) bool {
		return step.Retreat != retreat || step.Cutoff > cutoff || step.Cutoff <= oldest
	})
	if !h.counted.IsZero() {
		for i := range h.steps {
			h.steps[i].For += now.Sub(h.counted)
		}
	}
	h.counted = now
	if oldest < cutoff && (len(h.steps) == 0 || h.steps[len(h.steps)-1].Cutoff < cutoff) {
		h.steps = append(h.steps, wal.Hold{Cutoff: cutoff, Retreat: retreat})
	}
}

// first returns the oldest hold, or wal.NoHold.
func (h *holds) first() wal.Hold {
	if len(h.steps) == 0 {
		return wal.NoHold
	}
	return h.steps[0]
}

// final returns the time before which all samples have been hidden for HoldFor, without a break.
func (h *holds) final(retreat uint64) int64 {
	if first := h.first(); first.For >= HoldFor && first.Retreat == retreat {
		return first.Cutoff
	}
	return series.MinTime
}
