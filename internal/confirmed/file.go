package confirmed

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/format/envelope"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// FilesIn returns the place of a server's record in a folder. Clusters may share a folder, also with their copies.
func FilesIn(dir string, t *topology.Topology, server string) *Files {
	name := strings.TrimSuffix(server+"@"+t.Cluster+"@"+t.Copy, "@")
	return &Files{FS: vfs.Default, Prefix: filepath.Join(dir, name)}
}

const fileVersion = 2

// suffixes are those of the two files. Release 94bc2de8 had only the first, in version 1.
var suffixes = [...]string{".confirmed.json", ".alt.confirmed.json"}

// A filePair keeps the floors in two files, which it overwrites in turn.
//
// Writing in place takes one sync of data, where replacing a file takes two syncs with metadata. A power cut can tear the file
// that is being written, but no client has heard of the floors that only this file was to hold, and the other file has all
// the rest. So a write that fails is repeated on the same file, and never touches the other.
//
// Each file has all the floors, under a checksum, and spaces in place of the end of a longer earlier content.
// Floors only rise, so a reader needs no sequence number: it takes the higher of each.
type filePair struct {
	Files
	// next is the number of the file to overwrite.
	next int
}

// load returns the floors of the files that can be read.
func (f *filePair) load(log *slog.Logger) (all stream.Floors) {
	var each [len(suffixes)]stream.Floors
	for i, suffix := range suffixes {
		content, err := f.read(f.Prefix + suffix)
		if err == nil {
			each[i], err = decode(content)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			log.Warn("the server goes on without one of the two files that record its confirmed writes; "+
				"after a power cut that is harmless", "file", f.Prefix+suffix, "error", err)
		}
		for residue, floor := range each[i].All() {
			all.Raise(residue, floor)
		}
	}
	if all != nil && maps.EqualFunc(each[0], all, maps.Equal) {
		f.next = 1
	}
	return all
}

// read returns a file's content, and makes it durable: a process that was killed may have written it without a sync.
func (f *filePair) read(path string) ([]byte, error) {
	file, err := f.FS.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, _ = file.Sync(), f.syncNames() // a disk that fails here is reported by the first write
	return io.ReadAll(file)
}

// write returns once content is durable. It opens the file anew each time, so it notices a folder that was removed or replaced.
func (f *filePair) write(content []byte) error {
	path := f.Prefix + suffixes[f.next]
	info, err := f.FS.Stat(path)
	isNew := err != nil || info.Size() == 0
	if isNew {
		if err := f.FS.MkdirAll(f.FS.PathDir(path), 0o750); err != nil {
			return err
		}
	} else {
		content = append(content, bytes.Repeat([]byte{' '}, max(0, int(info.Size())-len(content)))...)
	}
	file, err := f.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if isNew {
		err = f.syncNames()
	}
	if err == nil {
		_, err = file.WriteAt(content, 0)
	}
	if err == nil {
		err = file.SyncData()
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return err
	}
	f.next = (f.next + 1) % len(suffixes)
	return nil
}

// syncNames makes the names of the files durable, and that of their folder.
func (f *filePair) syncNames() error {
	folder := f.FS.PathDir(f.Prefix)
	for _, path := range []string{folder, f.FS.PathDir(folder)} {
		dir, err := f.FS.OpenDir(path)
		if err == nil {
			err = errors.Join(dir.Sync(), dir.Close())
		}
		// SMB shares, among others, have no way to sync a folder, and the server may have no right to read the outer one.
		if err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, errors.ErrUnsupported) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	return nil
}

type fileContent struct {
	// Entries has the term and the index of each floor, by modulus and then by remainder. Zeros stand for no floor.
	Entries map[int][][2]uint64 `json:"entries"`
	// Floors has them in version 1, which takes over twice the bytes.
	Floors stream.Floors `json:"floors,omitempty"`
}

func encode(floors stream.Floors) []byte {
	content := fileContent{Entries: make(map[int][][2]uint64)}
	for residue, floor := range floors.All() {
		if content.Entries[residue.Modulus] == nil {
			content.Entries[residue.Modulus] = make([][2]uint64, residue.Modulus)
		}
		content.Entries[residue.Modulus][residue.Remainder] = [2]uint64{floor.Term, floor.Index}
	}
	text, _ := envelope.MarshalCompact(fileVersion, content) // it holds only numbers
	return text
}

func decode(text []byte) (stream.Floors, error) {
	var content fileContent
	if err := envelope.Unmarshal(text, fileVersion, &content); err != nil {
		return nil, err
	}
	for modulus, entries := range content.Entries {
		for remainder, e := range entries {
			content.Floors.Raise(series.Residue{Remainder: remainder, Modulus: modulus}, stream.Entry{Term: e[0], Index: e[1]})
		}
	}
	return content.Floors, nil
}
