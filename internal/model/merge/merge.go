// Package merge joins sorted streams into one.
//
// The merge is a loser tree that holds one record of each input, and never looks inside a chunk. It yields a record
// only once every other input has shown a later one or has ended. If an input fails, the merge fails before its next
// record, so its output never has a gap.
//
//	merged := merge.New(inputs...)
//	defer merged.Close()
//	record, err := merged.Next()
package merge

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/bits"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Tree merges its inputs lazily, holding one record of each. It never looks
// inside a chunk and allocates nothing for a record.
//
// It is a loser tree: each inner node remembers the input that lost the match
// there, so replacing the winner replays one path, of log2(inputs) comparisons.
//
// Say four inputs show b, d, a and c. The pairs' winners are b and a, and a wins the final:
//
//	       winner: a
//	       loser:  b
//	loser: d       loser: c
//	b      d       a      c
//
// Once a has come out, its input shows e. That plays only the losers on its own path. It
// loses to c and stays there, and c goes up and loses to b, which comes out next.
//
// Keys are long and much alike, so each loser has a code for where it first differs from the key that beat it.
// All losers on the last winner's path lost to that winner, and its successor gets a code against it too. Two
// such codes are in the order of their keys, unless they are equal. So most matches compare two integers.
//
// A record comes out only when every input has shown one that is not before it.
// So the position of any record is a safe place to resume all inputs, and a
// failed input stops the merge before anything later can pass.
type Tree struct {
	inputs []stream.Source
	heads  []head
	// losers[0] is the overall winner. Input i is the leaf len(inputs)+i.
	losers []player
	loaded int // inputs that have shown their first record
	// lastName lets a name that several inputs hold come out once.
	lastName series.Key
	// missing gathers the shards that were without a quorum from the start.
	missing *fault.Error
}

// A player is an input, with the code of its head.
type player struct {
	code  code
	input int
}

// A head is an input's next record, or no record at its end.
type head struct {
	record stream.Record
	first  series.Cursor
	// prefix settles nearly every match that the codes leave open. The keys themselves
	// lie in as many frames as there are inputs, so each would miss the cache and the TLB.
	prefix prefix
	kind   stream.Kind
	// burst[taken:] are the records after this one that the input has already yielded.
	burst      []stream.Record
	taken      int
	prefetched bool
}

// A Burster is an input that can yield several records at once. Among hundreds of inputs, each
// has left the cache by the time its turn comes again, and a burst shares those misses.
type Burster interface {
	// AppendReady follows a call of Next that gave a record. It appends those that Next would give
	// without waiting or failing, up to the capacity of dst. All stay valid until Next is called again.
	AppendReady(dst []stream.Record) []stream.Record
}

const (
	burstRecords = 15
	// A record that has lost a match above the node finalists will come out soon.
	finalists = 8
)

// New returns the merge of inputs, which it owns.
func New(inputs ...stream.Source) stream.Source {
	if len(inputs) == 1 {
		return inputs[0]
	}
	return &Tree{inputs: inputs, heads: make([]head, len(inputs))}
}

// Next returns the least record. A Gap has no place in the order and passes at once.
func (t *Tree) Next() (stream.Record, error) {
	if len(t.inputs) == 0 {
		return nil, io.EOF
	}
	for {
		if gap, err := t.advance(); gap != nil || err != nil {
			return gap, err
		}
		record, kind := t.heads[t.losers[0].input].record, t.heads[t.losers[0].input].kind
		if record == nil {
			return nil, io.EOF
		}
		if kind == stream.Name {
			if bytes.Equal(record.Key(), t.lastName) {
				continue
			}
			t.lastName = append(t.lastName[:0], record.Key()...)
		}
		return record, nil
	}
}

// advance replaces the last winner, unless it meets a gap first.
func (t *Tree) advance() (gap stream.Record, err error) {
	if t.losers == nil {
		return t.start()
	}
	winner := player{ended, t.losers[0].input}
	h := &t.heads[winner.input]
	if h.record == nil {
		return nil, nil
	}
	if gap, err := t.load(winner.input); gap != nil || err != nil {
		return gap, err
	}
	goesBack := false // as progress may, and then the codes on its path say nothing
	if h.record != nil {
		winner.code, goesBack = h.prefix.replace(h.first.Key)
	}
	for node := (len(t.inputs) + winner.input) / 2; node > 0; node /= 2 {
		switch other := &t.losers[node]; {
		case goesBack:
			winner, *other = t.match(winner, *other, 0)
		case other.code == winner.code:
			winner, *other = t.match(winner, *other, winner.code.known())
		default:
			winner, *other = inOrder(winner, *other)
		}
		if node < finalists {
			t.heads[t.losers[node].input].prefetch()
		}
	}
	t.losers[0] = winner
	return nil, nil
}

