package wal

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// A crash can spoil only the last append, since each is synced before the next begins. And it leaves each sector
// either written, or as it was: zeros, from the old end of the log on. Anything else after the last sound record is
// damage, and may have been saved.

// sectorBytes is the least that a disk writes as a whole.
const sectorBytes = 512

// A mark is what the first record of an append says of the records before it. Only commands have room for one.
type mark uint8

const (
	unmarked mark = iota
	// afterSync says that they were durable, and afterCommit that its previous entry was also on record as committed.
	afterSync
	afterCommit
)

// A remainder describes what lies after the last record that a log has taken.
type remainder struct {
	isDamaged bool
	// commit is the last entry that its marks show to be committed. A power cut may have cost the state that.
	commit raft.Position
}

func (l *Log) readRemainder(log *raft.Log) (r remainder) {
	for _, s := range l.segments[l.lastUsed()-l.segments[0].number:] {
		r.add(s, log)
	}
	for number := l.tail().number + 1; ; number++ {
		s, err := openSegment(l.opts, number)
		if err != nil {
			return r
		}
		r.isDamaged = true // a file is begun only between appends
		r.add(s, log)
		_ = s.file.Close() // it was only read
	}
}

// add searches a file for headers, from the end of its records on.
func (r *remainder) add(s *segment, log *raft.Log) {
	data, _ := s.readRest() // scan has failed already if the first record cannot be read
	r.isDamaged = r.isDamaged || !mayBeTorn(data, s.place(), log)
	for at, h := range headersIn(data, s.place()) {
		r.isDamaged = r.isDamaged || at != s.place() && h.mark != unmarked
		if h.mark == afterCommit {
			r.commit = h.before()
		}
	}
}

// mayBeTorn reports whether the rest of a file begins with no record, or with one that a crash may have cut short.
func mayBeTorn(rest []byte, at place, log *raft.Log) bool {
	from, to := 0, 2*headerBytes // the bytes that do not match their checksum
	if h, ok := parseHeader(rest, at); ok {
		if !log.Holds(h.before()) {
			return false
		}
		from, to = to, to+h.size
	}
	if to > len(rest) {
		return true
	}
	for start := from - (int(at.Offset)+from)%sectorBytes; start < to; start += sectorBytes {
		sector := rest[max(start, 0):min(start+sectorBytes, len(rest))]
		if slices.Max(sector) == 0 {
			return true
		}
	}
	return false
}
