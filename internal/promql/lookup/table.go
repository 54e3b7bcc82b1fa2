// Package lookup holds the "one" side of a PromQL join in a form that is small enough to send to every leaf.
//
// In kw * on (meter) group_left (feeder) assets, each meter is a match group. At any step, one series of assets at
// most stands for the group. The join needs that series' value, and those of its labels that the result takes over,
// which are called its variant. A table of assets seldom changes, so a Table keeps runs of steps that share both:
//
//	group       steps        variant       value
//	meter="a"   0 to 35039   feeder="f1"   1
//	meter="b"   0 to 8999    feeder="f1"   1
//	            9000 on      feeder="f2"   1
//
// So a year of steps costs no more than an instant. Values that change from step to step are listed one by one.
//
// The invariant of a sealed or decoded Table is that each group's runs are in order, and that no two share a step.
// Such a table is only read, by any number of goroutines. A step without a point holds the staleness marker.
package lookup

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// A Table has the runs of each match group.
type Table struct {
	groups   map[string][]run
	variants []series.Key
	listed   []float64 // the values of the runs that have no constant
	bytes    int
	// mostVariants is the most that any group has.
	mostVariants int
}

// A run is the steps from first up to end.
type run struct {
	first, end int32
	variant    int32
	// listedAt is the index of the run's first value in Table.listed, or isConstant.
	listedAt int32
	constant uint64 // the bits of the value at all its steps
}

const isConstant = -1

// What each part of a table takes, in a map or a list that grows.
const groupBytes, variantBytes, runBytes, valueBytes = 112, 128, 48, 16

// Bytes bounds the memory of the table, and that of its decoded copy.
func (t *Table) Bytes() int { return t.bytes }

// MostVariants bounds the results that one column of the other side can give.
func (t *Table) MostVariants() int { return t.mostVariants }

// A Builder makes a Table from columns that come in any order.
type Builder struct {
	Table
	isSet    bool
	variants map[string]int32
	keyBytes int
}

// NewBuilder returns an empty Builder. In the table of a set operator, only the steps that have a point count, and several series may share one.
func NewBuilder(isSet bool) *Builder {
	return &Builder{Table: Table{groups: make(map[string][]run)}, isSet: isSet, variants: make(map[string]int32)}
}

// LeastWireBytes returns what the wire form takes at least, however the table goes on.
func (b *Builder) LeastWireBytes() int { return b.keyBytes + 8*len(b.listed) }

// minConstant is the shortest stretch of one value that is worth a run of its own.
const minConstant = 4

// Add takes the values of one series, from the step first on. It may change them.
func (b *Builder) Add(group, variant series.Key, first int, values []float64) {
	if b.isSet {
		for i, v := range values {
			if !series.IsStale(v) {
				values[i] = 1
			}
		}
	}
	runs := b.groups[string(group)]
	had, bits := len(runs), unsafecast.Slice[int64](values)
	var n int
	for at := 0; at < len(values); at += n {
		if n = leadingEqual(bits[at:]); series.IsStale(values[at]) {
			continue
		}
		r := run{variant: b.number(variant), listedAt: isConstant, constant: uint64(bits[at])}
		if changing := leadingChanges(bits[at:]); changing > n {
			n, r.listedAt, r.constant = changing, int32(len(b.listed)), 0
			b.listed, b.bytes = append(b.listed, values[at:at+n]...), b.bytes+n*valueBytes
		}
		r.first, r.end = int32(first+at), int32(first+at+n)
		if last := len(runs) - 1; last < 0 || !b.extend(&runs[last], r) {
			runs, b.bytes = append(runs, r), b.bytes+runBytes
		}
	}
	if len(runs) > had {
		if b.groups[string(group)] = runs; had == 0 {
			b.bytes += groupBytes + len(group)
			b.keyBytes += len(group)
		}
	}
}

// leadingEqual counts the values that equal the first, up to one that does not.
func leadingEqual(bits []int64) int {
	if len(bits) == 1 || bits[1] != bits[0] {
		return 1
	}
	return vector.FollowsLine(bits, bits[0], 0)
}

