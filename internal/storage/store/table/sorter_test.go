package table

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/dirtyfs"
)

func TestASorterLeavesLittleUnsynced(t *testing.T) {
	fs := dirtyfs.New()
	s := sorter{fs: fs, path: "runs", memory: 256 << 10}
	for i := range uint64(20 << 20 / recordBytes) {
		if err := s.add(record{i}); err != nil {
			t.Fatal(err)
		}
	}
	if fs.Peak() > 5<<20 {
		t.Fatalf("%d bytes were not synced", fs.Peak())
	}
}
