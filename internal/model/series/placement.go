package series

import (
	"cmp"
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// A Placement says which shard holds a written series. It is part of the disk format.
//
// It is linear hashing. A cluster grows by splitting its shards one at a time, in order, and begins again at shard 0
// each time that it has doubled. A shard's number is the remainder of its hashes, before and after. From two shards:
//
//	3 shards:  0 mod 4   1 mod 2   2 mod 4
//	4 shards:  0 mod 4   1 mod 4   2 mod 4   3 mod 4
//	5 shards:  0 mod 8   1 mod 4   2 mod 4   3 mod 4   4 mod 8
type Placement struct {
	Shards int
	// First is how many shards the cluster began with. Zero stands for Shards.
	First int
	// By, if set, is the label whose value alone places the series that have it.
	By string
}

// Hash returns the hash that places a series.
func (p Placement) Hash(key Key) uint64 {
	if p.By != "" {
		if value := key.Get(p.By); len(value) > 0 {
			return xxhash.Sum64(value)
		}
	}
	return xxhash.Sum64(key)
}

// Shard returns the shard that holds a series.
func (p Placement) Shard(key Key) int { return p.ShardOfHash(p.Hash(key)) }

// ShardOfValue returns the shard of every series whose label By has that value, which is not empty.
func (p Placement) ShardOfValue(value []byte) int { return p.ShardOfHash(xxhash.Sum64(value)) }

// ShardOfHash returns the shard of the series that have this Hash.
func (p Placement) ShardOfHash(hash uint64) int {
	base := p.base()
	shard := int(hash % uint64(2*base))
	if shard >= p.Shards {
		shard -= base
	}
	return shard
}

// Residue returns the hashes that a shard holds.
func (p Placement) Residue(shard int) Residue {
	base := p.base()
	if p.Shards-base <= shard && shard < base {
		return Residue{shard, base}
	}
	return Residue{shard, 2 * base}
}

// ShardsOf returns, in rising order, the shards that hold any of a residue's hashes.
// The residue is a shard's in the same cluster, at any time.
func (p Placement) ShardsOf(r Residue) []int {
	shards := []int{p.ShardOfHash(uint64(r.Remainder))}
	for shard := r.Remainder + r.Modulus; shard < p.Shards; shard += r.Modulus {
		shards = append(shards, shard)
	}
	return shards
}

// NextParent returns the shard that is split next. Its new half is shard number Shards.
func (p Placement) NextParent() int { return p.Shards - p.base() }

// base returns how many shards there were when they were last all of one size.
func (p Placement) base() int {
	first := cmp.Or(p.First, p.Shards)
	base := first << (bits.Len(uint(p.Shards)) - bits.Len(uint(first)))
	if base > p.Shards {
		base /= 2
	}
	return base
}
