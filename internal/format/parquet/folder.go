package parquet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/direct"
	"kestrelgrid.example/sluice/internal/format/table"
)

// Extension ends the name of every part.
const Extension = ".parquet"

// A Folder writes blocks into numbered part files. One goroutine uses it at a
// time, but several Folders with different prefixes may share a directory.
type Folder struct {
	// Suffix follows the Extension in the names of new parts.
	Suffix string
	// Layout is that of the blocks.
	Layout table.Layout
	// Computed is that of each part's Writer.
	Computed string

	dir, prefix string
	columns     table.Columns
	queue       *direct.Queue
	next        int   // the number of the next part to begin
	part        *part // nil between parts
}

// OpenFolder goes on after the parts that an earlier run has closed, and removes
// what else that run left.
func OpenFolder(dir string, columns table.Columns, prefix string, closed []table.File) (*Folder, error) {
	f := &Folder{dir: dir, prefix: "part-" + prefix, columns: columns, next: len(closed)}
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return nil, err
	}
	for _, file := range closed {
		if err := file.Check(table.Disk{}, dir); err != nil {
			return nil, err
		}
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		name := entry.Name()
		kept := slices.ContainsFunc(closed, func(file table.File) bool { return file.Name == name })
		if !kept && strings.HasPrefix(name, f.prefix) && strings.Contains(name, Extension) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, name)))
		}
	}
	if err == nil {
		f.queue, err = direct.NewQueue()
	}
	return f, err
}

// Write appends one block of an Encoder to the current part.
func (f *Folder) Write(block []byte) error {
	if len(block) == 0 {
		return nil
	}
	if err := f.begin(); err != nil {
		return err
	}
	return f.part.Add(block)
}

// Full reports whether the current part is large enough to be cut.
func (f *Folder) Full() bool { return f.part != nil && f.part.Full() }

// Empty reports whether nothing was written since the last Cut.
func (f *Folder) Empty() bool { return f.part == nil }

// Cut ends the current part. If there is none, it makes one without rows, which
// gives readers the schema of an empty export. The part is whole once finish has
// returned, which may be called on another goroutine.
func (f *Folder) Cut() (finish func() (table.File, error)) {
	if err := f.begin(); err != nil {
		return func() (table.File, error) { return table.File{}, err }
	}
	finish, f.part = f.part.finish, nil
	return finish
}

// Close drops the current part. Those that were cut must be finished by now.
func (f *Folder) Close() {
	if f.part != nil {
		_ = f.part.file.Discard() // the next OpenFolder removes the part if this fails
		f.part = nil
	}
	f.queue.Close()
}

func (f *Folder) begin() error {
	if f.part != nil {
		return nil
	}
	file, err := f.queue.Create(filepath.Join(f.dir, fmt.Sprintf("%s%05d%s", f.prefix, f.next, Extension+f.Suffix)))
	if err != nil {
		return err
	}
	f.next++
	f.part = &part{NewWriter(file, f.columns, f.Layout), file}
	f.part.Computed = f.Computed
	return nil
}

// A part is a Parquet file that still lacks its footer.
type part struct {
	*Writer
	file *direct.File
}

func (p *part) finish() (table.File, error) {
	if err := p.Finish(); err != nil {
		return table.File{}, errors.Join(err, p.file.Discard())
	}
	if err := p.file.Commit(); err != nil {
		return table.File{}, err
	}
	name := filepath.Base(p.file.Name())
	return table.File{Name: name, Bytes: p.Size(), Rows: p.Rows(), CRC32C: p.file.Checksum()}, nil
}
