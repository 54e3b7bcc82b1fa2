package disk

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	leastStretchBytes, mostStretchBytes = 256 << 10, DirtyBytes / 2
	// A stretch is what its writer gets through in stretchTime, or in syncedStretchTime if it ends in a whole sync.
	stretchTime, syncedStretchTime = 8 * time.Millisecond, 32 * time.Millisecond
)

// Stretches hands a long file to the disk a little at a time, since the logs on that disk wait behind each stretch.
type Stretches struct {
	File vfs.File

	bytes, unsynced int64
	began           time.Time
}

// Begin returns the size of the next stretch.
func (s *Stretches) Begin() int64 {
	s.began, s.bytes = time.Now(), min(max(s.bytes, leastStretchBytes), mostStretchBytes)
	return min(s.bytes, DirtyBytes-s.unsynced)
}

// End follows a stretch that has been written up to an offset. After the last, the file is durable.
func (s *Stretches) End(offset int64, isLast bool) error {
	if s.unsynced += s.bytes; isLast || s.unsynced >= DirtyBytes {
		s.unsynced = 0
		return s.File.SyncData()
	}
	hasSynced, err := s.File.SyncTo(offset) // on ext4, it waits only for the stretch before
	if took := time.Since(s.began); took < stretchTime || hasSynced && took < syncedStretchTime {
		s.bytes += leastStretchBytes
	} else {
		s.bytes -= leastStretchBytes
	}
	return err
}
