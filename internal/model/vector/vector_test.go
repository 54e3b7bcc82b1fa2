package vector

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/parquet-go/bitpack/unsafecast"
	"golang.org/x/sys/unix"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// An input is random arguments for any loop, and memory to write to. Each slice
// ends at a page that may not be touched, so a loop that goes too far crashes.
type input struct {
	x, out, times []int64
	packed, unary []byte
	ones, spare   []byte
	code          Code
	width         uint
	start, step   int64
	power         float64
}

func (in *input) values() []float64 { return unsafecast.Slice[float64](in.x)[:len(in.x)] }
func (in *input) floats() []float64 { return unsafecast.Slice[float64](in.out)[:len(in.out)] }

// calls runs each loop, and returns its results. What it wrote stays in the input.
var calls = map[string]func(l *loops, in *input) any{
	"fillLine":       func(l *loops, in *input) any { l.fillLine(in.x, in.start, in.step); return nil },
	"stretch":        func(l *loops, in *input) any { l.stretch(in.x, in.start, in.step); return nil },
	"followsLine":    func(l *loops, in *input) any { return l.followsLine(in.x, in.start, in.step) },
	"rises":          func(l *loops, in *input) any { return l.rises(in.x, in.start) },
	"spread":         func(l *loops, in *input) any { return l.spread(in.x, in.start) },
	"lineRange":      func(l *loops, in *input) any { return pair(l.lineRange(in.x, in.start, in.step)) },
	"deltaRange":     func(l *loops, in *input) any { return pair(l.deltaRange(in.x, in.start, in.step)) },
	"subtractLine":   func(l *loops, in *input) any { l.subtractLine(in.out, in.x, in.start, in.step); return nil },
	"subtractDeltas": func(l *loops, in *input) any { l.subtractDeltas(in.out, in.x, in.start, in.step); return nil },
	"pack": func(l *loops, in *input) any {
		l.pack(in.packed[len(in.packed)-PackedBytes(len(in.x), in.width):], in.x, in.width)
		return nil
	},
	"unpackLine": func(l *loops, in *input) any {
		l.unpackLine(in.out, in.packed, in.width, in.start, in.step)
		return nil
	},
	"unpackDeltas": func(l *loops, in *input) any {
		l.unpackDeltas(in.out, in.packed, in.width, in.start, in.step)
		return nil
	},
	"splitBytes": func(l *loops, in *input) any {
		dst := in.spare[len(in.spare)-8*len(in.x):]
		l.splitBytes(dst, in.values())
		return dst
	},
	"packShorts": func(l *loops, in *input) any {
		width := in.width%16 + 1
		x := unsafecast.Slice[uint16](in.x[len(in.x)%2:])
		for i := range x {
			x[i] >>= 16 - width
		}
		size := PackedBytes(len(x), width)
		dst := in.spare[len(in.spare)-size-Slack:]
		l.packShorts(dst, x, width)
		return dst[:size]
	},
	"packCodes": func(l *loops, in *input) any {
		src := unsafecast.Slice[byte](in.x[len(in.x)%(codeStride/8):])
		dst := in.spare[len(in.spare)-PackedBytes(len(src), MaxCodeBits)-Slack:]
		bits := l.packCodes(dst, src, &in.code)
		return []any{bits, dst[:(bits+8)/8]}
	},
	"zigzagDeltas": func(l *loops, in *input) any { return l.zigzagDeltas(in.out, in.x, in.start, in.step) },
	"findOnes": func(l *loops, in *input) any {
		places := new(Ones).places[1:]
		return places[:l.findOnes(places, in.unary)]
	},
	"unpackRice": func(l *loops, in *input) any {
		l.unpackRice(in.out, in.packed, in.width, in.ones, in.start, in.step)
		return nil
	},
	"divide":   func(l *loops, in *input) any { l.divide(in.floats(), in.x, in.power); return nil },
	"multiply": func(l *loops, in *input) any { l.multiply(in.floats(), in.x, 1/in.power); return nil },
	"narrow":   func(l *loops, in *input) any { l.narrow(in.values()); return nil },
	"truncate": func(l *loops, in *input) any { l.truncate(in.out, in.values()); return nil },
	"round":    func(l *loops, in *input) any { l.round(in.out, in.values(), in.power); return nil },
	"sum": func(l *loops, in *input) any {
		if total, hasNaN := l.sum(in.values(), in.times, in.start, in.step); !hasNaN {
			return total
		}
		return "NaN"
	},
	"divideAndSum": func(l *loops, in *input) any {
		return l.divideAndSum(in.floats(), in.x, in.power, in.times, in.start, in.step)
	},
	"extremes": func(l *loops, in *input) any { return fmt.Sprint(l.extremes(in.values())) },
	"addExactly": func(l *loops, in *input) any {
		terms, low := slices.Clone(in.values()), make([]float64, len(in.x))
		for i := range low {
			in.floats()[i], low[i] = float64(in.start)/in.power, float64(i%7)*float64(in.step)*0x1p-70
		}
		return []any{l.addExactly(in.floats(), low, terms, in.power*in.power), low}
	},
	"sumSideBySide": func(l *loops, in *input) any {
		var sums Sums
		v, n := in.values(), len(in.x)/2
		l.sumSideBySide(&sums, v[:n], v[n/2:][:n], v[len(v)-n:], v[n/3:][:n])
		return fmt.Sprint(sums)
	},
	"countPoints":  func(l *loops, in *input) any { l.countPoints(in.values(), in.others()); return nil },
	"keepLeast":    func(l *loops, in *input) any { l.keepLeast(in.values(), in.others()); return nil },
	"keepGreatest": func(l *loops, in *input) any { l.keepGreatest(in.values(), in.others()); return nil },
	"compute": func(l *loops, in *input) any {
		l.compute(in.floats(), in.values(), in.others(), uint64("+-*/"[in.width%4]))
		return in.withPlainNaNs()
	},
	"compare": func(l *loops, in *input) any {
		l.compare(in.floats(), in.values(), in.others(), in.values(), uint64(in.width%16), in.power)
		return nil
	},
	"extrapolations": func(l *loops, in *input) any {
		const width = 300_000
		r, n := rand.New(rand.NewPCG(uint64(in.start), 0)), len(in.x)
		before, after, intervals := make([]int64, n), make([]int64, n), make([]int64, n)
		for i := range n {
			before[i], after[i], intervals[i] = r.Int64N(width/2), r.Int64N(width/2), 1+r.Int64N(6)
			in.floats()[i] = []float64{math.Inf(1), r.Float64()}[r.IntN(2)]
		}
		l.extrapolations(in.floats(), before, after, intervals, width, in.power)
		return nil
	},
}

