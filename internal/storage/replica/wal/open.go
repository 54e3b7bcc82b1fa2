package wal

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Create makes an empty log with the given state, in place of anything in opts.Dir.
func Create(opts Options, initial raft.State) error {
	if err := opts.FS.RemoveAll(opts.Dir); err != nil {
		return err
	}
	if err := disk.MakeDir(opts.FS, opts.Dir); err != nil {
		return err
	}
	first, err := createSegment(opts, 1)
	if err != nil {
		return err
	}
	path := opts.FS.PathJoin(opts.Dir, stateName)
	l := &Log{opts: opts, segments: []*segment{first}}
	if l.stateFile, err = disk.OpenInPlace(opts.FS, path+".new"); err != nil {
		return errors.Join(err, first.file.Close())
	}
	err = l.saveState(state{Owner: opts.Owner, Raft: initial, Start: first.place(), Hold: NoHold}, initial.Base.Position)
	if err = errors.Join(err, l.Close()); err != nil {
		return err
	}
	if err := opts.FS.Rename(path+".new", path); err != nil {
		return disk.WriteError(err)
	}
	return disk.SyncDir(opts.FS, opts.Dir)
}

// Contents is what Open found. All of it is durable.
type Contents struct {
	State  raft.State
	Log    raft.Log
	Commit uint64
	// Damaged says that saved entries may be missing. State.Lost is then set.
	Damaged bool
}

// Open opens the log that Create made.
func Open(opts Options) (*Log, Contents, error) {
	path := opts.FS.PathJoin(opts.Dir, stateName)
	_, err := opts.FS.Stat(path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, Contents{}, ErrBlank
	} else if err != nil {
		return nil, Contents{}, disk.ReadError(path, err)
	}
	l := &Log{opts: opts}
	if l.stateFile, err = disk.OpenInPlace(opts.FS, path); err != nil {
		return nil, Contents{}, disk.ReadError(path, err)
	}
	if err := l.readState(path); err != nil {
		return nil, Contents{}, errors.Join(err, l.Close())
	}
	_ = l.stateFile.Preallocate(0, maxStateBytes) // version 4's grows, perhaps on a full disk; one that is full now must open too
	contents, err := l.load()
	if err != nil {
		return nil, Contents{}, errors.Join(err, l.Close())
	}
	return l, contents, nil
}

func (l *Log) load() (Contents, error) {
	found := Contents{State: l.state.Raft}
	err := l.scanAll(&found.Log, l.scan)
	if errors.Is(err, disk.ErrCorrupt) && l.opts.SalvageDir != "" {
		found, err = l.salvage()
	}
	if err != nil {
		return Contents{}, err
	}
	commit := l.commit
	if found.Damaged {
		found.State.Lost, commit = true, found.State.Base.Position
	}
	if l.marked.Index > commit.Index && found.Log.Holds(l.marked) { // a power cut may have cost the state that
		commit = l.marked
	}
	found.Commit = commit.Index

	// The loss must be on record before its traces are erased. But the state may count on entries
	// that the last process never synced, so those come first.
	if err := l.rewriteUncommitted(commit.Index); err != nil {
		return Contents{}, err
	}
	next := l.state
	next.Raft = found.State
	if err := l.saveState(next, commit); err != nil {
		return Contents{}, err
	}
	if err := l.removeStrays(); err != nil {
		return Contents{}, err
	}
	if err := l.eraseTornEnd(); err != nil {
		return Contents{}, err
	}
	return found, l.holdBack()
}

// scanAll reads the log from its start. With disk.ErrCorrupt, log has the entries before the damage.
func (l *Log) scanAll(log *raft.Log, scan func(*segment, int64, *raft.Log) (bool, error)) error {
	if err := l.closeSegments(); err != nil {
		return err
	}
	*log, l.places, l.marked = raft.NewLog(l.state.Raft.Base), nil, raft.Position{}
	for at := l.state.Start; ; at = (place{Segment: at.Segment + 1}) {
		s, err := openSegment(l.opts, at.Segment)
		if errors.Is(err, os.ErrNotExist) && len(l.segments) > 0 {
			break
		}
		if err != nil {
			return disk.ReadError(segmentPath(l.opts, at.Segment), err)
		}
		l.segments = append(l.segments, s)
		joined, err := scan(s, l.skipIndexed(s, int64(at.Offset), log), log)
		if err != nil {
			return err
		}
		if !joined {
			break
		}
	}
	rest := l.readRemainder(log)
	if rest.isDamaged && rest.commit.Index > l.commit.Index { // the log can go on past bad data before that
		l.commit = rest.commit
		return l.scanAll(log, scan)
	}
	// The commit position was written only once its entry was durable.
	if !log.Holds(l.commit) {
		return disk.Corrupt(l.opts.Dir, "the saved entries %d to %d are missing", log.Last().Index+1, l.commit.Index)
	}
	if rest.isDamaged {
		return disk.Corrupt(l.opts.Dir, "the records after entry %d are damaged, and no crash explains that", log.Last().Index)
	}
	return nil
}

