package store

import (
	"context"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// failingDisk gives EIO for the calls that fails accepts, while the flag is set.
func failingDisk(fails func(errorfs.Op) bool) (Options, *atomic.Bool) {
	isFailing := new(atomic.Bool)
	return Options{FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFailing.Load() && fails(op) {
			return syscall.EIO
		}
		return nil
	}))}, isFailing
}

func TestASealThatFailsLeavesNothingBehind(t *testing.T) {
	opens := func(op errorfs.Op) bool {
		return op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, version.SegmentSuffix)
	}
	var hasRenamed atomic.Bool
	for name, fails := range map[string]func(errorfs.Op) bool{
		"its file cannot be opened": opens,
		"nor removed":               func(op errorfs.Op) bool { return opens(op) || op.Kind == errorfs.OpRemove },
		"its manifest is not synced": func(op errorfs.Op) bool {
			return hasRenamed.Swap(op.Kind == errorfs.OpRename) && op.Kind == errorfs.OpOpenDir
		},
	} {
		t.Run(name, func(t *testing.T) {
			opts, isFailing := failingDisk(fails)
			s, want := newStore(t, opts), model{}
			saveMinute(t, s, want, 0, 10, 0)
			isFailing.Store(true)
			if s.Flush(context.Background()) == nil || s.SealFailure() == nil {
				t.Fatal("the seal has succeeded")
			}
			isFailing.Store(false)
			flush(t, s)
			s.tick()
			holds(t, s, want)
			check(t, s.SealFailure())
			if paths, _, err := s.versions.List(); err != nil || len(paths) != s.Stats().Files {
				t.Errorf("the store has %d files, and its folder %v: %v", s.Stats().Files, paths, err)
			}
		})
	}
}
