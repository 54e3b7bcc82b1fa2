package files

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
)

// An Input is a file, a pipe, or the folder of one export.
type Input struct {
	// Name is the path as a user would give it.
	Name string
	at   fileOrFolder
}

func (in Input) child(name string) Input {
	return Input{strings.TrimSuffix(in.Name, "/") + "/" + name, in.at.child(name)}
}

// parent returns the folder that a file lies in.
func (in Input) parent() Input {
	name, _ := path.Split(in.Name)
	if name == "" {
		name = "."
	}
	return Input{name, fileOrFolder{in.at.fsys, path.Dir(in.at.path)}}
}

// Found is what some paths stand for.
type Found struct {
	// Inputs are in the order of the paths, and then of their names.
	Inputs []Input
	// PassedOver names each file or folder that is left out, and says why.
	PassedOver []string
	// Tables are the Iceberg tables among those.
	Tables []string
}

// ErrNothing says that all was passed over. Find then still returns that.
var ErrNothing = errors.New("there is nothing to read")

// Find takes local paths and s3://BUCKET/KEY. A folder, a prefix or a pattern means what naming its contents
// means, except that it leaves out hidden names, as other readers do. A manifest stands for its export, so
// that a file which is missing is noticed. Requests to a bucket, also those of the Inputs, end with ctx.
func Find(ctx context.Context, paths []string) (Found, error) {
	return FindVia(ctx, s3.Link{}, paths)
}

// FindVia is Find with another way to the store than the default.
func FindVia(ctx context.Context, link s3.Link, paths []string) (Found, error) {
	f := finder{buckets: newBuckets(link)}
	var named []Input
	for _, name := range paths {
		in, err := f.buckets.locate(ctx, name)
		if err != nil {
			return Found{}, err
		}
		matches, err := expand(in)
		if err != nil {
			return Found{}, err
		}
		named = append(named, matches...)
	}
	named, err := withExportsWhole(named)
	if err != nil {
		return Found{}, err
	}
	for _, in := range named {
		if err := f.addNamed(in); err != nil {
			return Found{}, err
		}
	}
	if len(f.Inputs) == 0 {
		return f.Found, fmt.Errorf("%s%w in %s", strings.Join(append(f.PassedOver, ""), "\n"), ErrNothing, strings.Join(paths, ", "))
	}
	return f.Found, nil
}

// expand does what a shell does with a pattern, since none can look into a bucket.
func expand(in Input) ([]Input, error) {
	if !strings.ContainsAny(in.at.path, wildcards) || in.at.exists() {
		return []Input{in}, nil
	}
	pattern := path.Clean(in.at.path)
	paths, err := in.at.glob(pattern)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", in.Name, err)
	} else if len(paths) == 0 {
		return nil, fmt.Errorf("%s: no such file, and nothing matches it as a pattern", in.Name)
	}
	bucket := strings.TrimSuffix(strings.TrimSuffix(in.Name, "/"), strings.TrimSuffix(in.at.path, "/"))
	var matches []Input
	for _, match := range paths {
		matches = append(matches, Input{bucket + match, fileOrFolder{in.at.fsys, match}})
	}
	return matches, nil
}

// withExportsWhole replaces each manifest by its export, and all parts of an export by their folder.
func withExportsWhole(named []Input) (inputs []Input, err error) {
	isNamed := make(map[string]bool)
	for _, in := range named {
		isNamed[path.Clean(in.Name)] = true
	}
	isWhole, isAdded := make(map[string]bool), make(map[string]bool) // by folder
	for _, in := range named {
		folder := in.parent()
		key := path.Clean(folder.Name)
		_, isKnown := isWhole[key]
		if base := in.at.base(); !isKnown && (base == FolderManifest || isPart(base)) {
			if isWhole[key], err = folder.isExportOf(isNamed); err != nil {
				return nil, err
			}
		}
	}
	for _, in := range named {
		folder, base := in.parent(), in.at.base()
		key := path.Clean(folder.Name)
		switch {
		case isWhole[key] && (base == FolderManifest || isPart(base)):
			if !isAdded[key] {
				inputs, isAdded[key] = append(inputs, folder), true
			}
		case !strings.HasSuffix(in.Name, ManifestSuffix):
			inputs = append(inputs, in)
		default:
			if file := in.described(); !isNamed[path.Clean(file.Name)] {
				inputs = append(inputs, file)
			}
		}
	}
	return inputs, nil
}

// described returns the file whose manifest in is, which may have been packed or unpacked since.
func (in Input) described() Input {
	file := Input{strings.TrimSuffix(in.Name, ManifestSuffix), fileOrFolder{in.at.fsys, strings.TrimSuffix(in.at.path, ManifestSuffix)}}
	if file.at.exists() {
		return file
	}
	for i, form := range otherForms(file.at.path) {
		if at := (fileOrFolder{in.at.fsys, form}); at.exists() {
			return Input{otherForms(file.Name)[i], at}
		}
	}
	return file
}

