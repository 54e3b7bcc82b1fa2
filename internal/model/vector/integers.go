package vector

import "math"

// FillLine sets x to start+step, start+2×step and so on.
func FillLine(x []int64, start, step int64) { fastest.fillLine(x, start, step) }

func fillLine(x []int64, v, step int64) {
	i := 0
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		x[i], x[i+1], x[i+2], x[i+3] = v+step, v+2*step, v+3*step, v+4*step
	}
	for ; i < len(x); i++ {
		v += step
		x[i] = v
	}
}

// Stretch replaces each x[i] by origin + unit×x[i].
func Stretch(x []int64, origin, unit int64) { fastest.stretch(x, origin, unit) }

func stretch(x []int64, origin, unit int64) {
	for i, v := range x {
		x[i] = origin + unit*v
	}
}

// FollowsLine returns how many integers at the start of x lie on a line.
func FollowsLine(x []int64, start, step int64) int { return fastest.followsLine(x, start, step) }

func followsLine(x []int64, v, step int64) int {
	i := 0
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		if x[i] != v+step || x[i+1] != v+2*step || x[i+2] != v+3*step || x[i+3] != v+4*step {
			break
		}
	}
	for ; i < len(x) && x[i] == v+step; i++ {
		v += step
	}
	return i
}

// Rises reports whether each integer of x is greater than the one before it, the first than previous.
func Rises(x []int64, previous int64) bool { return fastest.rises(x, previous) }

func rises(x []int64, previous int64) bool {
	for _, v := range x {
		if v <= previous {
			return false
		}
		previous = v
	}
	return true
}

// Spread returns the bits that any of x less origin has.
func Spread(x []int64, origin int64) uint64 { return fastest.spread(x, origin) }

func spread(x []int64, origin int64) uint64 {
	var even, odd int64
	for ; len(x) > 8; x = x[8:] {
		even |= (x[0] - origin) | (x[2] - origin) | (x[4] - origin) | (x[6] - origin)
		odd |= (x[1] - origin) | (x[3] - origin) | (x[5] - origin) | (x[7] - origin)
	}
	for _, v := range x {
		even |= v - origin
	}
	return uint64(even | odd)
}

// LineRange returns the least and the greatest of what SubtractLine would give.
func LineRange(x []int64, start, step int64) (low, high int64) {
	return fastest.lineRange(x, start, step)
}

func lineRange(x []int64, v, step int64) (low, high int64) {
	low, high = math.MaxInt64, math.MinInt64
	i := 0
	for ; step == 0 && i < len(x)-3; i += 4 {
		a, b, c, d := x[i]-v, x[i+1]-v, x[i+2]-v, x[i+3]-v
		low = min(low, min(min(a, b), min(c, d)))
		high = max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		a, b, c, d := x[i]-v-step, x[i+1]-v-2*step, x[i+2]-v-3*step, x[i+3]-v-4*step
		low = min(low, min(min(a, b), min(c, d)))
		high = max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x); i++ {
		v += step
		low, high = min(low, x[i]-v), max(high, x[i]-v)
	}
	return low, high
}

// DeltaRange returns the least and the greatest of what SubtractDeltas would give.
func DeltaRange(x []int64, previous, step int64) (low, high int64) {
	return fastest.deltaRange(x, previous, step)
}

func deltaRange(x []int64, previous, step int64) (low, high int64) {
	low, high = math.MaxInt64, math.MinInt64
	i := 0
	for ; i < len(x)-3; i, previous = i+4, x[i+3] {
		a, b, c, d := x[i]-previous-step, x[i+1]-x[i]-step, x[i+2]-x[i+1]-step, x[i+3]-x[i+2]-step
		low = min(low, min(min(a, b), min(c, d)))
		high = max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x); i, previous = i+1, x[i] {
		low, high = min(low, x[i]-previous-step), max(high, x[i]-previous-step)
	}
	return low, high
}

// SubtractLine sets residuals to how far x lies above a line.
func SubtractLine(residuals, x []int64, start, step int64) {
	fastest.subtractLine(residuals[:len(x)], x, start, step)
}

func subtractLine(r, x []int64, v, step int64) {
	r = r[:len(x)]
	i := 0
	for ; step == 0 && i < len(x)-3; i += 4 {
		r[i], r[i+1], r[i+2], r[i+3] = x[i]-v, x[i+1]-v, x[i+2]-v, x[i+3]-v
	}
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		r[i], r[i+1], r[i+2], r[i+3] = x[i]-v-step, x[i+1]-v-2*step, x[i+2]-v-3*step, x[i+3]-v-4*step
	}
	for ; i < len(x); i++ {
		v += step
		r[i] = x[i] - v
	}
}

// SubtractDeltas sets residuals[i] to x[i] - x[i-1] - step, where x[-1] is previous.
func SubtractDeltas(residuals, x []int64, previous, step int64) {
	fastest.subtractDeltas(residuals[:len(x)], x, previous, step)
}

func subtractDeltas(r, x []int64, previous, step int64) {
	r = r[:len(x)]
	i := 0
	for ; i < len(x)-3; i += 4 {
		a, b, c, d := x[i], x[i+1], x[i+2], x[i+3]
		r[i], r[i+1], r[i+2], r[i+3] = a-previous-step, b-a-step, c-b-step, d-c-step
		previous = d
	}
	for ; i < len(x); i++ {
		r[i], previous = x[i]-previous-step, x[i]
	}
}
