package store

import (
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A store that was copied from a snapshot has none. It must not take that room later, when it has promised it to writes.
func TestAStoreThatOpensWithoutItsReserveMakesOneAtOnce(t *testing.T) {
	opts := Options{FS: vfs.NewMem()}
	s := newStore(t, opts)
	save(t, s, numbered(0), evenly(0, 1000, 10, 1))
	flush(t, s)
	reserve := s.versions.Path(version.ReserveName)
	check(t, s.Close())
	check(t, opts.FS.Remove(reserve))

	openStore(t, opts)
	if _, err := opts.FS.Stat(reserve); err != nil {
		t.Errorf("the store has opened without its reserve: %v", err)
	}
}

func TestTheReserveIsLentOnlyToTheManifest(t *testing.T) {
	t.Parallel()
	d := newSizedDisk()
	s := newStore(t, Options{FS: d})
	daysInOrder(t, 1, s)
	save(t, s, numbered(0), evenly(epoch+day, 1, 1, 1))
	large := must(selector.Unlimited().Parse(`{id="` + strings.Repeat("x", 8<<10) + `"}`))
	var others sync.WaitGroup
	// beside starts other work while the reserve is lent, and gives it time to finish if it does not wait.
	beside := func(other func()) {
		others.Go(other)
		time.Sleep(100 * time.Millisecond)
	}

	d.leaveFree(0)
	check(t, s.versions.Reserve.Lend(func() error {
		beside(func() { _ = s.Flush(t.Context()) })
		return nil
	}))
	if others.Wait(); s.Durable() == s.Applied() || s.versions.Reserve.Held() != version.ReserveBytes {
		t.Fatalf("a seal has left %d bytes of the reserve", s.versions.Reserve.Held())
	}

	check(t, s.versions.Reserve.Lend(func() error {
		d.leaveFree(0) // as while the manifest is there twice
		defer d.leaveFree(version.ReserveBytes)
		beside(func() {
			if _, err := s.PrepareDeletion(large, 0, 1); err != nil {
				t.Errorf("a deletion got %v", err)
			}
		})
		return nil
	}))
	others.Wait()
}

func TestDeletionsFreeADiskWhoseFreeSpaceAnotherProgramKeepsTaking(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days = 5
		d := newSizedDisk()
		s, m := newStore(t, Options{FS: d}), model{}
		for i := range int64(days) {
			saveOne(m, epoch+i*day, 1, false, s)
			flush(t, s)
		}
		synctest.Wait()
		d.setGreedy(true)
		for i := range int64(days - 1) {
			must(apply(s, deletion(s, "*", epoch, epoch+(i+1)*day-1)))
			m.remove(filterFor("*"), epoch, epoch+(i+1)*day-1)
			if synctest.Wait(); len(s.versions.Current().Segments) != int(days-1-i) {
				t.Fatalf("%d segments are left after deletion %d", len(s.versions.Current().Segments), i+1)
			}
			check(t, s.Close())
			s = openStore(t, Options{FS: d})
			holds(t, s, m)
		}

		d.setGreedy(false)
		d.leaveFree(1 << 30)
		saveOne(m, epoch, 1, false, s)
		if flush(t, s); s.versions.Reserve.Held() != version.ReserveBytes {
			t.Errorf("with room, the reserve has %d bytes", s.versions.Reserve.Held())
		}
	})
}

// Any one operation fails, further swaps follow, and the power may fail in the middle of each write.
func TestACrashInAnySwapLeavesAManifest(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for failing, operations := 0, 1; failing < operations; failing++ {
		mem := vfs.NewCrashableMem()
		check(t, Format(mem, testDir, testID))
		version.NewReserve(version.Folder{FS: mem, Dir: testDir}).Fill()
		var saved uint64
		crash := func(torn string) {
			for _, percent := range []int{0, 100} {
				left := version.Folder{FS: mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 1))}), Dir: testDir}
				if m, err := left.LoadManifest(); err != nil || m.State.Index < saved {
					t.Fatalf("with operation %d failed and %q torn, a crash loses manifest %d: %v", failing, torn, saved, err)
				}
			}
		}
		operations = 0
		r := version.NewReserve(version.Folder{FS: errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWriteAt {
				check(t, disk.Overwrite(mem, op.Path, make([]byte, must(mem.Stat(op.Path)).Size())))
				crash(op.Path)
			}
			if operations++; operations == failing {
				return syscall.EIO
			}
			return nil
		})), Dir: testDir})
		for index := uint64(1); index <= 5; index++ {
			if r.SwapIn(must((&version.Manifest{Identity: testID, Contents: version.Contents{Version: 3, State: version.State{Index: index}}}).Encode())) == nil {
				saved = index
			}
			crash("")
		}
		if failing == 0 && saved != 5 {
			t.Fatalf("the last swap to succeed is number %d", saved)
		}
	}
}
