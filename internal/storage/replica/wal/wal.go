package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// Options configure a Log.
type Options struct {
	FS  vfs.FS
	Dir string
	// Owner names the replica. A log that was made for another is refused.
	Owner string
	// SegmentBytes is the size at which a new file is begun. The default is 16 MiB.
	SegmentBytes int64
	// HeldBackBytes are kept allocated beyond the last record, so that a full disk can still take
	// elections, fences and deletions. The default is 256 KiB.
	HeldBackBytes int64
	// SalvageDir lets Open go on with what is sound of a damaged log, once it has copied the rest to that folder.
	// Without it, Open fails with disk.ErrCorrupt, and changes nothing.
	SalvageDir string
}

func (o Options) segmentBytes() int64  { return cmp.Or(o.SegmentBytes, 16<<20) }
func (o Options) heldBackBytes() int64 { return cmp.Or(o.HeldBackBytes, 256<<10) }

// lastBytes is the part of what is held back that commands leave to elections and fences.
func (o Options) lastBytes() int64 { return o.heldBackBytes() / 8 }

// padBytes of zeros follow a small write that passes the end of its file. A sync that makes a file longer
// also commits the file system's journal, which costs the disk several times more than the write does.
func (o Options) padBytes() int64 { return o.heldBackBytes() / 4 }

// A Log is an open log. It is not safe for concurrent use. After an error from Save, it must be opened again.
type Log struct {
	opts      Options
	stateFile vfs.File
	state     state
	encoded   []byte // state, but for its commit
	commit    raft.Position
	// marked is the last entry that the records showed to be committed when they were opened.
	marked raft.Position
	// savedLeaps is what the file of the leaps holds.
	savedLeaps raft.Leaps

	segments []*segment
	// places holds where each entry after the base begins.
	places []place
	// lacking is the most that could not be allocated, since the disk last had room.
	lacking int64
}

// A place is where a record begins.
type place struct{ Segment, Offset uint32 }

// A DamageError says that an entry is no longer as it was written. The rest of the log is sound.
type DamageError struct{ Index uint64 }

func (e *DamageError) Error() string { return fmt.Sprintf("entry %d of the log is damaged", e.Index) }

// Save makes an update durable.
func (l *Log) Save(update raft.Update) error {
	if update.State.Version > l.state.Raft.Version && len(update.Entries) > 0 { // they may be of that version
		next := l.state
		next.Raft.Version = update.State.Version
		if err := l.saveState(next, l.commit); err != nil {
			return err
		}
	}
	if err := l.append(update.Entries, update.PrevTerm); err != nil {
		return err
	}
	next := l.state
	next.Raft = update.State
	if trimmed := int(next.Raft.Base.Index - l.state.Raft.Base.Index); trimmed > 0 {
		if update.Reset {
			trimmed = len(l.places)
		}
		l.places = slices.Delete(l.places, 0, trimmed)
		next.Start = l.placeAfter(0)
	}
	if next.Raft.Version >= raft.NamesNodes { // an older state has no room for them
		next.Rosters = update.Rosters
	}
	if update.Stored.Index > max(next.Stored.Base.Index, next.Raft.Base.Index) {
		next.Stored = checkpoint{update.Stored, l.placeAfter(int(update.Stored.Index - next.Raft.Base.Index))}
	}
	switch {
	case next != l.state || update.SaveCommit:
		return l.saveState(next, update.Commit)
	case update.Commit != l.commit:
		l.commit = update.Commit
		return l.writeState()
	default:
		return nil
	}
}

// placeAfter returns the place of the entry that follows the first count, or where it will be.
func (l *Log) placeAfter(count int) place {
	if count < len(l.places) {
		return l.places[count]
	}
	return l.tail().place()
}

// lastUsed returns the number of the file in which the entries end.
func (l *Log) lastUsed() uint32 {
	if len(l.places) == 0 {
		return l.state.Start.Segment
	}
	return l.places[len(l.places)-1].Segment
}

func (l *Log) tail() *segment { return l.segments[len(l.segments)-1] }

// append writes entries and syncs them. previous is the term of the entry before them.
func (l *Log) append(entries []raft.Entry, previous uint64) error {
	if len(entries) == 0 {
		return nil
	}
	size := 0
	for _, e := range entries {
		size += RecordBytes(e)
	}
	tail := l.tail()
	records, m := make([]byte, 0, size), afterSync
	if l.commit.Index == entries[0].Index-1 {
		m = afterCommit
	}
	for _, e := range entries {
		at := place{tail.number, uint32(tail.end) + uint32(len(records))}
		l.put(e, previous, at)
		records = appendRecord(records, e, previous, m, at)
		previous, m = e.Term, unmarked
	}
	return tail.append(records, l.opts.padBytes())
}

