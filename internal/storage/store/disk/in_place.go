package disk

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// OpenInPlace opens or creates a file whose allocated space can be written again and again, also on a full disk.
//
// Btrfs puts each write in new space, unless the file was exempted from that while it was empty. So a file that was not,
// as after a copy of its folder, is replaced by one that is. If that fails, it serves as it is until it is next opened.
func OpenInPlace(fs vfs.FS, path string) (vfs.File, error) {
	f, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil || stopCopyOnWrite(f) {
		return f, WriteError(err)
	}
	exempt, err := replaceByExemptCopy(fs, path, f)
	if err != nil {
		return f, nil //nolint:nilerr // f works while there is room
	}
	if err := errors.Join(f.Close(), SyncDir(fs, fs.PathDir(path))); err != nil {
		return nil, errors.Join(err, exempt.Close())
	}
	return exempt, nil
}

func replaceByExemptCopy(fs vfs.FS, path string, content io.Reader) (vfs.File, error) {
	f, err := CreateInPlace(fs, path+".new")
	if err != nil {
		return nil, err
	}
	err = errors.ErrUnsupported
	if !CopiesOnWrite(f) {
		_, err = io.Copy(f, content)
	}
	if err == nil {
		err = f.Sync()
	}
	if err == nil {
		err = fs.Rename(path+".new", path)
	}
	if err != nil {
		return nil, errors.Join(err, f.Close(), fs.Remove(path+".new"))
	}
	return f, nil
}

// PrepareInPlace does now what OpenInPlace may later find no room for. It creates no missing file.
func PrepareInPlace(fs vfs.FS, path string) {
	if _, err := fs.Stat(path); err != nil {
		return
	}
	if f, err := OpenInPlace(fs, path); err == nil { // or else the first write tells
		_ = f.Close()
	}
}

// CreateInPlace is Create for a file that will be written in place.
func CreateInPlace(fs vfs.FS, path string) (vfs.File, error) {
	f, err := Create(fs, path)
	if err == nil {
		stopCopyOnWrite(f)
	}
	return f, err
}

// Overwrite durably writes data over the start of a file, in place.
func Overwrite(fs vfs.FS, path string, data []byte) error {
	f, err := OpenInPlace(fs, path)
	if err != nil {
		return err
	}
	if _, err = f.WriteAt(data, 0); err == nil {
		err = f.SyncData()
	}
	return WriteError(errors.Join(err, f.Close()))
}
