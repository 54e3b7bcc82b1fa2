package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
)

// folderBytes returns all files of the store, end to end.
func folderBytes(fs vfs.FS) (all []byte) {
	for _, name := range must(fs.List(testDir)) {
		if f, err := fs.Open(fs.PathJoin(testDir, name)); err == nil {
			all = append(all, must(io.ReadAll(f))...)
			_ = f.Close()
		}
	}
	return all
}

func TestDeletedAndReplacedBytesLeaveTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs, m := vfs.NewMem(), model{}
		s := newStore(t, Options{FS: fs})
		// A NaN is stored as its 8 bytes, so it can be searched for.
		const deleted, replaced = 0x7FF8_DEAD_0BAD_CAFE, 0x7FF8_FACE_0BAD_CAFE
		marked := func(bits uint64) chunk.Samples {
			return chunk.Samples{Times: []int64{epoch + 1}, Values: []float64{math.Float64frombits(bits)}}
		}
		onDisk := func(bits uint64) bool {
			return bytes.Contains(folderBytes(fs), binary.LittleEndian.AppendUint64(nil, bits))
		}
		saveMinute(t, s, m, 0, 100, epoch)
		save(t, s, must(series.KeyFromMap(map[string]string{"customer": "Mrs Private"})), marked(deleted))
		save(t, s, numbered(7), marked(replaced))
		flush(t, s)
		if !onDisk(deleted) || !onDisk(replaced) || !bytes.Contains(folderBytes(fs), []byte("Private")) {
			t.Fatal("the test cannot see the bytes")
		}

		must(apply(s, deletion(s, `{customer=~"Mrs.*"}`, math.MinInt64, math.MaxInt64)))
		synctest.Wait()
		if onDisk(deleted) || !s.Sweeper.IsDue() {
			t.Fatal("the deleted value is on disk, or no sweep is due")
		}
		check(t, runSweep(s))
		synctest.Wait()
		if bytes.Contains(folderBytes(fs), []byte("Private")) || s.Sweeper.IsDue() {
			t.Error("the deleted key is on disk, or a sweep is still due")
		}

		must(apply(s, must(prepare(s, []write{{numbered(7), evenly(epoch+1, 1, 1, 5)}}, true))))
		m.set(numbered(7), epoch+1, 5)
		time.Sleep(compact.TickInterval)
		synctest.Wait()
		if onDisk(replaced) {
			t.Error("the replaced value is on disk")
		}
		holds(t, s, m)
	})
}

func TestExpiredDaysGoBesideASampleACenturyAhead(t *testing.T) {
	s := newStore(t, Options{})
	save(t, s, numbered(0), evenly(epoch, minute, 10*1440, math.Pi))
	save(t, s, numbered(0), evenly(epoch+36500*day, 1, 1, 1))
	flush(t, s)
	before := s.Stats().DiskBytes
	must(apply(s, CutoffCommand(epoch+9*day)))
	flush(t, s)
	if after := s.Stats().DiskBytes; after != before {
		t.Fatalf("hiding days changed the size from %d to %d", before, after)
	}
	must(apply(s, PurgeCommand(epoch+9*day)))
	s.jobs.Settle()
	if stats := s.Stats(); stats.DiskBytes > before/5 || stats.MinTime != epoch+9*day {
		t.Errorf("of %d bytes, there is %+v", before, stats)
	}
}

func TestACutoffEndsAScanThatItOvertakes(t *testing.T) {
	s := newStore(t, Options{})
	saveMinute(t, s, model{}, 0, 2, epoch)
	scan := must(s.Scan(stream.Scan{Request: stream.Request{Start: epoch, End: epoch + day}}, everything))
	defer scan.Close()
	must(scan.Next())
	must(apply(s, CutoffCommand(epoch+day)))
	if _, err := scan.Next(); err == nil || err.Error() != fault.Expired(epoch+day).Error() {
		t.Errorf("the scan goes on with %v", err)
	}
}

func TestGraceLastsADayAndEndsWithAPurge(t *testing.T) {
	s := newStore(t, Options{})
	saveMinute(t, s, model{}, 0, 1, epoch+day)
	read := func(start int64) error {
		scan, err := s.Scan(stream.Scan{Request: stream.Request{Start: start, End: epoch + 2*day - 1, Grace: true}}, everything)
		if err != nil {
			return err
		}
		defer scan.Close()
		_, err = scan.Next()
		return err
	}
	must(apply(s, CutoffCommand(epoch+2*day)))
	if err := read(epoch + day); err != nil {
		t.Errorf("the last hidden day gives %v", err)
	}
	refusal := fault.Expired(epoch + 2*day).Error()
	if err := read(epoch + day - 1); err == nil || err.Error() != refusal {
		t.Errorf("an earlier day gives %v", err)
	}
	must(apply(s, PurgeCommand(epoch+2*day)))
	if err := read(epoch + day); err == nil || err.Error() != refusal {
		t.Errorf("a purged day gives %v", err)
	}
}

