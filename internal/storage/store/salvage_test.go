package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// TestModelOfALoss damages three stores whose files differ, and mends them in a random order, with interruptions and edits.
// They must end alike, with no replaced or deleted value, and with each sample that one of them knew to be current.
func TestModelOfALoss(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { newLossHistory(t, uint64(seed)).run() })
		})
	}
}

type lossHistory struct {
	*rand.Rand
	t      *testing.T
	stores [3]*Store
	log    [][]byte
	leader *Store // is never damaged, and only prepares commands

	keys         []series.Key
	points, step int64
	model        model
	hasLost      bool
	// estimates are written over samples of the model, and stand only if those are lost.
	estimates    model
	beforeDamage map[uint64]bool // the values of the model
}

func newLossHistory(t *testing.T, seed uint64) *lossHistory {
	h := &lossHistory{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, leader: newStore(t, Options{}), model: model{}, estimates: model{}}
	// Long keys give the directory several levels.
	shape := oneOf(h, [3]int{1, 6000, 0}, [3]int{4, 900, 0}, [3]int{300, 12, 0}, [3]int{600, 6, 1500}, [3]int{2, 700, 3000})
	for i := range shape[0] {
		h.keys = append(h.keys, series.AppendField(series.AppendField(numbered(i), "zz"), strings.Repeat("x", 1+shape[2])))
	}
	h.points = int64(shape[1])
	h.step = oneOf(h, 1000, 3*day/h.points, day)
	for i := range h.stores {
		opts := Options{Version3: oneOf(h, nil, nil, never)}
		if h.IntN(3) == 0 {
			opts.DailyJobs = expecting(dailyJob("metric1", "Europe/Oslo", 500))
		}
		h.stores[i] = newStore(t, opts)
	}
	return h
}

func oneOf[T any](h *lossHistory, options ...T) T { return options[h.IntN(len(options))] }

func (h *lossHistory) run() {
	for range 4 + h.IntN(12) {
		oneOf(h, h.write, h.write, h.write, h.replace, h.replace, h.delete)()
		for _, s := range h.stores {
			check(h.t, h.catchUp(s))
			if h.IntN(4) == 0 {
				s.jobs.Hold(h.IntN(4) > 0)
			}
			if h.IntN(2) == 0 {
				check(h.t, s.Flush(h.t.Context()))
			}
			synctest.Wait()
		}
	}
	damaged := h.damageAll()
	for turns := 0; slices.ContainsFunc(h.stores[:], h.isUnfinished); turns++ {
		if err := h.takeTurn(h.IntN(3), turns < 12); turns > 200 && err != nil {
			h.t.Fatalf("the mends do not end: %v", err)
		}
	}

	kept := shownBy(h.t, h.stores[0])
	h.checkKept(kept, damaged)
	for _, s := range h.stores {
		holds(h.t, s, kept)
		s.jobs.Hold(false)
	}
	time.Sleep(3 * time.Hour) // for purges and merges
	for _, s := range h.stores {
		holds(h.t, s, kept)
	}
}

func (h *lossHistory) append(cmd []byte) {
	must(apply(h.leader, cmd))
	h.log = append(h.log, cmd)
}

func (h *lossHistory) catchUp(s *Store) (err error) {
	for err == nil && s.Applied() < uint64(len(h.log)) {
		_, err = apply(s, h.log[s.Applied()])
	}
	return err
}

func (h *lossHistory) write()   { h.put(false) }
func (h *lossHistory) replace() { h.put(true) }

// put saves a block or scattered samples. No value comes twice.
func (h *lossHistory) put(replace bool) {
	var items []write
	first, share := h.Int64N(h.points)*int64(h.IntN(2)), oneOf(h, 1, 1, 0.3, 0.02)
	last := first + h.Int64N(h.points-first)
	for _, key := range h.keys {
		var samples chunk.Samples
		for t := epoch + first*h.step; t <= epoch+last*h.step; t += h.step {
			if _, taken := h.model[string(key)][t]; h.Float64() < share && (replace || !taken) {
				samples.Append(t, h.Float64())
				delete(h.estimates[string(key)], t)
			}
		}
		h.model.add(key, samples)
		items = append(items, itemsOf(key, samples)...)
	}
	for part := range slices.Chunk(items, 200) {
		h.append(must(prepare(h.leader, part, replace)))
	}
}

func (h *lossHistory) estimate() {
	var items []write
	for range 100 {
		key, t := oneOf(h, h.keys...), epoch+h.Int64N(h.points)*h.step
		if _, taken := h.model[string(key)][t]; taken {
			items = append(items, write{key, evenly(t, 1, 1, -1)})
			h.estimates.set(key, t, -1)
		}
	}
	h.append(must(prepare(h.leader, items, false)))
}

func (h *lossHistory) delete() {
	text, start := oneOf(h, "*", "metric0", `{zone="1"}`), epoch+h.Int64N(h.points)*h.step
	end := start + h.Int64N(h.points/4)*h.step
	h.append(deletion(h.leader, text, start, end))
	h.model.remove(filterFor(text), start, end)
	h.estimates.remove(filterFor(text), start, end)
}

