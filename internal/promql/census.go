package promql

import (
	"maps"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A census estimates the number of distinct positions, from the few whose hashes begin with some zeros.
type census struct {
	hashes map[uint64]struct{}
	zeros  int
}

// censusSize keeps the estimate within about a tenth, in a few KiB.
const censusSize = 256

func (c *census) add(position []byte) {
	hash := xxhash.Sum64(position)
	if bits.LeadingZeros64(hash) < c.zeros {
		return
	}
	if c.hashes == nil {
		c.hashes = make(map[uint64]struct{})
	}
	if c.hashes[hash] = struct{}{}; len(c.hashes) > censusSize {
		c.zeros++
		maps.DeleteFunc(c.hashes, func(hash uint64, _ struct{}) bool { return bits.LeadingZeros64(hash) < c.zeros })
	}
}

func (c *census) count() int { return len(c.hashes) << c.zeros }