func openSegment(opts Options, number uint32) (*segment, error) {
	s := &segment{number: number, path: segmentPath(opts, number)}
	info, err := opts.FS.Stat(s.path)
	if err != nil {
		return nil, err
	}
	s.size = info.Size()
	s.file, err = opts.FS.OpenReadWrite(s.path, vfs.WriteCategoryUnspecified)
	return s, err
}

// scan adds the records of s from offset on to the log. It returns false if one does not join on to the log.
func (l *Log) scan(s *segment, offset int64, log *raft.Log) (joined bool, _ error) {
	base := l.state.Raft.Base.Index
	r := bufio.NewReaderSize(io.NewSectionReader(s.file, offset, max(0, s.size-offset)), 64<<10)
	var data []byte
	for s.end = offset; ; {
		headers, err := r.Peek(2 * headerBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			return false, disk.ReadError(s.path, err)
		}
		h, ok := parseHeader(headers, s.place())
		size := int64(2*headerBytes + h.size)
		if !ok || s.end+size > s.size {
			return true, nil
		}
		if h.Index <= base || !log.Holds(h.before()) {
			return false, nil
		}
		data = slices.Grow(data[:0], int(size))[:size]
		if _, err := io.ReadFull(r, data); err != nil {
			return false, disk.ReadError(s.path, err)
		}
		// Bad data in a committed entry is damage, which a peer makes up for.
		// In a later one, it may be a write that a crash cut short.
		// The log cannot go on past a roster that it cannot read.
		isNeeded := h.Index > l.commit.Index || h.Kind == raft.Seats
		if isNeeded && disk.Checksum(data[2*headerBytes:]) != h.checksum {
			return false, nil
		}
		h.Data = data[2*headerBytes:]
		if h.mark == afterCommit {
			l.marked = h.before()
		}
		log.Add(h.Entry)
		l.put(h.Entry, h.previous, s.place())
		s.end += size
	}
}

// rewriteUncommitted makes the entries after commit durable. A sync alone would not do: if the last
// process's sync failed, the kernel may still show them, and yet never write them.
func (l *Log) rewriteUncommitted(commit uint64) error {
	uncommitted := l.places[commit-l.state.Raft.Base.Index:]
	tail := l.tail()
	i := slices.IndexFunc(uncommitted, func(at place) bool { return at.Segment == tail.number })
	if i < 0 {
		return nil
	}
	from := int64(uncommitted[i].Offset)
	records := io.NewSectionReader(tail.file, from, tail.end-from)
	if _, err := io.Copy(io.NewOffsetWriter(tail.file, from), records); err != nil {
		return disk.WriteError(err)
	}
	return disk.WriteError(tail.file.SyncData())
}

// removeStrays deletes the segments that were trimmed, or that lie beyond damage, and the indexes that are not in use.
func (l *Log) removeStrays() error {
	names, err := l.opts.FS.List(l.opts.Dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		path := l.opts.FS.PathJoin(l.opts.Dir, name)
		used := slices.ContainsFunc(l.segments, func(s *segment) bool { return s.path == path || s.isIndexed && s.indexPath() == path })
		if used || !strings.HasSuffix(name, segmentSuffix) && !strings.HasSuffix(name, indexSuffix) {
			continue
		}
		if err := l.opts.FS.Remove(path); err != nil && (!disk.IsUnreadable(err) || l.wouldRead(path)) {
			return disk.ReadError(path, err)
		}
	}
	return disk.SyncDir(l.opts.FS, l.opts.Dir)
}

// wouldRead reports whether a stray file is a segment that the log may grow into.
func (l *Log) wouldRead(path string) bool {
	return strings.HasSuffix(path, segmentSuffix) && path > l.tail().path
}

// eraseTornEnd puts zeros after the last record. Whole records may lie there, which later ones would revive.
func (l *Log) eraseTornEnd() error {
	const blockBytes = 64 << 10
	tail := l.tail()
	erased := false
	for at := tail.end; at < tail.size; at += blockBytes {
		end := min(at+blockBytes, tail.size)
		zeros := make([]byte, end-at)
		if block, _ := tail.read(at, end); bytes.Equal(block, zeros) { // what cannot be read is overwritten too
			continue
		}
		if _, err := tail.file.WriteAt(zeros, at); err != nil {
			return disk.WriteError(err)
		}
		erased = true
	}
	if !erased {
		return nil
	}
	return disk.WriteError(tail.file.SyncData())
}

// holdBack finds the space that an earlier process held back, and allocates what is missing.
func (l *Log) holdBack() error {
	tail := l.tail()
	if disk.CopiesOnWrite(tail.file) {
		exempt, err := disk.OpenInPlace(l.opts.FS, tail.path)
		if err != nil {
			return err
		}
		_ = tail.file.Close() // all of it is synced
		tail.file = exempt
	}
	// A full XFS refuses to allocate space again, and a tmpfs tells of it in no other way.
	tail.allocated = disk.AllocatedEnd(tail.file, max(tail.end, tail.size))
	for bytes := l.opts.heldBackBytes(); bytes >= l.opts.lastBytes() && !tail.allocate(bytes); bytes /= 2 {
		l.lacking = l.opts.heldBackBytes()
	}
	return nil
}
