package store

import (
	"context"
	"errors"
	"math"
	"testing"
	"testing/synctest"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A meteredPeer counts the bytes that it supplies.
type meteredPeer struct {
	repair.Peer
	bytes int64
}

func (p *meteredPeer) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	page, err := p.Peer.Supply(ctx, w, bytes)
	p.bytes += int64(len(page.Records))
	return page, err
}

// A releasedPeer answers as the releases that know nothing of what the asker holds.
type releasedPeer struct{ repair.Peer }

func (p releasedPeer) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	return p.Peer.Supply(ctx, repair.Want{
		After: w.After, Through: w.Through, Start: w.Start, End: w.End,
		Durable: w.Durable, LastEdit: w.LastEdit, AnyEdit: w.AnyEdit,
	}, bytes)
}

// noisy returns samples that do not compress.
func noisy(start, step int64, count, seed int) chunk.Samples {
	samples := evenly(start, step, count, 0)
	for i := range samples.Values {
		samples.Values[i] = math.Sqrt(float64(seed + i))
	}
	return samples
}

// daysInOrder gives each store 40 series for some days, and seals each day.
func daysInOrder(t *testing.T, days int64, stores ...*Store) model {
	m := model{}
	for n := range days {
		for i := range 40 {
			samples := noisy(epoch+n*day, 5*minute, 288, i)
			m.add(numbered(i), samples)
			for _, s := range stores {
				save(t, s, numbered(i), samples)
			}
		}
		for _, s := range stores {
			flush(t, s)
		}
	}
	return m
}

// lateReadings writes one sample for each of 40 series, each in another day. It returns their segment in the first store.
func lateReadings(t *testing.T, m model, offset int64, replace bool, stores ...*Store) *version.SegmentFile {
	var items []write
	for i := range 40 {
		items = append(items, write{numbered(i), evenly(epoch+int64(i)*day+offset, 1, 1, 0.5)})
		m.add(numbered(i), items[i].samples)
	}
	for _, s := range stores {
		must(apply(s, must(prepare(s, items, replace))))
		flush(t, s)
	}
	segments := stores[0].versions.Current().Segments
	return segments[len(segments)-1]
}

// inItsPage is a place in a segment of a few samples.
const inItsPage = 0.7

func TestAMendOfLateSamplesCostsAboutWhatWasLost(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, released := range []bool{false, true} {
		d := newSizedDisk()
		s, other := newStore(t, Options{FS: d}), newStore(t, Options{})
		m := daysInOrder(t, 40, s, other)
		late := lateReadings(t, m, minute, false, s, other)
		flipBit(t, d, late.Disk.Path, inItsPage)
		scrubAll(t, s)

		before, peer := d.tally(), &meteredPeer{Peer: other}
		if released {
			peer.Peer = releasedPeer{other}
		}
		check(t, mend(s, peer))
		written := d.tally().writtenSamples - before.writtenSamples
		t.Logf("of %d bytes, %d were lost, %d fetched and %d written", before.samples, late.Size, peer.bytes, written)
		// A day of a series comes as a whole, and one day in 40 has a late sample.
		if written > 2*late.Size || !released && peer.bytes > before.samples/20 {
			t.Fail()
		}
		holds(t, s, m)
	}
}

func TestAMendBesideADamagedSegmentCostsNoReadForEachDayBetween(t *testing.T) {
	t.Parallel()
	d := newSizedDisk()
	s, peer := newStore(t, Options{FS: d}), newStore(t, Options{})
	m := daysInOrder(t, 1, s, peer)
	neighbour := segmentPath(s)
	var strays []write
	for i := range 40 { // from meters whose clocks are decades off
		strays = append(strays, write{numbered(i), evenly(epoch+int64(i-38)*300*day+minute, 1, 1, 0.5)})
		m.add(numbered(i), strays[i].samples)
	}
	for _, store := range []*Store{s, peer} {
		must(apply(store, must(prepare(store, strays, false))))
		flush(t, store)
	}
	segments := s.versions.Current().Segments
	flipBit(t, d, segments[len(segments)-1].Disk.Path, inItsPage)
	scrubAll(t, s)
	flipBit(t, d, neighbour, 0.99) // in its page, and not yet known

	before := d.tally()
	check(t, mend(s, peer))
	if read := d.tally().read - before.read; read > 20*before.samples {
		t.Errorf("the mend of a store of %d bytes has read %d", before.samples, read)
	}
	holds(t, s, m)
}

