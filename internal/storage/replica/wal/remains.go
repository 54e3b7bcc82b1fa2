package wal

import (
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// LastRemaining returns the last entry whose header can still be read in the folder of a damaged log, or zero.
func LastRemaining(fs vfs.FS, dir string) (last raft.Position, _ error) {
	names, err := fs.List(dir)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		number, notSegment := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 10, 32)
		if notSegment != nil {
			continue
		}
		s, err := openSegment(Options{FS: fs, Dir: dir}, uint32(number))
		if disk.IsUnreadable(err) {
			continue
		} else if err != nil {
			return last, err
		}
		for _, h := range headersIn(s.readRest(), s.place()) {
			last = h.Position
		}
		if err := s.file.Close(); err != nil || last.Index > 0 {
			return last, err
		}
	}
	return last, err
}
