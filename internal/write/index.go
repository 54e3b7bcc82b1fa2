package write

import "math/bits"

// An index finds a write's series by their hashes. It holds no pointers, and is
// several times quicker than a map, which took a third of a live write's time.
type index struct {
	hashes []uint64 // by entry
	slots  []int32  // entry+1, open addressed; at most half are used
	// filter has a bit set for each hash. It is small enough for another write to
	// test all of its own against it.
	filter []uint64
}

func newIndex(capacity int) index {
	size := 2 << bits.Len(uint(capacity))
	return index{make([]uint64, 0, capacity), make([]int32, size), make([]uint64, max(1, size/4))}
}

// find returns the entry with the given hash for which same is true, or else -1
// and the slot for add.
func (x *index) find(hash uint64, same func(entry int) bool) (entry, slot int) {
	// The low bits of a hash may be the same throughout, if a client writes one shard.
	for slot = int(hash>>32) & (len(x.slots) - 1); x.slots[slot] != 0; slot = (slot + 1) & (len(x.slots) - 1) {
		if entry = int(x.slots[slot]) - 1; x.hashes[entry] == hash && same(entry) {
			return entry, slot
		}
	}
	return -1, slot
}

func (x *index) add(hash uint64, slot int) {
	x.hashes = append(x.hashes, hash)
	x.slots[slot] = int32(len(x.hashes))
	word, bit := x.place(hash)
	x.filter[word] |= bit
}

func (x *index) place(hash uint64) (word int, bit uint64) {
	return int(hash>>32) & (len(x.filter) - 1), 1 << (hash >> 26 & 63)
}

// intersects reports whether both indexes hold some hash.
func (x *index) intersects(other *index) bool {
	if len(x.hashes) < len(other.hashes) {
		x, other = other, x
	}
	for _, hash := range other.hashes {
		if word, bit := x.place(hash); x.filter[word]&bit != 0 {
			if entry, _ := x.find(hash, func(int) bool { return true }); entry >= 0 {
				return true
			}
		}
	}
	return false
}