// isExportOf reports whether the folder's manifest is named, or it has one, and no part but those that are named.
func (in Input) isExportOf(isNamed map[string]bool) (bool, error) {
	if isNamed[path.Join(in.Name, FolderManifest)] {
		return true, nil
	}
	if found, err := in.at.child(FolderManifest).look(); !found {
		return false, err
	}
	parts, err := in.Parts()
	return !slices.ContainsFunc(parts, func(part Input) bool { return !isNamed[path.Clean(part.Name)] }), err
}

// Parts returns the Parquet files of a folder, in order by name.
func (in Input) Parts() (parts []Input, err error) {
	places, err := partsIn(in.at)
	for _, at := range places {
		parts = append(parts, in.child(at.base()))
	}
	return parts, err
}

// isPart leaves out hidden files, such as macOS leaves on foreign disks. They are no data to other readers either.
func isPart(name string) bool {
	return strings.HasSuffix(name, parquet.Extension) && !strings.HasPrefix(name, ".")
}

type finder struct {
	Found
	buckets buckets
}

func (f *finder) passOver(in Input, why string) {
	f.PassedOver = append(f.PassedOver, fmt.Sprintf("%s: passed over, since %s", in.Name, why))
}

func (f *finder) addNamed(in Input) error {
	for folder := in.parent(); ; folder = folder.parent() {
		folder.Name = strings.TrimSuffix(folder.Name, "/")
		if at := folder.at; isUnfinished(at.base()) && (at.child(UnfinishedLock).exists() || at.child(OldUnfinishedLock).exists()) {
			return errUnfinished(folder)
		}
		if path.Dir(folder.at.path) == folder.at.path {
			return f.add(in, fs.ModeIrregular)
		}
	}
}

func errUnfinished(in Input) error {
	return fmt.Errorf("%s is an unfinished export; run its command again with --resume, or leave it out", in.Name)
}

// add looks up what in is, unless a listing has shown a file or a folder.
func (f *finder) add(in Input, mode fs.FileMode) error {
	switch base := in.at.base(); {
	case base == deltaLog:
		return fmt.Errorf("%s: a Delta table keeps files that are no longer part of it; "+
			"write it out as plain Parquet", in.Name)
	case isJobRecord(base):
		f.passOverRecord(in)
		return nil
	case isUnfinished(base) && isHidden(base):
		f.passOver(in, "it is an unfinished export")
		return nil
	case isUnfinished(base):
		return errUnfinished(in)
	case isMarker(base):
		f.passOver(in, "it holds no data")
		return nil
	}
	if !mode.IsRegular() && !mode.IsDir() {
		info, err := fs.Stat(in.at.fsys, in.at.path)
		if err != nil {
			return err
		}
		mode = info.Mode()
	}
	if mode.IsDir() {
		return f.addFolder(in)
	}
	f.Inputs = append(f.Inputs, in)
	return nil
}

// passOverRecord takes the record that every run leaves in a bucket for a part of its export, if there is one.
func (f *finder) passOverRecord(record Input) {
	manifest := record.parent().at.child(FolderManifest)
	if file, isBeside := strings.CutSuffix(record.at.path, RecordSuffix); isBeside {
		manifest.path = file + ManifestSuffix
	}
	if !manifest.exists() {
		f.passOver(record, "it is the record of an export that was not published")
	}
}

func (f *finder) addFolder(folder Input) error {
	entries, err := fs.ReadDir(folder.at.fsys, folder.at.path)
	if err != nil {
		return err
	}
	has := make(map[string]bool)
	for _, entry := range entries {
		has[entry.Name()] = true
	}
	if derived := derivedIn(folder.at, has); derived != "" {
		if f.passOver(folder, "it is "+derived); derived == anIcebergTable {
			f.Tables = append(f.Tables, folder.Name)
		}
		return nil
	}
	// An export that has lost its manifest must fail as one, and not go in as a table.
	first := slices.IndexFunc(entries, func(e fs.DirEntry) bool { return isPart(e.Name()) && !e.IsDir() })
	isExport := has[FolderManifest]
	if !isExport && first >= 0 {
		if isExport, err = isExportedParquet(folder.at.child(entries[first].Name())); err != nil {
			return err
		}
	}
	if isExport {
		f.Inputs = append(f.Inputs, folder)
	}
	for _, entry := range entries {
		name := entry.Name()
		file, isManifest := strings.CutSuffix(name, ManifestSuffix)
		if isManifest && !has[file] {
			file = folder.child(name).described().at.base()
		}
		switch {
		case isExport && (isPart(name) && !entry.IsDir() || name == FolderManifest), isManifest && has[file]:
		case name == deltaLog || isJobRecord(name) || isMarker(name) || isUnfinished(name) && !has[FolderManifest]:
			err = f.add(folder.child(name), entry.Type())
		case has[FolderManifest]: // Verify fails if other programs would read it
			f.passOver(folder.child(name), "it is no part of the export")
		case isHidden(name):
			f.passOver(folder.child(name), fmt.Sprintf("its name starts with %q", name[:1]))
		case isManifest:
			err = f.add(folder.child(file), fs.ModeIrregular)
		default:
			err = f.add(folder.child(name), entry.Type())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
