package aggregate

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
)

// The body of a Cell record is a partial's columns: for each its quantity in one byte, and the bits of a float for
// each step. Averages and rates hardly compress, and the root, which adds up every cell, saves the decoding.

// maxCellBytes limits the body of a Cell record.
const maxCellBytes = 30 << 10

// CellSteps returns how many of p's steps fit one cell. p must not be empty.
func (p *Partial) CellSteps() int { return max((maxCellBytes/len(p.columns)-1)/8, 1) }

// AppendCell appends all that p knows of the steps from one up to another. That is nothing if they have no points.
func (p *Partial) AppendCell(body []byte, from, to int) []byte {
	var seen [quantities]bool
	for _, column := range p.columns {
		body = appendCellColumn(body, column.quantity, column.values[from:to], seen[column.quantity])
		seen[column.quantity] = true
	}
	return body
}

// appendCellColumn leaves out a column without values. In a remainder, which is any
// column of a sum but the first, zero is no value: it must not give a step a point.
func appendCellColumn(body []byte, q quantity, values []float64, isRemainder bool) []byte {
	before, hasValue := len(body), false
	body = append(body, byte(q))
	for _, v := range values {
		if isRemainder && v == 0 {
			v = absent
		}
		hasValue = hasValue || !isAbsent(v)
		body = binary.LittleEndian.AppendUint64(body, math.Float64bits(v))
	}
	if !hasValue {
		return body[:before]
	}
	return body
}

var errMalformed = fault.New(fault.Internal, "a cell does not fit the query's steps")

// MergeCell adds a cell that begins at the step offset of p's block. scratch has an element for each of the cell's steps.
func (p *Partial) MergeCell(body []byte, offset int, scratch []float64) error {
	steps := len(scratch)
	if offset < 0 || offset+steps > p.steps {
		return errMalformed
	}
	for ; len(body) > 0; body = body[1+8*steps:] {
		if len(body) < 1+8*steps || quantity(body[0]) >= quantities {
			return errMalformed
		}
		for i := range scratch {
			scratch[i] = math.Float64frombits(binary.LittleEndian.Uint64(body[1+8*i:]))
		}
		if err := p.merge(quantity(body[0]), offset, scratch); err != nil {
			return err
		}
	}
	return nil
}
