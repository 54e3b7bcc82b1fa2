package number

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func checkFloat(t *testing.T, v float64) {
	got := string(AppendFloat([]byte("x"), v)[1:])
	want := string(appendLong(nil, v))
	if v == 0 {
		want = map[bool]string{false: "0", true: "-0.0"}[math.Signbit(v)]
	}
	if got != want || len(got) >= MaxBytes {
		t.Fatalf("%b is written as %s, want %s", v, got, want)
	}
	wantList, wantDone := "x,-1.5,"+want+",7", 3
	if v-v != 0 {
		wantList, wantDone = "x,-1.5", 1
	}
	if list, done := AppendFloats([]byte("x"), []float64{-1.5, v, 7}); string(list) != wantList || done != wantDone {
		t.Fatalf("%b is listed as %s, with %d done, want %s", v, list, done, wantList)
	}
	var back float64
	if err := json.Unmarshal([]byte(got), &back); v-v == 0 && (err != nil || math.Float64bits(back) != math.Float64bits(v)) {
		t.Fatalf("%b is written as %s, which reads as %b, %v", v, got, back, err)
	}
}

func TestFloatsAreShortestAndExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200_000 {
		whole := random.Int64N(int64(math.Pow10(1 + random.IntN(18))))
		decimal := float64(whole) / math.Pow10(random.IntN(10))
		for _, v := range []float64{decimal, -decimal, math.Nextafter(decimal, 0), math.Float64frombits(random.Uint64())} {
			checkFloat(t, v)
		}
	}
}

func TestEveryGroupOfFourDigits(t *testing.T) {
	for i := range int64(10_000) {
		for _, n := range []int64{i, i * 1e4, i*1e4 + 9999, i * 1000100010001} {
			if got := string(AppendInt(nil, n)); got != strconv.FormatInt(n, 10) {
				t.Fatalf("%d is written as %s", n, got)
			}
		}
	}
}

func FuzzNumbers(f *testing.F) {
	for _, v := range []float64{0, math.Copysign(0, -1), 1e-6, 1e-7, 0.1, 230.41, 999999999.999999, 1e9, 1e9 + 0.5, 999999999999.999, 1e12, 1e15 - 1, 1e15, 1e21, 5e-324, -math.MaxFloat64, math.NaN(), math.Inf(1), math.Inf(-1)} {
		f.Add(v, int64(math.Float64bits(v)))
	}
	f.Add(1.0, int64(1e16-1))
	f.Add(1.0, int64(1e16))
	f.Fuzz(func(t *testing.T, v float64, i int64) {
		checkFloat(t, v)
		for _, first := range []int64{i, i % 1e15, i % 1e9, i % 1e15 / 1e8 * 1e8} {
			times, want := []int64{first - 1, first, first + 99_999_999, first + 1e8, -first}, "x"
			for _, t := range times {
				want += "," + strconv.FormatInt(t, 10)
			}
			if got := string(AppendTimes([]byte("x"), times)); got != want {
				t.Fatalf("got %s, want %s", got, want)
			}
		}
		if got := string(AppendInt(nil, i)); got != strconv.FormatInt(i, 10) {
			t.Fatalf("%d is written as %s", i, got)
		}
	})
}

func BenchmarkSample(b *testing.B) {
	values := make([]float64, 1024)
	for i := range values {
		values[i] = float64(23000+rand.IntN(1000)) / 100
	}
	var text []byte
	b.Run("number", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			text = AppendFloat(AppendInt(text[:0], 1798934400000+int64(i)), values[i%1024])
		}
	})
	b.Run("strconv", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			text = strconv.AppendFloat(strconv.AppendInt(text[:0], 1798934400000+int64(i), 10), values[i%1024], 'f', -1, 64)
		}
	})
}