// leadingChanges counts the points before a step without one, or before a constant stretch.
func leadingChanges(bits []int64) int {
	for i, v := range bits {
		if uint64(v) == series.StaleNaN || len(bits)-i >= minConstant && leadingEqual(bits[i:i+minConstant]) == minConstant {
			return i
		}
	}
	return len(bits)
}

func (b *Builder) number(variant series.Key) int32 {
	n, isKnown := b.variants[string(variant)]
	if !isKnown {
		n = int32(len(b.Table.variants))
		b.variants[string(variant)], b.Table.variants = n, append(b.Table.variants, slices.Clone(variant))
		b.bytes += variantBytes + 2*len(variant)
	}
	return n
}

// extend makes next a part of r, if one run can stand for both.
func (b *Builder) extend(r *run, next run) bool {
	touches := next.first == r.end || b.isSet && r.first <= next.first && next.first < r.end
	if !touches || r.listedAt != isConstant || next.listedAt != isConstant || r.variant != next.variant || r.constant != next.constant {
		return false
	}
	r.end = max(r.end, next.end)
	return true
}

// Seal returns the table, or nil if two series of a match group have a point at one step and it is no set. It ends the Builder's use.
func (b *Builder) Seal() *Table {
	t := b.Table
	var variants []int32
	for group, runs := range t.groups {
		slices.SortFunc(runs, func(x, y run) int { return cmp.Compare(x.first, y.first) })
		kept := runs[:1]
		for _, r := range runs[1:] {
			switch last := &kept[len(kept)-1]; {
			case b.extend(last, r):
			case r.first < last.end:
				return nil
			default:
				kept = append(kept, r)
			}
		}
		t.groups[group], variants = kept, appendVariants(variants[:0], kept)
		t.mostVariants = max(t.mostVariants, len(variants))
	}
	return &t
}

// appendVariants appends the distinct variants of some runs to an empty list.
func appendVariants(variants []int32, runs []run) []int32 {
	for _, r := range runs {
		variants = append(variants, r.variant)
	}
	slices.Sort(variants)
	return slices.Compact(variants)
}

// A Reader looks up one block after another in a Table. One goroutine uses it at a time.
type Reader struct {
	table    *Table
	variants []int32
	values   []float64
}

// NewReader returns a Reader, which comes to hold 12 bytes for each step of a block.
func (t *Table) NewReader() *Reader { return &Reader{table: t} }

// Match calls found for each variant that a group has at so many steps from first on, with its values there, which found may change.
func (r *Reader) Match(group series.Key, first, steps int, found func(variant series.Key, values []float64) error) error {
	from, to, runs := int32(first), int32(first+steps), r.table.groups[string(group)]
	runs = runs[sort.Search(len(runs), func(i int) bool { return runs[i].end > from }):]
	runs = runs[:sort.Search(len(runs), func(i int) bool { return runs[i].first >= to })]
	r.variants, r.values = appendVariants(r.variants[:0], runs), slices.Grow(r.values[:0], steps)[:steps]
	for _, variant := range r.variants {
		done := from
		for _, run := range runs {
			if run.variant != variant {
				continue
			}
			begin, end := max(run.first, from), min(run.end, to)
			fill(r.values[done-from:begin-from], series.StaleNaN)
			if part := r.values[begin-from : end-from]; run.listedAt == isConstant {
				fill(part, run.constant)
			} else {
				copy(part, r.table.listed[run.listedAt+begin-run.first:])
			}
			done = end
		}
		fill(r.values[done-from:], series.StaleNaN)
		if err := found(r.table.variants[variant], r.values); err != nil {
			return err
		}
	}
	return nil
}

func fill(values []float64, bits uint64) {
	vector.FillLine(unsafecast.Slice[int64](values), int64(bits), 0)
}

// maxStep keeps a run's steps, and its place among the listed values, within 32 bits.
const maxStep = math.MaxInt32 / 2
