package value

import (
	"math"
	"testing"
)

func FuzzRoundTrip(f *testing.F) {
	for _, v := range []float64{
		0, math.Copysign(0, -1), -230.57, 1e-6, 1e-7, 1<<52 - 1, 1 << 52, math.Pi, math.Inf(-1), math.NaN(),
	} {
		f.Add(math.Float64bits(v))
	}
	f.Fuzz(func(t *testing.T, bits uint64) {
		encoded := Append(nil, math.Float64frombits(bits))
		v, size := Read(encoded)
		if math.Float64bits(v) != bits || size != len(encoded) || Size(encoded) != size || Size(encoded[:size-1]) != 0 {
			t.Fatalf("%#x is encoded as %x, and read as %#x", bits, encoded, math.Float64bits(v))
		}
	})
}

func TestReadingsAreShort(t *testing.T) {
	for v, want := range map[float64]int{1: 1, 49.98: 3, 230.57: 3, 12345678.9: 5, math.Pi: MaxBytes} {
		if size := len(Append(nil, v)); size != want {
			t.Errorf("%v takes %d bytes, not %d", v, size, want)
		}
	}
}
