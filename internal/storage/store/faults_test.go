package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// step returns the ith write of a workload whose samples are all distinct.
func step(i int) (series.Key, chunk.Samples) {
	return numbered(i % 7), run(int64(i)*3600_000, 60_000, 1+i%3*15, float64(i))
}

// keeps checks that s holds the steps that were saved, nothing but steps, and digests to match.
func keeps(t *testing.T, s *Store, saved []int, steps int) {
	t.Helper()
	held, result := must(contents(s)), new(Result)
	holds(t, s, held)
	for _, i := range saved {
		key, samples := step(i)
		if held.write(key, samples, false, 0, result); result.Added+result.Conflicting > 0 {
			t.Fatalf("write %d was acknowledged, and is lost", i)
		}
	}
	all := model{}
	for i := range steps {
		key, samples := step(i)
		all.write(key, samples, false, 0, result)
		check(t, put(s, model{}, key, samples))
	}
	holds(t, s, all)
}

func TestPowerLossBeforeEveryOperation(t *testing.T) {
	large(t)
	t.Parallel()
	const steps = 40
	type image struct {
		fs    vfs.FS
		saved []int
	}
	var (
		mu     sync.Mutex
		saved  []int
		images []image
	)
	fs, rng := newDisk(t), rand.New(rand.NewPCG(1, 2))
	s := openStore(t, Options{Memory: 4 << 10, FS: intercept(fs, func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			mu.Lock()
			defer mu.Unlock()
			images = append(images, image{fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(images) % 3 * 50, RNG: rng}), saved})
		}
		return nil
	})})
	for i := range steps {
		key, samples := step(i)
		check(t, put(s, model{}, key, samples))
		mu.Lock()
		saved = append(saved, i)
		mu.Unlock()
	}
	check(t, s.Close())
	if len(images) < 5*steps {
		t.Fatalf("only %d operations were seen", len(images))
	}
	for _, image := range images {
		s := openStore(t, Options{FS: image.fs})
		keeps(t, s, image.saved, steps)
		check(t, s.Close())
	}
}

func TestFailingDiskLosesNothingAcknowledged(t *testing.T) {
	const steps = 80
	for seed := range seeds() {
		var (
			mu      sync.Mutex
			percent int
			saved   []int
		)
		fs, rng := newDisk(t), rand.New(rand.NewPCG(seed, 0))
		s := openStore(t, Options{Memory: 4 << 10, FS: intercept(fs, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose && rng.IntN(100) < percent {
				return syscall.ENOSPC
			}
			return nil
		})})
		for i := range steps {
			mu.Lock()
			percent = []int{0, 3, 20, 100}[(i/10+int(seed))%4]
			mu.Unlock()
			// The second try meets what the first left in memory.
			for range 2 {
				key, samples := step(i)
				if err := put(s, model{}, key, samples); err == nil {
					saved = append(saved, i)
				} else if !errors.Is(err, ErrFull) {
					t.Fatalf("seed %d: %v", seed, err)
				}
			}
			must(contents(s))
		}
		if len(saved) == 2*steps {
			t.Fatal("no write failed")
		}
		mu.Lock()
		percent = 0
		mu.Unlock()
		keeps(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})}), saved, steps)
		s.jobs.running.Wait()
		keeps(t, s, saved, steps)
	}
}

func TestReserveLetsAFullDiskTakeMetadata(t *testing.T) {
	var full atomic.Bool
	s := openStore(t, Options{FS: intercept(newDisk(t), func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, reserveName) {
			full.Store(false)
		} else if op.Kind == errorfs.OpFileWrite && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	})})
	check(t, put(s, model{}, numbered(1), run(0, 1, 1, 1)))
	full.Store(true)
	check(t, s.SetMeta([]byte("restarted")))
}

func readFile(t *testing.T, fs vfs.FS, path string) []byte {
	file := must(fs.Open(path))
	data := must(io.ReadAll(file))
	check(t, file.Close())
	return data
}

func writeFile(t *testing.T, fs vfs.FS, path string, data []byte) {
	file := must(fs.Create(path, vfs.WriteCategoryUnspecified))
	must(file.Write(data))
	check(t, file.Close())
}

// readAll reads every part of a store: chunks, postings, digests and filters.
func readAll(s *Store, m model) (lines []string, err error) {
	source, err := s.Scan(everything(s), compile(`{__name__="m",id=~".+"}`))
	if err == nil {
		lines, err = describe(source, nil)
	}
	for _, width := range []int64{60_000, chunk.Window} {
		cells, digestErr := s.Digests(series.MinTime, series.MaxTime, width)
		lines, err = append(lines, fmt.Sprint(cells)), errors.Join(err, digestErr)
	}
	key := series.Key(slices.Min(slices.Collect(maps.Keys(m))))
	result, writeErr := s.Write(s.life, encode(key, m.samples(string(key), 0, series.MaxTime)))
	return append(lines, fmt.Sprint(result)), errors.Join(err, writeErr)
}

func TestDamageNeverGivesAWrongAnswer(t *testing.T) {
	large(t)
	t.Parallel()
	fs, m := newDisk(t), model{}
	s := openStore(t, Options{FS: fs, Memory: 64 << 10})
	for i := range 400 {
		check(t, put(s, m, numbered(i), run(int64(i), 60_000, 1+i%2*20, float64(i))))
	}
	s.jobs.running.Wait()
	want := must(readAll(s, m))
	check(t, s.Close())
	check(t, openStore(t, Options{FS: fs}).Close()) // syncs the log's mark and the folder
	paths, _, err := folder{fs, testDir}.list()
	if check(t, err); len(paths) < 2 {
		t.Fatalf("the store has only %v", paths)
	}
	for _, path := range append(paths, fs.PathJoin(testDir, manifestName)) {
		data := readFile(t, fs, path)
		versions := [][]byte{nil, {}, data[:len(data)/2], data[:len(data)-1]}
		for at := len(data) - 1; at >= 0; at -= len(data)/150 + 1 {
			flipped := slices.Clone(data)
			flipped[at] ^= 1 << (at % 8)
			versions = append(versions, flipped)
		}
		for i, version := range versions {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			if check(t, damaged.Remove(path)); version != nil {
				writeFile(t, damaged, path, version)
			}
			s, err := Open(testDir, testID, Options{FS: damaged})
			if err == nil {
				var got []string
				if got, err = readAll(s, m); err == nil {
					sameLines(t, got, want)
				}
				check(t, s.Close())
			}
			// Only a segment has parts that these reads may pass by, and none may be missing.
			mayPass := strings.HasSuffix(path, segmentSuffix) && len(version) == len(data)
			if !errors.Is(err, ErrCorrupt) && (err != nil || !mayPass) {
				t.Fatalf("version %d of %s gave %v", i, path, err)
			}
		}
	}
}

func TestDamageFoundByAMergeIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reports := make(chan error, 2)
		fs := newDisk(t)
		s := openStore(t, Options{FS: fs, Memory: 4 << 10, OnCorrupt: func(err error) { reports <- err }})
		var err error
		for i := 0; err == nil && i < 1000; i++ {
			err = put(s, model{}, numbered(i), run(int64(i), 1, 1, 1))
			if synctest.Wait(); s.Stats().Segments == 1 {
				must(fs.UnsafeGetFileDataBuffer(s.segmentPath(s.view.Load().segments[0].number)))[0] = 0xFF
			}
		}
		if !errors.Is(err, ErrCorrupt) || len(reports) != 1 {
			t.Errorf("writes ended with %v, after %d reports", err, len(reports))
		}
	})
}
