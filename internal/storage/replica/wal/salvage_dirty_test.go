package wal

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/dirtyfs"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

func TestTheCopyOfADamagedSegmentLeavesLittleUnsynced(t *testing.T) {
	memory := vfs.NewMem()
	if err := disk.Replace(memory, "/", "segment", make([]byte, 16<<20)); err != nil {
		t.Fatal(err)
	}
	fs := &dirtyfs.FS{FS: memory}
	if err := copyReadable(fs, "/segment", "/copy"); err != nil || fs.Peak() > 5<<20 {
		t.Fatalf("%d bytes were not synced: %v", fs.Peak(), err)
	}
}
