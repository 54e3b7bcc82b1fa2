package tree

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

type countedFile struct {
	vfs.File
	reads int
}

func (f *countedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads++
	return f.File.ReadAt(p, offset)
}

func TestReadingEachBlockTwiceKeepsReadingAhead(t *testing.T) {
	var data buffer
	blocks := make([]Block, 10_000)
	for i := range blocks {
		blocks[i] = data.Append(make([]byte, 50))
	}
	file := &countedFile{File: vfs.NewMemFile(data)}
	r := NewReader(&disk.File{File: file, Size: int64(len(data))}, nil, 32<<10)
	defer r.Release()
	for i := range 2 * len(blocks) {
		if _, err := r.Read(blocks[i/2], nil); err != nil {
			t.Fatal(err)
		}
	}
	if file.reads > len(blocks)/100 {
		t.Errorf("%d blocks took %d reads", len(blocks), file.reads)
	}
}
