package promql

import (
	"bytes"
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A layout says how a stream of columns is grouped, sorted and combined.
//
// Each column has a position, which is what it is sorted by:
//
//	the group's labels, 0x00, the block's first step as 8 bytes, and with Members the series' own labels
//
// The zero byte sorts before any label, so positions are in the order of their groups' keys.
type layout struct {
	Grid     grid
	Grouping grouping
	Reducer  aggregate.Reducer `json:",omitempty"`
	// Members keeps the series of a group apart, for an operator that needs each of them.
	// A record's key is then its position, and otherwise its group's key.
	Members bool `json:",omitempty"`
	// Rank, if set, allows leaving out the points that cannot be among a group's best.
	Rank *rank `json:",omitempty"`
}

const firstBytes = 8

func appendPosition(group []byte, first int) []byte {
	return binary.BigEndian.AppendUint64(append(group, 0), uint64(first))
}

// position appends the position of c.
func (l *layout) position(dst []byte, c column) []byte {
	dst = appendPosition(l.Grouping.apply(dst, c.key), c.first)
	if l.Members {
		dst = append(dst, c.key...)
	}
	return dst
}

// groupOf returns the labels that a record's key or a position begins with.
func groupOf(key []byte) series.Key {
	if len(key) == 0 || key[0] == 0 {
		return nil
	}
	// No name or value is empty, so only the end of the group has two zeros in a row.
	if n := bytes.Index(key, []byte{0, 0}); n >= 0 {
		return key[:n+1]
	}
	return key
}

// splitPosition undoes layout.position.
func splitPosition(position []byte) (group series.Key, first int, member series.Key) {
	group = groupOf(position)
	rest := position[len(group)+1:]
	return group, int(binary.BigEndian.Uint64(rest)), rest[firstBytes:]
}

// recordKey returns the key of the records for a position.
func (l *layout) recordKey(position []byte) series.Key {
	if l.Members {
		return position
	}
	return resultKey(groupOf(position))
}

// resultKey returns the key that a series has in a record, where the empty key means "no series".
func resultKey(labels series.Key) series.Key {
	if len(labels) == 0 {
		return series.NoLabels
	}
	return labels
}

// A span is the part of a stream of records that is wanted: what follows after, up to
// the key through if that is set. An operator may return more, unless it writes records.
type span struct {
	after   series.Cursor
	through series.Key
}

// wholeSeries widens s to the beginning of its cursor's series.
func (s span) wholeSeries() span {
	s.after.Time = series.MinTime - 1
	return s
}

// afterGroup returns a position that lies beyond all of a group's, and before the next group.
func afterGroup(group series.Key) []byte { return append(bytes.Clone(group), 0, 0xFF) }

// positions returns the least and the greatest position that s may hold. Nil stands for no limit.
func (l *layout) positions(s span) (least, greatest []byte) {
	if l.Members {
		return s.after.Key, s.through
	}
	members := s.ofMembers(l.Grid)
	return members.after.Key, members.through
}

// ofMembers turns a span of groups into the span of their members.
func (s span) ofMembers(g grid) (members span) {
	if !s.after.IsZero() {
		group, next := groupOf(s.after.Key), g.after(s.after.Time)
		members.after = series.Cursor{Key: afterGroup(group), Time: series.MinTime - 1}
		if next < g.Steps {
			members.after.Key = appendPosition(bytes.Clone(group), blockOf(next))
		}
	}
	if len(s.through) > 0 {
		members.through = afterGroup(groupOf(s.through))
	}
	return members
}

// firstWanted returns the first step of the series key that s holds, or g.Steps if it holds none.
func (s span) firstWanted(g grid, key series.Key) int {
	switch order := bytes.Compare(key, s.after.Key); {
	case order < 0, len(s.through) > 0 && bytes.Compare(key, s.through) > 0:
		return g.Steps
	case order == 0:
		return g.after(s.after.Time)
	}
	return 0
}
