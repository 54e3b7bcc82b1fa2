package vector

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// IDLanes is how many keys an IDGroup holds.
	IDLanes = 16
	// maxLaneKey is the longest key that is hashed in a vector. One long key makes all lanes take as long.
	maxLaneKey = 511
)

// An IDGroup gives several keys their IDs at once. With AVX-512 that takes a third of the time of Hasher.ID.
type IDGroup struct {
	hasher series.Hasher
	keys   int
	// words holds a row for each word of the keys, of which rows are in use. counts says how many each key has.
	words  [maxLaneKey/8 + 1][IDLanes]uint64
	rows   int
	counts [IDLanes]uint64
	// A key without words has its ID here already.
	ids [IDLanes]series.ID
}

// NewIDGroup returns an empty group.
func NewIDGroup(hasher series.Hasher) *IDGroup { return &IDGroup{hasher: hasher} }

// Len returns the number of keys in the group.
func (g *IDGroup) Len() int { return g.keys }

// Add adds a key to a group that is not full. It keeps none of the key's memory.
func (g *IDGroup) Add(key series.Key) {
	lane, size := g.keys%IDLanes, len(key)
	g.keys++
	if size < 8 || size > maxLaneKey || !UsesAVX512() {
		g.ids[lane], g.counts[lane] = g.hasher.ID(key), 0
		return
	}
	// The last word has the bytes that are left over, and the length.
	rows := g.words[:size/8+1]
	rows[size/8][lane] = binary.LittleEndian.Uint64(key[size-8:])>>8>>(56-size%8*8) | uint64(size)<<56
	for i := 0; len(key) >= 8 && i < len(rows); i, key = i+1, key[8:] {
		rows[i][lane] = binary.LittleEndian.Uint64(key)
	}
	g.counts[lane], g.rows = uint64(len(rows)), max(g.rows, len(rows))
}

// Finish empties the group, and returns the IDs of its keys. They are valid until the next Add.
func (g *IDGroup) Finish() []series.ID {
	ids := g.ids[:g.keys]
	if g.rows > 0 {
		var hashes [2][IDLanes]uint64
		k0, k1 := g.hasher.Secret()
		sipHashAVX512(&hashes, g.words[:g.rows], &g.counts, k0, k1)
		for lane := range ids {
			if g.counts[lane] > 0 {
				ids[lane] = series.ID{Lo: hashes[0][lane], Hi: hashes[1][lane]}
			}
		}
	}
	g.keys, g.rows = 0, 0
	return ids
}
