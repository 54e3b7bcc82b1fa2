package selector

import (
	"regexp/syntax"
	"sync"
	"unicode/utf8"
)

// An nfa matches whole values by following all the threads of a program at once. So does package regexp,
// but that takes only a text, whose printing and compiling may take minutes, and gives each thread a copy of every group.
type nfa struct {
	*syntax.Prog
	idle sync.Pool // of *threads
}

// newNFA destroys tree.
func newNFA(tree *syntax.Regexp) (*nfa, error) {
	program, err := syntax.Compile(factor(tree).Simplify())
	if err != nil {
		return nil, err
	}
	for pc := range program.Inst {
		if inst := &program.Inst[pc]; inst.Op == syntax.InstAlt &&
			(isFinalLoop(program, pc, inst.Out, inst.Arg) || isFinalLoop(program, pc, inst.Arg, inst.Out)) {
			inst.Op = syntax.InstAltMatch
		}
	}
	return &nfa{Prog: program, idle: sync.Pool{New: func() any { return newThreads(program) }}}, nil
}

// isFinalLoop reports whether the choice at pc, between body and exit, is a .* or .*$ that ends the program.
// A thread that gets there matches, whatever follows.
func isFinalLoop(program *syntax.Prog, pc int, body, exit uint32) bool {
	loop, after := program.Inst[body], program.Inst[exit]
	if after.Op == syntax.InstEmptyWidth && syntax.EmptyOp(after.Arg) == syntax.EmptyEndText {
		after = program.Inst[after.Out]
	}
	return loop.Op == syntax.InstRuneAny && int(loop.Out) == pc && after.Op == syntax.InstMatch
}

// pauseSteps is the work between two calls of a match's goOn.
const pauseSteps = 64 << 10

// matches calls goOn now and then during a long match, and gives up if that returns false.
func (n *nfa) matches(value string, goOn func() bool) bool {
	t := n.idle.Get().(*threads)
	defer n.idle.Put(t)
	t.pending = append(t.pending[:0], uint32(n.Start))
	for before, steps := rune(-1), 0; len(t.pending) > 0; {
		r, size := utf8.DecodeRuneInString(value)
		if size == 0 {
			r = -1
		}
		steps += t.follow(syntax.EmptyOpContext(before, r))
		if t.certain || size == 0 {
			return t.matched
		}
		for _, pc := range t.waiting {
			if inst := &n.Inst[pc]; inst.Op == syntax.InstRuneAny || inst.MatchRune(r) {
				t.pending = append(t.pending, inst.Out)
			}
		}
		if before, value = r, value[size:]; steps >= pauseSteps {
			if steps = 0; !goOn() {
				break
			}
		}
	}
	return false
}

// threads are the instructions that a match has come to.
type threads struct {
	program *syntax.Prog
	pending []uint32
	// These are set by follow.
	waiting []uint32 // for a character
	matched bool     // if the value ends here
	certain bool     // that it matches, whatever follows

	seen  []uint64 // for each instruction, the last round that reached it
	round uint64
}

func newThreads(program *syntax.Prog) *threads {
	return &threads{program: program, seen: make([]uint64, len(program.Inst))}
}

// follow takes the pending threads as far as they go without a character, and returns its steps.
func (t *threads) follow(place syntax.EmptyOp) (steps int) {
	t.round++
	t.waiting, t.matched, t.certain = t.waiting[:0], false, false
	for ; len(t.pending) > 0; steps++ {
		pc := t.pending[len(t.pending)-1]
		if t.pending = t.pending[:len(t.pending)-1]; t.seen[pc] == t.round {
			continue
		}
		t.seen[pc] = t.round
		switch inst := &t.program.Inst[pc]; inst.Op {
		case syntax.InstAlt:
			t.pending = append(t.pending, inst.Out, inst.Arg)
		case syntax.InstNop, syntax.InstCapture:
			t.pending = append(t.pending, inst.Out)
		case syntax.InstEmptyWidth:
			if syntax.EmptyOp(inst.Arg)&^place == 0 {
				t.pending = append(t.pending, inst.Out)
			}
		case syntax.InstAltMatch:
			t.matched, t.certain = true, true
		case syntax.InstMatch:
			t.matched = true
		case syntax.InstRune, syntax.InstRune1, syntax.InstRuneAny, syntax.InstRuneAnyNotNL:
			t.waiting = append(t.waiting, pc)
		case syntax.InstFail:
		}
	}
	return steps
}
