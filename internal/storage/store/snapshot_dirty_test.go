package store

import (
	"bytes"
	"io"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/dirtyfs"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

func TestACopyLeavesLittleUnsynced(t *testing.T) {
	fs, data := dirtyfs.New(), make([]byte, 20<<20)
	source := func(offset int64) io.Reader { return bytes.NewReader(data[offset:]) }
	check(t, NewCopy(fs, "", testID).complete("file", tree.Extent{Size: int64(len(data))}, source))
	if fs.Peak() > 5<<20 {
		t.Fatalf("%d bytes were not synced", fs.Peak())
	}
}
