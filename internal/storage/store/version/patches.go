package version

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A patch is a part of a segment that a mend has asked the peers for. It may show the entries up to Reach.
type patch struct {
	Series NumberSet
	Times  piece.Range
	Reach  uint64
}

// Patches are the parts that one mend has asked for.
type Patches []patch

// maxPatches bounds what a mend adds to the manifest. The last patch grows to cover all further ones.
const maxPatches = 64

// Add notes that some times of a series may show the entries up to reach.
func (all *Patches) Add(number uint64, times piece.Range, reach uint64) {
	i := slices.IndexFunc(*all, func(p patch) bool { return p.Times == times && p.Reach == reach })
	if i < 0 {
		if len(*all) < maxPatches {
			*all = append(*all, patch{Series: NumberSet{roaring64.New()}, Times: times})
		}
		i = len(*all) - 1
	}
	p := &(*all)[i]
	p.Series.Add(number)
	p.Times, p.Reach = p.Times.Hull(times), max(p.Reach, reach)
}

// Touch reports whether any covers a part of a series' times.
func (all Patches) Touch(number uint64, times piece.Range) bool {
	return slices.ContainsFunc(all, func(p patch) bool { return p.Times.Overlaps(times) && p.Series.Has(number) })
}

// Cover reports whether one covers all of them.
func (all Patches) Cover(number uint64, times piece.Range) bool {
	return slices.ContainsFunc(all, func(p patch) bool { return p.Times.Hull(times) == p.Times && p.Series.Has(number) })
}

// Beyond returns those that may show an entry after last.
func (all Patches) Beyond(last uint64) Patches {
	return Where(all, func(p patch) bool { return p.Reach > last })
}