// Entries returns the entries from first through last, or as many as fit in maxBytes, but at least one.
// They are the caller's to keep. It stops before a damaged entry, and fails with a DamageError if that is the first.
func (l *Log) Entries(first, last uint64, maxBytes int) ([]raft.Entry, error) {
	base := l.state.Raft.Base.Index
	var entries []raft.Entry
	for index := first; index <= last && maxBytes > 0; {
		places := l.places[index-base-1:]
		count, end := l.run(places, int(last-index+1), maxBytes)
		data, err := l.segment(places[0].Segment).read(int64(places[0].Offset), end)
		if err != nil && !errors.Is(err, disk.ErrCorrupt) {
			return nil, err
		}
		for _, at := range places[:count] {
			e, ok := parseRecord(data[min(len(data), int(at.Offset-places[0].Offset)):], at)
			switch {
			case ok && e.Index == index:
				entries = append(entries, e)
				index++
			case len(entries) > 0:
				return entries, nil
			default:
				return nil, &DamageError{index}
			}
		}
		maxBytes -= len(data)
		if index <= last && l.places[index-base-1].Segment == places[0].Segment {
			break // the next entry did not fit
		}
	}
	return entries, nil
}

// run returns how many of places, up to limit, to read in one piece, and the offset at which that piece ends.
func (l *Log) run(places []place, limit, maxBytes int) (count int, end int64) {
	from := places[0]
	for count < limit && places[count].Segment == from.Segment {
		next := l.segment(from.Segment).end
		if count+1 < len(places) && places[count+1].Segment == from.Segment {
			next = int64(places[count+1].Offset)
		}
		if count > 0 && next-int64(from.Offset) > int64(maxBytes) {
			break
		}
		count, end = count+1, next
	}
	return count, end
}

func (l *Log) segment(number uint32) *segment { return l.segments[number-l.segments[0].number] }

// Len returns the number of entries.
func (l *Log) Len() int { return len(l.places) }

// Bytes returns the size of the log's files.
func (l *Log) Bytes() (bytes int64) {
	for _, s := range l.segments {
		bytes += s.end
	}
	return bytes
}

// BytesThrough returns about how much of that holds the entries through index.
func (l *Log) BytesThrough(index uint64) int64 {
	count := min(index-min(index, l.state.Raft.Base.Index), uint64(len(l.places)))
	if count == 0 {
		return 0
	}
	last := l.places[count-1]
	bytes := int64(last.Offset) - int64(l.state.Start.Offset)
	for _, s := range l.segments[:last.Segment-l.segments[0].number] {
		bytes += s.end
	}
	return bytes
}

// MemoryBytes returns what the places of the entries may take, in a slice that has just grown.
func (l *Log) MemoryBytes() int64 { return 2 * int64(len(l.places)) * int64(unsafe.Sizeof(place{})) }

// Boundary returns the highest index up to limit through which trimming frees whole files, or 0 if none would be.
func (l *Log) Boundary(limit uint64) uint64 {
	if count := l.countBefore(l.firstKept(limit)); count > 0 {
		return l.state.Raft.Base.Index + count
	}
	return 0
}

// FreedBy returns the size of the files that trimming through an index would free.
func (l *Log) FreedBy(index uint64) (bytes int64) {
	for _, s := range l.segments[:l.firstKept(index)-l.segments[0].number] {
		bytes += s.end
	}
	return bytes
}

// EndOfFile returns the last index in the file that holds an entry.
func (l *Log) EndOfFile(index uint64) uint64 {
	base := l.state.Raft.Base.Index
	return base + l.countBefore(l.places[index-base-1].Segment+1)
}

// EndOfFiles returns the last index in the first files that together have at least so many bytes, and some entry.
func (l *Log) EndOfFiles(bytes int64) uint64 {
	base := l.state.Raft.Base.Index
	for _, s := range l.segments {
		if bytes -= s.end; bytes <= 0 {
			if count := l.countBefore(s.number + 1); count > 0 {
				return base + count
			}
		}
	}
	return base + uint64(len(l.places))
}

// firstKept returns the number of the first file that trimming through an index would leave.
func (l *Log) firstKept(index uint64) uint32 {
	base := l.state.Raft.Base.Index
	if index <= base {
		return l.segments[0].number
	}
	return l.placeAfter(int(min(index-base, uint64(len(l.places))))).Segment
}

// countBefore returns how many entries lie in the files before the one with a number.
func (l *Log) countBefore(number uint32) uint64 {
	count, _ := slices.BinarySearchFunc(l.places, number, func(p place, number uint32) int {
		return cmp.Compare(p.Segment, number)
	})
	return uint64(count)
}

// Close closes the files. Everything that Save was given is durable already.
func (l *Log) Close() error { return errors.Join(l.stateFile.Close(), l.closeSegments()) }

func (l *Log) closeSegments() (err error) {
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments = nil
	return err
}