// damageAll returns the files as they then are.
func (h *lossHistory) damageAll() (views []*version.View) {
	h.beforeDamage = make(map[uint64]bool)
	for _, samples := range h.model {
		for _, bits := range samples {
			h.beforeDamage[bits] = true
		}
	}
	share := oneOf(h, 0.5, 1, 1)
	for _, s := range h.stores {
		s.jobs.Hold(true)
		check(h.t, s.Flush(h.t.Context()))
		synctest.Wait()
		v := must(s.versions.Acquire())
		h.t.Cleanup(v.Release)
		views = append(views, v)
		for _, f := range v.Segments {
			for n := 1 + h.IntN(3); n > 0 && h.Float64() < share; n-- {
				h.damage(s.versions.FS, f)
			}
		}
	}
	return views
}

// damage zeroes some bytes anywhere, or hits the directory or a page.
func (h *lossHistory) damage(fs vfs.FS, f *version.SegmentFile) {
	var directory tree.Cursor
	directory.Reset(f.Disk, f.Directory, 0)
	at, size, page := h.Int64N(f.Size), oneOf[int64](h, 8, 8, 4096), h.Int64N(f.Directory.Entries)
	switch n := h.IntN(12); {
	case n == 0:
		at = f.Size - 8
	case n < 3:
		if leaf, err := directory.Locate(page); err == nil {
			at, size = leaf.Offset, 8
		}
	case n < 6 && directory.Goto(page) == nil:
		at, size = tree.ReadBlock(directory.Value()).Offset, 8
	}
	file := must(fs.OpenReadWrite(f.Disk.Path, vfs.WriteCategoryUnspecified))
	must(file.WriteAt(make([]byte, min(size, f.Size-at)), at))
	check(h.t, errors.Join(file.Sync(), file.Close()))
}

func (h *lossHistory) isUnfinished(s *Store) bool {
	if s.Stats().DamagedFiles > 0 || s.Applied() < uint64(len(h.log)) {
		return true
	}
	scrubAll(h.t, s)
	return s.Stats().DamagedFiles > 0
}

// takeTurn lets one store mend, perhaps only in part, and with or without an override.
func (h *lossHistory) takeTurn(i int, disturbed bool) error {
	s, calls := h.stores[i], math.MaxInt
	if disturbed {
		switch calls = oneOf(h, 3, 20, 200, calls); h.IntN(8) {
		case 0, 4:
			oneOf(h, h.write, h.replace, h.delete, h.estimate)()
		case 1:
			check(h.t, s.Close())
			s = openStore(h.t, s.opts)
			h.stores[i] = s
		case 2, 3:
			s.jobs.Hold(false)
		}
	}
	if h.IntN(3) > 0 {
		if err := h.catchUp(s); !errors.Is(err, ErrCorrupt) {
			check(h.t, err)
		}
	}
	if h.IntN(2) == 0 {
		scrubAll(h.t, s)
	}
	synctest.Wait()
	opts := repair.MendOptions{PageBytes: oneOf(h, 4<<10, 1<<20), AcceptLoss: h.IntN(2) == 0, HasLost: func() bool { return h.hasLost }}
	for _, other := range h.Perm(3) {
		if other != i {
			opts.Peers = append(opts.Peers, peerFunc(func(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
				if calls--; calls < 0 {
					return repair.Page{}, context.DeadlineExceeded
				}
				h.hasLost = h.hasLost || w.SkipLost
				return h.stores[other].Repair.Supply(ctx, w, bytes)
			}))
		}
	}
	defer synctest.Wait()
	return s.Repair.Mend(h.t.Context(), opts)
}

type peerFunc func(context.Context, repair.Want, int) (repair.Page, error)

func (f peerFunc) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	return f(ctx, w, bytes)
}

func shownBy(t *testing.T, s *Store) model {
	shown, decoder := model{}, new(chunk.Decoder)
	for _, record := range must(drain(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything))) {
		samples, err := record.Samples(decoder)
		check(t, err)
		shown.add(record.Key(), samples)
	}
	return shown
}

func (h *lossHistory) checkKept(kept model, damaged []*version.View) {
	for _, key := range h.keys {
		for t, bits := range kept[string(key)] {
			if want, found := h.model[string(key)][t]; (!found || bits != want) && bits != h.estimates[string(key)][t] {
				h.t.Fatalf("%.60v has a value at %d that was replaced or deleted", key, t)
			}
		}
		for t := range h.estimates[string(key)] {
			if _, found := kept[string(key)][t]; !found {
				h.t.Fatalf("%.60v has neither the sample at %d nor its estimate", key, t)
			}
		}
		saved := h.model[string(key)]
		lost := version.Where(slices.Sorted(maps.Keys(saved)), func(t int64) bool { return kept[string(key)][t] != saved[t] })
		number := []uint64{0}
		check(h.t, h.leader.findNumbers(h.leader.versions.Current(), []series.ID{testHasher.ID(key)}, number))
		for n := 0; n < len(lost); n += 1 + h.IntN(1+len(lost)/50) {
			if !h.beforeDamage[saved[lost[n]]] {
				h.t.Fatalf("%.60v has lost the sample at %d, which came after the damage", key, lost[n])
			}
			for i, v := range damaged {
				if knows(v, key, number[0], lost[n], saved[lost[n]]) {
					h.t.Fatalf("%.60v has lost the sample at %d, which store %d knew", key, lost[n], i)
				}
			}
		}
	}
}

