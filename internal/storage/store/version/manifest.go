package version

import (
	"bufio"
	"bytes"
	"cmp"
	"compress/flate"
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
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
	OldestFormat  = 2
)

// ManifestMagic begins each copy of a manifest.
const ManifestMagic = "sluice store\n"

// A Manifest names the files that make up the store. Any other is debris.
type Manifest struct {
	Identity Identity
	Contents
}

// Encode returns the manifest twice over, so that it survives a damaged block. A last checksum covers both copies.
// The first release checks that one before it reads the version, and would otherwise take a newer store for damaged.
func (m *Manifest) Encode() ([]byte, error) {
	out := bytes.NewBuffer(binary.LittleEndian.AppendUint32([]byte(ManifestMagic), m.Version))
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
	return sealTwice(out.Bytes()), nil
}

func sealTwice(text []byte) []byte {
	once := disk.Seal(text)
	return disk.Seal(append(append(make([]byte, 0, 2*len(once)+disk.ChecksumBytes), once...), once...))
}

// padManifest returns an encoded manifest of at least size bytes. No release reads past the end of a copy's JSON.
// The padding is random, so that equal manifests make files that differ.
func padManifest(data []byte, size int) []byte {
	once, _ := ManifestHalves(data)
	padding := make([]byte, max(size-len(data)+1, 0)/2)
	rand.Read(padding)
	return sealTwice(slices.Concat(once[:len(once)-disk.ChecksumBytes], padding))
}

// manifestCopies is about how many times its own size a deletion's command takes while the manifest is encoded.
const manifestCopies = 2

const segmentsField, tombstonesField = "Segments", "Tombstones"

// writeJSON writes the segments and the tombstones one at a time. They may have many megabytes, which package json would hold several times over.
func (m Manifest) writeJSON(w io.Writer) error {
	out, segments, tombstones := bufio.NewWriter(w), m.Segments, m.Tombstones // it keeps the first error for Flush
	m.Segments, m.Tombstones = nil, nil
	rest, err := json.Marshal(&m)
	if err != nil {
		return err
	}
	_, _ = out.Write(rest[:len(rest)-1])
	if err := cmp.Or(writeArray(out, segmentsField, segments), writeArray(out, tombstonesField, tombstones)); err != nil {
		return err
	}
	_ = out.WriteByte('}')
	return out.Flush()
}

// writeArray adds a field to an object that has some.
func writeArray[T any](out *bufio.Writer, field string, all []*T) error {
	_, _ = fmt.Fprintf(out, ",%q:[", field)
	encoder := json.NewEncoder(out)
	for i, one := range all {
		if i > 0 {
			_ = out.WriteByte(',')
		}
		if err := encoder.Encode(one); err != nil {
			return err
		}
	}
	return out.WriteByte(']')
}

// readJSON reads them one at a time too.
func (m *Manifest) readJSON(r io.Reader) error {
	in, rest := json.NewDecoder(r), make(map[string]json.RawMessage)
	_, err := in.Token()
	for err == nil && in.More() {
		var name json.Token
		switch name, err = in.Token(); {
		case name == segmentsField:
			m.Segments, err = readArray[SegmentFile](in)
		case name == tombstonesField:
			m.Tombstones, err = readArray[Tombstone](in)
		case err == nil:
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

func readArray[T any](in *json.Decoder) (all []*T, _ error) {
	if start, err := in.Token(); start == nil { // null
		return nil, err
	}
	for in.More() {
		one := new(T)
		if err := in.Decode(one); err != nil {
			return nil, err
		}
		all = append(all, one)
	}
	_, err := in.Token()
	return all, err
}

// ManifestHalves returns the two copies in a manifest that has its right size.
func ManifestHalves(data []byte) (first, second []byte) {
	size := max(0, len(data)-disk.ChecksumBytes) / 2
	return data[:size], data[size : 2*size]
}

// IsWholeManifest reports whether data is as encode has made it.
func IsWholeManifest(data []byte) bool {
	_, intact := disk.Unseal(data)
	return intact && bytes.Equal(ManifestHalves(data))
}

// intactCopies yields the copies that match their checksums, without those.
// If the file has been cut or has grown, only the checksum shows where a copy ends.
func intactCopies(data []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		first, second := ManifestHalves(data)
		for _, sealed := range [][]byte{first, second} {
			if text, intact := disk.Unseal(sealed); intact && !yield(text) {
				return
			}
		}
		magic := []byte(ManifestMagic)
		for _, start := range []int{0, max(0, bytes.LastIndex(data, magic))} {
			for text := range disk.SealedPrefixes(data[start:]) {
				if !yield(text) {
					return
				}
			}
		}
	}
}

// DecodeManifest reads the first intact copy in data. The path is for its errors.
func DecodeManifest(path string, data []byte) (*Manifest, error) {
	damage := disk.Corrupt(path, "wrong checksum or header")
	for text := range intactCopies(data) {
		text, known := bytes.CutPrefix(text, []byte(ManifestMagic))
		if !known || len(text) < 4 {
			continue
		}
		version := binary.LittleEndian.Uint32(text)
		switch {
		case version < OldestFormat:
			return nil, fmt.Errorf("%w: %s has format %d", ErrOlderFormat, path, version)
		case version > FormatVersion:
			return nil, fmt.Errorf("%w: %s has format %d, and this program reads up to %d",
				ErrNewerFormat, path, version, FormatVersion)
		}
		var body io.Reader = bytes.NewReader(text[4:])
		if version >= 3 {
			body = flate.NewReader(body)
		}
		m := &Manifest{Contents: Contents{Version: version}}
		if err := m.readJSON(body); err != nil {
			damage = disk.Corrupt(path, "%v", err)
			continue // a part of a copy may match by chance
		}
		return m, nil
	}
	return nil, damage
}

// deflaters spares each manifest a megabyte of garbage.
var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // it fails only for an unknown level
	return w
}}
