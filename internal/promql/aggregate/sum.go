package aggregate

import (
	"math"
	"math/big"

	loops "kestrelgrid.example/sluice/internal/model/vector"
)

// A sum is kept exactly, as several floats whose true total it is. A term is added to
// the first, what rounding drops from that to the second, and so on. Each float is a
// column of the partial, and real readings need two.
//
// Terms that could overflow, and squares that could underflow, are scaled by a power
// of two and summed apart.
const (
	hugeTerm, hugeTermScale = 0x1p960, 128
	hugeRoot, tinyRoot      = 0x1p440, 0x1p-440
	rootScale               = 600

	// exactBits holds a sum of squares times a count, without rounding.
	exactBits = 4600
)

// addTerms adds each of terms to the sum of its step, from the step offset on.
func (p *Partial) addTerms(offset int, terms []float64) {
	isFirst := p.find(quantitySum, 0) == nil
	high := p.column(quantitySum, 0)[offset:][:len(terms)]
	if isFirst {
		for i, x := range terms {
			if math.Abs(x) < hugeTerm {
				high[i] = x
			} else {
				p.addTerm(offset+i, x)
			}
		}
		return
	}
	low := p.lowSums()[offset:][:len(terms)]
	for i := 0; i < len(terms); i++ {
		if !isAbsent(terms[i]) && !isAbsent(high[i]) {
			i += loops.AddExactly(high[i:], low[i:], terms[i:], hugeTerm)
		}
		if i < len(terms) {
			p.addTerm(offset+i, terms[i])
		}
	}
}

// lowSums returns the second column of the sums. It starts as zeros, so that the loop above can add to it.
func (p *Partial) lowSums() []float64 {
	low := p.find(quantitySum, 1)
	if low == nil {
		low = p.column(quantitySum, 1)
		clear(low)
	}
	return low
}

func (p *Partial) addTerm(step int, x float64) {
	switch {
	case isAbsent(x):
	case !loops.IsFinite(x):
		held := p.column(quantityNonFinite, 0)
		held[step] = orZero(held[step]) + x
	case math.Abs(x) >= hugeTerm:
		p.cascade(quantityHugeSum, step, math.Ldexp(x, -hugeTermScale))
	default:
		p.cascade(quantitySum, step, x)
	}
}

// cascade adds x to as many of a quantity's columns as it takes to lose nothing.
func (p *Partial) cascade(q quantity, step int, x float64) {
	for level := 0; level == 0 || x != 0; level++ {
		held := p.column(q, level)
		held[step], x = loops.TwoSum(orZero(held[step]), x)
	}
}

func (p *Partial) addSquares(terms []float64) {
	for step, x := range terms {
		q := quantitySquares
		switch size := math.Abs(x); {
		case !loops.IsFinite(x) || x == 0:
			continue
		case size > hugeRoot:
			q, x = quantityHugeSquares, math.Ldexp(x, -rootScale)
		case size < tinyRoot:
			q, x = quantityTinySquares, math.Ldexp(x, rootScale)
		}
		square := float64(x * x) // the conversion keeps the compiler from fusing it with the next addition
		p.cascade(q, step, square)
		p.cascade(q, step, math.FMA(x, x, -square))
	}
}

// roundSums sets dst to the float nearest to each step's sum.
func (p *Partial) roundSums(dst []float64) {
	high, low := p.find(quantitySum, 0), p.find(quantitySum, 1)
	for i, h := range high {
		switch {
		case isAbsent(h):
		case low == nil:
			dst[i] = h + 0 // a sum of negative zeros is zero, as in Prometheus
		default:
			dst[i] = h + orZero(low[i]) + 0
		}
	}
	level := 0
	for _, c := range p.columns {
		if c.quantity == quantitySum {
			level++
		}
		if c.quantity == quantitySum && level > 2 || c.quantity == quantityHugeSum {
			for i, v := range c.values {
				if !isAbsent(v) {
					sum, _ := p.exact(i)
					dst[i], _ = sum.Float64()
				}
			}
		}
	}
	for i, v := range p.find(quantityNonFinite, 0) {
		if !isAbsent(v) {
			dst[i] = v
		}
	}
}

// exact returns the sum of a step's finite terms, and that of their squares.
func (p *Partial) exact(step int) (sum, squares *big.Float) {
	sum, squares = new(big.Float).SetPrec(exactBits), new(big.Float).SetPrec(exactBits)
	var term big.Float
	for _, c := range p.columns {
		total, scale := sum, 0
		switch c.quantity {
		case quantitySum:
		case quantityHugeSum:
			scale = hugeTermScale
		case quantitySquares:
			total = squares
		case quantityHugeSquares:
			total, scale = squares, 2*rootScale
		case quantityTinySquares:
			total, scale = squares, -2*rootScale
		default:
			continue
		}
		if v := c.values[step]; !isAbsent(v) {
			total.Add(total, term.SetMantExp(term.SetFloat64(v), scale))
		}
	}
	return sum, squares
}

func (p *Partial) hasNonFinite(step int) bool {
	held := p.find(quantityNonFinite, 0)
	return held != nil && !isAbsent(held[step])
}

// mean returns the average of a step, given its rounded sum.
func (p *Partial) mean(step int, count, rounded float64) float64 {
	if loops.IsFinite(rounded) || p.hasNonFinite(step) {
		return rounded / count
	}
	sum, _ := p.exact(step)
	return quotient(sum, big.NewFloat(count))
}

// variance is (n Σx² - (Σx)²) / n². That form is unstable in floats, but not in exact numbers.
func (p *Partial) variance(step int, count float64) float64 {
	if p.hasNonFinite(step) {
		return math.NaN()
	}
	sum, squares := p.exact(step)
	n := big.NewFloat(count).SetPrec(exactBits)
	squares.Mul(squares, n).Sub(squares, sum.Mul(sum, sum))
	return quotient(squares, n.Mul(n, n))
}

func quotient(a, b *big.Float) float64 {
	q, _ := big.NewFloat(0).Quo(a, b).Float64()
	return q
}
