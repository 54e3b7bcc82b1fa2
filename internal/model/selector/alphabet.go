package selector

import (
	"iter"
	"maps"
	"regexp/syntax"
	"slices"
	"unicode"
	"unicode/utf8"
)

// An alphabet gives each character its column in a dfa.
type alphabet struct {
	bounds  []rune  // where ranges of characters start
	columns []int32 // of those ranges
	ascii   [utf8.RuneSelf]uint8
}

func (a *alphabet) columnOf(r rune) int {
	if r < utf8.RuneSelf {
		return int(a.ascii[r])
	}
	return int(a.columns[a.rangeOf(r)])
}

// columnsOf returns those of the characters from first to last, with repeats.
func (a *alphabet) columnsOf(first, last rune) []int32 {
	return a.columns[a.rangeOf(first) : a.rangeOf(last)+1]
}

func (a *alphabet) rangeOf(r rune) int {
	after, _ := slices.BinarySearch(a.bounds, r+1)
	return after - 1
}

// Assertions such as \b ask for the kind of a character. Each kind is written as one that has it.
const (
	otherKind   = ' '
	wordKind    = 'a'
	newlineKind = '\n'
)

// divideAlphabet returns program's alphabet, and the kind of each column. It returns none once spend says no.
func divideAlphabet(program *syntax.Prog, spend func(bytes, steps int) bool) (a alphabet, kinds []byte) {
	asksKind := slices.ContainsFunc(program.Inst, func(inst syntax.Inst) bool {
		return inst.Op == syntax.InstEmptyWidth && syntax.EmptyOp(inst.Arg)&^(syntax.EmptyBeginText|syntax.EmptyEndText) != 0
	})
	insts := program.Inst
	if asksKind {
		insts = slices.Concat(insts, []syntax.Inst{{Rune: []rune("\n")}, {Rune: []rune("09AZ__az")}})
	}
	if a.bounds = boundsOf(insts, spend); a.bounds == nil {
		return a, nil
	}
	a.columns = make([]int32, len(a.bounds))
	if !a.split(insts, spend) {
		return a, nil
	}
	numbers := make(map[int32]int32) // from 0 on, so that those of ASCII fit a byte
	for i, column := range a.columns {
		if _, isKnown := numbers[column]; !isKnown {
			numbers[column], kinds = int32(len(kinds)), append(kinds, otherKind)
			if asksKind {
				kinds[len(kinds)-1] = kindOf(a.bounds[i])
			}
		}
		a.columns[i] = numbers[column]
	}
	for r := range a.ascii {
		a.ascii[r] = uint8(a.columns[a.rangeOf(rune(r))])
	}
	return a, kinds
}

func boundsOf(insts []syntax.Inst, spend func(bytes, steps int) bool) []rune {
	bounds := map[rune]bool{0: true}
	for i := range insts {
		for first, last := range rangesOf(&insts[i]) {
			before := len(bounds)
			bounds[first], bounds[last+1] = true, true
			if !spend(boundBytes*(len(bounds)-before), lookupSteps) {
				return nil
			}
		}
	}
	return slices.Sorted(maps.Keys(bounds))
}

// split has each instruction move the ranges that it takes to new columns.
func (a *alphabet) split(insts []syntax.Inst, spend func(bytes, steps int) bool) bool {
	moved, latest := make(map[int32]int32), int32(0)
	for i := range insts {
		if insts[i].Op == syntax.InstRuneAny {
			continue
		}
		clear(moved)
		for first, last := range rangesOf(&insts[i]) {
			columns := a.columnsOf(first, last)
			for j, old := range columns {
				if moved[old] == 0 {
					latest++
					moved[old] = latest
				}
				columns[j] = moved[old]
			}
			if !spend(0, lookupSteps*len(columns)) {
				return false
			}
		}
	}
	return true
}

func kindOf(r rune) byte {
	switch {
	case syntax.IsWordChar(r):
		return wordKind
	case r == '\n':
		return newlineKind
	default:
		return otherKind
	}
}

// rangesOf yields the first and the last of each range of characters that inst takes.
func rangesOf(inst *syntax.Inst) iter.Seq2[rune, rune] {
	return func(yield func(first, last rune) bool) {
		if len(inst.Rune) != 1 {
			for i := 0; i < len(inst.Rune); i += 2 {
				if !yield(inst.Rune[i], inst.Rune[i+1]) {
					break
				}
			}
			return
		}
		for r := inst.Rune[0]; yield(r, r) && syntax.Flags(inst.Arg)&syntax.FoldCase != 0; {
			if r = unicode.SimpleFold(r); r == inst.Rune[0] {
				return
			}
		}
	}
}
