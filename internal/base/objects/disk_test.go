package objects

import (
	"context"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/gofrs/flock"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestAFrozenJobsLockIsNamed(t *testing.T) {
	long.Only(t)
	dir := t.TempDir()
	frozen := flock.New(filepath.Join(dir, lockName))
	if err := frozen.Lock(); err != nil {
		t.Fatal(err)
	}
	defer frozen.Close()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*lockPatience)
		defer cancel()
		if err := diskFolder(dir).Put(ctx, "file", "", nil); err == nil || !strings.Contains(err.Error(), frozen.Path()) {
			t.Errorf("the write ends with %v", err)
		}
	})
}
