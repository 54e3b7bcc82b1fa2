package tree

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/dirtyfs"
)

// The smallest node has 64 MiB, of which its heap takes about half, and it may write several files at once.
func TestAnOutputLeavesLittleUnsynced(t *testing.T) {
	fs := dirtyfs.New()
	out, err := Create(fs, "file", 64<<10)
	if err != nil {
		t.Fatal(err)
	}
	defer out.Abandon()
	for block := make([]byte, 64<<10); out.Size() < 20<<20; {
		out.Append(block)
	}
	if out.Err() != nil || fs.Peak() > 5<<20 {
		t.Fatalf("%d of %d bytes were not synced: %v", fs.Peak(), out.Size(), out.Err())
	}
}
