package lookup

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A table travels as varints, and as texts that follow their lengths:
//
//	the count of variants, and each one's key
//	the count of groups, and for each its key, the count of its runs, and for each of those
//		the steps since the last run, its own steps, and twice its variant, plus 1 if its values are listed
//		those values, as 8 bytes each, or else its constant with the bytes reversed, which makes that of a round number short

// Append appends t's wire form.
func (t *Table) Append(dst []byte) []byte {
	number := func(n int) { dst = binary.AppendUvarint(dst, uint64(n)) }
	number(len(t.variants))
	for _, variant := range t.variants {
		number(len(variant))
		dst = append(dst, variant...)
	}
	number(len(t.groups))
	for group, runs := range t.groups {
		number(len(group))
		dst = append(dst, group...)
		number(len(runs))
		end := int32(0)
		for _, r := range runs {
			number(int(r.first - end))
			number(int(r.end - r.first))
			if end = r.end; r.listedAt == isConstant {
				number(int(2 * r.variant))
				dst = binary.AppendUvarint(dst, bits.ReverseBytes64(r.constant))
				continue
			}
			number(int(2*r.variant + 1))
			for _, v := range t.listed[r.listedAt:][:r.end-r.first] {
				dst = binary.LittleEndian.AppendUint64(dst, math.Float64bits(v))
			}
		}
	}
	return dst
}

var errMalformed = errors.New("the table of a join is malformed")

// Decode reads the table that encoded begins with, which need not be trusted. The table refers to its bytes.
func Decode(encoded []byte) (_ *Table, rest []byte, _ error) {
	t, r := &Table{groups: make(map[string][]run)}, &varint.Reader{Rest: encoded}
	for n := r.Uvarint(); n > 0 && !r.Failed; n-- {
		t.variants = append(t.variants, series.Key(r.Bytes(r.Uvarint())))
	}
	var variants []int32
	for n := r.Uvarint(); n > 0 && !r.Failed; n-- {
		group := string(r.Bytes(r.Uvarint()))
		runs := t.readRuns(r)
		t.groups[group], variants = runs, appendVariants(variants[:0], runs)
		t.mostVariants = max(t.mostVariants, len(variants))
	}
	if r.Failed {
		return nil, nil, errMalformed
	}
	return t, r.Rest, nil
}

func (t *Table) readRuns(r *varint.Reader) (runs []run) {
	end := uint64(0)
	for n := r.Uvarint(); n > 0 && !r.Failed; n-- {
		gap, steps, form := r.Uvarint(), r.Uvarint(), r.Uvarint()
		if steps == 0 || max(gap, steps) > maxStep || end+gap+steps > maxStep || form/2 >= uint64(len(t.variants)) {
			r.Fail()
			break
		}
		next := run{first: int32(end + gap), end: int32(end + gap + steps), variant: int32(form / 2), listedAt: isConstant}
		if end += gap + steps; form%2 == 0 {
			next.constant = bits.ReverseBytes64(r.Uvarint())
		} else {
			next.listedAt = int32(len(t.listed))
			for values := r.Bytes(8 * steps); len(values) > 0; values = values[8:] {
				t.listed = append(t.listed, math.Float64frombits(binary.LittleEndian.Uint64(values)))
			}
		}
		runs = append(runs, next)
	}
	return runs
}
