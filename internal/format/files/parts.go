package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// partsIn returns the Parquet files of a folder, in order by name.
func partsIn(dir fileOrFolder) (places []fileOrFolder, err error) {
	entries, err := fs.ReadDir(dir.fsys, dir.path)
	for _, entry := range entries {
		if name := entry.Name(); isPart(name) && !entry.IsDir() {
			places = append(places, dir.child(name))
		}
	}
	return places, err
}

// A part is an open Parquet file.
type part struct {
	*parquet.File
	name string
	file openFile
}

func openPart(at fileOrFolder) (*part, error) {
	file, info, err := at.open()
	if err != nil {
		return nil, err
	}
	p := &part{name: at.base(), file: file}
	if p.File, err = parquet.OpenFile(file, info.Size()); err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", p.name, err)
	}
	return p, nil
}

func (p *part) errorIn(group int, err error) error {
	return fmt.Errorf("%s, row group %d: %w", p.name, group+1, err)
}

// parts reads the row groups of Parquet files, one after the other.
type parts struct {
	places []fileOrFolder // yet to be opened
	part   *part
	next   int // the row group of part after group
	group  *parquet.Reader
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
		case len(p.places) == 0:
			return nil, s, io.EOF
		default:
			p.Close()
			if p.part, err = openPart(p.places[0]); err != nil {
				return nil, s, err
			}
			p.places, p.next = p.places[1:], 0
		}
	}
}

func (p *parts) Close() error {
	if p.part == nil {
		return nil
	}
	return p.part.file.Close()
}
