package ospath

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// Target returns the absolute path, without any link, of what writing to path would create or replace.
// As for a shell's ">", that need not exist, even if a link leads there. Nor need its folders.
func Target(path string) (string, error) {
	path, err := Abs(path)
	if err != nil {
		return "", err
	}
	if target, err := filepath.EvalSymlinks(path); !errors.Is(err, fs.ErrNotExist) {
		return target, err
	}
	dir, err := Target(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, filepath.Base(path))
	switch link, err := os.Readlink(path); {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EINVAL): // no link
		return path, nil
	case err != nil:
		return "", err
	case filepath.IsAbs(link):
		return Target(link)
	default:
		return Target(dir + string(filepath.Separator) + link)
	}
}

// Cleanable returns a path that is safe to join and split by text: path itself, unless a ".." follows a name in it.
func Cleanable(path string) (string, error) {
	names := strings.Split(path, string(filepath.Separator))
	leading := slices.IndexFunc(names, func(name string) bool { return name != ".." && name != "." })
	if leading < 0 || !slices.Contains(names[leading:], "..") {
		return path, nil
	}
	return Abs(path)
}