// others returns a second operand: the input's values, or their neighbours, and some special ones.
func (in *input) others() []float64 {
	r, v := rand.New(rand.NewPCG(uint64(in.step), 0)), in.values()
	others := unsafecast.Slice[float64](in.spare[len(in.spare)-8*len(v):])[:len(v)]
	for i := range others {
		others[i] = []float64{v[i], -v[i], v[r.IntN(len(v))], v[r.IntN(len(v))], absent, math.NaN(), 0}[r.IntN(7)]
	}
	return others
}

// withPlainNaNs gives the same bits to all NaNs of the output that are points.
func (in *input) withPlainNaNs() any {
	for i, v := range in.floats() {
		if math.IsNaN(v) && math.Float64bits(v) != math.Float64bits(absent) {
			in.floats()[i] = math.NaN()
		}
	}
	return nil
}

func pair(a, b int64) [2]int64 { return [2]int64{a, b} }

// guarded is memory in which every other page may not be touched.
type guarded []byte

const guardedSlices = 7

func newGuarded(t testing.TB) guarded {
	page := unix.Getpagesize()
	memory, err := unix.Mmap(-1, 0, 2*guardedSlices*page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	for i := 0; i < guardedSlices && err == nil; i++ {
		err = unix.Mprotect(memory[(2*i+1)*page:][:page], unix.PROT_NONE)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = unix.Munmap(memory) })
	return memory
}

// random returns the n bytes before guard page i, filled from r.
func (g guarded) random(r *rand.Rand, i, n int) []byte {
	end := (2*i + 1) * unix.Getpagesize()
	b := g[end-n : end : end]
	for i := range b {
		b[i] = byte(r.Uint32())
	}
	return b
}

