package synthetic

import (
	"encoding/binary"
	"math"
	"regexp/syntax"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/selector"
)

// none is what a seeker returns when nothing is left.
const none = math.MaxInt64

// A seeker stands for a set of numbers. It returns from if that is in the set.
// Otherwise it returns a later number, before which the set has nothing more.
type seeker func(from int64) int64

// seeker returns the numbers of the values that m accepts, in a numbered domain,
// and how many steps of a scan one call counts for, beyond the first.
func (d *domain) seeker(m *selector.Compiled) (_ seeker, steps int) {
	switch {
	case m.Type == labels.MatchEqual:
		return d.listSeeker([]string{m.Value}), 0
	case m.Type == labels.MatchRegexp && len(m.SetMatches()) > 0:
		return d.listSeeker(m.SetMatches()), 0
	case m.Type == labels.MatchRegexp && m.List() != nil:
		return d.listSeeker(m.List()), 0
	case m.Steps() > 0:
		if a, ok := newAutomaton(d, m); ok {
			return a.seek, 0
		}
	}
	var text []byte
	return func(from int64) int64 {
		text = d.append(text[:0], from)
		if m.Matches(string(text)) {
			return from
		}
		return from + 1
	}, m.Steps()
}

func (d *domain) listSeeker(values []string) seeker {
	numbers := append(make([]int64, 0, len(values)+1), none)
	for _, value := range values {
		digits, prefixed := strings.CutPrefix(value, d.prefix)
		if n, err := strconv.ParseUint(digits, 10, 60); prefixed && err == nil && len(digits) == d.digits {
			numbers = append(numbers, int64(n))
		}
	}
	slices.Sort(numbers)
	return func(from int64) int64 {
		i, _ := slices.BinarySearch(numbers, from)
		return numbers[i]
	}
}

// An automaton is a regular expression worked out for the values of a numbered
// domain: a graph with a level for each digit, in which every path is a value
// that the matcher accepts. So it finds the next such value without trying any.
type automaton struct {
	nodes [][10]int32 // for each digit, the node that it leads to
	root  int32
	unit  int64 // what the first digit is worth
}

// The two nodes that end a path.
const (
	refused int32 = iota
	accepted
)

func (a *automaton) seek(from int64) int64 { return a.least(a.root, a.unit, from) }

// least returns the least number, from a given one on, that the digits below a node can spell.
func (a *automaton) least(node int32, unit, from int64) int64 {
	switch node {
	case refused:
		return none
	case accepted:
		return from
	}
	for digit, rest := from/unit, from%unit; digit < 10; digit, rest = digit+1, 0 {
		if n := a.least(a.nodes[node][digit], unit/10, rest); n != none {
			return digit*unit + n
		}
	}
	return none
}

// newAutomaton fails if its size or the work would be out of proportion to the
// expression, and so to the memory that is reserved for a selector.
func newAutomaton(d *domain, m *selector.Compiled) (*automaton, bool) {
	parsed, err := syntax.Parse(m.Value, syntax.Perl|syntax.DotNL)
	if err != nil {
		return nil, false
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil {
		return nil, false
	}
	b := builder{
		automaton: automaton{nodes: make([][10]int32, accepted+1), unit: int64(math.Pow10(d.digits - 1))},
		program:   program, negated: m.Type == labels.MatchNotRegexp, example: d.append(nil, 0),
		known: make(map[string]int32), spare: 64 + len(m.Value), work: 256 * (64 + len(m.Value)),
		seen: make([]int, len(program.Inst)),
	}
	b.round++
	threads := b.follow(nil, uint32(program.Start), 0)
	for at, c := range d.prefix {
		threads = b.step(threads, c, at)
	}
	b.root = b.node(threads, len(d.prefix))
	return &automaton{slices.Clone(b.nodes), b.root, b.unit}, b.spare >= 0 && b.work >= 0
}

// A builder makes an automaton by the subset construction. A thread is an
// instruction of the program that waits for the next character.
type builder struct {
	automaton
	program *syntax.Prog
	negated bool
	example []byte // any value: all have their ends and word borders in the same places
	known   map[string]int32
	spare   int   // nodes that may still be added
	work    int   // instructions that may still be followed
	seen    []int // for each instruction, the last round that reached it
	round   int
}

// node returns the node for the threads that are alive before the character at an index.
func (b *builder) node(threads []uint32, at int) int32 {
	if at == len(b.example) || len(threads) == 0 {
		isMatch := func(pc uint32) bool { return b.program.Inst[pc].Op == syntax.InstMatch }
		if slices.ContainsFunc(threads, isMatch) != b.negated {
			return accepted
		}
		return refused
	}
	slices.Sort(threads)
	name := binary.AppendUvarint(nil, uint64(at))
	for _, pc := range threads {
		name = binary.AppendUvarint(name, uint64(pc))
	}
	if node, ok := b.known[string(name)]; ok {
		return node
	}
	b.spare--
	if b.spare < 0 || b.work < 0 {
		return refused
	}
	var children [10]int32
	for digit := range children {
		children[digit] = b.node(b.step(threads, '0'+rune(digit), at), at+1)
	}
	node := refused
	if children != [10]int32{} {
		node, b.nodes = int32(len(b.nodes)), append(b.nodes, children)
	}
	b.known[string(name)] = node
	return node
}

// step returns the threads that are alive after reading c at an index.
func (b *builder) step(threads []uint32, c rune, at int) (next []uint32) {
	b.round++
	for _, pc := range threads {
		if inst := &b.program.Inst[pc]; inst.Op != syntax.InstMatch && inst.MatchRune(c) {
			next = b.follow(next, inst.Out, at+1)
		}
	}
	return next
}

// follow appends the threads that an instruction leads to without reading a character.
func (b *builder) follow(threads []uint32, pc uint32, at int) []uint32 {
	b.work--
	if b.work < 0 || b.seen[pc] == b.round {
		return threads
	}
	b.seen[pc] = b.round
	switch inst := &b.program.Inst[pc]; inst.Op {
	case syntax.InstFail:
		return threads
	case syntax.InstAlt, syntax.InstAltMatch:
		return b.follow(b.follow(threads, inst.Out, at), inst.Arg, at)
	case syntax.InstEmptyWidth:
		if !inst.MatchEmptyWidth(b.char(at-1), b.char(at)) {
			return threads
		}
		return b.follow(threads, inst.Out, at)
	case syntax.InstCapture, syntax.InstNop:
		return b.follow(threads, inst.Out, at)
	default:
		return append(threads, pc)
	}
}

func (b *builder) char(at int) rune {
	if at < 0 || at >= len(b.example) {
		return -1
	}
	return rune(b.example[at])
}