func TestAMendKeepsReplacementsOfWhatOtherSegmentsHold(t *testing.T) {
	t.Parallel()
	d := newSizedDisk()
	s, peer := newStore(t, Options{FS: d}), newStore(t, Options{})
	m := daysInOrder(t, 40, s, peer)
	release := holdPurges(s)
	late := lateReadings(t, m, 0, true, s, peer)
	flipBit(t, d, late.Disk.Path, inItsPage)
	scrubAll(t, s)
	release()
	check(t, mend(s, peer))
	holds(t, s, m)
}

// The mend of the late readings fetches the replacements too. But only their own segment has the old values purged.
func TestAMendKeepsAReplacementThatAnotherMendHasCopied(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s, peer := newStore(t, Options{}), newStore(t, Options{})
	m := daysInOrder(t, 40, s, peer)
	s.jobs.Hold(true)
	late, replacing := lateReadings(t, m, minute, false, s, peer), lateReadings(t, m, 0, true, s, peer)
	flipBit(t, s.versions.FS, late.Disk.Path, inItsPage)
	flipBit(t, s.versions.FS, replacing.Disk.Path, inItsPage)
	scrubAll(t, s)
	check(t, mend(s, peer))

	saveMinute(t, s, m, 0, 1, epoch+day+2*minute)
	flush(t, s)
	v := must(s.versions.Acquire())
	defer v.Release()
	oneDay := version.Where(v.Segments, func(f *version.SegmentFile) bool { return f.Times.Start >= epoch+day && f.Times.End < epoch+2*day })
	l := compact.NewLayout(&v.Contents, compact.Conditions{Removals: v.Removals(false)})
	check(t, s.jobs.Run(l, compact.Job{Kind: compact.Merge, Segments: oneDay}))
	holds(t, s, m)
}

func TestAMendKeepsWhatWasWrittenAgainAfterADeletion(t *testing.T) {
	t.Parallel()
	for _, place := range []float64{0, inItsPage} {
		s, peer := newStore(t, Options{}), newStore(t, Options{})
		m := daysInOrder(t, 2, s, peer)
		lateReadings(t, m, minute, false, s, peer)
		s.jobs.Restrict() // so the deletion waits
		for _, store := range []*Store{s, peer} {
			must(apply(store, deletion(store, "*", epoch+minute, epoch+day+minute)))
			flush(t, store)
		}
		m.remove(everything, epoch+minute, epoch+day+minute)
		flipBit(t, s.versions.FS, lateReadings(t, m, minute, false, s, peer).Disk.Path, place)
		scrubAll(t, s)
		check(t, mend(s, peer))
		holds(t, s, m)
	}
}

func TestAMendKeepsWhatADeletionHasLeftOfAChunk(t *testing.T) {
	t.Parallel()
	s, peer := newStore(t, Options{}), newStore(t, Options{})
	m := daysInOrder(t, 1, s, peer)
	flipBit(t, s.versions.FS, segmentPath(s), 0)
	scrubAll(t, s)
	for _, store := range []*Store{s, peer} {
		must(apply(store, deletion(store, "*", epoch, epoch+day/2)))
		flush(t, store)
	}
	m.remove(everything, epoch, epoch+day/2)
	check(t, mend(s, peer))
	holds(t, s, m)
}

// A purge takes out of an old segment what a newer one has replaced, even with the same value.
func TestAMendDoesNotCountOnASampleThatAPurgeIsTakingAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, peer := newStore(t, Options{}), newStore(t, Options{})
		m := daysInOrder(t, 1, s, peer)
		release := holdPurges(s)
		same := []write{{numbered(3), noisy(epoch, 5*minute, 1, 3)}}
		for _, store := range []*Store{s, peer} {
			must(apply(store, must(prepare(store, same, true))))
			flush(t, store)
		}
		// The purge has read the replacement before the damage, and commits after it.
		before := must(s.versions.Acquire())
		defer before.Release()
		old, replacing := before.Segments[0], before.Segments[1]
		flip := func() { flipBit(t, s.versions.FS, replacing.Disk.Path, 0) }
		flip()
		scrubAll(t, s)
		mended := make(chan error, 1)
		go func() { mended <- mend(s, peer) }()
		synctest.Wait()
		if len(mended) > 0 {
			t.Fatal("the mend has not waited for the purge")
		}
		flip()
		began := compact.NewLayout(&before.Contents, compact.Conditions{Removals: before.Removals(false)})
		check(t, s.jobs.Run(began, compact.Job{Kind: compact.Purge, Segments: []*version.SegmentFile{old}}))
		flip()
		release()
		check(t, <-mended)
		holds(t, s, m)
	})
}

