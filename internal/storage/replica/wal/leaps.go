package wal

import (
	"errors"
	"os"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// leapsName is the file that has all leaps of the term, once the state has no room for them.
const leapsName = "leaps"

// saveLeaps comes before the state that drops one of them. A replica must still vote if its disk is full,
// or if this file's inode is damaged, so then it is left to the next time.
func (l *Log) saveLeaps(leaps raft.Leaps) error {
	if leaps == l.savedLeaps || leaps == leaps.Few().Leaps() && l.savedLeaps == (raft.Leaps{}) {
		return nil
	}
	encoded, err := leaps.MarshalBinary()
	if err == nil {
		err = disk.Replace(l.opts.FS, l.opts.Dir, leapsName, disk.Seal(encoded))
	}
	if err == nil {
		l.savedLeaps = leaps
	} else if errors.Is(err, disk.ErrFull) || disk.IsUnreadable(err) {
		return nil
	}
	return err
}

// restoreLeaps writes the file again if it has been removed. A restart would forget what it had.
func (l *Log) restoreLeaps() error {
	if l.savedLeaps == (raft.Leaps{}) {
		return nil
	}
	if _, err := l.opts.FS.Stat(l.opts.FS.PathJoin(l.opts.Dir, leapsName)); !errors.Is(err, os.ErrNotExist) {
		return nil
	}
	l.savedLeaps = raft.Leaps{}
	return l.saveLeaps(l.state.Raft.Leaps)
}

// readLeaps completes those of the state. If the file is gone or damaged, they say that some are forgotten,
// and the replica gets those from its peers.
func (l *Log) readLeaps() {
	encoded, isIntact := l.readSealed(l.opts.FS.PathJoin(l.opts.Dir, leapsName))
	if isIntact && l.savedLeaps.UnmarshalBinary(encoded) == nil {
		l.state.Raft.Leaps = l.state.Raft.Leaps.Complete(l.savedLeaps)
	}
}
