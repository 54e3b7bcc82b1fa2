package store

import (
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

func TestOneOfRacingWritersWins(t *testing.T) {
	const racers, keys, rounds = 4, 20, 40
	s := openStore(t, Options{FS: newDisk(t), Memory: 16 << 10})
	var (
		wg   sync.WaitGroup
		seen [racers]model // what each racer was told that the store holds
		won  atomic.Int64
	)
	for racer := range racers {
		seen[racer] = model{}
		wg.Go(func() {
			for i := range keys * rounds {
				key, sample := numbered(i%keys), run(int64(i/keys), 1, 1, float64(racer))
				result := must(s.Write(t.Context(), encode(key, sample)))
				if won.Add(int64(result.Added)); result.Added == 0 {
					sample.Values[0] = math.Float64frombits(result.Conflicts[0].Held)
				}
				seen[racer].write(key, sample, false, 0, new(Result))
			}
		})
	}
	wg.Wait()
	if won.Load() != keys*rounds {
		t.Errorf("%d writes won %d places", won.Load(), keys*rounds)
	}
	for _, m := range seen {
		holds(t, s, m)
	}
}

func TestScansSeeEveryAcknowledgedWrite(t *testing.T) {
	const keys, rounds = 50, 300
	s := openStore(t, Options{FS: newDisk(t), Memory: 200 << 10})
	var (
		wg   sync.WaitGroup
		done atomic.Int64
	)
	wg.Go(func() {
		for round := range int64(rounds) {
			var data []byte
			for i := range keys {
				data = append(data, encode(numbered(i), run(round*600_000, 1, 1, 1))...)
			}
			must(s.Write(t.Context(), data))
			done.Add(1)
		}
	})
	defer wg.Wait()
	for before := int64(0); before < rounds; {
		before = done.Load()
		m := must(contents(s))
		for i := range keys {
			if got := m.samples(string(numbered(i)), 0, before*600_000-1).Len(); int64(got) != before {
				t.Fatalf("series %d has %d of %d acknowledged samples", i, got, before)
			}
		}
	}
}

// stall makes the syncs of files with the suffix wait until the channel is closed.
func stall(fs vfs.FS, suffix string, armed *atomic.Bool, syncs *atomic.Int64) (vfs.FS, chan struct{}) {
	release := make(chan struct{})
	return intercept(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, suffix) && armed.Load() {
			syncs.Add(1)
			<-release
		}
		return nil
	}), release
}

func TestRepeatsAndConflictsWaitForTheFirstSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var (
			armed           atomic.Bool
			syncs, returned atomic.Int64
		)
		fs, release := stall(newDisk(t), logSuffix, &armed, &syncs)
		s := openStore(t, Options{FS: fs})
		check(t, put(s, model{}, numbered(0), run(0, 1, 1, 1)))
		armed.Store(true)
		writes := [][]byte{encode(numbered(1), run(0, 1, 1, 1)), encode(numbered(1), run(0, 1, 1, 1)), encode(numbered(1), run(0, 1, 1, 2))}
		for i := range 20 {
			writes = append(writes, encode(numbered(2+i), run(0, 1, 1, 1)))
		}
		for _, data := range writes {
			go func() {
				must(s.Write(t.Context(), data))
				returned.Add(1)
			}()
			synctest.Wait()
		}
		early := returned.Load()
		close(release)
		synctest.Wait()
		if early != 0 || returned.Load() != int64(len(writes)) || syncs.Load() != 2 {
			t.Errorf("%d writes returned before the sync and %d after it, with %d syncs", early, returned.Load(), syncs.Load())
		}
	})
}

func TestWritersWaitForASlowSeal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory = 256 << 10
		var armed atomic.Bool
		armed.Store(true)
		fs, release := stall(newDisk(t), segmentSuffix, &armed, new(atomic.Int64))
		s := openStore(t, Options{FS: fs, Memory: memory})
		defer close(release)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var err error
		for i := 0; err == nil && s.Stats().MemoryBytes <= memory; i++ {
			_, err = s.Write(ctx, encode(numbered(i), run(0, 1, 1, 1)))
		}
		if !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("with %d bytes in the heads, a write gave %v", s.Stats().MemoryBytes, err)
		}
	})
}

