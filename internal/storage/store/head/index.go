package head

import (
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/huge"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// An index maps series' numbers to references, of which 0 is none. The zero value is empty.
//
// Numbers are given in turn and never again, so those of live series are dense at first, and
// thin out with churn. The index takes from 7 bytes a series if they are dense, and from 43 if not.
type index struct {
	buckets []bucket
	used    int
}

// A bucket has the references of some consecutive numbers. It fills half a cache line.
type bucket struct {
	key  uint64 // 0 in a free bucket
	refs [bucketRefs]uint32
}

const bucketRefs = 6

func keyOf(number uint64) uint64 { return number/bucketRefs + 1 }

func (x *index) bytes() int64 { return int64(len(x.buckets)) * int64(unsafe.Sizeof(bucket{})) }

// bucketsFor returns how many buckets an index needs if so many are in use, and indexBytes their size.
func bucketsFor(used int) int   { return used*4/3 + 1 }
func indexBytes(used int) int64 { return int64(bucketsFor(used)) * int64(unsafe.Sizeof(bucket{})) }

// home keeps consecutive keys side by side, where they do not collide. There must be buckets.
func (x *index) home(key uint64) *bucket { return &x.buckets[uint32(key)%uint32(len(x.buckets))] }

// probe returns a key's bucket, or the free one that it would take.
// Its neighbours are likely taken too, so after a collision it goes on at random.
func (x *index) probe(key uint64) *bucket {
	b := x.home(key)
	for salt := key; b.key != key && b.key != 0; salt += 1 << 48 {
		b = x.home(series.Mix(salt))
	}
	return b
}

func (x *index) get(number uint64) uint32 {
	if x.used == 0 {
		return 0
	}
	return x.probe(keyOf(number)).refs[number%bucketRefs]
}

// find is place without a change of the index. It returns nil if the number has no bucket yet.
func (x *index) find(number uint64) *uint32 {
	if x.used > 0 {
		if b := x.probe(keyOf(number)); b.key != 0 {
			return &b.refs[number%bucketRefs]
		}
	}
	return nil
}

// prefetch starts loading what get will need.
func (x *index) prefetch(number uint64) {
	if x.used > 0 {
		vector.PrefetchAt(x.home(keyOf(number)))
	}
}

// place returns where a number's reference is, until the next reserve. That must have made room for it.
func (x *index) place(number uint64) *uint32 {
	b := x.probe(keyOf(number))
	if b.key == 0 {
		b.key = keyOf(number)
		x.used++
	}
	return &b.refs[number%bucketRefs]
}

// reserve makes room for so many more buckets.
func (x *index) reserve(more int) {
	needed := bucketsFor(x.used + more)
	if needed <= len(x.buckets) {
		return
	}
	old := x.buckets
	x.buckets = huge.Make[bucket](max(needed, len(old)*3/2))
	for _, b := range old {
		if b.key != 0 {
			*x.probe(b.key) = b
		}
	}
}

// all yields each number that has a reference.
func (x *index) all(yield func(number uint64, ref uint32) bool) {
	for _, b := range x.buckets {
		for i, ref := range b.refs {
			if ref != 0 && !yield((b.key-1)*bucketRefs+uint64(i), ref) {
				return
			}
		}
	}
}
