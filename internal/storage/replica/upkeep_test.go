package replica

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/write"
)

func TestDamageOnEveryReplicaIsMended(t *testing.T) {
	for _, pattern := range []string{"store/*.samples", "store/*.table", "log/*.log", "log/state"} {
		t.Run(pattern, func(t *testing.T) {
			inShard(t, options{}, func(s *shard) {
				written := values{}
				for round := range 3 {
					var batch []write.Series
					for i := range 1000 {
						p := point{fmt.Sprint("series", round*1000+i), daysAgo(round)}
						batch, written[p] = append(batch, p.with(float64(i)*1.37)), float64(i)*1.37
					}
					s.save(batch...)
				}
				s.expect(written, A, B, C)
				if strings.HasPrefix(pattern, datadir.StoreDir) {
					s.flush(A, B, C)
				}
				for i := range s.machines {
					s.end(i, 100)
				}
				for i := range s.machines {
					paths := s.files(i, pattern)
					path := paths[i%len(paths)]
					s.damage(i, path, len(bytes.TrimRight(s.contents(i, path), "\x00"))*(1+3*i)/9, 1)
				}
				s.start(A, B, C)
				s.expect(written, A, B, C)
			})
		})
	}
}

func TestDamageInTheWayOfTheLogIsOvercomeAfterLaterEdits(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		s.crash(C)
		s.damage(C, s.files(C, "store/*.samples")[0], 10, 1)
		s.save(point{"x", 50}.with(50), y.with(1)) // applying this reads the damaged file
		s.must(s.writers[0].Delete(s.t.Context(), deletion("y", 0, 5000)))
		s.start(C)
		if took := s.awaitReady(C); took > 5*time.Second {
			s.t.Errorf("the replica was ready after %v", took)
		}
		s.expect(written, C)
	})
}

func TestARefillKeepsTheLastSoundCopy(t *testing.T) {
	inShard(t, options{limits: tinyLimits}, func(s *shard) {
		written := s.fill("x", 1)
		s.flush(A, B, C)
		s.crash(B)
		maps.Copy(written, s.fill("y", 30))
		s.flush(A, C)
		s.crash(A)
		// C does not know of its damage yet, when B asks it for a snapshot.
		s.await("just checked", func() bool { return time.Since(*s.status(C).Checked) < 2*time.Second })
		for _, path := range s.files(C, "store/*.samples") {
			s.damage(C, path, 10, 1)
		}
		s.start(B)
		time.Sleep(time.Minute)
		if status := s.status(B); status.Voting || status.DamagedFiles > 0 || s.count(wire.Snapshot) == 0 {
			s.t.Errorf("beside only a damaged peer, the replica says %+v", status)
		}
		s.start(A)
		s.expect(written, A, B, C)
	})
}

func TestTheScrubMendsWhatNobodyReads(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		written := s.fill("x", 100)
		s.flush(A, B, C)
		path := s.files(B, "store/*.samples")[0]
		s.damage(B, path, 10, 1)
		damaged := time.Now()
		s.await("checked and mended", func() bool {
			status := s.status(B)
			return status.Checked.After(damaged) && status.DamagedFiles == 0 && s.live(B).damages.Load() > 0
		})
		s.crash(A, C)
		s.expect(written, B)
	})
}

func TestTheLogStaysShortWhileTheMemtableHasRoom(t *testing.T) {
	const unflushed, writes = 8 << 10, 2000
	roomy := limits{batchBytes: 64 << 10, entries: 10 * writes, unflushedBytes: unflushed, segmentBytes: 4 << 10}
	inShard(t, options{memory: 64 << 20, limits: roomy}, func(s *shard) {
		for at := range int64(writes) {
			s.save(point{"x", at}.with(1))
		}
		for i := range s.machines {
			if files := len(s.files(i, "log/*.log")); files == 0 || files > 2*unflushed/int(roomy.segmentBytes)+2 {
				s.t.Errorf("replica %d has %d files of log", i, files)
			}
		}
	})
}

func TestWritesGoOnWhileALongLogIsDeleted(t *testing.T) {
	const writes, removal = 1000, 5 * time.Millisecond
	long := limits{batchBytes: 200, entries: 10 * writes, unflushedBytes: 1 << 30, segmentBytes: 500}
	inShard(t, options{memory: 64 << 20, limits: long}, func(s *shard) {
		at := int64(0)
		for ; at < writes; at++ {
			s.save(point{"x", at}.with(1))
		}
		files := len(s.files(A, "log/*.log"))
		for _, m := range s.machines {
			m.intercept(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpRemove && strings.HasSuffix(op.Path, ".log") {
					time.Sleep(removal)
				}
				return nil
			})
		}
		for i := range s.machines {
			s.must(s.live(i).session.Load().store.Load().Flush(s.t.Context()))
		}
		s.awaitEvery(10*time.Millisecond, "trimmed", func() bool {
			if took := s.save(point{"x", at}.with(1)); took > time.Duration(files)*removal/4 {
				s.t.Fatalf("a write took %v, while %d files were deleted", took, files)
			}
			at++
			return len(s.files(A, "log/*.log")) < files/2
		})
	})
}

func TestDeletedSamplesLeaveTheLog(t *testing.T) {
	inShard(t, options{}, func(s *shard) {
		s.save(point{"a_secret_name", 1000}.with(1), x.with(1))
		s.must(s.writers[0].Delete(s.t.Context(), deletion("a_secret_name", 0, 5000)))
		for i := range s.machines {
			s.await("erased", func() bool {
				return !slices.ContainsFunc(s.files(i, "log/*"), func(path string) bool {
					return bytes.Contains(s.contents(i, path), []byte("a_secret_name"))
				})
			})
		}
	})
}
