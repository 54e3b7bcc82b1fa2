package files

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// partPaths returns the Parquet files among a folder's entries, in order by name.
func partPaths(dir string, names []string) (paths []string) {
	for _, name := range slices.Sorted(slices.Values(names)) {
		// Hidden files, such as macOS leaves on foreign disks, are no data to other readers either.
		if strings.HasSuffix(name, parquet.Extension) && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// A part is an open Parquet file.
type part struct {
	*parquet.File
	file *os.File
}

func openPart(path string) (*part, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	p := &part{file: file}
	info, err := file.Stat()
	if err == nil {
		p.File, err = parquet.OpenFile(file, info.Size())
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", filepath.Base(path), err)
	}
	return p, nil
}

func (p *part) errorIn(group int, err error) error {
	return fmt.Errorf("%s, row group %d: %w", filepath.Base(p.file.Name()), group+1, err)
}

// parts reads the row groups of Parquet files, one after the other.
type parts struct {
	paths []string // yet to be opened
	part  *part
	next  int // the row group of part after group
	group *parquet.Reader
}

func (p *parts) Next() (key series.Key, s chunk.Samples, err error) {
	for {
		switch {
		case p.group != nil:
			if key, s, err = p.group.Next(); err == nil {
				return key, s, nil
			} else if !errors.Is(err, io.EOF) {
				return nil, s, p.part.errorIn(p.next-1, err)
			}
			p.group.Close()
			p.group = nil
		case p.part != nil && p.next < p.part.RowGroups():
			p.group, p.next = p.part.RowGroup(p.next, p.part.file), p.next+1
		case len(p.paths) == 0:
			return nil, s, io.EOF
		default:
			p.Close()
			if p.part, err = openPart(p.paths[0]); err != nil {
				return nil, s, err
			}
			p.paths, p.next = p.paths[1:], 0
		}
	}
}

func (p *parts) Close() error {
	if p.part == nil {
		return nil
	}
	return p.part.file.Close()
}
