package reference

import (
	"context"
	"errors"
	"math"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

func TestChecksumOfTheDocumentedExample(t *testing.T) {
	day := &synthetic.Day{Times: []int64{1767225600000, 1767225660000}, Integers: []int64{int64(math.Float64bits(230.41)), 0x7FF0000000000002}, Bits: true}
	count, sum := sumSamples(day, 0, 2e12)
	if got := runOf(labelSet("__name__\xffgrid_volts\xfffeeder\xfff1\xff"), count, sum).checksum; got != 0x85b188d8ce2debf6 {
		t.Errorf("got %016x", got)
	}
}

func TestJoinRefusesDisorder(t *testing.T) {
	for _, value := range []string{"a", "b", "bb"} {
		r := runOf(labelSet("x\xffbb\xff"), 1, 0)
		if r.join(runOf(labelSet("x\xff"+value+"\xff"), 1, 0)) == nil {
			t.Errorf("%q was accepted after bb", value)
		}
	}
}

// Checksums that users have noted down stay right, on every kind of processor.
func TestGeneratedDataIsStable(t *testing.T) {
	for noise, want := range map[bool]uint64{false: 0xfb8ee6b740d79ca7, true: 0x2c9522833028549a} {
		cfg := topology.Synthetic{Series: 20000, Seed: 1, Noise: noise}
		got, err := Totals(t.Context(), cfg, []string{`{plan="p07"}`}, 1767225600000, 1767311999999)
		if err != nil || got.Series != 400 || got.Checksum != want {
			t.Errorf("noise %v: got %d series, checksum %#016x, %v", noise, got.Series, got.Checksum, err)
		}
	}
}

func BenchmarkTotals(b *testing.B) {
	for b.Loop() {
		if _, err := Totals(b.Context(), topology.Synthetic{Series: 5e6}, []string{`{plan="p07"}`}, 0, synthetic.DayMillis-1); err != nil {
			b.Fatal(err)
		}
	}
}

func TestTotalsEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Totals(ctx, topology.Synthetic{Series: 1.5e9}, []string{`{plan="p07"}`}, 0, math.MaxInt64); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTotalsNamesABadSelector(t *testing.T) {
	if _, err := Totals(t.Context(), topology.Synthetic{Series: 1}, []string{`{`}, 0, 1); err == nil {
		t.Error("no error")
	}
}