// knows reports whether a segment can be read to have a sample, and none that may replace it is unreadable there.
func knows(v *version.View, key series.Key, number uint64, t int64, bits uint64) bool {
	read := func(f *version.SegmentFile) (has bool, _ error) {
		if t < f.Times.Start || !f.NumberRange().Has(number) {
			return false, nil
		}
		c := f.Open().Cursor(0)
		c.Focus(key, number)
		if s, err := c.At(t); err != nil || s.Count == 0 || s.MinTime > t {
			return false, err
		}
		samples, err := c.Samples(new(piece.Codec))
		i, found := slices.BinarySearch(samples.Times, t)
		return found && math.Float64bits(samples.Values[i]) == bits, err
	}
	return slices.ContainsFunc(v.Segments, func(f *version.SegmentFile) bool {
		has, _ := read(f)
		return has && !slices.ContainsFunc(v.Replacers(f), func(later *version.SegmentFile) bool {
			_, err := read(later)
			return err != nil && later.Meet(piece.Range{Start: t, End: t})
		})
	})
}

// The directory says only where the next leaf or page begins, here within one series. No peer knows any of it.
func TestASalvageGoesOnAfterALostPartOfALongSeries(t *testing.T) {
	long.Only(t)
	for name, locate := range map[string]func(directory *tree.Cursor, entry int64) int64{
		"a leaf of the directory": func(directory *tree.Cursor, entry int64) int64 { return must(directory.Locate(entry)).Offset },
		"a page": func(directory *tree.Cursor, entry int64) int64 {
			check(t, directory.Goto(entry))
			return tree.ReadBlock(directory.Value()).Offset
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const days = 100_000
			s, m := storeOfOneLongSeries(t, days)
			key, v := numbered(0), must(s.versions.Acquire())
			defer v.Release()
			f := v.Segments[0]
			var directory tree.Cursor
			directory.Reset(f.Disk, f.Directory, 0)
			flipBit(t, s.versions.FS, f.Disk.Path, float64(locate(&directory, f.Directory.Entries/2)+8)/float64(f.Size))
			var readable []int64
			for at := epoch; at < epoch+days*day; at += 7 * day {
				if knows(v, key, f.FirstNumber, at, m[string(key)][at]) {
					readable = append(readable, at)
				}
			}
			requireReadable := func(who string, kept model) {
				samples := kept[string(key)]
				for _, at := range readable {
					if _, found := samples[at]; !found {
						t.Fatalf("the sample of day %d could be read, and is lost to %s", (at-epoch)/day, who)
					}
				}
				if len(samples) < days/2 || len(samples) == days {
					t.Errorf("%s has %d of %d samples", who, len(samples), days)
				}
			}

			page := must(s.Repair.Supply(t.Context(), repair.Want{End: series.MaxTime, AnyEdit: true, SkipLost: true}, math.MaxInt))
			supplied, decoder := model{}, new(chunk.Decoder)
			for record, err := range stream.All(page.Records) {
				check(t, err)
				supplied.add(record.Key(), must(record.Samples(decoder)))
			}
			requireReadable("a peer", supplied)

			scrubAll(t, s)
			check(t, s.Repair.Mend(t.Context(), repair.MendOptions{Peers: []repair.Peer{peerFunc(hasLostAll)}, PageBytes: 1 << 20, AcceptLoss: true}))
			requireReadable("the store itself", shownBy(t, s))
		})
	}
}

func hasLostAll(_ context.Context, w repair.Want, _ int) (repair.Page, error) {
	if w.SkipLost {
		return repair.Page{}, nil
	}
	return repair.Page{}, ErrCorrupt
}

// storeOfOneLongSeries has a sample a day, all in one segment.
func storeOfOneLongSeries(t *testing.T, days int64) (*Store, model) {
	s, m := newStore(t, Options{Version3: never}), model{}
	s.jobs.Hold(true)
	for first := int64(0); first < days; first += days / 20 {
		samples := noisy(epoch+first*day, day, int(days/20), 0)
		m.add(numbered(0), samples)
		save(t, s, numbered(0), samples)
	}
	flush(t, s)
	sealed := must(s.versions.Acquire())
	defer sealed.Release()
	l := compact.NewLayout(&sealed.Contents, compact.Conditions{Removals: sealed.Removals(false)})
	check(t, s.jobs.Run(l, compact.Job{Kind: compact.Merge, Segments: sealed.Segments}))
	return s, m
}
