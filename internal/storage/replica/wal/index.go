package wal

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A log that is kept for an absent peer may have many gigabytes, and its shard waits while the replica starts.
// Of the entries that the store holds, a start needs only the places and the outline. So each such file gets an index.
//
// An index is uvarints with a checksum: the file's number, the offset of its first record, and the term of its last;
// then for each record twice its size, plus 1 if it is a landmark. Open reads only the landmarks, and the first and
// the last record. An index is never synced. A file whose index is missing or does not fit is read whole.
// That includes one which ends with replaced records, on which others in the next file may build.

const indexSuffix = ".index"

func (s *segment) indexPath() string { return strings.TrimSuffix(s.path, segmentSuffix) + indexSuffix }

// put gives an entry its place, and drops those that were there or later. previous is the term of the entry before.
func (l *Log) put(e raft.Entry, previous uint64, at place) {
	l.places = append(l.places[:e.Index-l.state.Raft.Base.Index-1], at)
	s := l.segment(at.Segment)
	if s.lastTerm = e.Term; e.Kind != raft.Command || e.Term != previous {
		s.landmarks = append(s.landmarks, at.Offset)
	}
}

// IndexKept writes the index of each file that the store holds, and that stays after a trim through an index.
// Nothing depends on that, so it reports no failure.
func (l *Log) IndexKept(trimmed uint64) {
	first := l.firstKept(trimmed)
	for _, s := range l.segments {
		if first <= s.number && l.isStored(s) && !s.isIndexed {
			s.isIndexed = true
			l.writeIndex(s)
		}
	}
}

func (l *Log) isStored(s *segment) bool { return s.number < l.state.Stored.Start.Segment }

func (l *Log) writeIndex(s *segment) {
	places := l.places[l.countBefore(s.number):l.countBefore(s.number+1)]
	if len(places) == 0 {
		return
	}
	var index []byte
	for _, field := range [...]uint64{uint64(s.number), uint64(places[0].Offset), s.lastTerm} {
		index = binary.AppendUvarint(index, field)
	}
	for i, at := range places {
		end := uint32(s.end)
		if i+1 < len(places) {
			end = places[i+1].Offset
		}
		field := 2 * uint64(end-at.Offset)
		if _, isLandmark := slices.BinarySearch(s.landmarks, at.Offset); isLandmark {
			field++
		}
		index = binary.AppendUvarint(index, field)
	}
	if f, err := l.opts.FS.Create(s.indexPath(), vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.Write(disk.Seal(index))
		_ = f.Close()
	}
}

// An indexedRecord is one that an index lists.
type indexedRecord struct {
	header
	at         place
	isLandmark bool
}

// skipIndexed adds the records of s from offset on to the log, as far as its index lists them. It returns where they end.
func (l *Log) skipIndexed(s *segment, offset int64, log *raft.Log) (end int64) {
	if !l.isStored(s) {
		return offset
	}
	records, lastTerm, end := l.readIndex(s, offset)
	if len(records) == 0 || int64(records[0].at.Offset) != offset || end > s.size || !s.readHeaders(records) {
		return offset
	}
	first := records[0]
	joins := first.Index > l.state.Raft.Base.Index && log.Holds(raft.Position{Term: first.previous, Index: first.Index - 1})
	if !joins || records[len(records)-1].Term != lastTerm {
		return offset
	}
	for _, r := range records {
		log.Add(r.Entry)
		l.put(r.Entry, r.previous, r.at)
	}
	s.isIndexed = true
	return end
}

// readIndex returns the records from offset on, without their headers. It returns none unless the index is sound.
func (l *Log) readIndex(s *segment, offset int64) (records []indexedRecord, lastTerm uint64, end int64) {
	index, isIntact := l.readSealed(s.indexPath())
	if !isIntact {
		return nil, 0, 0
	}
	var fields []uint64
	for field, n := binary.Uvarint(index); n > 0; field, n = binary.Uvarint(index) {
		fields, index = append(fields, field), index[n:]
	}
	if len(fields) < 3 || fields[0] != uint64(s.number) {
		return nil, 0, 0
	}
	end, lastTerm = int64(fields[1]), fields[2]
	for _, field := range fields[3:] {
		if end >= offset {
			r := indexedRecord{at: place{s.number, uint32(end)}, isLandmark: field%2 == 1}
			r.size = int(field/2) - 2*headerBytes
			records = append(records, r)
		}
		end += int64(field / 2)
	}
	return records, lastTerm, end
}

// readHeaders fills in those of some consecutive records, and reports whether the ones that it has read fit the rest.
func (s *segment) readHeaders(records []indexedRecord) bool {
	for i := range records {
		r := &records[i]
		if i > 0 {
			before := records[i-1].Position
			r.Kind, r.previous, r.Position = raft.Command, before.Term, raft.Position{Term: before.Term, Index: before.Index + 1}
		}
		if i > 0 && i < len(records)-1 && !r.isLandmark {
			continue
		}
		h, ok := s.readHeader(r.at)
		if !ok || h.size != r.size || i > 0 && (h.Index != r.Index || h.previous != r.previous) {
			return false
		}
		r.header = h
	}
	return true
}

// readHeader also reads the data of an entry that is no command, since that is part of the outline.
func (s *segment) readHeader(at place) (h header, ok bool) {
	start := int64(at.Offset)
	data, _ := s.read(start, start+2*headerBytes) // too few bytes are no header
	if h, ok = parseHeader(data, at); !ok || h.Kind == raft.Command {
		return h, ok
	}
	data, _ = s.read(start, start+2*headerBytes+int64(h.size))
	h.Entry, ok = parseRecord(data, at)
	return h, ok
}
