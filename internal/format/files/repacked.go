package files

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"kestrelgrid.example/sluice/internal/format/table"
)

// LoadFileManifest returns the manifest of a local file, which may have been packed or unpacked since its export.
func LoadFileManifest(path string) (*Manifest, error) {
	m, err := LoadManifest(path + ManifestSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		m, _, err = fileOrFolder{table.Disk{}, path}.formerManifest()
	}
	return m, err
}

// formerManifest returns the manifest that a file had before gzip or zstd gave it its name.
// If a file still has the former name, that is either the source, which zstd keeps, or a later export.
func (p fileOrFolder) formerManifest() (_ *Manifest, path string, _ error) {
	for _, name := range otherForms(p.path) {
		m, err := loadManifest(p.fsys, name+ManifestSuffix)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		former := fileOrFolder{p.fsys, name}
		if found, err := former.look(); err != nil {
			return nil, "", err
		} else if found {
			if same, err := sameContent(p, former); err != nil {
				return nil, "", fmt.Errorf("comparing it with %s, whose manifest may be its own: %w", name, err)
			} else if !same {
				continue
			}
		}
		return m, name + ManifestSuffix, err
	}
	return nil, "", fs.ErrNotExist
}

// sameContent reports whether two files unpack to the same bytes.
func sameContent(a, b fileOrFolder) (same bool, _ error) {
	err := a.readPlain(func(first io.Reader) error {
		return b.readPlain(func(second io.Reader) (err error) {
			same, err = sameBytes(first, second)
			return err
		})
	})
	return same, err
}

func sameBytes(a, b io.Reader) (bool, error) {
	const blockBytes = 256 << 10
	var first, second bytes.Buffer
	for {
		first.Reset()
		second.Reset()
		_, firstErr := first.ReadFrom(io.LimitReader(a, blockBytes))
		_, secondErr := second.ReadFrom(io.LimitReader(b, blockBytes))
		if err := errors.Join(firstErr, secondErr); err != nil || !bytes.Equal(first.Bytes(), second.Bytes()) {
			return false, err
		}
		if first.Len() == 0 {
			return true, nil
		}
	}
}

// readPlain gives read the file's content, unpacked.
func (p fileOrFolder) readPlain(read func(io.Reader) error) error {
	file, _, err := p.open()
	if err != nil {
		return err
	}
	defer file.Close()
	in, head, err := peek(file)
	if err != nil {
		return err
	}
	compression := compressionOf(head)
	if compression == "" {
		return read(in)
	}
	plain, err := decompress(in, compression)
	if err != nil {
		return err
	}
	defer plain.Close()
	return read(plain)
}
