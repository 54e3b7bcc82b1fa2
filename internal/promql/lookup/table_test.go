package lookup_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/promql/lookup"
)

var absent = math.Float64frombits(series.StaleNaN)

func Example() {
	b := lookup.NewBuilder(false)
	b.Add(series.Key("meter b"), series.Key("feeder 1"), 0, []float64{1, 1, absent, absent})
	b.Add(series.Key("meter b"), series.Key("feeder 2"), 0, []float64{absent, absent, 1, 1})
	_ = b.Seal().NewReader().Match(series.Key("meter b"), 1, 3, func(variant series.Key, values []float64) error {
		fmt.Println(string(variant), values)
		return nil
	})
	// Output:
	// feeder 1 [1 NaN NaN]
	// feeder 2 [NaN 1 1]
}

const steps, block = 120, 40

// A point is what a table should have for one group and step.
type point struct {
	variant string
	bits    uint64
}

// randomTable returns a builder, and the points of its three groups. It reports whether two series share a step.
func randomTable(r *rand.Rand, isSet bool) (b *lookup.Builder, want [3][steps]point, overlaps bool) {
	b = lookup.NewBuilder(isSet)
	for range r.IntN(12) {
		group, variant, first := r.IntN(len(want)), fmt.Sprint(r.IntN(3)), r.IntN(steps/block)*block
		values, v, mayOverlap := make([]float64, block), 1.0, isSet || r.IntN(20) == 0
		if isSet {
			variant = "0"
		}
		for i, pace := 0, 1+r.IntN(9); i < block; i++ {
			if r.IntN(pace) == 0 {
				v = []float64{absent, 1, r.Float64(), math.NaN(), math.Copysign(0, -1), 0}[r.IntN(6)]
			}
			held := &want[group][first+i]
			if values[i] = v; series.IsStale(v) || held.variant != "" && !mayOverlap {
				values[i] = absent
				continue
			}
			overlaps = overlaps || held.variant != ""
			if *held = (point{variant, math.Float64bits(v)}); isSet {
				held.bits = math.Float64bits(1)
			}
		}
		b.Add(series.Key{byte(group)}, series.Key(variant), first, values)
	}
	return b, want, overlaps
}

func TestATableGivesBackItsPoints(t *testing.T) {
	for seed := range uint64(3000) {
		r, isSet := rand.New(rand.NewPCG(seed, 0)), seed%4 == 0
		b, want, overlaps := randomTable(r, isSet)
		least, sealed := b.LeastWireBytes(), b.Seal()
		if (sealed == nil) != (overlaps && !isSet) {
			t.Fatalf("seed %d: the table is %v, and its series overlap: %v", seed, sealed, overlaps)
		}
		if sealed == nil {
			continue
		}
		wire := sealed.Append(nil)
		decoded, rest, err := lookup.Decode(append(wire, "next"...))
		if err != nil || string(rest) != "next" || least > len(wire) {
			t.Fatalf("seed %d: %d bytes, of at least %d, leave %q: %v", seed, len(wire), least, rest, err)
		}
		for _, table := range []*lookup.Table{sealed, decoded} {
			reader := table.NewReader()
			for group := range want {
				var got [steps]point
				first, variants := r.IntN(steps), 0
				end := first + 1 + r.IntN(steps-first)
				_ = reader.Match(series.Key{byte(group)}, first, end-first, func(variant series.Key, values []float64) error {
					variants++
					for i, v := range values {
						if !series.IsStale(v) {
							got[first+i] = point{got[first+i].variant + string(variant), math.Float64bits(v)}
						}
					}
					return nil
				})
				if !slices.Equal(got[first:end], want[group][first:end]) || variants > table.MostVariants() {
					t.Fatalf("seed %d: %d variants give %v, want %v", seed, variants, got[first:end], want[group][first:end])
				}
			}
		}
	}
}

func liveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestATableHoldsNoMoreThanItDeclares(t *testing.T) {
	for name, values := range map[string][]float64{
		"one run": {1, 1, 1, 1}, "five runs": slices.Repeat([]float64{1, absent}, 5), "listed": {1, 2, 3, 4, 5, 6, 7, 8, 9},
	} {
		before, b := liveHeap(), lookup.NewBuilder(false)
		for i := range 15_000 {
			b.Add(fmt.Appendf(nil, "meter %d", i), fmt.Appendf(nil, "feeder %d", i%9000), 0, values)
		}
		built := liveHeap() - before
		sealed := b.Seal()
		wire := sealed.Append(nil)
		before = liveHeap()
		decoded, _, _ := lookup.Decode(wire)
		if held := liveHeap() - before; max(built, held) > sealed.Bytes() || built < sealed.Bytes()/4 {
			t.Errorf("%s: it holds %d bytes, and %d once decoded, but declares %d", name, built, held, sealed.Bytes())
		}
		runtime.KeepAlive([]any{b, wire, decoded})
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(8) {
		b, _, _ := randomTable(rand.New(rand.NewPCG(seed, 0)), false)
		if table := b.Seal(); table != nil {
			f.Add(table.Append(nil), uint16(seed*10))
		}
	}
	f.Fuzz(func(t *testing.T, wire []byte, first uint16) {
		table, _, err := lookup.Decode(wire)
		if err != nil {
			return
		}
		for group := range byte(3) {
			var isTaken [block]bool
			_ = table.NewReader().Match(series.Key{group}, int(first), block, func(_ series.Key, values []float64) error {
				for i, v := range values {
					if !series.IsStale(v) && isTaken[i] {
						t.Errorf("two variants have step %d", i)
					}
					isTaken[i] = isTaken[i] || !series.IsStale(v)
				}
				return nil
			})
		}
	})
}
