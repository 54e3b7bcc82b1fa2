package promql

import (
	"bytes"
	"io"
	"regexp"
	"regexp/syntax"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

const (
	// maxExpansionBytes bounds a replacement before its length is known.
	maxExpansionBytes = 8 * series.MaxLabelBytes
	// relabelerBytes is what a relabeler may hold within the fixed share of its stream.
	relabelerBytes = 4 << 10
	// longMatch is the product of a pattern's Bytes and a value's length from which a match can be interrupted.
	// A shorter match takes a few milliseconds at most.
	longMatch = 256 << 20
)

// A relabel is label_replace or label_join. The zero value drops the name.
type relabel struct {
	Target  string   `json:",omitempty"`
	Sources []string `json:",omitempty"`
	// Text is the replacement if there is a Pattern, and otherwise the separator.
	Text    string `json:",omitempty"`
	Pattern string `json:",omitempty"`
	// Bytes bounds the memory of compiling and matching Pattern, so that a node can reserve it first.
	Bytes int64 `json:",omitempty"`
}

func (r *relabel) dropsName() bool { return r.Target == "" }

// Relabels are cheap if there are at most so many, each with at most so many Bytes and so much text.
const maxCheapRelabels, cheapRelabelBytes, cheapRelabelText = 4, 128 << 10, 128

// areCheap reports whether a worker or a storage node may apply relabels without reserving memory or reporting progress.
func areCheap(relabels []*relabel) bool {
	isCostly := func(r *relabel) bool {
		return r.Bytes > cheapRelabelBytes || len(r.Text)+len(r.Sources) > cheapRelabelText
	}
	return len(relabels) <= maxCheapRelabels && !slices.ContainsFunc(relabels, isCostly)
}

// patternBytes returns a relabel's Bytes. A match may have two threads for each instruction,
// and every thread has its own copy of the positions of all the groups.
func patternBytes(pattern string) (int64, error) {
	const textBytes, threadBytes, positionBytes = 256, 64, 8
	compiled, err := selector.Expand([]string{pattern})
	if err != nil {
		return 0, err
	}
	tree, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return 0, err
	}
	program, err := syntax.Compile(tree.Simplify())
	if err != nil {
		return 0, err
	}
	threads := 2 * int64(len(program.Inst)) * int64(threadBytes+positionBytes*program.NumCap)
	return compiled.Bytes + textBytes*int64(len(pattern)) + threads, nil
}

// A relabeler applies relabels to one key after another, and reserves the memory that this takes.
type relabeler struct {
	env      *Env
	memory   *holding
	relabels []*relabel

	compiled      []*regexp.Regexp // for each relabel, once it is needed
	compiledBytes int64
	value         []byte
	// result holds the latest key, and the next one is built in spare.
	result, spare series.Key
}

// newRelabeler returns a relabeler that the caller must close.
func newRelabeler(env *Env, relabels []*relabel) *relabeler {
	return &relabeler{
		env: env, memory: env.hold("label_replace or label_join"),
		relabels: relabels, compiled: make([]*regexp.Regexp, len(relabels)),
	}
}

func (r *relabeler) close() { r.memory.release() }

// reserve makes the reservation cover the patterns and the buffers.
func (r *relabeler) reserve() error {
	bytes := r.compiledBytes + int64(cap(r.value)+cap(r.result)+cap(r.spare)) - relabelerBytes
	if bytes <= r.memory.bytes {
		return nil
	}
	return r.memory.resize(bytes)
}

// apply returns the new key, which is valid until the next call.
func (r *relabeler) apply(key series.Key) (series.Key, error) {
	for i, step := range r.relabels {
		changed, err := r.change(i, key)
		if err != nil {
			return nil, err
		}
		if changed {
			r.result, r.spare = r.spare, r.result
			key = r.result
		}
		if err := r.reserve(); err != nil {
			return nil, err
		}
		if step.dropsName() {
			continue
		}
		// Hundreds of steps on long labels would otherwise hold up a cancellation.
		if err := r.env.Working(); err != nil {
			return nil, err
		}
	}
	return key, nil
}

// change builds in r.spare what the relabel at an index makes of key, unless that leaves key as it is.
func (r *relabeler) change(i int, key series.Key) (changed bool, err error) {
	step := r.relabels[i]
	switch {
	case step.dropsName():
		r.spare = withoutName.apply(r.spare[:0], key)
		return true, nil
	case step.Pattern == "":
		r.join(step, key)
	default:
		if matched, err := r.replace(i, key.Get(step.Sources[0])); !matched {
			return false, err
		}
	}
	r.spare, err = setLabel(r.spare[:0], key, step.Target, r.value)
	return true, err
}

func (r *relabeler) join(step *relabel, key series.Key) {
	r.value = r.value[:0]
	for i, name := range step.Sources {
		if i > 0 {
			r.value = append(r.value, step.Text...)
		}
		r.value = append(r.value, key.Get(name)...)
		if len(r.value) > series.MaxLabelBytes {
			return // setLabel refuses it
		}
	}
}

func (r *relabeler) replace(i int, source []byte) (matched bool, err error) {
	match, err := r.match(i, source)
	if match == nil || err != nil {
		return false, err
	}
	template := []byte(r.relabels[i].Text)
	if copies := bytes.Count(template, []byte("$")); copies*len(source) > maxExpansionBytes {
		return false, fault.New(fault.BadRequest, "label_replace: %d references to a value of %d bytes are too many",
			copies, len(source))
	}
	r.value = r.compiled[i].Expand(r.value[:0], template, source, match)
	return true, nil
}

// match returns the positions of the groups of a relabel's pattern in source, or nil.
func (r *relabeler) match(i int, source []byte) (match []int, err error) {
	step := r.relabels[i]
	if r.compiled[i] == nil {
		r.compiledBytes += step.Bytes
		if err := r.reserve(); err != nil {
			r.compiledBytes -= step.Bytes
			return nil, err
		}
		if r.compiled[i], err = regexp.Compile(step.Pattern); err != nil {
			return nil, err
		}
	}
	if step.Bytes*int64(len(source)) < longMatch {
		return r.compiled[i].FindSubmatchIndex(source), nil
	}
	runes := &workingReader{runes: bytes.NewReader(source), working: r.env.Working}
	match = r.compiled[i].FindReaderSubmatchIndex(runes)
	return match, runes.err
}

// A workingReader calls working before each rune, and ends at its first error.
type workingReader struct {
	runes   io.RuneReader
	working func() error
	err     error
}

func (w *workingReader) ReadRune() (r rune, size int, err error) {
	if w.err == nil {
		w.err = w.working()
	}
	if w.err != nil {
		return 0, 0, w.err
	}
	return w.runes.ReadRune()
}

// relabeled applies relabels to each column's key.
func relabeled(env *Env, in columns, relabels ...*relabel) columns {
	return func(emit func(column) error) error {
		r := newRelabeler(env, relabels)
		defer r.close()
		return in(r.into(emit))
	}
}

// into returns the function that takes a column, and emits it with its new key.
func (r *relabeler) into(emit func(column) error) func(column) error {
	return func(c column) (err error) {
		if c.key, err = r.apply(c.key); err != nil {
			return err
		}
		return emit(c)
	}
}
