package export

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// incompleteName marks a folder whose parts are being exchanged one by one.
const incompleteName = "_incomplete"

var partName = regexp.MustCompile(`^part-\d+-\d+\.parquet$`)

// isIncidental reports whether a folder's entry is one that systems and tools leave, and that readers pass over.
func isIncidental(name string) bool {
	return strings.HasPrefix(name, ".") || files.IsMarker(name)
}

// occupants are what a new export would replace at its final name.
type occupants struct {
	// paths lists the earlier export's files, with the manifest first.
	paths []string
	// shared says that the folder also has incidental entries, which must stay.
	shared bool
}

// findEarlier fails if the final name is taken by anything but a file or an earlier export's folder.
func (s *staging) findEarlier() (occupants, error) {
	info, err := os.Stat(s.out)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return occupants{}, nil
	case err != nil:
		return occupants{}, err
	case s.format.folder && info.IsDir():
		return s.findEarlierParts()
	case s.format.folder:
		return occupants{}, fault.New(fault.BadRequest, "%s is a file, and this format writes a folder", s.out)
	case info.IsDir():
		return occupants{}, fault.New(fault.BadRequest,
			"%s is a folder, and this format writes a file; name a file inside it", s.out)
	case isMountPoint(s.out):
		return occupants{}, fault.New(fault.BadRequest,
			"%s is mounted by itself, so it cannot be replaced; mount its folder", s.out)
	}
	return occupants{paths: []string{files.ManifestPath(s.out), s.out}}, nil
}

func (s *staging) findEarlierParts() (occupants, error) {
	manifestPath := files.ManifestPath(s.out)
	listed := map[string]bool{}
	if manifest, err := files.LoadManifest(manifestPath); err == nil {
		for _, file := range manifest.Files {
			listed[file.Name] = true
		}
	}
	interrupted := exists(filepath.Join(s.out, incompleteName))
	found := occupants{paths: []string{manifestPath}}
	entries, err := os.ReadDir(s.out)
	for _, entry := range entries {
		switch name := entry.Name(); {
		case name == filepath.Base(manifestPath) || name == incompleteName:
		case listed[name] || interrupted && partName.MatchString(name):
			found.paths = append(found.paths, filepath.Join(s.out, name))
		case isIncidental(name):
			found.shared = true
		default:
			return occupants{}, fault.New(fault.BadRequest,
				"%s holds %q, which is no part of an export; choose a new or an empty folder", s.out, name)
		}
	}
	return found, err
}

func (s *staging) earlier() (earlier, error) {
	info, err := os.Stat(s.out)
	if err != nil {
		return earlier{}, nil
	}
	if manifest, err := files.LoadManifest(files.ManifestPath(s.out)); err == nil {
		return earlierOf(manifest), nil
	}
	return earlier{holdsData: !info.IsDir() && info.Size() > 0}, nil
}

// publish gives the sealed output its final name. Whatever has that name has its manifest too.
func (s *staging) publish(c *checkpoint) error {
	old, err := s.findEarlier()
	if err != nil {
		return err
	}
	if !s.format.folder {
		return s.publishFile(c, old)
	}
	if err := s.guard(); err != nil {
		return err
	}
	if s.inside || old.shared {
		return s.publishParts(c, old)
	}
	if err := s.nameParts(c, s.path(dataName)); err != nil {
		return err
	}
	if err := s.setAside(s.out); err != nil {
		return err
	}
	return s.renameData()
}

// guard comes before the staging folder gets parts under their final names, be they new or replaced.
// A reader of **/*.parquet would count their rows twice, so it gets a file that it cannot open.
func (s *staging) guard() error {
	const text = "Sluice is publishing an export, or was stopped while it did so. Run its command again.\n"
	dir := s.path(guardName) // so deep that */*.parquet, which is right all along, does not reach it
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, "incomplete"+parquet.Extension), []byte(text), 0o666)
}

func (s *staging) publishFile(c *checkpoint, old occupants) error {
	slices.Reverse(old.paths) // the file goes before its manifest
	if err := s.setAside(old.paths...); err != nil {
		return err
	}
	whole := c.Lanes[0].Stored
	file := table.File{Name: filepath.Base(s.out), Bytes: whole.Bytes, Rows: c.trailer().Samples, CRC32C: whole.CRC}
	if err := c.manifest([]table.File{file}).Save(files.ManifestPath(s.out)); err != nil {
		return err
	}
	return s.renameData()
}

func (s *staging) renameData() error {
	if err := os.Rename(s.path(dataName), s.out); err != nil {
		return err
	}
	return syncDir(filepath.Dir(s.out))
}

// publishParts exchanges the content of a folder that must itself stay. That takes
// many steps, so the old manifest leaves first and the new one comes last.
func (s *staging) publishParts(c *checkpoint, old occupants) error {
	marker := filepath.Join(s.out, incompleteName)
	if err := os.WriteFile(marker, nil, 0o666); err != nil {
		return err
	}
	if err := s.setAside(old.paths...); err != nil {
		return err
	}
	if err := s.nameParts(c, s.out); err != nil {
		return err
	}
	if err := moveInto(s.out, files.ManifestPath(s.path(dataName))); err != nil {
		return err
	}
	if err := os.Remove(marker); err != nil {
		return err
	}
	return syncDir(s.out)
}

// nameParts moves the parts into dir, under their final names.
func (s *staging) nameParts(c *checkpoint, dir string) error {
	for _, part := range c.parts() {
		if err := os.Rename(filepath.Join(s.path(dataName), part.Name), filepath.Join(dir, finalName(part))); err != nil {
			return err
		}
	}
	return syncDir(dir)
}

// setAside moves those of paths that exist into the staging folder, which is removed once the export is published.
func (s *staging) setAside(paths ...string) error {
	if err := os.MkdirAll(s.path(replacedName), 0o777); err != nil {
		return err
	}
	for _, path := range paths {
		if err := moveInto(s.path(replacedName), path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// putBack undoes setAside after a run that died before the new output had its name. So the
// earlier export, which may be the only backup, is not lost if the next run fails too.
func (s *staging) putBack() error {
	replaced := filepath.Join(s.path(replacedName), filepath.Base(s.out))
	if exists(s.out) || !exists(replaced) {
		return nil
	}
	if manifest := files.ManifestPath(replaced); !s.format.folder && exists(manifest) {
		if err := moveInto(filepath.Dir(s.out), manifest); err != nil {
			return err
		}
	}
	return os.Rename(replaced, s.out)
}

func moveInto(dir, path string) error {
	return os.Rename(path, filepath.Join(dir, filepath.Base(path)))
}
