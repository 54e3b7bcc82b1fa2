package store

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/command"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// An archivedStore has some days of a sample each ten minutes, all of them archived.
type archivedStore struct {
	*Store
	*testArchive
	t     *testing.T
	model model
}

func newArchivedStore(t *testing.T, seriesCount int, days, ledgerBytes int64) *archivedStore {
	a := &archivedStore{t: t, testArchive: newTestArchive(ledgerBytes), model: model{}}
	a.Store = newStore(t, Options{Archive: a.Client})
	for i := range seriesCount {
		samples := evenly(epoch, 10*minute, int(144*days), 0)
		for j := range samples.Values {
			samples.Values[j] = float64(series.Mix(uint64(i<<20 + j)))
		}
		a.model.add(numbered(i), samples)
		save(t, a.Store, numbered(i), samples)
	}
	a.archive(t, a.model, days, a.Store)
	return a
}

// read checks a scan, and returns how many requests it has made.
func (a *archivedStore) read(req stream.Request, selector string) int64 {
	a.t.Helper()
	before := a.Requests.Load()
	scan := stream.Scan{Request: req, Archive: a.Batch()}
	defer scan.Archive.Close()
	check(a.t, compare(must(drain(a.Scan(scan, filterFor(selector)))), a.model.records(req, filterFor(selector))))
	return a.Requests.Load() - before
}

func (a *archivedStore) delete(selector string, start, end int64) {
	must(apply(a.Store, deletion(a.Store, selector, start, end)))
	a.model.remove(filterFor(selector), start, end)
}

var archivedChanges = map[string]func(*archivedStore){
	"a late write":  func(a *archivedStore) { saveOne(a.model, epoch+1, 5, false, a.Store) },
	"a replacement": func(a *archivedStore) { saveOne(a.model, epoch, 5, true, a.Store) },
	"a deletion":    func(a *archivedStore) { a.delete(`{id="meter-0000000"}`, epoch, epoch+day) },
	"a cut":         func(a *archivedStore) { a.delete(`{id="meter-0000000"}`, epoch+1, epoch+60*minute) },
}

func TestAChangeSinceTheBackupOutlivesArchiving(t *testing.T) {
	for name, change := range archivedChanges {
		t.Run(name, func(t *testing.T) {
			a := newArchivedStore(t, 20, 1, 1<<30)
			old := a.backUp(a.model, epoch, 1)
			change(a)
			check(t, a.Offload.Archive(t.Context(), old.ArchivedDay, old.files()))
			holds(t, a.Store, a.model)
			if stubs := a.versions.Current().Segments; len(stubs) != 1 || stubs[0].Size*4 > stubs[0].RemoteBytes {
				t.Errorf("the other series are not left to the archive: %+v", stubs[0])
			}
		})
	}
}

func TestAPurgeKeepsNoRowWhoseEndWasDeleted(t *testing.T) {
	a := newArchivedStore(t, 20, 1, 1<<30)
	a.delete(`{id="meter-0000000"}`, epoch+60*minute, epoch+day)
	if flush(t, a.Store); len(a.versions.Current().Tombstones) > 0 {
		t.Fatal("the deletion is not purged")
	}
	holds(t, a.Store, a.model)
}

func TestANewBackupTakesLateSamplesWithoutAFetch(t *testing.T) {
	a := newArchivedStore(t, 20, 1, 1<<30)
	saveOne(a.model, epoch+1, 5, false, a.Store)
	a.objects.Clear()
	before, checked := a.Requests.Load(), a.checkedBytes.Load()
	if a.archive(t, a.model, 1, a.Store); a.Requests.Load() > before || len(a.Offload.Archived().Sources) != 1 {
		t.Errorf("it has made %d requests, and reads %v", a.Requests.Load()-before, a.Offload.Archived().Sources)
	}
	if read := a.checkedBytes.Load() - checked; read != a.Offload.Archived().Bytes {
		t.Errorf("it has read %d bytes to check a new file of %d", read, a.Offload.Archived().Bytes)
	}
	holds(t, a.Store, a.model)

	// A backup that only adds a patch has nothing else read, by either client.
	whole := a.backUp(a.model, epoch, 1)
	check(t, a.Offload.Archive(t.Context(), whole.ArchivedDay, whole.files()))
	saveOne(a.model, epoch+2, 5, false, a.Store)
	patched := a.backUp(a.model, epoch, len(whole.series))
	var patchBytes int64
	for i, one := range whole.series {
		if one.Total() == patched.series[i].Total() {
			patched.series[i] = one
		} else {
			patchBytes += patched.series[i].Fragments[0].Object.Size
		}
	}
	before = a.Bytes.Load() + a.checkedBytes.Load()
	check(t, a.Offload.Archive(t.Context(), patched.ArchivedDay, patched.files()))
	if read := a.Bytes.Load() + a.checkedBytes.Load() - before; read != patchBytes {
		t.Errorf("it has read %d bytes for a patch of %d", read, patchBytes)
	}
	holds(t, a.Store, a.model)
}

