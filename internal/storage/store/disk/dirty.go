package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DirtyBytes is how much may be written to a file between syncs. Dirty pages count toward a node's memory cap, at which
// the kernel may kill the node before it has written them. A long last sync would also hold up the log's.
const DirtyBytes = 4 << 20

// Create starts a file that may grow large. Write syncs it after each DirtyBytes, and the rest is the caller's to sync.
func Create(fs vfs.FS, path string) (vfs.File, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, WriteError(err)
	}
	return &syncingFile{File: file}, nil
}

type syncingFile struct {
	vfs.File
	dirty int
}

func (f *syncingFile) Write(data []byte) (int, error) {
	n, err := f.File.Write(data)
	if f.dirty += n; f.dirty > DirtyBytes && err == nil {
		f.dirty, err = 0, f.SyncData()
	}
	return n, err
}
