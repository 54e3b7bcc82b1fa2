package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
