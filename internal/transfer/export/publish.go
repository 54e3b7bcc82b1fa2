package export

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// incompleteName is a guard: it is no Parquet file, so a reader of a pattern fails where it would count too few rows or too many.
const incompleteName = "incomplete" + parquet.Extension

// publish gives the sealed output its final name. All that takes room on the disk is written
// before the earlier export is touched. A failure leaves that in place, and c fit to be resumed.
func (s *staging) publish(c *checkpoint) error {
	old, err := s.findEarlier()
	if err != nil {
		return err
	}
	content, err := s.gather(c)
	if err == nil {
		err = s.putInPlace(content, old)
	}
	if err != nil && !s.mayBeReplacing() {
		_ = s.scatter(c) // the next run tries again
	}
	return err
}

// ready is where the output lies just before it is published, with its manifest and under its final names.
func (s *staging) ready() string { return filepath.Join(s.path(readyName), filepath.Base(s.out)) }

// A renaming takes a file from where it was written to where it is ready.
type renaming struct{ written, ready string }

// content returns c's files as the manifest lists them, and how each new one gets its name.
func (s *staging) content(c *checkpoint) (content []table.File, renamings []renaming) {
	if !s.format.folder {
		whole := c.Lanes[0].Stored
		file := table.File{Name: filepath.Base(s.out), Bytes: whole.Bytes, Rows: c.trailer().Samples, CRC32C: whole.CRC}
		return []table.File{file}, []renaming{{s.path(dataName), s.ready()}}
	}
	for i, lane := range c.Lanes {
		if lane.kept != nil {
			content = append(content, lane.kept.files...)
		}
		for number, part := range lane.Stored.Parts {
			written := filepath.Join(s.path(dataName), part.Name)
			part.Name = strings.TrimSuffix(part.Name, parquet.Extension+stagedSuffix)
			if c.Stems != nil {
				part.Name = fmt.Sprintf("%s-%05d", c.Stems[i], number)
			}
			part.Name += c.Tag + parquet.Extension
			content, renamings = append(content, part), append(renamings, renaming{written, filepath.Join(s.ready(), part.Name)})
		}
	}
	return content, renamings
}

// gather makes the output ready.
func (s *staging) gather(c *checkpoint) ([]table.File, error) {
	manifest := files.ManifestOf(s.ready(), s.format.folder)
	dir := filepath.Dir(manifest)
	if err := s.disk.mkdirAll(dir); err != nil {
		return nil, err
	}
	if s.format.folder {
		// A reader of **/*.parquet would count rows twice. The guard lies so deep that */*.parquet does not reach it.
		if err := s.writeGuard(s.path(guardName)); err != nil {
			return nil, err
		}
	}
	content, renamings := s.content(c)
	if err := s.disk.do(func() error { return c.manifest(content).Save(manifest) }); err != nil {
		return nil, err
	}
	for _, r := range renamings {
		if err := s.disk.rename(r.written, r.ready); err != nil {
			return nil, err
		}
	}
	for _, file := range c.keptFiles() {
		if err := s.disk.link(filepath.Join(s.out, file.Name), filepath.Join(dir, file.Name)); err != nil {
			return nil, err
		}
	}
	for _, file := range content {
		if err := s.disk.do(func() error { return file.Check(table.Disk{}, dir) }); err != nil {
			return nil, err
		}
	}
	return content, s.disk.sync(dir, s.path(readyName))
}

// scatter undoes gather, or as much of it as was done.
func (s *staging) scatter(c *checkpoint) error {
	_, renamings := s.content(c)
	for _, r := range renamings {
		if err := s.disk.rename(r.ready, r.written); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	for _, name := range []string{readyName, earlierName, guardName} {
		if err := s.disk.removeAll(s.path(name)); err != nil {
			return err
		}
	}
	return nil
}

func (s *staging) writeGuard(dir string) error {
	if err := s.disk.mkdirAll(dir); err != nil {
		return err
	}
	return s.disk.writeFile(filepath.Join(dir, incompleteName),
		"Sluice is publishing an export, or was stopped while it did so. Run its command again.\n")
}

// putInPlace orders its renames so that a file is never there without its manifest, nor a folder's manifest without its parts.
func (s *staging) putInPlace(content []table.File, old occupants) (err error) {
	name := filepath.Base(s.out)
	var r replacement
	switch {
	case !s.format.folder:
		r = replacement{Old: []string{name, name + files.ManifestSuffix}, New: []string{name + files.ManifestSuffix, name}}
	case s.stays || old.shared:
		r = replacement{Inside: true, Old: slices.Insert(old.parts, 0, files.FolderManifest)}
		for _, part := range content {
			r.New = append(r.New, part.Name)
		}
		r.New = append(r.New, files.FolderManifest)
	default:
		if old.exist {
			if err := s.swapFolder(); !errors.Is(err, errors.ErrUnsupported) {
				return err
			}
		}
		r = replacement{Old: []string{name}, New: []string{name}}
	}
	public, _, _ := s.folders(r)
	if r.Old, _, err = s.sortOut(r.Old, public); err != nil {
		return err
	}
	return s.replace(r)
}

// swapFolder replaces a folder in one step.
func (s *staging) swapFolder() error {
	if err := s.disk.swap(s.ready(), s.out); err != nil {
		return err
	}
	err := s.disk.sync(filepath.Dir(s.out))
	if err != nil && s.disk.swap(s.ready(), s.out) != nil {
		return fmt.Errorf("%s holds the new export, which a power cut may take back: %w", s.out, err)
	}
	return err
}

// mayBeReplacing reports whether the staging folder may hold files that the output lacks.
func (s *staging) mayBeReplacing() bool {
	recorded, err := s.disk.has(s.path(replacementName))
	return recorded || err != nil
}
