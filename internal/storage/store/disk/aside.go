package disk

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SetAside durably moves path into the folder dir, which it makes if need be. It replaces nothing there.
func SetAside(fs vfs.FS, path, dir string) error {
	if _, err := fs.Stat(path); err != nil {
		return err
	}
	target, err := FreePath(fs, dir, fs.PathBase(path))
	if err != nil {
		return err
	}
	if err := fs.Rename(path, target); err != nil {
		return WriteError(err)
	}
	return errors.Join(SyncDir(fs, dir), SyncDir(fs, fs.PathDir(path)))
}

// FreePath makes dir if need be, and returns the first of name, name.2, name.3 and so on that it lacks.
func FreePath(fs vfs.FS, dir, name string) (string, error) {
	if err := MakeDir(fs, dir); err != nil {
		return "", err
	}
	for n, free := 2, name; ; n++ {
		path := fs.PathJoin(dir, free)
		if _, err := fs.Stat(path); errors.Is(err, os.ErrNotExist) {
			return path, nil
		} else if err != nil {
			return "", err
		}
		free = fmt.Sprintf("%s.%d", name, n)
	}
}
