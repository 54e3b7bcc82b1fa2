package store

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/selector"
)

// A store that was copied from a snapshot has none. It must not take that room later, when it has promised it to writes.
func TestAStoreThatOpensWithoutItsReserveMakesOneAtOnce(t *testing.T) {
	opts := Options{FS: vfs.NewMem()}
	s := newStore(t, opts)
	save(t, s, numbered(0), evenly(0, 1000, 10, 1))
	flush(t, s)
	reserve := s.path(reserveName)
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
	large := must(selector.Parse(`{id="` + strings.Repeat("x", 8<<10) + `"}`))
	var others sync.WaitGroup
	// beside starts other work while the reserve is lent, and gives it time to finish if it does not wait.
	beside := func(other func()) {
		others.Go(other)
		time.Sleep(100 * time.Millisecond)
	}

	d.leaveFree(0)
	check(t, s.reserve.lend(func() error {
		beside(func() { _ = s.Flush(t.Context()) })
		return nil
	}))
	if others.Wait(); s.Durable() == s.Applied() || s.reserve.held() != reserveBytes {
		t.Fatalf("a seal has left %d bytes of the reserve", s.reserve.held())
	}

	check(t, s.reserve.lend(func() error {
		d.leaveFree(0) // as while the manifest is there twice
		defer d.leaveFree(reserveBytes)
		beside(func() {
			if _, err := s.PrepareDeletion(large, 0, 1); err != nil {
				t.Errorf("a deletion got %v", err)
			}
		})
		return nil
	}))
	others.Wait()
}