func TestASweepSparesASeriesThatIsWrittenMeanwhile(t *testing.T) {
	for _, before := range []command.Kind{command.Mark, command.Drop, command.Swept} {
		s, m := newStore(t, Options{}), model{}
		saveMinute(t, s, model{}, 0, 2, epoch)
		must(apply(s, deletion(s, "*", epoch, epoch)))
		items := []write{{numbered(0), evenly(epoch, 1, 1, 7)}}
		early := must(prepare(s, items, false))
		check(t, s.Sweeper.Run(t.Context(), func(_ context.Context, cmd []byte) error {
			if command.KindOf(cmd) == before {
				// Once the series is dropped, a command that names it by number must have no effect.
				if stale := must(apply(s, early)).Stale; stale != (before == command.Swept) {
					t.Errorf("before a command of kind %d, stale is %v", before, stale)
				} else if stale {
					must(put(s, items...))
				}
			}
			_, err := apply(s, cmd)
			return err
		}))
		flush(t, s)
		m.set(numbered(0), epoch, 7)
		holds(t, s, m)
		if n := s.Stats().Series; n != 1 {
			t.Errorf("%d series are left", n)
		}
	}
}

func TestADeletionFreesAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small, m := newSizedDisk(), model{}
		s := newStore(t, Options{FS: small})
		saveDay := func(start int64, count int) {
			for i := range count {
				samples := evenly(start, minute, 1440, 0)
				for j := range samples.Values {
					samples.Values[j] = math.Sqrt(float64(i + j))
				}
				save(t, s, numbered(i), samples)
				m.add(numbered(i), samples)
			}
		}
		saveDay(epoch, 60)
		flush(t, s)
		small.leaveFree(0)
		saveDay(epoch+day, 40)
		if err := s.Flush(t.Context()); !errors.Is(err, ErrFull) {
			t.Fatalf("a flush of a full disk gave %v", err)
		}
		holds(t, s, m)

		must(apply(s, deletion(s, "*", epoch, epoch+day-1)))
		m.remove(everything, epoch, epoch+day-1)
		synctest.Wait()
		if s.Durable() != s.Applied() {
			t.Errorf("index %d is durable, of %d", s.Durable(), s.Applied())
		}
		holds(t, s, m)
	})
}

// On a full disk, jobs carry out deletions that are not durable. After an override their indexes go to other entries.
func TestADeletionThatTakesTheIndexOfALostOneDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small, m := newSizedDisk(), model{}
		s := newStore(t, Options{FS: small})
		saveMinute(t, s, m, 0, 30, epoch)
		flush(t, s)
		small.leaveFree(0)
		saveMinute(t, s, model{}, 0, 1000, epoch+minute) // more than fits in a block that the reserve may leave free
		must(apply(s, deletion(s, "nothing", epoch, epoch+day-1)))
		synctest.Wait()
		if marked := s.versions.Current().Segments[0].Deleted; marked <= s.Durable() {
			t.Fatalf("the segment is purged up to %d, and %d is durable", marked, s.Durable())
		}
		_ = s.Close() // it cannot seal
		small.leaveFree(1 << 30)

		s = openStore(t, Options{FS: small})
		must(apply(s, deletion(s, "metric1", epoch, epoch+day-1)))
		m.remove(filterFor("metric1"), epoch, epoch+day-1)
		holds(t, s, m)
		flush(t, s)
		synctest.Wait()
		holds(t, s, m)
	})
}

func TestPrepareDeletionRefusesWhatNoReplicaCouldApply(t *testing.T) {
	s := newStore(t, Options{})
	for _, selectors := range [][]selector.Selector{
		nil,
		{{{Type: 9, Name: "a", Value: "b"}}},
		{{{Type: labels.MatchRegexp, Name: "a", Value: "("}}},
		{{{Type: labels.MatchRegexp, Name: "a", Value: strings.Repeat(`\pL{900}x`, 10)}}},
		{{{Type: labels.MatchEqual, Name: "a", Value: strings.Repeat("x", MaxCommandBytes)}}},
	} {
		_, err := s.PrepareDeletion(selectors, 0, 1)
		if !fault.Is(err, fault.BadRequest) {
			t.Errorf("%.50v gave %v", selectors, err)
		}
	}
}
