package confirmed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// agreeable is a network on which every replica holds every floor.
type agreeable struct{}

func (agreeable) Handle(string, transport.CallHandler) {}
func (agreeable) Call(context.Context, *topology.Node, string, []byte) ([]byte, error) {
	return []byte("{}"), nil
}

// A server is a Keeper on a disk whose syncs the test decides.
type server struct {
	*Keeper
	t      *testing.T
	shards int
	disk   *vfs.MemFS
	syncs  atomic.Int64
}

func inServer(t *testing.T, shards int, sync func() error, test func(*server)) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{t: t, shards: shards, disk: vfs.NewCrashableMem()}
		disk := errorfs.Wrap(s.disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpFileSyncData {
				return nil
			}
			s.syncs.Add(1)
			return sync()
		}))
		s.Keeper = Open(Config{
			Topology: topology.Hold(topology.New(topology.Shape{Shards: shards, Tiers: []int{1}})),
			Name:     "root-0", Network: agreeable{}, Log: discard, Files: &Files{disk, "/state/root"},
		})
		defer s.Close()
		test(s)
	})
}

// confirm is a request that has been saved on every shard. It returns how long it has waited.
func (s *server) confirm(index uint64) time.Duration {
	waited, err := s.tryToConfirm(index)
	if err != nil {
		s.t.Error(err)
	}
	return waited
}

func (s *server) tryToConfirm(index uint64) (waited time.Duration, _ error) {
	began := time.Now()
	for shard := range s.shards {
		s.Raise(series.Residue{Remainder: shard, Modulus: s.shards}, wire.Position{Term: 1 << 40, Index: index})
	}
	err := s.Record(s.t.Context())
	return time.Since(began), err
}

// afterPowerCut returns the index of the last shard's floor that the disk would then have.
func (s *server) afterPowerCut() uint64 {
	return loadFrom(Files{s.disk.CrashClone(vfs.CrashCloneCfg{}), "/state/root"}).Of(s.shards - 1).Index
}

func TestRequestsShareSyncsAndNoneReturnsBeforeItsOwn(t *testing.T) {
	const requests, interval = 200, time.Millisecond
	for _, syncTime := range []time.Duration{0, 20 * time.Millisecond, maxSaveTime - time.Millisecond} {
		inServer(t, 800, func() error { time.Sleep(syncTime); return nil }, func(s *server) {
			var senders sync.WaitGroup
			for index := range uint64(requests) {
				senders.Go(func() {
					waited := s.confirm(index + 1)
					if got := s.afterPowerCut(); got <= index || waited > 2*syncTime+10*time.Millisecond {
						t.Errorf("with syncs of %v, request %d returned after %v with %d on disk", syncTime, index+1, waited, got)
					}
				})
				time.Sleep(interval)
			}
			senders.Wait()
			if syncs := s.syncs.Load(); syncs > requests/4 || s.Unrecorded() > 0 {
				t.Errorf("%d requests took %d syncs of %v, and %d are unrecorded", requests, syncs, syncTime, s.Unrecorded())
			}
		})
	}
}

func TestAServerThatConfirmsNothingNewWritesNothing(t *testing.T) {
	inServer(t, 2, func() error { return nil }, func(s *server) {
		must(t, s.Record(s.t.Context()))
		s.confirm(5)
		s.confirm(4) // a late reply
		if time.Sleep(time.Hour); s.syncs.Load() != 1 {
			t.Errorf("it has synced %d times, want once", s.syncs.Load())
		}
	})
}

func TestAServerConfirmsNothingBesideAFailedDiskAndCatchesUp(t *testing.T) {
	var isBroken atomic.Bool
	for name, c := range map[string]struct {
		sync      func() error
		firstWait time.Duration
	}{
		"failing": {sync: func() error {
			if isBroken.Load() {
				return errors.New("no space left on device")
			}
			return nil
		}},
		"hung": {firstWait: maxSaveTime, sync: func() error {
			for isBroken.Load() {
				time.Sleep(time.Second)
			}
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			inServer(t, 1, c.sync, func(s *server) {
				isBroken.Store(true)
				for i, longest := range []time.Duration{c.firstWait, 0} {
					if waited, err := s.tryToConfirm(uint64(i + 1)); waited > longest+time.Millisecond || !fault.Is(err, fault.Unavailable) {
						t.Errorf("request %d gets %v after %v", i+1, err, waited)
					}
				}
				if err := s.Admit(); !fault.Is(err, fault.Unavailable) {
					t.Errorf("a new request gets %v", err)
				}
				isBroken.Store(false)
				if time.Sleep(3 * time.Second); s.afterPowerCut() != 2 {
					t.Errorf("once the disk works, it has floor %d, want 2", s.afterPowerCut())
				}
				if err := s.Admit(); err != nil {
					t.Errorf("once the disk works, it still reports: %v", err)
				}
				if s.confirm(3); s.afterPowerCut() != 3 || s.Unrecorded() != 3 {
					t.Errorf("the next request leaves floor %d, and %d count as unrecorded", s.afterPowerCut(), s.Unrecorded())
				}
			})
		})
	}
}

func TestARequestThatIsCancelledDoesNotWaitForTheDisk(t *testing.T) {
	inServer(t, 1, func() error { time.Sleep(2 * time.Second); return nil }, func(s *server) {
		ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		s.Raise(series.Residue{Modulus: 1}, wire.Position{Term: 1, Index: 1})
		if err := s.Record(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("it gets %v", err)
		}
	})
}
