package store

import (
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

func TestPrepareAsksOnlyForTheKeysThatItLacks(t *testing.T) {
	s := newStore(t, Options{})
	save(t, s, numbered(0), evenly(0, 1, 1, 1))
	var encoder batch.Encoder
	var data []byte
	for i, item := range []struct {
		series int
		keyed  bool
	}{{0, false}, {1, false}, {2, true}, {2, false}, {1, false}} {
		var key series.Key
		if item.keyed {
			key = numbered(item.series)
		}
		data = encoder.Append(data, testHasher.ID(numbered(item.series)), key, evenly(int64(1+i), 1, 1, 1))
	}
	if _, unknown, err := s.Prepare(data, false); err != nil || !slices.Equal(unknown, []int{1, 4}) {
		t.Errorf("the unknown items are %v: %v", unknown, err)
	}
}

func TestPrepareRefusesBadInput(t *testing.T) {
	twoShards := version.Identity{Cluster: testID.Cluster, Shards: 2, Shard: numbered(0).Shard(2)}
	fs := vfs.NewMem()
	check(t, Format(fs, testDir, twoShards))
	s := must(Open(testDir, twoShards, Options{FS: fs}))
	defer s.Close()
	foreign := numbered(1)
	for i := 2; foreign.Shard(2) == twoShards.Shard; i++ {
		foreign = numbered(i)
	}
	var encoder batch.Encoder
	item := func(key series.Key, samples chunk.Samples) []byte {
		return batch.Item{ID: testHasher.ID(key), Key: key, Run: encoder.Run(samples)}.Append(nil)
	}
	one, contested := evenly(0, 1, 1, 1), evenly(0, 1, 20, 1)
	contested.Values[0] = math.Float64frombits(series.ContestedNaN)
	for want, data := range map[string][]byte{
		"malformed batch":  item(numbered(0), one)[:20],
		"out of order":     item(series.Key("b\x001\x00a\x001\x00"), one),
		"does not belong":  item(foreign, one),
		"ID of another":    batch.Item{Key: numbered(0), Run: encoder.Run(one)}.Append(nil),
		"is generated":     item(series.Key("source\x00synthetic\x00"), one),
		"is reserved":      item(numbered(0), contested),
		"reserved":         item(numbered(0), contested.Slice(0, 1)),
		"malformed":        item(numbered(0), evenly(day-1, 1, 2, 1)),
		"the limit is 104": make([]byte, batch.MaxBytes+1),
	} {
		_, _, err := s.Prepare(data, false)
		if !fault.Is(err, fault.BadRequest) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

// FuzzPrepare checks that nothing which Prepare accepts can fail Apply, which would stop the shard.
func FuzzPrepare(f *testing.F) {
	var encoder batch.Encoder
	for _, count := range []int{1, 3, 40} {
		f.Add(encoder.Append(nil, testHasher.ID(numbered(0)), nil, evenly(0, minute, count, 0.5)), count == 3)
	}
	f.Fuzz(func(t *testing.T, data []byte, replace bool) {
		s := newStore(t, Options{})
		save(t, s, numbered(0), evenly(0, minute, 30, 1))
		cmd, unknown, err := s.Prepare(data, replace)
		if err != nil || len(unknown) > 0 {
			return
		}
		if len(cmd) > len(data)+MaxCommandBytes-batch.MaxBytes {
			t.Fatalf("a batch of %d bytes became a command of %d", len(data), len(cmd))
		}
		must(apply(s, cmd))
		flush(t, s)
		must(drain(s.Scan(stream.Scan{Request: stream.Request{Start: math.MinInt64, End: math.MaxInt64}}, everything)))
	})
}

func TestAnItemNeverOvertakesAnEarlierOne(t *testing.T) {
	s, m := newStore(t, Options{}), model{}
	save(t, s, numbered(1), evenly(1000, 1, 1, 0))
	for _, at := range []int64{500, 400} {
		save(t, s, numbered(0), evenly(at, 1, 1, 0))
		m.set(numbered(0), at, 0)
	}
	items := []write{{numbered(0), evenly(900, 1, 1, 1)}}
	for i := range int64(62) {
		items = append(items, write{numbered(0), evenly(399-i, 1, 1, 0)})
	}
	items = append(items, write{numbered(0), evenly(900, 1, 1, 2)})
	want := []batch.Refusal{{Item: 63, Reason: batch.Conflict, Count: 1, Time: 900}}
	if got := must(put(s, items...)).Refusals; !reflect.DeepEqual(got, want) {
		t.Errorf("the refusals are %+v", got)
	}
}

func TestAnItemNeverOvertakesADeferredOne(t *testing.T) {
	s := newStore(t, Options{})
	save(t, s, numbered(0), evenly(0, 1, 2, 0))
	flush(t, s)
	items := []write{{numbered(0), evenly(0, 1, 4, 0)}, {numbered(0), evenly(3, 1, 1, 9)}, {numbered(0), evenly(4, 1, 1, 9)}}
	want := []batch.Refusal{{Item: 0, Reason: batch.Deferred, Count: 2}}
	if got := must(judge(s, new(verdict.Pending), items, false, nil)).Refusals; !slices.Equal(got, want) {
		t.Errorf("the refusals are %+v", got)
	}
}

func TestLiveWritesReadNoSegment(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count = 6000
	metered, m := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}, model{}
	s := newStore(t, Options{FS: metered})
	future := evenly(epoch+36500*day, 1, 1, 1)
	save(t, s, numbered(count), future)
	m.add(numbered(count), future)
	// Each seal falls in the middle of a minute, and the store is started again after the second.
	for i := range int64(3) {
		saveMinute(t, s, m, 0, count/2, epoch+i*minute)
		flush(t, s)
		allowed := int64(0)
		if i == 1 {
			check(t, s.Close())
			s = openStore(t, Options{FS: metered})
			allowed = 2 * count / 100 // one pass over the pages, and the reads that set it off
		}
		metered.pages.Store(0)
		saveMinute(t, s, m, count/2, count, epoch+i*minute)
		if pages := metered.pages.Load(); pages > allowed {
			t.Errorf("the rest of minute %d read %d pages", i, pages)
		}
	}
	holds(t, s, m)
}

func TestSamplesFarAheadCostOtherSeriesNothing(t *testing.T) {
	t.Parallel()
	const count = 2000
	metered, m := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}, model{}
	s := newStore(t, Options{FS: metered})
	ahead := func(at int64) { saveMinute(t, s, m, count, count+1, at+3650*day) }
	ahead(epoch) // while the store knows no other series
	flush(t, s)
	ahead(epoch + minute)
	saveMinute(t, s, m, 0, count, epoch+minute)
	saveMinute(t, s, m, 0, count, epoch) // out of order
	// Each seal falls in the middle of a minute, so only the series' own newest times spare the rest a read.
	for at := epoch + 2*minute; at < epoch+5*minute; at += minute {
		saveMinute(t, s, m, 0, 1, at)
		saveMinute(t, s, m, count-1, count, at)
		flush(t, s)
		metered.pages.Store(0)
		saveMinute(t, s, m, 1, count-1, at)
		if pages := metered.pages.Load(); pages > 0 {
			t.Fatalf("live writes read %d pages", pages)
		}
	}
	holds(t, s, m)
}

func TestABackfillOfDaysInRandomOrderReadsLittle(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count, days = 50, 2000
	metered, m := &meteredDisk{FS: vfs.NewMem(), suffix: version.SegmentSuffix}, model{}
	s := newStore(t, Options{FS: metered})
	var pages int64
	for part := range slices.Chunk(rand.New(rand.NewPCG(1, 2)).Perm(count*days), count*days/10) {
		metered.pages.Store(0)
		for some := range slices.Chunk(part, 100) {
			var items []write
			for _, n := range some {
				items = append(items, write{numbered(n % count), evenly(int64(n/count)*day, 1, 1, 1)})
				m.add(numbered(n%count), items[len(items)-1].samples)
			}
			must(put(s, items...))
		}
		pages += metered.pages.Load()
		flush(t, s)
		// What is there is still found.
		again := write{numbered(part[0] % count), evenly(int64(part[0]/count)*day, 1, 1, 2)}
		if refusals := must(put(s, again)).Refusals; len(refusals) != 1 {
			t.Fatalf("another value has the refusals %v", refusals)
		}
	}
	if pages > count*days/2 {
		t.Errorf("%d samples read %d pages", count*days, pages)
	}
	holds(t, s, m)
}

func TestARepeatOfASealedSampleTakesOneReadAndNoRoom(t *testing.T) {
	long.Only(t)
	t.Parallel()
	const count = 6000
	for name, hindrance := range map[string]string{"plain": "", "beside a tombstone": "absent"} {
		t.Run(name, func(t *testing.T) {
			metered, m := &meteredDisk{FS: vfs.NewMem()}, model{}
			s := newStore(t, Options{FS: metered})
			for i := range int64(3) {
				saveMinute(t, s, m, 0, count, epoch+i*minute)
			}
			flush(t, s)
			defer s.jobs.Release(must(s.jobs.ClaimAll(t.Context())), true)
			if hindrance != "" {
				must(apply(s, deletion(s, hindrance, epoch, epoch+day)))
				check(t, s.Flush(t.Context()))
			}
			limit, _ := s.memory.limits(s.versions.Current())
			saveMinute(t, s, m, 0, count, epoch)
			metered.pages.Store(0)
			saveMinute(t, s, m, 0, count, epoch+minute)
			v := s.versions.Current()
			if reads := metered.pages.Load(); reads != count || hindrance != "" && len(v.Tombstones) == 0 {
				t.Errorf("%d repeats took %d reads, beside %d tombstones", count, reads, len(v.Tombstones))
			}
			if now, _ := s.memory.limits(v); now != limit || v.Active.Samples.Len() > 0 || v.Active.ReplayCost > count/100 {
				t.Errorf("repeats have brought the seal forward: a limit of %d for %d, and a cost of %d", now, limit, v.Active.ReplayCost)
			}
		})
	}
}

func TestApplyingAVerdictReadsNoFile(t *testing.T) {
	metered := &meteredDisk{FS: vfs.NewMem()}
	s := newStore(t, Options{FS: metered})
	save(t, s, numbered(0), evenly(epoch, minute, 30, 1))
	flush(t, s)
	items := []write{{numbered(0), evenly(epoch, minute/2, 60, 1)}, {numbered(1), evenly(epoch, 1, 1, 1)}}
	v := must(judge(s, new(verdict.Pending), items, false, toTheEnd()))
	check(t, s.Close())
	s = openStore(t, Options{FS: metered})
	metered.pages.Store(0)
	must(apply(s, v.Command(true)))
	if pages, added := metered.pages.Load(), s.versions.Current().Active.Days.Total; pages > 0 || added != 31 {
		t.Errorf("it has read %d pages, and added %d samples", pages, added)
	}
}

// Chunks of equal values at even steps take a few bytes, and thousands with gaps.
func TestAVerdictThatGrowsStaysWithinTheLimit(t *testing.T) {
	long.Only(t)
	t.Parallel()
	s, random := newStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	whole := evenly(epoch, 50_000, chunk.MaxSamples, 0)
	clear(whole.Values)
	var some chunk.Samples
	for _, t := range whole.Times {
		if random.IntN(2) == 0 {
			some.Append(t, 0)
		}
	}
	var items []write
	for i := range 4000 {
		save(t, s, numbered(i), some)
		items = append(items, write{numbered(i), whole})
	}
	v := must(judge(s, new(verdict.Pending), items, false, nil))
	if v.Deferred == 0 || v.Deferred == v.Items || v.Size() > MaxCommandBytes {
		t.Errorf("%d of %d items are deferred, and the command has %d bytes", v.Deferred, v.Items, v.Size())
	}
}

type recordSource []stream.Record

func (s *recordSource) Close() {}

func (s *recordSource) Next() (stream.Record, error) {
	if len(*s) == 0 {
		return nil, io.EOF
	}
	first := (*s)[0]
	*s = (*s)[1:]
	return first, nil
}

func TestALoadKeepsContestedSamplesUntilTheyAreReplaced(t *testing.T) {
	var (
		records recordSource
		encoder chunk.Encoder
		m       = model{}
	)
	for i := 0; i < 300; i += 3 {
		samples := evenly(epoch, minute, 1+i*10, float64(i))
		samples.Values[0] = math.Float64frombits(series.ContestedNaN)
		m.add(numbered(i), samples)
		for _, item := range itemsOf(numbered(i), samples) {
			encoded := encoder.Append(nil, item.samples)
			records = append(records, stream.AppendPiece(nil, item.key, item.samples.Summarize(), encoded))
		}
	}
	mem := vfs.NewCrashableMem()
	check(t, newStore(t, Options{FS: mem, Memory: 64 << 10}).Load(t.Context(), &records))
	s := openStore(t, Options{FS: mem.CrashClone(vfs.CrashCloneCfg{})})
	holds(t, s, m)

	settled := []write{{numbered(3), evenly(epoch, 1, 1, 230)}}
	if refusals := must(put(s, settled...)).Refusals; len(refusals) != 1 {
		t.Errorf("a plain write of a contested sample has the refusals %+v", refusals)
	}
	must(apply(s, must(prepare(s, settled, true))))
	m.set(numbered(3), epoch, 230)
	holds(t, s, m)
}
