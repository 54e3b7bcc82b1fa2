package wal

import (
	"errors"
	"io"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// salvage reads what it can of a damaged log. Damage to entries that the store holds costs nothing: the log then
// begins after them. Unless it can go on past the damage, it ends there, and what lies beyond is copied before it is erased.
func (l *Log) salvage() (Contents, error) {
	if stored := l.state.Stored; stored.Base.Index > l.state.Raft.Base.Index {
		l.state.Raft.Base, l.state.Start = stored.Base, stored.Start
	}
	found := Contents{State: l.state.Raft}
	err := l.scanAll(&found.Log, l.scanPastGaps)
	if !errors.Is(err, disk.ErrCorrupt) || len(l.segments) == 0 {
		return found, err
	}
	found.Damaged = true
	return found, l.copyAside()
}

// copyAside copies the files from the one in which the sound entries end.
func (l *Log) copyAside() error { return l.copyFiles(l.opts.SalvageDir, l.lastUsed()) }

// CopyTail copies the files that have uncommitted entries to a new folder inside another.
func (l *Log) CopyTail(into string) error { return l.copyFiles(into, l.firstKept(l.commit.Index)) }

// copyFiles copies the state, and the files from a number on.
func (l *Log) copyFiles(into string, first uint32) error {
	fs := l.opts.FS
	names, err := fs.List(l.opts.Dir)
	if err != nil {
		return err
	}
	dir, err := disk.FreePath(fs, into, fs.PathBase(l.opts.Dir))
	if err == nil {
		err = disk.MakeDir(fs, dir)
	}
	for _, name := range names {
		path := fs.PathJoin(l.opts.Dir, name)
		if err == nil && (name == stateName || strings.HasSuffix(name, segmentSuffix) && path >= segmentPath(l.opts, first)) {
			err = copyReadable(fs, path, fs.PathJoin(dir, name))
		}
	}
	if err != nil {
		return errors.Join(disk.WriteError(err), fs.RemoveAll(dir))
	}
	return disk.SyncDir(fs, dir)
}

// copyReadable copies a file, with zeros for the blocks that cannot be read.
func copyReadable(fs vfs.FS, from, to string) error {
	source, err := disk.Open(fs, from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := disk.Create(fs, to)
	if err != nil {
		return err
	}
	block := make([]byte, pageBytes)
	for at := int64(0); at < source.Size && err == nil; at += int64(len(block)) {
		n, failure := source.ReadAt(block, at)
		if clear(block[n:]); !errors.Is(failure, io.EOF) {
			n = len(block)
		}
		_, err = target.Write(block[:n])
	}
	return errors.Join(err, target.Sync(), target.Close())
}
