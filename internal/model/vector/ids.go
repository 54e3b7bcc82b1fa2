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

// An IDGroup gives several keys their IDs and shards at once. With AVX-512 that takes half the time of one by one.
type IDGroup struct {
	hasher    series.Hasher
	placement series.Placement
	keys      int
	// texts holds the keys, each with its last word as SipHash pads it.
	texts [IDLanes][maxLaneKey + 1]byte
	// words holds a row for each word of the keys, of which rows are in use. Each key has counts words and sizes bytes.
	words         [maxLaneKey/8 + 1][IDLanes]uint64
	rows          int
	counts, sizes [IDLanes]uint64
	// A key without words has its results here already. So has any, for its shard, if a label places it.
	ids    [IDLanes]series.ID
	shards [IDLanes]int
}

// NewIDGroup returns an empty group.
func NewIDGroup(hasher series.Hasher, placement series.Placement) *IDGroup {
	return &IDGroup{hasher: hasher, placement: placement}
}

// Len returns the number of keys in the group.
func (g *IDGroup) Len() int { return g.keys }

// Add adds a key to a group that is not full. It keeps none of the key's memory.
func (g *IDGroup) Add(key series.Key) {
	lane, size := g.keys%IDLanes, len(key)
	g.keys++
	if size < 8 || size > maxLaneKey || !UsesAVX512() {
		g.ids[lane], g.shards[lane], g.counts[lane] = g.hasher.ID(key), g.placement.Shard(key), 0
		return
	}
	if g.placement.By != "" {
		g.shards[lane] = g.placement.Shard(key)
	}
	// The last word has the bytes that are left over, and the length.
	last := binary.LittleEndian.Uint64(key[size-8:])>>8>>(56-size%8*8) | uint64(size)<<56
	copy(g.texts[lane][:], key)
	binary.LittleEndian.PutUint64(g.texts[lane][size&^7:], last)
	g.counts[lane], g.sizes[lane], g.rows = uint64(size/8+1), uint64(size), max(g.rows, size/8+1)
}

// Finish empties the group, and returns the IDs and shards of its keys. They are valid until the next Add.
func (g *IDGroup) Finish() (ids []series.ID, shards []int) {
	if g.rows > 0 {
		transposeAVX512(g.words[:(g.rows+7)&^7], &g.texts)
		g.finishIDs()
	}
	if g.rows > 0 && g.placement.By == "" {
		g.finishShards()
	}
	ids, shards = g.ids[:g.keys], g.shards[:g.keys]
	g.keys, g.rows = 0, 0
	return ids, shards
}

func (g *IDGroup) finishIDs() {
	var hashes [2][IDLanes]uint64
	k0, k1 := g.hasher.Secret()
	sipHashAVX512(&hashes, g.words[:g.rows], &g.counts, k0, k1)
	for lane, count := range g.counts[:g.keys] {
		if count > 0 {
			g.ids[lane] = series.ID{Lo: hashes[0][lane], Hi: hashes[1][lane]}
		}
	}
}

// finishShards does what series.Placement.Shard does.
func (g *IDGroup) finishShards() {
	var hashes [IDLanes]uint64
	for half := range 2 {
		xxHashAVX512(&hashes, g.words[:(g.rows+3)&^3], &g.sizes, half)
	}
	for lane, count := range g.counts[:g.keys] {
		if count > 0 {
			g.shards[lane] = g.placement.ShardOfHash(hashes[lane])
		}
	}
}
