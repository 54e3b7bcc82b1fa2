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
	f, err := Create(fs, path+".new")
	if err != nil {
		return nil, err
	}
	err = errors.ErrUnsupported
	if stopCopyOnWrite(f) {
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
