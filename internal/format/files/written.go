package files

import (
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/format/table"
)

// A summingReader passes a single file's bytes on in the form that its export wrote, and sums them up.
type summingReader struct {
	io.Reader
	bytes int64
	crc   uint32
}

func (s *summingReader) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	s.bytes += int64(n)
	s.crc = crc32.Update(s.crc, crc32.MakeTable(crc32.Castagnoli), p[:n])
	return n, err
}

// sumIfWritten returns stream, and has it summed up if it has the compression that the manifest names.
func (r *Reader) sumIfWritten(stream io.Reader, compression string) io.Reader {
	if r.Manifest == nil || r.Manifest.Compression != compression {
		return stream
	}
	r.written = &summingReader{Reader: stream}
	return r.written
}

// checkBytes finds damage in a single file where the trailer's checksum doesn't reach: in label columns,
// series ids and staleness flags. It says what it could not check of a file that was unpacked under another name.
func (r *Reader) checkBytes() (unchecked string, _ error) {
	if len(r.Manifest.Files) != 1 {
		return "", fmt.Errorf("it is one file, and its manifest lists %d", len(r.Manifest.Files))
	}
	file := r.Manifest.Files[0]
	switch {
	case r.written != nil:
	case r.Manifest.Compression == "" || file.Name == path.Base(r.manifestOf):
		return "", fmt.Errorf("it is not in the form in which %s was written, so its CRC cannot be checked", file.Name)
	default:
		return fmt.Sprintf("only its labels, times and values are checked, since the manifest's CRC is that of %s", file.Name), nil
	}
	if _, err := io.Copy(io.Discard, r.written); err != nil {
		return "", err
	}
	if r.written.bytes != file.Bytes {
		return "", fmt.Errorf("it has %d bytes, but was written with %d", r.written.bytes, file.Bytes)
	}
	if file.CRC32C != 0 && r.written.crc != file.CRC32C {
		return "", fmt.Errorf("%s has changed since it was written", r.at.base())
	}
	return "", nil
}

// checkListed makes sure that readers of the folder meet the manifest's files, and no others.
func (r *Reader) checkListed(parts []fileOrFolder) error {
	met := parts
	if r.isFolder {
		var err error
		if met, err = visibleIn(r.at); err != nil {
			return err
		}
	}
	for _, file := range met {
		if !slices.ContainsFunc(r.Manifest.Files, func(f table.File) bool { return path.Join(r.dir, f.Name) == path.Clean(file.path) }) {
			return fmt.Errorf("%s is not in the manifest, and other programs would read it with the export", file.path)
		}
	}
	for _, file := range r.Manifest.Files {
		if err := file.Check(r.at.fsys, r.dir); err != nil {
			return err
		}
	}
	return nil
}

// visibleIn returns the files that pyarrow, Spark or the pattern *.parquet read in a folder, at any depth.
// A link counts as a file, wherever it leads.
func visibleIn(dir fileOrFolder) (files []fileOrFolder, _ error) {
	entries, err := fs.ReadDir(dir.fsys, dir.path)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		switch name := entry.Name(); {
		case (isHidden(name) || isMarker(name)) && !isPart(name):
		case entry.IsDir():
			below, err := visibleIn(dir.child(name))
			if err != nil {
				return nil, err
			}
			files = append(files, below...)
		default:
			files = append(files, dir.child(name))
		}
	}
	return files, nil
}