func TestRepairsLeaveTheRoomThatWritesNeed(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for name, heal := range map[string]func(t *testing.T, s, peer *Store){
		"the mend of a segment": func(t *testing.T, s, peer *Store) {
			flipBit(t, s.versions.FS, segmentPath(s), 0.5)
			scrubAll(t, s)
			if err := mend(s, peer); !errors.Is(err, ErrFull) {
				t.Errorf("the mend ended with %v", err)
			}
		},
		"the mend of a table": func(t *testing.T, s, peer *Store) {
			flipBit(t, s.versions.FS, s.versions.Current().Tables[0].Disk.Path, 0.5)
			scrubAll(t, s)
			if err := mend(s, peer); !errors.Is(err, ErrFull) {
				t.Errorf("the mend ended with %v", err)
			}
		},
		"a purge": func(t *testing.T, s, _ *Store) {
			must(apply(s, deletion(s, `{id="meter-0000007"}`, epoch, epoch)))
			flush(t, s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := &watchedDisk{sizedDisk: newSizedDisk()}
			s, peer := newStore(t, Options{FS: d, Version3: never}), newStore(t, Options{})
			for _, store := range []*Store{s, peer} {
				saveMinute(t, store, model{}, 0, 100_000, epoch)
				flush(t, store)
			}
			check(t, s.Close())
			s = openStore(t, Options{FS: d, Version3: never, Memory: 1 << 20})
			d.leaveFree(s.versions.Budget.DiskMargin() + 1<<20)
			d.least = math.MaxInt64
			heal(t, s, peer)
			if least := d.leastFree(); least < s.versions.Budget.DiskMargin() {
				t.Errorf("%d bytes were left, and writes need %d", least, s.versions.Budget.DiskMargin())
			}
		})
	}
}

func TestRemovalsMakeRoomOnAFullDiskThoughTheirSegmentIsDamaged(t *testing.T) {
	t.Parallel()
	const last = epoch + 9*day // the only day that stays
	for name, commands := range map[string]func(*Store) [][]byte{
		"a deletion": func(s *Store) [][]byte { return [][]byte{deletion(s, "*", epoch, last-1)} },
		"retention":  func(*Store) [][]byte { return [][]byte{CutoffCommand(last), PurgeCommand(last)} },
	} {
		t.Run(name, func(t *testing.T) {
			d, m := newSizedDisk(), model{}
			s, peer := newStore(t, Options{FS: d, Version3: never}), newStore(t, Options{})
			for i := range 200 {
				samples := noisy(epoch, 5*minute, 10*288, i)
				save(t, s, numbered(i), samples)
				save(t, peer, numbered(i), samples)
				m.add(numbered(i), samples.Between(last, last+day))
			}
			flush(t, s)
			check(t, s.Close())
			s = openStore(t, Options{FS: d, Version3: never, Memory: 1 << 20})
			flipBit(t, d, segmentPath(s), 0.1)
			scrubAll(t, s)
			held := d.tally().samples
			d.leaveFree(held / 3)
			if err := mend(s, peer); !errors.Is(err, ErrFull) {
				t.Fatalf("before the removal, the mend ended with %v", err)
			}
			for _, store := range []*Store{s, peer} {
				for _, cmd := range commands(store) {
					must(apply(store, cmd))
				}
				flush(t, store)
			}
			check(t, mend(s, peer))
			flush(t, s)
			holds(t, s, m)
			if left := d.tally().samples; left > held/8 {
				t.Errorf("%d of %d bytes are left", left, held)
			}
		})
	}
}

// A watchedDisk notes the least room that it has had.
type watchedDisk struct {
	*sizedDisk
	least int64
}

func (d *watchedDisk) leastFree() (least int64) {
	d.locked(func() {
		d.least = min(d.least, d.size-d.used)
		least = d.least
	})
	return least
}

func (d *watchedDisk) Remove(name string) error {
	d.leastFree()
	return d.sizedDisk.Remove(name)
}
