package series

import (
	"cmp"
	"fmt"
	"slices"
)

// A Residue is the series whose Placement.Hash is Remainder modulo Modulus. That is what a shard holds, whose number is
// the Remainder. Unlike the number, it means the same series however the cluster grows.
// The moduli of one cluster are its first count of shards, doubled any number of times.
type Residue struct {
	Remainder int `json:"remainder"`
	Modulus   int `json:"modulus"`
}

func (r Residue) String() string { return fmt.Sprintf("%d mod %d", r.Remainder, r.Modulus) }

// IsValid reports whether r holds any hash. The other methods need that.
func (r Residue) IsValid() bool { return 0 <= r.Remainder && r.Remainder < r.Modulus }

// Holds reports whether the series with this hash are among r.
func (r Residue) Holds(hash uint64) bool { return hash%uint64(r.Modulus) == uint64(r.Remainder) }

// Halves returns what a shard keeps when it is split, and what goes to the new shard.
func (r Residue) Halves() (kept, moved Residue) {
	return Residue{r.Remainder, 2 * r.Modulus}, Residue{r.Remainder + r.Modulus, 2 * r.Modulus}
}

// Contains reports whether r holds every hash that another residue does.
func (r Residue) Contains(other Residue) bool {
	return other.Modulus%r.Modulus == 0 && r.Holds(uint64(other.Remainder))
}

// Overlaps reports whether two residues have any hash in common. They may be of clusters of different shapes.
func (r Residue) Overlaps(other Residue) bool {
	gcd, rest := r.Modulus, other.Modulus
	for rest != 0 {
		gcd, rest = rest, gcd%rest
	}
	return r.Remainder%gcd == other.Remainder%gcd
}

// CoverOnce reports whether the residues are of one cluster, and every hash is in exactly one of them.
func CoverOnce(residues []Residue) bool {
	if len(residues) == 0 || slices.ContainsFunc(residues, func(r Residue) bool { return !r.IsValid() }) {
		return false
	}
	unused := make(map[Residue]bool)
	for _, r := range residues {
		unused[r] = true
	}
	byModulus := func(a, b Residue) int { return cmp.Compare(a.Modulus, b.Modulus) }
	least, most := slices.MinFunc(residues, byModulus).Modulus, slices.MaxFunc(residues, byModulus).Modulus
	var cover func(Residue) bool
	cover = func(r Residue) bool {
		if unused[r] {
			delete(unused, r)
			return true
		}
		kept, moved := r.Halves()
		return r.Modulus <= most/2 && cover(kept) && cover(moved)
	}
	isCovered := len(unused) == len(residues)
	for remainder := 0; isCovered && remainder < least; remainder++ {
		isCovered = cover(Residue{remainder, least})
	}
	return isCovered && len(unused) == 0
}