func TestADeadArchiveFailsOnlyWhatNeedsAChunk(t *testing.T) {
	a := newArchivedStore(t, 30, 3, 1<<30)
	a.isDown.Store(true)
	a.delete(`{zone="2"}`, series.MinTime, series.MaxTime)
	a.delete("*", epoch+day, epoch+2*day-1)
	saveMinute(t, a.Store, a.model, 0, 40, epoch+3*day)
	saveMinute(t, a.Store, a.model, 0, 40, epoch+day-1) // after each chunk's last sample
	flush(t, a.Store)
	check(t, runSweep(a.Store))
	scrubAll(t, a.Store)
	must(a.Repair.Tally(t.Context(), &repair.Slice{End: series.MaxTime}, 0))
	for _, content := range []stream.Content{stream.Digests, stream.Keys, stream.LabelValues} {
		a.read(stream.Request{Content: content, Label: "zone", Start: epoch, End: epoch + 4*day}, "*")
	}
	a.read(stream.Request{Start: epoch + 3*day, End: epoch + 4*day}, "*")
	if left := len(a.versions.Current().Tombstones); a.Requests.Load() > 0 || left > 0 {
		t.Errorf("there were %d requests, and %d deletions are not purged", a.Requests.Load(), left)
	}
}

func TestACutAndRetentionFetchNothing(t *testing.T) {
	a := newArchivedStore(t, 60, 3, 1<<30)
	before := a.Offload.Archived().Bytes
	for _, cmd := range [][]byte{a.CutCommand(2, nil), CutoffCommand(epoch + day), PurgeCommand(epoch + day)} {
		must(apply(a.Store, cmd))
	}
	flush(t, a.Store)
	after := a.Offload.Archived()
	if a.Requests.Load() > 0 || len(a.versions.Current().Tombstones) > 0 || len(after.Sources) != 2 || after.Bytes > before/2 {
		t.Errorf("after %d requests, %d bytes are %+v", a.Requests.Load(), before, after)
	}
}

func TestADeletionInsideAChunkHoldsUpNoListOrCut(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire a bubble's timers at once
	synctest.Test(t, func(t *testing.T) {
		a := newArchivedStore(t, 30, 1, 1<<30)
		a.isDown.Store(true)
		a.delete(`{zone="1"}`, epoch+day/4, epoch+day/2)
		a.delete(`{zone="2"}`, epoch, epoch+day/2)
		a.delete(`{zone="3"}`, epoch+day/2, epoch+day)
		a.read(stream.Request{Content: stream.Keys, Start: epoch, End: epoch + day}, "*")

		must(apply(a.Store, a.CutCommand(2, nil)))
		check(t, a.Flush(t.Context()))
		synctest.Wait()
		if check(t, runSweep(a.Store)); a.IsShedding() {
			t.Error("the cut waits for the archive")
		}
		a.isDown.Store(false)
		if time.Sleep(time.Hour); len(a.versions.Current().Tombstones) > 0 {
			t.Error("the stub is not purged once the archive is back")
		}
	})
}

func TestAChunkWithoutItsEndsHoldsUpNoSweep(t *testing.T) {
	knownbug.Expect(t, "the bucket is down", func(t *testing.T) {
		a := newArchivedStore(t, 3, 1, 1<<30)
		a.isDown.Store(true)
		a.delete("*", epoch, epoch+day/4)
		a.delete("*", epoch+day/2, epoch+day)
		check(t, runSweep(a.Store))
	})
}

func TestAHiddenDayIsHeldUntilItIsPurged(t *testing.T) {
	a := newArchivedStore(t, 5, 2, 1<<30)
	must(apply(a.Store, CutoffCommand(epoch+day)))
	if flush(t, a.Store); len(a.Offload.Archived().Sources) != 2 {
		t.Errorf("the cutoff may go back, but the store holds only %v", a.Offload.Archived().Sources)
	}
	must(apply(a.Store, CutoffCommand(epoch)))
	holds(t, a.Store, a.model)
}

