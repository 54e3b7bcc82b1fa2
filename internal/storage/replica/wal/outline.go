package wal

import (
	"encoding/json"
	"errors"
	"io"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// outlineName is the file that has a second copy of where terms begin, and of the rosters. Only a gap needs it.
const outlineName = "outline"

// SaveOutline replaces that file, unless the disk is full. It may run beside any other method.
func (l *Log) SaveOutline(o raft.Outline) error {
	text, _ := json.Marshal(o) // it is plain data
	if err := disk.Replace(l.opts.FS, l.opts.Dir, outlineName, disk.Seal(text)); !errors.Is(err, disk.ErrFull) {
		return err
	}
	return nil
}

// readOutline returns an empty one if the file is gone or damaged.
func (l *Log) readOutline() *raft.Outline {
	o := new(raft.Outline)
	if text, ok := l.readSealed(l.opts.FS.PathJoin(l.opts.Dir, outlineName)); !ok || json.Unmarshal(text, o) != nil {
		return new(raft.Outline)
	}
	return o
}

// readSealed reads a small file that the log can do without.
func (l *Log) readSealed(path string) (_ []byte, isIntact bool) {
	f, err := l.opts.FS.Open(path)
	if err != nil {
		return nil, false
	}
	defer f.Close()
	sealed, _ := io.ReadAll(f) // the checksum tells
	return disk.Unseal(sealed)
}
