package selector

import (
	"cmp"
	"regexp/syntax"
	"slices"
)

// maxShared is how many characters deep factor looks for common beginnings.
const maxShared = 32

// factor returns an expression with the same matches as re, which it destroys. That has no capturing groups,
// and its alternatives share their beginnings: .*ab.*|.*ac.* becomes .*a(?:b.*|c.*).
// A match then follows a few threads, and not one for each name of a long list.
func factor(re *syntax.Regexp) *syntax.Regexp {
	if re.Op == syntax.OpCapture {
		return factor(re.Sub[0])
	}
	for i, sub := range re.Sub {
		re.Sub[i] = factor(sub)
	}
	if re.Op != syntax.OpAlternate {
		return re
	}
	branches := make([]branch, len(re.Sub))
	for i, sub := range re.Sub {
		if branches[i] = re.Sub[i : i+1]; sub.Op == syntax.OpConcat {
			branches[i] = sub.Sub
		}
	}
	return share(branches, maxShared)
}

// A branch is the parts of an alternative.
type branch []*syntax.Regexp

// A head is a beginning that branches can share. The zero value is one that they cannot.
type head struct {
	op    syntax.Op
	first rune
	folds syntax.Flags
}

func (b branch) head() head {
	if len(b) == 0 {
		return head{}
	}
	switch re := b[0]; {
	case re.Op == syntax.OpLiteral:
		return head{re.Op, re.Rune[0], re.Flags & syntax.FoldCase}
	case re.Op == syntax.OpBeginText, re.Op == syntax.OpWordBoundary, re.Op == syntax.OpAnyChar,
		(re.Op == syntax.OpStar || re.Op == syntax.OpPlus) && re.Sub[0].Op == syntax.OpAnyChar:
		return head{op: re.Op}
	default:
		return head{}
	}
}

// share returns the alternation of branches, with up to depth of their heads shared.
func share(branches []branch, depth int) *syntax.Regexp {
	slices.SortFunc(branches, func(a, b branch) int {
		x, y := a.head(), b.head()
		return cmp.Or(cmp.Compare(x.op, y.op), cmp.Compare(x.first, y.first), cmp.Compare(x.folds, y.folds))
	})
	var choices []*syntax.Regexp
	for len(branches) > 0 {
		h, n := branches[0].head(), 1
		for h != (head{}) && depth > 0 && n < len(branches) && branches[n].head() == h {
			n++
		}
		parts := branches[0]
		if n > 1 {
			parts = branch{cutHeads(branches[:n]), nil}
			parts[1] = share(branches[:n], depth-1)
		}
		choices, branches = append(choices, joined(syntax.OpConcat, parts)), branches[n:]
	}
	return joined(syntax.OpAlternate, choices)
}

// cutHeads takes the head that branches have in common off each of them, and returns it.
func cutHeads(branches []branch) *syntax.Regexp {
	shared := branches[0][0]
	if len(shared.Rune) > 1 {
		shared = &syntax.Regexp{Op: syntax.OpLiteral, Flags: shared.Flags, Rune: shared.Rune[:1]}
	}
	for i, b := range branches {
		if len(b[0].Rune) > 1 {
			b[0].Rune = b[0].Rune[1:]
		} else {
			branches[i] = b[1:]
		}
	}
	return shared
}

func joined(op syntax.Op, subs []*syntax.Regexp) *syntax.Regexp {
	if len(subs) == 1 {
		return subs[0]
	}
	return &syntax.Regexp{Op: op, Sub: subs}
}