func TestDigestsBindSamplesToKeysAndTellNaNsApart(t *testing.T) {
	var sums []digest.Cell
	for _, sample := range []struct {
		key  int
		bits uint64
	}{{1, 0}, {2, 0}, {1, 1 << 63}, {1, series.PlainNaN}, {1, series.StaleNaN}, {1, series.ContestedNaN}} {
		s := openStore(t, Options{FS: newDisk(t)})
		check(t, put(s, model{}, numbered(sample.key), run(0, 1, 1, math.Float64frombits(sample.bits))))
		cell := must(s.Digests(0, 0, digest.Day))[0]
		if slices.Contains(sums, cell) {
			t.Errorf("%v has the digest of another sample", sample)
		}
		sums = append(sums, cell)
	}
}

func TestASmallBatchMayReplaceMuch(t *testing.T) {
	large(t)
	t.Parallel()
	fs := newDisk(t)
	s := openStore(t, Options{FS: fs, Memory: 1 << 30})
	var noisy, constant []byte
	for i := range maxPortionEntries {
		samples := run(0, 1, chunk.MaxSamples, 1)
		constant = append(constant, encode(numbered(i), samples)...)
		for j := range samples.Values {
			samples.Values[j] = math.Float64frombits(series.Mix(uint64(j + 1)))
		}
		noisy = append(noisy, encode(numbered(i), samples)...)
	}
	must(s.Write(t.Context(), noisy))
	result := must(s.Overwrite(t.Context(), constant))
	if result.Conflicting != maxPortionEntries*chunk.MaxSamples || len(result.Conflicts) != MaxConflicts {
		t.Errorf("%d conflicts, %d of them listed", result.Conflicting, len(result.Conflicts))
	}
	crashed := openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Memory: 1 << 30})
	if result := must(crashed.Write(t.Context(), constant)); result.Added+result.Conflicting > 0 {
		t.Errorf("after a crash, %d samples are missing and %d are old", result.Added, result.Conflicting)
	}
}

func TestCloseEndsScansAndWrites(t *testing.T) {
	s := openStore(t, Options{FS: newDisk(t), Memory: 4 << 10})
	for i := range 100 {
		check(t, put(s, model{}, numbered(i), run(0, 1, 1, 1)))
	}
	source := must(s.Scan(everything(s), selector.Filter{nil}))
	defer source.Close()
	must(source.Next())
	check(t, s.Close())
	_, scanErr := source.Next()
	for _, err := range []error{scanErr, put(s, model{}, numbered(0), run(1, 1, 1, 1)), s.SetMeta(nil), s.Sync(t.Context())} {
		if !errors.Is(err, ErrClosed) {
			t.Errorf("got %v", err)
		}
	}
}

// FuzzWrite checks that whatever a store takes, it gives back with matching digests.
func FuzzWrite(f *testing.F) {
	f.Add(slices.Concat(encode(numbered(1), run(0, 60_000, 40, 1.5)), encode(numbered(1), run(5, 1, 3, 2)), encode(numbered(2), run(9, 1, 1, 2))))
	f.Add(encode(series.Key("no terminator"), run(0, 1, 1, 1)))
	f.Add([]byte(stream.AppendProgress(nil, numbered(1))))
	f.Fuzz(func(t *testing.T, data []byte) {
		fs := newDisk(t)
		s := openStore(t, Options{FS: fs, Memory: 4 << 10})
		if _, err := s.Overwrite(t.Context(), data); err != nil && !errors.Is(err, batch.ErrMalformed) {
			t.Fatal(err)
		}
		_, _ = s.Import(t.Context(), data)
		check(t, s.Sync(t.Context()))
		holds(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}), must(contents(s)))
	})
}

func FuzzReplay(f *testing.F) {
	var e batch.Encoder
	record := (&change{key: numbered(1), run: e.Run(run(0, 1, 40, 1))}).append(nil)
	f.Add((&change{retire: true, run: e.Run(run(0, 1, 1, 1))}).append(record))
	f.Fuzz(func(t *testing.T, record []byte) {
		if err := newReplayer(1).apply(record); err != nil && !errors.Is(err, batch.ErrMalformed) {
			t.Fatal(err)
		}
	})
}
