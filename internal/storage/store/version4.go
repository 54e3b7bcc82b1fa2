package store

import (
	"cmp"
	"math"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// judge is for a Write or a Replace, which a leader of release fd531f7c has logged without comparing it. It follows
// numberKeys, and leaves in w.commands only what is to be added. Every replica comes to the same verdict.
func (w *writer) judge(kind command.Kind) error {
	marked := w.store.machine.state.Marked
	numbered := command.NewWriter(w.numbered[:0], kind, w.commands.Generation, nil)
	w.ids = w.ids[:0]
	for {
		items, err := w.commands.Read(w.items[:])
		if err != nil {
			return err
		}
		if len(items) == 0 {
			break
		}
		for i := range items {
			numbered.Add(items[i].Number, &items[i])
			w.ids = append(w.ids, series.ID{Hi: items[i].Number, Lo: series.Mix(items[i].Number)}) // they need only differ
			if marked.Bitmap != nil {                                                              // as that release does, also for an item that adds nothing
				marked.Remove(items[i].Number)
			}
		}
	}
	w.numbered = numbered.Bytes()
	w.active.ReplayCost += int64(len(w.ids))

	var v verdict.Verdict
	reading := Reading{givenUp: w.dropped}
	reading.GoesOn = func() bool { return reading.Failure == nil }
	err := w.store.compare(w.view, &v, verdict.Write{Command: w.numbered, IDs: w.ids, MaxBytes: math.MaxInt}, nil, &reading)
	if err = cmp.Or(err, reading.Failure); err == nil {
		err = v.SettleAlone()
	}
	if err != nil {
		return err
	}
	w.result.Refusals = v.Refusals
	return w.commands.Reset(v.Command(false))
}