func (g guarded) input(seed uint64) *input {
	r := rand.New(rand.NewPCG(seed, 0))
	integer := func() int64 { return int64(r.Uint64()) >> r.IntN(64) }
	integers := func(i, n int) []int64 { return unsafecast.Slice[int64](g.random(r, i, 8*n)) }
	n := r.IntN(MaxUnpacked + 1)
	in := &input{x: integers(0, n), out: integers(1, n), times: integers(2, n*r.IntN(2)), start: integer(), step: integer()}
	in.width, in.power = r.UintN(maxVectorWidth+1), math.Pow10(r.IntN(23))
	in.packed = g.random(r, 3, PackedBytes(n, in.width)+r.IntN(2)*r.IntN(32))
	in.ones, in.unary = g.random(r, 4, n+1), g.random(r, 5, r.IntN(MaxUnaryBytes+1))
	in.spare = g.random(r, 6, 11*n+Slack)
	for b, longest := 0, 1+r.IntN(MaxCodeBits); b < len(in.code); b++ {
		length := 1 + r.IntN(longest)
		in.code[b] = uint16(length<<LengthShift | r.IntN(1<<length))
	}
	if r.IntN(4) == 0 {
		in.code[r.IntN(len(in.code))] = 0
	}

	shift, kind := r.IntN(64), r.IntN(3)
	for i := range in.x {
		decimal := float64(in.x[i]>>shift) / in.power
		in.x[i] = []int64{in.x[i] >> shift, in.start + int64(i+1)*in.step, int64(math.Float64bits(decimal))}[kind]
	}
	odd := []int64{0, math.MinInt64, math.MaxInt64, 0x7FF << 52, 0x7FF<<52 + 2, 1, integer()}
	for n > 0 && r.IntN(2) == 0 {
		in.x[r.IntN(n)] = odd[r.IntN(len(odd))]
	}
	if r.IntN(2) == 0 {
		in.out = in.x
	}
	return in
}

func compareLoops(t *testing.T, a, b guarded, seed uint64) {
	for level, assembly := range available()[1:] {
		for name, call := range calls {
			got, want := a.input(seed), b.input(seed)
			gotResult, wantResult := call(assembly, got), call(&plain, want)
			sameIntegers := slices.Equal(got.x, want.x) && slices.Equal(got.out, want.out)
			if !reflect.DeepEqual(gotResult, wantResult) || !sameIntegers || !bytes.Equal(got.packed, want.packed) {
				t.Fatalf("%s of level %d, seed %d:\ngot  %v, %+v\nwant %v, %+v", name, level, seed, gotResult, got, wantResult, want)
			}
		}
	}
}

func requireAssembly(t testing.TB) {
	if fastest == &plain {
		t.Skip("this processor runs only the plain loops")
	}
}

func TestAssemblyMatchesPlainLoops(t *testing.T) {
	long.Only(t)
	requireAssembly(t)
	for field := range reflect.TypeFor[loops]().Fields() {
		if calls[field.Name] == nil {
			t.Errorf("%s is not tested", field.Name)
		}
	}
	a, b := newGuarded(t), newGuarded(t)
	for seed := range uint64(4000) {
		compareLoops(t, a, b, seed)
	}
}

func FuzzAssemblyMatchesPlainLoops(f *testing.F) {
	requireAssembly(f)
	a, b := newGuarded(f), newGuarded(f)
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) { compareLoops(t, a, b, seed) })
}

func TestQuickDivisionIsExact(t *testing.T) {
	r := rand.New(rand.NewPCG(5, 6))
	integers, values := make([]int64, 1<<20), make([]float64, 1<<20)
	for divisor := 1.0; divisor <= 10*maxQuickDivisor; divisor *= 10 {
		for i := range integers {
			integers[i] = int64(int32(r.Uint32()) >> (i % 32 * (i % 2)))
		}
		copy(integers, []int64{0, math.MinInt32, math.MaxInt32, -1})
		integers[len(integers)-9] = 1<<50 + 1
		divide(values, integers, divisor)
		for i, n := range integers {
			if math.Float64bits(values[i]) != math.Float64bits(float64(n)/divisor) {
				t.Fatalf("%d / %v is %v", n, divisor, values[i])
			}
		}
	}
}
