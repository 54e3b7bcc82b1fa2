package tree

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The smallest node has 64 MiB, of which its heap takes about half, and it may write several files at once.
func TestAnOutputLeavesLittleUnsynced(t *testing.T) {
	out, err := Create(vfs.NewMem(), "file", 64<<10)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Abandon()
	for block := make([]byte, 64<<10); out.Size() < 20<<20; {
		if out.Append(block); out.Size()-out.synced > 5<<20 {
			t.Fatalf("%d of %d bytes are not synced", out.Size()-out.synced, out.Size())
		}
	}
}