func TestABadArchiveFailsReadsAndIsNoDamage(t *testing.T) {
	for symptom, spoil := range map[string]func(*archivedStore){
		"the bucket is down": func(a *archivedStore) { a.isDown.Store(true) },
		"is missing":         func(a *archivedStore) { a.objects.Clear() },
		"is damaged at byte": func(a *archivedStore) {
			for _, content := range a.objects.Range {
				content.([]byte)[100] ^= 1
			}
		},
		"its topology has no archive": func(a *archivedStore) {
			check(t, a.Close())
			a.Client, a.Store = nil, openStore(t, Options{FS: a.versions.FS})
		},
	} {
		a := newArchivedStore(t, 5, 1, 1<<30)
		spoil(a)
		for _, req := range []stream.Scan{{Request: stream.Request{End: series.MaxTime}}, {Archive: a.Batch(), Request: stream.Request{End: series.MaxTime}}} {
			_, err := drain(a.Scan(req, everything))
			if !fault.Is(err, fault.Unavailable) || !strings.Contains(err.Error(), symptom) || a.Stats().DamagedFiles > 0 {
				t.Errorf("%s: the scan ends with %v, and %d files are damaged", symptom, err, a.Stats().DamagedFiles)
			}
		}
	}
}

func TestAScanAsksForAllItsDaysAtOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire a bubble's timers at once
	synctest.Test(t, func(t *testing.T) {
		const days = 40
		a := newArchivedStore(t, 30, days, 1<<30)
		a.delay = 100 * time.Millisecond
		for _, c := range []struct {
			stream.Request
			selector string
			requests int64
		}{
			{stream.Request{Start: epoch, End: epoch + days*day}, `{id="meter-0000007"}`, days},
			{stream.Request{Start: epoch, End: epoch + days*day}, "*", days},
			{stream.Request{Start: epoch + 1, End: epoch + 30*day + 1, Content: stream.Digests}, "*", 2},
			{stream.Request{Start: epoch + 1, End: epoch + 2, Content: stream.Keys}, "*", 1},
			{stream.Request{Start: epoch + 1, End: epoch + 60*minute, Content: stream.LabelValues, Label: "__name__"}, "*", 3},
		} {
			began := time.Now()
			if requests := a.read(c.Request, c.selector); requests != c.requests || time.Since(began) > a.delay {
				t.Errorf("content %d of %s takes %d requests and %v", c.Content, c.selector, requests, time.Since(began))
			}
		}
	})
}

func TestAScanThatIsParkedFetchesNothingTwice(t *testing.T) {
	for _, selector := range []string{"*", `{zone="2"}`, `{zone=~"1|3"}`} {
		a := newArchivedStore(t, 100, 10, 2<<20)
		req, chunks := stream.Scan{Archive: a.Batch(), Request: stream.Request{End: series.MaxTime}}, 0
		var records []stream.Record
		for ; ; req.After = records[len(records)-1].Position() {
			scan := must(a.Scan(req, filterFor(selector)))
			record, err := scan.Next()
			for err == nil && record.Kind() == stream.Progress {
				record, err = scan.Next()
			}
			if scan.Close(); err != nil {
				break
			}
			if held := a.ledger.Reserved(); held == 0 || held > a.ledger.Limit(flow.Archive) {
				t.Fatalf("%d bytes are reserved", held)
			}
			records, chunks = append(records, record), chunks+len(record.Chunk())
		}
		req.Archive.Close()
		check(t, compare(records, a.model.records(stream.Request{End: series.MaxTime}, filterFor(selector))))
		if fetched := a.Bytes.Load(); fetched > 2*int64(chunks) || selector == "*" && fetched != int64(chunks) || a.ledger.Reserved() > 0 {
			t.Errorf("%s: %d bytes were fetched for %d, and %d are still reserved", selector, fetched, chunks, a.ledger.Reserved())
		}
	}
}

func TestAWriteToArchivedDaysWaitsOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // the race detector crashes if two threads fire a bubble's timers at once
	synctest.Test(t, func(t *testing.T) {
		a := newArchivedStore(t, 30, 10, 1<<30)
		a.delay = 100 * time.Millisecond
		var items []write
		for i := range 30 {
			items = append(items, write{numbered(i), evenly(epoch+int64(i%10)*day+10*minute, minute, 2, 1)})
		}
		reading, began := toTheEnd(), time.Now()
		reading.Archive = a.Batch()
		reading.Fetch = func() error { return reading.Archive.FetchAndWait(t.Context(), time.Second) }
		v := must(judge(a.Store, new(verdict.Pending), items, false, reading))
		isOther := func(r batch.Refusal) bool { return r.Reason != batch.Conflict || r.Count != 1 }
		if len(v.Refusals) != len(items) || slices.ContainsFunc(v.Refusals, isOther) || time.Since(began) > a.delay {
			t.Errorf("after %v, the refusals are %+v", time.Since(began), v.Refusals)
		}
	})
}

