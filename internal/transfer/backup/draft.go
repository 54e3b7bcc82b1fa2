package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

const (
	// saveEvery bounds the work that a killed run loses, beside its running tasks.
	saveEvery = 5 * time.Second
	// lastSaveWithin is how long a run that has failed tries to keep its work.
	lastSaveWithin = 5 * time.Second
)

// A draft is a run's work so far. The next run trusts a saved one no more than a backup: it compares their tallies.
type draft struct {
	claim   *catalogClaim
	written atomic.Int64

	mu sync.Mutex
	// days begins as the draft of the run before, whose work must outlast this one too.
	days map[int64]catalog.Day
	// open has the finished parts of the days that are being worked on.
	open map[int64]catalog.List

	// Only save uses these. scraps are the objects that only the last saved draft names.
	savedAt int64 // bytes written
	scraps  []string
}

func newDraft(c *catalogClaim, earlier catalog.Manifest) *draft {
	d := &draft{claim: c, days: make(map[int64]catalog.Day), open: make(map[int64]catalog.List)}
	for _, day := range earlier.Days {
		d.days[day.Start] = day
	}
	return d
}

func (d *draft) addPart(start int64, shardBy string, part catalog.Part) {
	d.mu.Lock()
	defer d.mu.Unlock()
	others := slices.DeleteFunc(slices.Clone(d.open[start].Parts), func(p catalog.Part) bool { return p.Residue == part.Residue })
	d.open[start] = catalog.List{Start: start, ShardBy: shardBy, Parts: append(others, part)}
}

func (d *draft) finishDay(start int64, entry catalog.Day) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.open, start)
	if d.days[start] = entry; entry.Samples == 0 {
		delete(d.days, start)
	}
}

// finishedDays returns the days in order. finishDay must have been called for each, including the earlier draft's.
func (d *draft) finishedDays() []catalog.Day { return inOrder(d.days) }

func inOrder(days map[int64]catalog.Day) []catalog.Day {
	return slices.SortedFunc(maps.Values(days), func(a, b catalog.Day) int { return cmp.Compare(a.Start, b.Start) })
}

// keepSaved saves d now and then while work runs, and once more if that fails.
func (d *draft) keepSaved(ctx context.Context, work func(context.Context) error) error {
	working, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	done := make(chan error)
	go func() { done <- work(working) }()
	for ticks := time.Tick(saveEvery); ; {
		select {
		case <-ticks:
			if err := d.save(ctx); err != nil {
				stop(err)
			}
		case err := <-done:
			if err != nil {
				ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lastSaveWithin)
				defer cancel()
				_ = d.save(ctx) // a failure costs only work, and err says why the run has ended
			}
			return err
		}
	}
}

func (d *draft) save(ctx context.Context) (err error) {
	written := d.written.Load()
	if written == d.savedAt {
		return nil
	}
	d.mu.Lock()
	days, open := maps.Clone(d.days), maps.Clone(d.open)
	d.mu.Unlock()
	name := catalog.NewManifestName(d.claim.run)
	scraps := []string{name}
	for start, list := range open {
		day, err := addList(ctx, d.claim, list)
		if err != nil {
			return err
		} else if day.List != "" {
			days[start], scraps = day, append(scraps, day.List)
		}
	}
	if err := repository.Add(ctx, d.claim.on, name, catalog.Manifest{Days: inOrder(days)}); err != nil {
		return err
	}
	if _, err := d.claim.update(ctx, func(head *catalog.Head) { head.Draft = name }); err != nil {
		return err
	}
	d.dropScraps(ctx)
	d.savedAt, d.scraps = written, scraps
	return nil
}

// dropScraps removes the last saved draft, once the run has replaced it in the head.
// The run still had the claim then, so no other run builds on that draft.
func (d *draft) dropScraps(ctx context.Context) {
	for _, name := range d.scraps {
		_ = d.claim.on.Folder.Remove(ctx, name) // --keep removes it otherwise
	}
}

// addList writes a list, and returns its entry for a manifest. The entry is zero if the list has no samples.
func addList(ctx context.Context, c *catalogClaim, list catalog.List) (catalog.Day, error) {
	day := list.Day(catalog.NewListName(list.Start, c.run))
	if day.Samples == 0 {
		return catalog.Day{}, nil
	}
	return day, repository.Add(ctx, c.on, day.List, list)
}