// inOrder has no branch, since the processor could not predict it.
func inOrder(a, b player) (lesser, greater player) {
	_, borrow := bits.Sub64(uint64(b.code), uint64(a.code), 0)
	codes, inputs := (a.code^b.code)&-code(borrow), (a.input^b.input)&-int(borrow)
	return player{a.code ^ codes, a.input ^ inputs}, player{b.code ^ codes, b.input ^ inputs}
}

// match compares two heads that agree in so many digits, and gives the loser its code against the winner.
func (t *Tree) match(a, b player, known int) (winner, loser player) {
	x, y := &t.heads[a.input], &t.heads[b.input]
	switch {
	case y.record == nil:
		return a, player{ended, b.input}
	case x.record == nil:
		return b, player{ended, a.input}
	}
	i := differ(&x.prefix, &y.prefix, known)
	ofA, ofB := x.prefix.codeAt(i), y.prefix.codeAt(i)
	if ofB < ofA || ofB == ofA && y.before(x) {
		return b, player{ofA, a.input}
	}
	return a, player{ofB, b.input}
}

// start loads every input. It goes on past a missing shard, to name them all in one error.
func (t *Tree) start() (gap stream.Record, err error) {
	for ; t.loaded < len(t.inputs); t.loaded++ {
		gap, err := t.load(t.loaded)
		switch {
		case fault.Is(err, fault.ShardUnavailable):
			t.noteMissing(fault.From(err))
		case gap != nil || err != nil:
			return gap, err
		}
	}
	if t.missing != nil {
		return nil, t.missing
	}
	t.losers = make([]player, len(t.inputs))
	t.losers[0] = t.play(1)
	return nil, nil
}

func (t *Tree) noteMissing(err *fault.Error) {
	if t.missing == nil {
		first := *err
		t.missing = &first
		return
	}
	t.missing.Shards = slices.Sorted(slices.Values(slices.Concat(t.missing.Shards, err.Shards)))
}

// play fills in the matches below node and returns their winner.
func (t *Tree) play(node int) (winner player) {
	if node >= len(t.inputs) {
		winner.input = node - len(t.inputs)
		h := &t.heads[winner.input]
		h.prefix.replace(h.first.Key)
		return winner
	}
	winner, t.losers[node] = t.match(t.play(2*node), t.play(2*node+1), 0)
	return winner
}

func (t *Tree) load(input int) (gap stream.Record, err error) {
	h := &t.heads[input]
	if h.taken < len(h.burst) {
		h.set(h.burst[h.taken])
		h.taken++
		return nil, nil
	}
	record, err := t.inputs[input].Next()
	switch {
	case err == nil && record.Kind() == stream.Gap:
		return record, nil
	case err == nil:
		h.set(record)
		if burster, ok := t.inputs[input].(Burster); ok {
			h.burst, h.taken = burster.AppendReady(slices.Grow(h.burst[:0], burstRecords)), 0
		}
	case errors.Is(err, io.EOF):
		*h = head{}
	default:
		return nil, err
	}
	return nil, nil
}

func (h *head) set(record stream.Record) {
	h.record, h.first, h.kind, h.prefetched = record, record.First(), record.Kind(), false
}

// prefetch starts loading what is read when h's record comes out.
func (h *head) prefetch() {
	if h.prefetched {
		return
	}
	h.prefetched = true
	stream.PrefetchHead(h.record)
	if h.taken < len(h.burst) {
		stream.PrefetchHead(h.burst[h.taken])
	}
}

// before orders heads with equal prefixes. Progress covers the name with its key, so it must not pass that name.
func (h *head) before(other *head) bool {
	return cmp.Or(h.first.Compare(other.first), cmp.Compare(h.kind, other.kind)) < 0
}

// Close closes every input.
func (t *Tree) Close() {
	for _, input := range t.inputs {
		input.Close()
	}
}
