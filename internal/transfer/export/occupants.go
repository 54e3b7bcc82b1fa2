package export

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/table"
)

var partName = regexp.MustCompile(`^part-\d+(-\d+){1,2}(-[a-z2-7]{10})?\.parquet$`)

// occupants are what a new export would replace at its final name.
type occupants struct {
	exist bool
	// parts names an earlier export's files in a folder, without its manifest.
	parts []string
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
	return occupants{exist: true}, nil
}

func (s *staging) findEarlierParts() (occupants, error) {
	was, err := s.earlier()
	if err == nil {
		err = s.job.checkReadable(was)
	}
	if err != nil {
		return occupants{}, err
	}
	var listed []table.File
	if was.manifest != nil {
		listed = was.manifest.Files
	}
	// Without a list, parts go by their names. A guard is left if somebody has removed a stopped run's staging folder.
	unlisted := was.unreadable != nil || exists(filepath.Join(s.out, incompleteName))
	found := occupants{exist: true}
	entries, err := os.ReadDir(s.out)
	for _, entry := range entries {
		name := entry.Name()
		switch isListed := slices.ContainsFunc(listed, func(f table.File) bool { return f.Name == name }); {
		case name == files.FolderManifest || name == incompleteName:
		case isListed || unlisted && partName.MatchString(name):
			found.parts = append(found.parts, name)
		case files.IsIncidental(name):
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
	if errors.Is(err, fs.ErrNotExist) {
		return earlier{}, nil
	} else if err != nil {
		return earlier{}, err
	}
	load, path := files.LoadFileManifest, s.out
	if info.IsDir() {
		load, path = files.LoadManifest, files.ManifestOf(s.out, true)
	}
	switch manifest, err := load(path); {
	case err == nil:
		was := earlierOf(manifest)
		was.has = func(f table.File) bool {
			if info.IsDir() {
				return f.Check(table.Disk{}, s.out) == nil
			}
			return f.Bytes == info.Size()
		}
		was.isUnsettled = exists(s.out+files.UnfinishedSuffix) ||
			exists(filepath.Join(s.out, files.UnfinishedSuffix)) || exists(filepath.Join(s.out, incompleteName))
		return was, nil
	case errors.Is(err, fs.ErrNotExist):
		return earlier{holdsData: !info.IsDir() && info.Size() > 0}, nil
	default:
		return earlier{unreadable: err, holdsData: true}, nil
	}
}

// checkNoneUnrecorded keeps the files that an earlier release had set aside when it was stopped.
// That release made no record from which they could be put back.
func (s *staging) checkNoneUnrecorded() error {
	aside := s.path("_replaced")
	entries, err := os.ReadDir(aside)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || len(entries) == 0 || exists(s.out) && exists(files.ManifestPath(s.out)) {
		return err
	}
	return fault.New(fault.BadRequest, "an earlier release was stopped while it replaced %s, and left what was there in %s; "+
		"move that back, or delete it", s.out, aside)
}
