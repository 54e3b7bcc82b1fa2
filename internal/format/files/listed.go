package files

import (
	"io/fs"
	"path"
	"sync"
)

// A listedBucket takes a name for missing if the last listing of its folder lacked it. To the store,
// a missing key costs three requests, and each file has three names under which its manifest may lie.
type listedBucket struct {
	fs.FS
	folders sync.Map // has a map[string]bool of names for each listed path
}

func (b *listedBucket) ReadDir(folder string) ([]fs.DirEntry, error) {
	entries, err := fs.ReadDir(b.FS, folder)
	if err != nil {
		return nil, err
	}
	names := make(map[string]bool, len(entries))
	for _, entry := range entries {
		names[entry.Name()] = true
	}
	b.folders.Store(path.Clean(folder), names)
	return entries, nil
}

func (b *listedBucket) Open(name string) (fs.File, error) {
	name = path.Clean(name)
	if names, ok := b.folders.Load(path.Dir(name)); ok && name != path.Dir(name) && !names.(map[string]bool)[path.Base(name)] {
		return nil, &fs.PathError{Op: "open", Path: name, Err: fs.ErrNotExist}
	}
	return b.FS.Open(name)
}
