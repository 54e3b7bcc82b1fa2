package chunk

import "math/bits"

// The loops in this file touch every sample of an export. Each takes four
// integers a turn, which the compiler does not do by itself, and then the rest.

// runLen returns how many integers at the start of x are evenly spaced.
func runLen(x []int64) int {
	if len(x) < 2 {
		return len(x)
	}
	i, next, step := 0, x[0], x[1]-x[0]
	for ; i < len(x)-3; i, next = i+4, next+4*step {
		if x[i] != next || x[i+1] != next+step || x[i+2] != next+2*step || x[i+3] != next+3*step {
			break
		}
	}
	for ; i < len(x) && x[i] == next; i++ {
		next += step
	}
	return i
}

// A fit describes a range of integers by its lowest, and the bits that the rest need above it.
type fit struct {
	low   int64
	width uint
}

func fitRange(low, high int64) fit { return fit{low, uint(bits.Len64(uint64(high - low)))} }

// fitLine returns the range of x[i] - i×slope.
func fitLine(x []int64, slope int64) fit {
	i, line, low, high := 0, int64(0), x[0], x[0]
	for ; slope == 0 && i < len(x)-3; i += 4 {
		a, b, c, d := x[i], x[i+1], x[i+2], x[i+3]
		low, high = min(low, min(min(a, b), min(c, d))), max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x)-3; i, line = i+4, line+4*slope {
		a, b, c, d := x[i]-line, x[i+1]-line-slope, x[i+2]-line-2*slope, x[i+3]-line-3*slope
		low, high = min(low, min(min(a, b), min(c, d))), max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x); i, line = i+1, line+slope {
		low, high = min(low, x[i]-line), max(high, x[i]-line)
	}
	return fitRange(low, high)
}

// fitDeltas returns the range of x[i+1] - x[i].
func fitDeltas(x []int64) fit {
	i, low, high := 0, x[1]-x[0], x[1]-x[0]
	for ; i < len(x)-4; i += 4 {
		a, b, c, d := x[i+1]-x[i], x[i+2]-x[i+1], x[i+3]-x[i+2], x[i+4]-x[i+3]
		low, high = min(low, min(min(a, b), min(c, d))), max(high, max(max(a, b), max(c, d)))
	}
	for ; i < len(x)-1; i++ {
		low, high = min(low, x[i+1]-x[i]), max(high, x[i+1]-x[i])
	}
	return fitRange(low, high)
}

// subtractLine sets residuals[i] to x[i] - (line + i×slope).
func subtractLine(residuals, x []int64, line, slope int64) {
	i, r := 0, residuals[:len(x)]
	for ; slope == 0 && i < len(x)-3; i += 4 {
		r[i], r[i+1], r[i+2], r[i+3] = x[i]-line, x[i+1]-line, x[i+2]-line, x[i+3]-line
	}
	for ; i < len(x)-3; i, line = i+4, line+4*slope {
		r[i], r[i+1], r[i+2], r[i+3] = x[i]-line, x[i+1]-line-slope, x[i+2]-line-2*slope, x[i+3]-line-3*slope
	}
	for ; i < len(x); i, line = i+1, line+slope {
		r[i] = x[i] - line
	}
}

// subtractDeltas sets residuals[i] to x[i] - x[i-1] - step, and the first to 0.
func subtractDeltas(residuals, x []int64, step int64) {
	i, r, previous := 0, residuals[:len(x)], x[0]-step
	for ; i < len(x)-3; i += 4 {
		a, b, c, d := x[i], x[i+1], x[i+2], x[i+3]
		r[i], r[i+1], r[i+2], r[i+3], previous = a-previous-step, b-a-step, c-b-step, d-c-step, d
	}
	for ; i < len(x); i++ {
		r[i], previous = x[i]-previous-step, x[i]
	}
}

// fillRun sets x[i] to v + (i+1)×step.
func fillRun(x []int64, v, step int64) {
	i := 0
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		x[i], x[i+1], x[i+2], x[i+3] = v+step, v+2*step, v+3*step, v+4*step
	}
	for ; i < len(x); i++ {
		v += step
		x[i] = v
	}
}

// addLine adds v + (i+1)×step to x[i].
func addLine(x []int64, v, step int64) {
	i := 0
	for ; step == 0 && i < len(x)-3; i += 4 {
		x[i] += v
		x[i+1] += v
		x[i+2] += v
		x[i+3] += v
	}
	for ; i < len(x)-3; i, v = i+4, v+4*step {
		x[i] += v + step
		x[i+1] += v + 2*step
		x[i+2] += v + 3*step
		x[i+3] += v + 4*step
	}
	for ; i < len(x); i++ {
		v += step
		x[i] += v
	}
}

// addDeltas replaces x by the running total, from v, of x[i] + step.
func addDeltas(x []int64, v, step int64) {
	i := 0
	for ; i < len(x)-3; i += 4 {
		a := v + (x[i] + step)
		b := a + (x[i+1] + step)
		c := b + (x[i+2] + step)
		v = c + (x[i+3] + step)
		x[i], x[i+1], x[i+2], x[i+3] = a, b, c, v
	}
	for ; i < len(x); i++ {
		v += x[i] + step
		x[i] = v
	}
}