func TestAMendKeepsTheSoundRowsOfAStub(t *testing.T) {
	a := newArchivedStore(t, 600, 1, 1<<30)
	peer := newArchivedStore(t, 600, 1, 1<<30)
	day := a.versions.Current().Segments[0]
	flipBit(t, a.versions.FS, day.Disk.Path, 0.3)
	scrubAll(t, a.Store)
	check(t, mend(a.Store, peer.Store))
	if left := a.Offload.Archived().Bytes; a.Requests.Load() > 0 || left < day.RemoteBytes/2 || left == day.RemoteBytes {
		t.Errorf("after %d requests, %d of %d bytes are left to the archive", a.Requests.Load(), left, day.RemoteBytes)
	}
	if holds(t, a.Store, a.model); !a.Offload.NeedsArchiving(stub.ArchivedDay{Start: epoch, Source: day.Stub.Source}) {
		t.Error("the chunks that the peer has supplied stay local")
	}
}

func TestADayIsFetchedBack(t *testing.T) {
	a := newArchivedStore(t, 300, 1, 1<<30)
	check(t, a.Offload.Archive(t.Context(), stub.ArchivedDay{Start: epoch}, stub.DayFiles{}))
	a.objects.Clear()
	if holds(t, a.Store, a.model); len(a.Offload.Archived().Sources) > 0 || a.Requests.Load() > 10 {
		t.Errorf("after %d requests, the store reads %v", a.Requests.Load(), a.Offload.Archived().Sources)
	}
}

func TestADayThatIsAttachedInPartsBecomesOneStub(t *testing.T) {
	for name, change := range archivedChanges {
		synctest.Test(t, func(t *testing.T) {
			a := newArchivedStore(t, 10*compact.StubFanIn, 1, 1<<30)
			published := a.backUp(a.model, epoch, 1)
			a.Store = newStore(t, Options{Archive: a.Client})
			a.jobs.Hold(true) // so that the merge meets the change
			for i, some := range slices.Collect(slices.Chunk(published.series, 10)) {
				must(apply(a.Store, command.Attachment{Day: epoch, Source: published.Source, Series: some}.Encode()))
				if i == 0 {
					change(a)
				}
				flush(t, a.Store)
			}
			a.jobs.Restrict(compact.Rearrangements, compact.SegmentPurges)
			a.jobs.Hold(false)
			flush(t, a.Store)
			if holds(t, a.Store, a.model); len(version.Where(a.versions.Current().Segments, (*version.SegmentFile).IsStub)) != 1 {
				t.Errorf("after %s, the store has %d segments", name, len(a.versions.Current().Segments))
			}
		})
	}
}

func TestStubsAreNeverPacked(t *testing.T) {
	var c version.Contents
	for d := range int64(3 * compact.MaxSegments) {
		f := &version.SegmentFile{Record: version.Record{Number: d + 1, Handle: new(version.Handle)}, Stub: version.Stub{Source: fmt.Sprint(d)}}
		f.Times.Start, f.Times.End, f.Size, f.Samples = epoch+d*day, epoch+d*day, 1000, 1000
		c.Segments = append(c.Segments, f)
	}
	l := compact.NewLayout(&c, compact.Conditions{Room: 1 << 40, MayDivide: true})
	if jobs := slices.Collect(l.Rewrites(compact.Rearrangements)); len(jobs) > 0 {
		t.Errorf("the layout wants %v", jobs)
	}
}

// BenchmarkOpenWithStubs opens a store of ten archived years.
func BenchmarkOpenWithStubs(b *testing.B) {
	dir, archive := b.TempDir(), newTestArchive(1<<30)
	check(b, Format(vfs.Default, dir, testID))
	s := must(Open(dir, testID, Options{}))
	for d := range int64(3650) {
		m := model{}
		m.add(numbered(0), evenly(epoch+d*day, minute, 10, 1))
		published := archive.backUp(m, epoch+d*day, 1)
		must(apply(s, command.Attachment{Day: published.Start, Source: published.Source, Series: published.series}.Encode()))
	}
	flush(b, s)
	for check(b, s.Close()); b.Loop(); {
		check(b, must(Open(dir, testID, Options{})).Close())
	}
}
