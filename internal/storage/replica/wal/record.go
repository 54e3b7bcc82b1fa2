package wal

import (
	"encoding/binary"
	"iter"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A record is a header, the same header again, and the entry's data. With two headers, a flipped bit
// costs at most one entry's data, and never the way to the entries after it.
const headerBytes = 8 + 8 + 8 + 1 + 1 + 4 + 4 + 4

var le = binary.LittleEndian

// A header describes an entry whose Data is still to be read.
type header struct {
	raft.Entry
	// previous is the term of the entry before. It shows whether the record joins on to the log that was read.
	previous uint64
	size     int
	checksum uint32
	// mark takes the byte of Replica, for which a command has no use.
	mark mark
}

// before returns the position of the previous entry.
func (h header) before() raft.Position { return raft.Position{Term: h.previous, Index: h.Index - 1} }

// RecordBytes returns the space that an entry takes on disk.
func RecordBytes(e raft.Entry) int { return 2*headerBytes + len(e.Data) }

func appendRecord(dst []byte, e raft.Entry, previous uint64, m mark, at place) []byte {
	if e.Kind == raft.Command {
		e.Replica = int(m)
	}
	start := len(dst)
	dst = le.AppendUint64(dst, e.Index)
	dst = le.AppendUint64(dst, e.Term)
	dst = le.AppendUint64(dst, previous)
	dst = append(dst, byte(e.Kind), byte(e.Replica))
	dst = le.AppendUint32(dst, uint32(len(e.Data)))
	dst = le.AppendUint32(dst, disk.Checksum(e.Data))
	dst = le.AppendUint32(dst, headerChecksum(dst[start:], at))
	dst = append(dst, dst[start:]...)
	return append(dst, e.Data...)
}

// headerChecksum binds a header to its place, so that a misplaced block cannot pass for it.
func headerChecksum(fields []byte, at place) uint32 {
	return disk.Checksum(fields) ^ at.Offset ^ at.Segment<<24
}

// parseHeader reads the first sound header of the record at the start of src.
func parseHeader(src []byte, at place) (header, bool) {
	if len(src) < 2*headerBytes {
		return header{}, false
	}
	for _, b := range [...][]byte{src[:headerBytes], src[headerBytes : 2*headerBytes]} {
		if le.Uint64(b) == 0 || headerChecksum(b[:headerBytes-4], at) != le.Uint32(b[headerBytes-4:]) {
			continue
		}
		h := header{previous: le.Uint64(b[16:]), size: int(le.Uint32(b[26:])), checksum: le.Uint32(b[30:])}
		h.Index, h.Term = le.Uint64(b), le.Uint64(b[8:])
		h.Kind, h.Replica = raft.EntryKind(b[24]), int(b[25])
		if h.Kind == raft.Command {
			h.mark, h.Replica = mark(h.Replica), 0
		}
		return h, true
	}
	return header{}, false
}

// headersIn searches for sound headers in the bytes that begin at a place.
func headersIn(src []byte, start place) iter.Seq2[place, header] {
	return func(yield func(place, header) bool) {
		for offset := 0; offset < len(src); {
			at := place{start.Segment, start.Offset + uint32(offset)}
			switch h, ok := parseHeader(src[offset:], at); {
			case !ok:
				offset++
			case yield(at, h):
				offset += 2*headerBytes + h.size
			default:
				return
			}
		}
	}
}

// parseRecord reads the record at the start of src. The entry shares src's memory.
func parseRecord(src []byte, at place) (raft.Entry, bool) {
	h, ok := parseHeader(src, at)
	if !ok || len(src) < 2*headerBytes+h.size {
		return raft.Entry{}, false
	}
	h.Data = src[2*headerBytes:][:h.size:h.size]
	return h.Entry, disk.Checksum(h.Data) == h.checksum
}
