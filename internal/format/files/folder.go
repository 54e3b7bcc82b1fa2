package files

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/table"
)

// nullPartition is the name that Hive, Spark and pyarrow give the folder of a null.
const nullPartition = "__HIVE_DEFAULT_PARTITION__"

// A folder is the files of one table, as a table.Source. Each folder on the way
// to a file that is named like site=north adds a column.
type folder struct {
	root    place
	options csv.Options
	schema  table.Schema
	paths   []string // inside root, and yet to be opened

	path       string
	reader     *Reader
	source     table.Source
	partitions []string // the values of the added columns
}

func openFolder(root place, o csv.Options) (*folder, error) {
	paths, err := tablePaths(root)
	if err != nil {
		return nil, err
	}
	f := &folder{root: root, options: o, paths: paths}
	if f.schema, err = f.openNext(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", f.path, err), f.Close())
	}
	return f, nil
}

// tablePaths returns the tables under root, which must be in one format. Like other
// readers, it passes over names that start with a point or an underscore.
func tablePaths(root place) ([]string, error) {
	found := make(map[string][]string)
	err := fs.WalkDir(root.fsys, root.path, func(full string, entry fs.DirEntry, err error) error {
		name, _ := filepath.Rel(root.path, full) // which lies inside
		switch base := path.Base(name); {
		case err != nil || name == ".":
			return err
		case base == "_delta_log":
			return errors.New("a Delta table keeps files that are no longer part of it; write it out as plain Parquet")
		case base[0] != '.' && (base[0] != '_' || strings.Contains(base, "=")):
			extension := path.Ext(strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(base), ".gz"), ".zst"))
			if !entry.IsDir() {
				found[extension] = append(found[extension], name)
			}
		case entry.IsDir():
			return fs.SkipDir
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	var kinds []string
	for _, extension := range []string{".parquet", ".arrow", ".feather", ".csv"} {
		if found[extension] != nil {
			kinds = append(kinds, extension)
		}
	}
	switch len(kinds) {
	case 0:
		return nil, errors.New("the folder has no .parquet, .arrow, .feather or .csv file")
	case 1:
		return found[kinds[0]], nil
	}
	return nil, fmt.Errorf("the folder has both %s and %s files; name the files to import", kinds[0], kinds[1])
}

func (f *folder) openNext() (schema table.Schema, err error) {
	f.Close()
	f.path, f.paths = f.paths[0], f.paths[1:]
	at := f.root.child(f.path)
	if f.reader, err = openAt(at.path, at); err != nil {
		return schema, err
	}
	if !f.reader.IsTable() {
		return schema, errors.New("the file is no table")
	}
	if f.source, err = f.reader.Table(f.options); err != nil {
		return schema, err
	}
	schema, f.partitions = f.source.Schema(), nil
	for step := range strings.SplitSeq(path.Dir(f.path), "/") {
		name, value, ok := strings.Cut(step, "=")
		if !ok || slices.Contains(schema.Names, name) {
			continue
		}
		if value == nullPartition {
			value = ""
		} else if plain, err := url.PathUnescape(value); err == nil {
			value = plain
		}
		schema.Names = append(slices.Clip(schema.Names), name)
		schema.Partitions++
		f.partitions = append(f.partitions, value)
	}
	return schema, nil
}

func (f *folder) Schema() table.Schema { return f.schema }

func (f *folder) Next() (table.Block, error) {
	block, err := f.source.Next()
	for errors.Is(err, io.EOF) {
		if len(f.paths) == 0 {
			return nil, io.EOF
		}
		schema, openErr := f.openNext()
		switch {
		case openErr != nil:
			return nil, fmt.Errorf("%s: %w", f.path, openErr)
		case !slices.Equal(schema.Names, f.schema.Names) || schema.Delimiter != f.schema.Delimiter:
			return nil, fmt.Errorf("%s has the columns %q, and the files before it have %q; name the files one by one",
				f.path, schema.Names, f.schema.Names)
		}
		block, err = f.source.Next()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	file, partitions := f.path, f.partitions
	return func() (*table.Batch, error) {
		batch, err := block()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file, err)
		}
		batch.File = file
		for _, value := range partitions {
			batch.Columns = append(batch.Columns, table.Vector{Texts: slices.Repeat([]string{value}, len(batch.Lines))})
		}
		return batch, nil
	}, nil
}

func (f *folder) Close() error {
	if f.reader != nil {
		f.reader.Close()
	}
	return nil
}
