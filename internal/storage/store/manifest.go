package store

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// FormatVersion is the version of everything in a store's folder, and of its commands.
//
// Version 3 may have a segment for each day, which is more than a reader of version 2 bears, and its manifest
// is compressed. The files are the same. A store moves to it at its first change after Options.Version3 says so.
const (
	FormatVersion = 3
	oldestFormat  = 2
)

const manifestMagic = "sluice store\n"

// A manifest names the files that make up the store. Any other is debris.
type manifest struct {
	Identity Identity
	contents
}

// encode returns the manifest twice over, so that it survives a damaged block. A last checksum covers both copies.
// The first release checks that one before it reads the version, and would otherwise take a newer store for damaged.
func (m *manifest) encode() ([]byte, error) {
	text, err := json.Marshal(m)
	if err == nil && m.Version >= 3 {
		text, err = deflate(text)
	}
	if err != nil {
		return nil, err
	}
	header := binary.LittleEndian.AppendUint32([]byte(manifestMagic), m.Version)
	return disk.Seal(bytes.Repeat(disk.Seal(append(header, text...)), 2)), nil
}

func decodeManifest(path string, data []byte) (*manifest, error) {
	size := max(0, len(data)-disk.ChecksumBytes) / 2
	for _, sealed := range [][]byte{data[:size], data[size : 2*size], data} { // version 1 has one copy
		text, intact := disk.Unseal(sealed)
		text, known := bytes.CutPrefix(text, []byte(manifestMagic))
		if !intact || !known || len(text) < 4 {
			continue
		}
		version := binary.LittleEndian.Uint32(text)
		switch {
		case version < oldestFormat:
			return nil, fmt.Errorf("%w: %s has format %d", ErrOlderFormat, path, version)
		case version > FormatVersion:
			return nil, fmt.Errorf("%w: %s has format %d, and this program reads up to %d",
				ErrNewerFormat, path, version, FormatVersion)
		}
		var body io.Reader = bytes.NewReader(text[4:])
		if version >= 3 {
			body = flate.NewReader(body)
		}
		m := &manifest{contents: contents{Version: version}}
		if err := json.NewDecoder(body).Decode(m); err != nil {
			return nil, disk.Corrupt(path, "%v", err)
		}
		return m, nil
	}
	return nil, disk.Corrupt(path, "wrong checksum or header")
}

// deflaters spares each manifest a megabyte of garbage.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // it fails only for an unknown level
	return w
}}

func deflate(text []byte) ([]byte, error) {
	var out bytes.Buffer
	w := deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(&out)
	_, err := w.Write(text)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}
