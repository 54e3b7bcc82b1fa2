package selector

import (
	"cmp"
	"context"
	"encoding/binary"
	"regexp/syntax"
	"slices"
)

// A dfa matches whole values with one look-up for each character, however long its pattern is.
// It has a row for each state, and a column for each set of characters that the pattern does not tell apart.
type dfa struct {
	alphabet
	// A row is width numbers of chunks. Rows differ in few places, so they share most of their chunks.
	rows    []int32
	width   int
	chunks  []chunk
	accepts []bool // for each state, if the value ends there
}

const chunkColumns = 8

type chunk [chunkColumns]state

type state int32

// The states that every dfa has. The first two are never left.
const (
	refused state = iota
	accepted
	initial
)

func (d *dfa) matches(value string) bool {
	s := initial
	for _, r := range value {
		column := d.columnOf(r)
		if s = d.chunks[d.rows[int(s)*d.width+column/chunkColumns]][column%chunkColumns]; s < initial {
			break
		}
	}
	return d.accepts[s]
}

// A dfaBuilder does the subset construction.
type dfaBuilder struct {
	dfa
	ctx     context.Context
	threads *threads
	kinds   []byte // of the columns

	// A state's key is the kind of the last character, and then its pending threads in order.
	keys      []string
	states    map[string]state
	known     map[chunk]int32
	successor [][]byte // for each column, the key that it leads to from the current state

	bytes, work int // that are left
}

// What the builder charges, with its maps and the room that slices keep for growing.
const (
	boundBytes  = 96
	stateBytes  = 64
	chunkBytes  = 104
	lookupSteps = 8
)

// atStart stands in a key for the kind of the character before the first.
const atStart = 0

// newDFA returns nil if it would take more than so many bytes, or steps, or if ctx ends. It also returns the steps that it took.
func newDFA(ctx context.Context, n *nfa, bytes, work int) (_ *dfa, spent int) {
	b := dfaBuilder{
		ctx: ctx, threads: newThreads(n.Prog), states: make(map[string]state), known: make(map[chunk]int32),
		keys: make([]string, initial), bytes: bytes, work: work,
	}
	if b.alphabet, b.kinds = divideAlphabet(n.Prog, b.spend); b.kinds == nil {
		return nil, work - b.work
	}
	b.width, b.successor = (len(b.kinds)+chunkColumns-1)/chunkColumns, make([][]byte, len(b.kinds))
	b.rows, b.accepts = make([]int32, int(initial)*b.width), []bool{refused: false, accepted: true}
	b.stateOf(binary.BigEndian.AppendUint32([]byte{atStart}, uint32(n.Start)))
	for s := int(initial); s < len(b.keys); s++ {
		if !b.addRow(b.keys[s]) {
			return nil, work - b.work
		}
	}
	table := b.dfa
	return &table, work - b.work
}

func (b *dfaBuilder) spend(bytes, steps int) bool {
	b.bytes, b.work = b.bytes-bytes, b.work-steps
	return b.bytes >= 0 && b.work >= 0 && b.ctx.Err() == nil
}

// addRow adds that of the state with the given key.
func (b *dfaBuilder) addRow(key string) bool {
	b.follow(key, -1)
	b.accepts = append(b.accepts, b.threads.matched)
	for _, kind := range []byte{otherKind, wordKind, newlineKind} {
		if slices.Contains(b.kinds, kind) && !b.findSuccessors(key, kind) {
			return false
		}
	}
	for successors := range slices.Chunk(b.successor, chunkColumns) {
		var c chunk
		for i, next := range successors {
			c[i] = b.stateOf(next)
		}
		number, isKnown := b.known[c]
		if !isKnown {
			number, b.chunks = int32(len(b.chunks)), append(b.chunks, c)
			b.known[c], b.bytes = number, b.bytes-chunkBytes
		}
		if b.rows = append(b.rows, number); !b.spend(6, lookupSteps) {
			return false
		}
	}
	return true
}

// follow takes the threads of a key to where they wait for the character next, or for the end if that is -1.
func (b *dfaBuilder) follow(key string, next rune) {
	before := rune(key[0])
	if before == atStart {
		before = -1
	}
	for pcs := key[1:]; pcs != ""; pcs = pcs[4:] {
		b.threads.pending = append(b.threads.pending, binary.BigEndian.Uint32([]byte(pcs[:4])))
	}
	b.work -= b.threads.follow(syntax.EmptyOpContext(before, next))
}

// findSuccessors sets b.successor for the columns of one kind. An empty key stands for the state accepted.
func (b *dfaBuilder) findSuccessors(key string, kind byte) bool {
	b.follow(key, rune(kind))
	for column, its := range b.kinds {
		if its == kind {
			if b.successor[column] = b.successor[column][:0]; !b.threads.certain {
				b.successor[column] = append(b.successor[column], kind)
			}
		}
	}
	if b.threads.certain {
		return true
	}
	program := b.threads.program.Inst
	slices.SortFunc(b.threads.waiting, func(x, y uint32) int { return cmp.Compare(program[x].Out, program[y].Out) })
	for _, pc := range b.threads.waiting {
		for first, last := range rangesOf(&program[pc]) {
			columns := b.columnsOf(first, last)
			for _, column := range columns {
				if b.kinds[column] == kind {
					b.addThread(&b.successor[column], program[pc].Out)
				}
			}
			if !b.spend(0, lookupSteps+len(columns)) {
				return false
			}
		}
	}
	return true
}

func (b *dfaBuilder) addThread(key *[]byte, pc uint32) {
	switch old := *key; {
	case len(old) == 0 || b.threads.program.Inst[pc].Op == syntax.InstAltMatch:
		*key = old[:0]
	case len(old) == 1 || binary.BigEndian.Uint32(old[len(old)-4:]) != pc:
		*key = binary.BigEndian.AppendUint32(old, pc)
		b.bytes -= cap(*key) - cap(old)
	}
}

func (b *dfaBuilder) stateOf(key []byte) state {
	switch len(key) {
	case 0:
		return accepted
	case 1:
		return refused
	}
	s, isKnown := b.states[string(key)]
	if b.work -= lookupSteps; !isKnown {
		s, b.keys = state(len(b.keys)), append(b.keys, string(key))
		b.states[b.keys[s]], b.bytes = s, b.bytes-stateBytes-len(key)
	}
	return s
}
