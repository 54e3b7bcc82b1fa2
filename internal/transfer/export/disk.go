package export

import (
	"errors"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/base/ospath"
)

// A disk makes the calls that publishing consists of. Its zero value is the real one.
// A test sets fail, which comes before each call, to break any of them.
type disk struct{ fail func() error }

func (d disk) do(call func() error) error {
	if d.fail != nil {
		if err := d.fail(); err != nil {
			return err
		}
	}
	return call()
}

// has fails if it cannot tell.
func (d disk) has(path string) (bool, error) {
	err := d.do(func() error {
		_, err := os.Lstat(path)
		return err
	})
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return false, nil
	}
	return err == nil, err
}

// rename replaces an empty folder too, unlike os.Rename.
func (d disk) rename(from, to string) error {
	return d.do(func() error { return renameWith(unix.Rename, from, to) })
}

// swap exchanges two names in one step. It fails with errors.ErrUnsupported if the file system cannot.
func (d disk) swap(a, b string) error {
	err := d.do(func() error { return renameWith(renameSwap, a, b) })
	if errors.Is(err, unix.EINVAL) {
		return errors.ErrUnsupported
	}
	return err
}

func renameWith(call func(from, to string) error, from, to string) error {
	for {
		switch err := call(from, to); {
		case err == nil:
			return nil
		case !errors.Is(err, unix.EINTR):
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
		}
	}
}

// link gives a file a second name, or copies it where the file system has no hard links.
func (d disk) link(from, to string) error {
	return d.do(func() error {
		if os.Link(from, to) == nil {
			return nil
		}
		source, err := os.Open(from)
		if err != nil {
			return err
		}
		defer source.Close()
		copied, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		_, err = io.Copy(copied, source)
		return errors.Join(err, copied.Sync(), copied.Close())
	})
}

func (d disk) mkdirAll(path string) error {
	return d.do(func() error { return os.MkdirAll(path, 0o777) })
}

func (d disk) removeAll(path string) error { return d.do(func() error { return os.RemoveAll(path) }) }

func (d disk) writeFile(path, text string) error {
	return d.do(func() error { return os.WriteFile(path, []byte(text), 0o666) })
}

// sync makes the names in some folders durable.
func (d disk) sync(dirs ...string) error {
	for _, dir := range dirs {
		if err := d.do(func() error { return ospath.SyncDir(dir) }); err != nil {
			return err
		}
	}
	return nil
}

// exists is for a choice in which either answer is safe.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
