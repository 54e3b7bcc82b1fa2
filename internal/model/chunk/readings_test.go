package chunk

import (
	"encoding/hex"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

// registers returns a day of a meter's integers, which mostly creep and sometimes jump.
func registers(r *rand.Rand, level, noise float64) []float64 {
	x := make([]float64, 1440)
	for i := range x {
		if r.IntN(40) == 0 {
			level += 30 * noise * r.NormFloat64()
		}
		x[i] = math.Round(level + noise*r.NormFloat64())
	}
	return x
}

func sizeOf(t *testing.T, x []float64, value func(register float64) float64) float64 {
	t.Helper()
	return float64(roundTrip(t, new(Encoder), new(Decoder), build(len(x), everyMinute, func(i int) float64 { return value(x[i]) })))
}

func TestArithmeticOnRegistersCostsLittle(t *testing.T) {
	times := func(factor float64) func(float64) float64 { return func(n float64) float64 { return n * factor } }
	times32 := func(factor float32) func(float64) float64 {
		return func(n float64) float64 { return float64(float32(n) * factor) }
	}
	cases := map[string]struct {
		value func(float64) float64
		most  float64 // times the size of the same registers as decimals
	}{
		"× 0.1": {times(0.1), 1.01}, "× 0.01": {times(0.01), 1.01}, "× 0.000001": {times(1e-6), 1.01},
		"× 0.05": {times(0.05), 1.01}, "× 0.004": {times(0.004), 1.01}, "× -0.1": {times(-0.1), 1.02},
		"× 0.1 in float32": {times32(0.1), 1.01}, "× 0.05 in float32": {times32(0.05), 1.01},
		"× 0.01 × 40":  {func(n float64) float64 { return n * 0.01 * 40 }, 1.35},
		"× 0.1 - 40":   {func(n float64) float64 { return float64(n*0.1) - 40 }, 1.35},
		"×400 / 32767": {times(400.0 / 32767), 4},
	}
	r := rand.New(rand.NewPCG(7, 8))
	for range 20 {
		x := registers(r, 3000+20000*r.Float64(), 2+2*r.Float64())
		for _, markers := range []int{0, 5} {
			for range markers {
				x[r.IntN(len(x))] = math.NaN()
			}
			decimals := sizeOf(t, x, func(n float64) float64 { return n / 100 })
			for name, c := range cases {
				if size := sizeOf(t, x, c.value); size > c.most*decimals {
					t.Errorf("%s, with %d NaNs: %v bytes, and %v as decimals", name, markers, size, decimals)
				}
			}
		}
	}
}

// A transformer's sensor has steps of 0.067, which its gateway rounds to a float32.
func TestADayOfASlowMeterGetsATableAndAShorterChunkNone(t *testing.T) {
	r := rand.New(rand.NewPCG(13, 14))
	reading := func(int) float64 { return float64(float32(math.Round(float64(200+r.IntN(30))*66.98) / 1000)) }
	day := build(96, func(i int) int64 { return 15 * everyMinute(i) }, reading)
	short := build(96, everyMinute, func(i int) float64 { return day.Values[i] })
	var e Encoder
	var d Decoder
	tabled, plain := roundTrip(t, &e, &d, day), roundTrip(t, &e, &d, short)
	if tabled > plain*9/10 || e.Append(nil, short)[1] == tableScale {
		t.Errorf("the day takes %d bytes, and the same values a minute apart %d", tabled, plain)
	}
	parts := e.Append(e.Append(nil, day.Slice(0, 40)), day.Slice(40, 96))
	if merged, err := e.AppendCompact(nil, parts, &d); err != nil || len(merged) != tabled {
		t.Errorf("merged from parts, the day takes %d bytes and not %d: %v", len(merged), tabled, err)
	}
}

func TestJumpsDoNotWidenTheirBlocks(t *testing.T) {
	x := registers(rand.New(rand.NewPCG(9, 10)), 5000, 3)
	s := build(len(x), everyMinute, func(i int) float64 { return x[i] })
	var e Encoder
	if rice, packed := len(e.Append(nil, s)), len(e.AppendVersion1(nil, s)); rice > packed*85/100 {
		t.Errorf("%d bytes, and %d in version 1", rice, packed)
	}
}

// Each kind of reading is tried at every size of register, with odd values among them.
func TestRoundTripOfRandomReadings(t *testing.T) {
	r := rand.New(rand.NewPCG(11, 12))
	var e Encoder
	var d Decoder
	features := map[byte]int{}
	for range 3000 {
		x := registers(r, math.Ldexp(r.NormFloat64(), r.IntN(60)), math.Ldexp(1, r.IntN(60>>r.IntN(5))-2))
		factor, ulps := float64(1+r.IntN(50)*r.IntN(2))/math.Pow10(r.IntN(9)), int64(1)<<r.IntN(13)
		value := []func(n float64) float64{
			func(n float64) float64 { return n * factor },
			func(n float64) float64 { return float64(float32(n) * float32(factor)) },
			func(n float64) float64 { return n * factor / 7 },
			func(n float64) float64 {
				return math.Float64frombits(math.Float64bits(n*factor) + uint64(r.Int64N(ulps)))
			},
			func(n float64) float64 {
				return math.Float64frombits(math.Float64bits(n*factor) + uint64(r.IntN(60)/59))
			},
		}[r.IntN(5)]
		odd := []float64{math.Float64frombits(series.StaleNaN), math.NaN(), math.Copysign(0, -1), math.Inf(1), r.Float64()}
		oddShare := math.Pow(r.Float64(), 12)
		s := build(1+r.IntN(len(x)), func(i int) int64 { return everyMinute(i) + int64(r.IntN(30)/29*r.IntN(5000)) },
			func(i int) float64 {
				if r.Float64() < oddShare {
					return odd[r.IntN(len(odd))]
				}
				return value(x[i])
			})
		roundTrip(t, &e, &d, s)
		if scale := e.Append(nil, s)[1]; scale >= tableScale {
			features[scale]++
		} else {
			features[scale&^byte(decimalsMask)]++
		}
	}
	for _, scale := range []Scale{tableScale, correctedBit, multiplied, multiplied | narrowed, multiplied | correctedBit} {
		if features[byte(scale)] == 0 {
			t.Errorf("no chunk had the scale byte %#x: %v", scale, features)
		}
	}
}

// examples2 are the chunks of version 2 that the package comment takes apart.
var examples2 = []struct {
	hex    string
	values []float64
}{
	{"024104" + "0100000204" + "01" + "01" + "410200" + "02" + "01" + "4d" + "04" + "00",
		[]float64{0.1, 0.2, 0.1, 0.30000000000000004}},
	{"02fe04" + "0100000204" + "02" + "22" + "0100" + "00" + "0e" + "02" + "0101" + "0000" + "02" + "00" + "0101" + "0000" + "06",
		[]float64{0.07, 0.14000000000000004, 0.14000000000000004, 0.07}},
}

func TestVersion2IsStable(t *testing.T) {
	for _, example := range examples2 {
		encoded, _ := hex.DecodeString(example.hex)
		got, err := new(Decoder).Decode(encoded)
		if err != nil || !slices.Equal(got.Times, []int64{1, 2, 3, 4}) || !slices.Equal(got.Values, example.values) {
			t.Errorf("%s: got %v, %v", example.hex, got, err)
		}
		for n := range encoded {
			if _, err := new(Decoder).Decode(encoded[:n]); !errors.Is(err, ErrMalformed) {
				t.Errorf("%x: got %v", encoded[:n], err)
			}
		}
		encoded[0] = 1
		if _, err := new(Decoder).Decode(encoded); !errors.Is(err, ErrMalformed) {
			t.Errorf("%x is not of version 1, but gave %v", encoded, err)
		}
	}
}
