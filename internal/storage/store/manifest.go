package store

import (
	"bufio"
	"bytes"
	"cmp"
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
// Version 4 adds withdrawals and losses to the manifest, and a store moves to it with the first of those.
// Version 5 does the same for cuts and stubs.
const (
	FormatVersion = 5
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
	out := bytes.NewBuffer(binary.LittleEndian.AppendUint32([]byte(manifestMagic), m.Version))
	var err error
	if m.Version >= 3 {
		w := deflaters.Get().(*flate.Writer)
		defer deflaters.Put(w)
		defer w.Reset(nil) // or the pool would keep out
		w.Reset(out)
		err = errors.Join(m.writeJSON(w), w.Close())
	} else {
		err = m.writeJSON(out)
	}
	if err != nil {
		return nil, err
	}
	once := disk.Seal(out.Bytes())
	return disk.Seal(append(append(make([]byte, 0, 2*len(once)+disk.ChecksumBytes), once...), once...)), nil
}

// manifestCopies is about how many times its own size a deletion's command takes while the manifest is encoded.
const manifestCopies = 2

const tombstonesField = "Tombstones"

// writeJSON writes the tombstones one at a time. They may have many megabytes, which package json would hold several times over.
func (m manifest) writeJSON(w io.Writer) error {
	out, tombstones := bufio.NewWriter(w), m.Tombstones // it keeps the first error for Flush
	m.Tombstones = nil
	rest, err := json.Marshal(&m)
	if err != nil {
		return err
	}
	_, _ = fmt.Fprintf(out, "%s,%q:[", rest[:len(rest)-1], tombstonesField)
	for i, t := range tombstones {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if err := json.NewEncoder(out).Encode(t); err != nil {
			return err
		}
	}
	_, _ = out.WriteString("]}")
	return out.Flush()
}

// readJSON reads the tombstones one at a time too.
func (m *manifest) readJSON(r io.Reader) error {
	in, rest := json.NewDecoder(r), make(map[string]json.RawMessage)
	_, err := in.Token()
	for err == nil && in.More() {
		var name json.Token
		if name, err = in.Token(); name == tombstonesField {
			m.Tombstones, err = readTombstones(in)
		} else if err == nil {
			var value json.RawMessage
			err = in.Decode(&value)
			rest[fmt.Sprint(name)] = value
		}
	}
	if err == nil {
		_, err = in.Token() // More is also false if the text is cut short
	}
	text, _ := json.Marshal(rest) // it has been parsed
	return cmp.Or(err, json.Unmarshal(text, m))
}

func readTombstones(in *json.Decoder) (all []*tombstone, _ error) {
	if start, err := in.Token(); start == nil { // null
		return nil, err
	}
	for in.More() {
		t := new(tombstone)
		if err := in.Decode(t); err != nil {
			return nil, err
		}
		all = append(all, t)
	}
	_, err := in.Token()
	return all, err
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
		if err := m.readJSON(body); err != nil {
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
