package table

import (
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// A File is one finished file of an export.
type File struct {
	Name  string `json:"name"`
	Bytes int64  `json:"bytes"`
	Rows  int64  `json:"rows"`
	// CRC32C covers all of the file's bytes. The first release recorded none.
	CRC32C uint32 `json:"crc32c,omitempty"`
}

// Disk is the local file system. Unlike os.DirFS, it takes any path that os.Open does.
type Disk struct{}

// Open is os.Open.
func (Disk) Open(path string) (fs.File, error) { return os.Open(path) }

// Stat is os.Stat.
func (Disk) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

// Check reports whether f lies in dir, at its size.
func (f File) Check(fsys fs.FS, dir string) error {
	if !filepath.IsLocal(f.Name) {
		return fmt.Errorf("%q is not a file of the export", f.Name)
	}
	path := filepath.Join(dir, f.Name)
	info, err := fs.Stat(fsys, path)
	if err == nil && info.Size() != f.Bytes {
		err = fmt.Errorf("%s has %d bytes, but was written with %d", path, info.Size(), f.Bytes)
	}
	return err
}

// CheckContent is Check, and also reads the file to compare its checksum.
func (f File) CheckContent(fsys fs.FS, dir string) error {
	if err := f.Check(fsys, dir); err != nil {
		return err
	}
	path := filepath.Join(dir, f.Name)
	file, err := fsys.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	sum := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	if _, err := io.Copy(sum, file); err != nil {
		return err
	}
	if sum.Sum32() != f.CRC32C {
		return fmt.Errorf("%s has changed since it was written", path)
	}
	return nil
}
