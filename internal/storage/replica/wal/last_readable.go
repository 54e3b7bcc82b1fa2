package wal

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// LastReadable returns the last entry whose header can still be read in the folder of a damaged log, or zero.
// With an error, later ones may follow it.
func LastReadable(fs vfs.FS, dir string) (last raft.Position, _ error) {
	names, err := fs.List(dir)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		number, notSegment := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
		if notSegment != nil {
			continue
		}
		s, err := openSegment(Options{FS: fs, Dir: dir}, uint32(number))
		if err != nil {
			return last, err
		}
		last, err = s.lastRemaining()
		if err := errors.Join(err, s.file.Close()); err != nil || last.Index > 0 {
			return last, err
		}
	}
	return last, err
}

func (s *segment) lastRemaining() (last raft.Position, _ error) {
	data, unreadEnd := s.readRest()
	var offset int64
	for at, h := range headersIn(data, s.place()) {
		last, offset = h.Position, int64(at.Offset)
	}
	if unreadEnd > offset {
		return last, disk.Corrupt(s.path, "a block after offset %d cannot be read", offset)
	}
	return last, nil
}
