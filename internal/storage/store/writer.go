package store

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A writer decides which samples are new, and adds them to the active head and
// its log. There is one, which is why the first value wins among racing writes.
type writer struct {
	turn
	finder            finder
	union             piece.Union
	encoder           batch.Encoder
	decoder           batch.Decoder
	record            []byte
	accepted, retired chunk.Samples
}

// A turn is the state of one call to store.
type turn struct {
	active           *fresh
	horizon          int64
	replace          bool
	result           *Result
	delta            *digest.Timeline
	minTime, maxTime int64 // of what was stored
}

func (w *writer) store(v *view, p *portion, replace bool, result *Result, filterBytes int64) (err error) {
	w.turn = turn{v.active(), v.horizon, replace, result, &p.delta, math.MaxInt64, math.MinInt64}
	w.finder.prepare(v.layers, p.minTime, p.maxTime, filterBytes)
	for entries := range slices.Chunk(p.entries, head.WarmSeries) {
		var hashes [head.WarmSeries]uint64
		for i := range entries {
			hashes[i] = entries[i].hash
		}
		w.active.WarmHashes(hashes[:len(entries)])
		for i := range entries {
			if err == nil {
				err = w.storeEntry(&entries[i])
			}
			if err != nil {
				w.drop(&entries[i])
			}
		}
		// Even at their largest, so few entries stay below wal.MaxRecordBytes.
		if len(w.record) > 0 {
			w.active.log.Append(w.record)
			w.record = w.record[:0]
		}
	}
	w.active.Publish(w.delta, w.minTime, w.maxTime)
	// An idle writer must not keep sealed heads alive.
	w.turn = turn{}
	w.finder.finish()
	return err
}

// drop takes an entry out of the digests.
func (w *writer) drop(e *entry) {
	samples, _ := w.decoder.Decode(e.run) // it decoded when the portion was filled
	w.delta.Remove(digest.WeightOf(e.hash), samples)
}

// storeEntry changes neither head, log nor digests if it fails.
func (w *writer) storeEntry(e *entry) error {
	if e.summary.MaxTime < w.horizon {
		w.result.Expired += e.summary.Count
		w.drop(e)
		return nil
	}
	s, id := w.active.Find(e.key, e.hash)
	if s == nil {
		if err := e.key.Validate(); err != nil {
			return fmt.Errorf("%w: %w", batch.ErrMalformed, err)
		}
	}
	holders, err := w.finder.find(e, s)
	if err != nil {
		return err
	}
	if len(holders) == 0 {
		w.result.Added += e.summary.Count
		return w.insert(s, id, e)
	}
	samples, err := w.decoder.Decode(e.run)
	if err != nil {
		return err
	}
	w.union.Focus(holders)
	if err := w.sift(e, samples); err != nil {
		return err
	}
	weight, kept := digest.WeightOf(e.hash), *e
	if w.accepted.Len() < samples.Len() {
		w.delta.Remove(weight, samples)
		if w.accepted.Len() == 0 {
			return nil
		}
		w.delta.Add(weight, w.accepted)
		kept.run, kept.summary = w.encoder.Run(w.accepted), w.accepted.Summarize()
	}
	if err := w.insert(s, id, &kept); err != nil || w.retired.Len() == 0 {
		return err
	}
	_, id = w.active.Find(e.key, e.hash)
	c := change{id: id, retire: true, run: w.encoder.Run(w.retired)}
	w.record = c.append(w.record)
	w.delta.Remove(weight, w.retired)
	w.active.overrides = true
	w.active.replayCost += plainSampleCost * int64(w.retired.Len())
	return nil
}

// sift compares samples with those held. It leaves the ones to store in
// w.accepted, and the held ones that they replace in w.retired.
func (w *writer) sift(e *entry, samples chunk.Samples) error {
	w.accepted.Reset()
	w.retired.Reset()
	var held chunk.Samples
	j, exhausted := 0, false
	for i, t := range samples.Times {
		for j < held.Len() && held.Times[j] < t {
			j++
		}
		if j == held.Len() && !exhausted {
			var err error
			if held, err = w.union.Samples(t, e.summary.MaxTime); err != nil {
				return err
			}
			j, exhausted = 0, held.Len() < chunk.MaxSamples
		}
		switch value := samples.Values[i]; {
		case j == held.Len() || held.Times[j] != t:
			w.result.Added++
			w.accepted.Append(t, value)
		case math.Float64bits(held.Values[j]) == math.Float64bits(value):
			w.result.Repeated++
		default:
			if w.result.Conflicting++; len(w.result.Conflicts) < MaxConflicts {
				w.result.Conflicts = append(w.result.Conflicts, Conflict{e.key, t, math.Float64bits(held.Values[j])})
			}
			if w.replace {
				w.accepted.Append(t, value)
				w.retired.Append(t, held.Values[j])
			}
		}
	}
	return nil
}

// insert stores e in the active head's series s, which is nil if there is none yet.
func (w *writer) insert(s *head.Series, id head.ID, e *entry) error {
	c := change{id: id, run: e.run}
	if s == nil {
		s, c.id = w.active.Create(e.key, e.hash)
		c.key = e.key
	}
	w.record = c.append(w.record)
	w.minTime, w.maxTime = min(w.minTime, e.summary.MinTime), max(w.maxTime, e.summary.MaxTime)
	if err := w.active.insert(s, e.run, &e.summary); err != nil {
		// The head could not decode a chunk of its own, so memory and log now differ.
		return errors.Join(ErrCorrupt, err)
	}
	return nil
}
