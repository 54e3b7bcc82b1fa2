package selector

import (
	"context"
	"slices"
	"strings"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The work of a match is counted in steps: the matcher's Steps times the
// value's bytes. A step takes up to about 10 ns, and most matches need far fewer.
const (
	// longMatch is the number of steps from which a single match is too long to run under a lock.
	longMatch = 2 << 20
	// readSteps is what comparing a value, or reading it from an index, counts for.
	readSteps = 4
	// costlySteps is the number of matchers, and of steps for each byte, from which a Filter is Costly.
	costlySteps = 32
	// maxSet is the most values that SetMatches returns. More are slower to look up than to search for.
	maxSet = 256
)

// A Filter is a compiled list of selectors. It picks the series that any of them
// picks. A selector with no matchers picks every series.
type Filter [][]*Compiled

// A Compiled is a matcher that is ready for use. A match takes time linear in the value's length.
type Compiled struct {
	Matcher
	// One of these is set for a regular expression.
	list []string // sorted
	dfa  *dfa
	nfa  *nfa

	matchesEmpty bool
	set          []string
	prefix       string
	literals     []string // with an nfa, and if not nil: a value that matches contains one of these

	ctx       context.Context
	working   func()
	prefilter *Prefilter // if the matcher belongs to one
}

// Compile prepares selectors for matching. The result is safe for concurrent use.
// It applies no limits: Cost and Expand do, and say what to reserve first.
func Compile(selectors []Selector) (Filter, error) {
	return CompileContext(context.Background(), selectors)
}

// CompileContext is Compile, but builds no more tables once ctx has ended. The result then matches the same, more slowly.
func CompileContext(ctx context.Context, selectors []Selector) (Filter, error) {
	filter, work := make(Filter, len(selectors)), maxTableWork
	for i, s := range selectors {
		for _, m := range s {
			compiled, err := compile(ctx, m, &work)
			if err != nil {
				return nil, fault.New(fault.BadRequest, "matcher on %.64q: %v", m.Name, err)
			}
			filter[i] = append(filter[i], compiled)
		}
	}
	return filter, nil
}

// compile takes what it spends on a dfa off work.
func compile(ctx context.Context, m Matcher, work *int) (*Compiled, error) {
	c := &Compiled{Matcher: m, ctx: context.Background(), working: func() {}}
	if m.isRegexp() {
		if c.list = alternatives(m.Value); c.list != nil {
			slices.Sort(c.list)
			if c.list = slices.Compact(c.list); len(c.list) <= maxSet {
				c.set = c.list
			}
		} else if err := c.compilePattern(ctx, work); err != nil {
			return nil, err
		}
	}
	c.matchesEmpty = c.fits("") != m.isNegated()
	return c, nil
}

func (c *Compiled) compilePattern(ctx context.Context, work *int) error {
	tree, err := parsePattern(c.Value)
	if err != nil {
		return err
	}
	if first := beginnings(tree, 1); len(first) == 1 {
		c.prefix = first[0].Text
	}
	candidates, literals := wholeValues(tree), requiredLiterals(tree)
	program, err := newNFA(tree)
	if err != nil {
		return badPattern(c.Value, err)
	}
	allowed := min(*work, tableWork(c.Value))
	table, spent := newDFA(ctx, program, parserBytes(c.Value)+spareInstructionBytes*len(program.Inst), allowed)
	if c.dfa, *work = table, *work-spent; table == nil {
		c.nfa, c.literals = program, literals
	}
	c.set = slices.DeleteFunc(candidates, func(value string) bool { return !c.fits(value) })
	return nil
}

// SetMatches returns all the values that c's regular expression matches, if they are few. The caller must not change them.
func (c *Compiled) SetMatches() []string { return c.set }

// List returns the values of a regular expression that only lists them, however many. The caller must not change them.
func (c *Compiled) List() []string { return c.list }

// Prefix returns a text that every match of c's regular expression starts with.
func (c *Compiled) Prefix() string { return c.prefix }

// WithContext returns a copy of f whose matchers stop, even in the middle
// of a value, when ctx ends. They match nothing from then on, so that any loop over
// them ends quickly. The caller must check ctx before it trusts what was picked.
// During a long match they call working now and then, on the caller's goroutine.
func (f Filter) WithContext(ctx context.Context, working func()) Filter {
	return f.cloneWith(func(c *Compiled) { c.ctx, c.working = ctx, working })
}

func (f Filter) cloneWith(change func(*Compiled)) Filter {
	clone := make(Filter, len(f))
	for i, matchers := range f {
		for _, m := range matchers {
			copied := *m
			change(&copied)
			clone[i] = append(clone[i], &copied)
		}
	}
	return clone
}

// Costly reports whether f may take much longer over a series than reading it does.
func (f Filter) Costly() bool {
	steps := 0
	for _, m := range slices.Concat(f...) {
		steps += 1 + m.Steps()
	}
	return steps >= costlySteps
}

// Matches reports whether f picks the series.
func (f Filter) Matches(key series.Key) bool {
	return slices.ContainsFunc(f, func(matchers []*Compiled) bool { return matchesAll(matchers, key) })
}

func matchesAll(matchers []*Compiled, key series.Key) bool {
	for _, m := range matchers {
		// A matcher does not keep its argument, so the value needs no copy.
		value := key.Get(m.Name)
		if !m.Matches(unsafe.String(unsafe.SliceData(value), len(value))) {
			return false
		}
	}
	return true
}

// Implies reports whether other is sure to pick every series that f picks. It may
// miss that where they differ in more than added matchers and chosen values.
func (f Filter) Implies(other Filter) bool {
	return !slices.ContainsFunc(f, func(given []*Compiled) bool {
		return !slices.ContainsFunc(other, func(wanted []*Compiled) bool { return impliesAll(given, wanted) })
	})
}

func impliesAll(given, wanted []*Compiled) bool {
	for _, m := range wanted {
		if !slices.ContainsFunc(given, m.followsFrom) {
			return false
		}
	}
	return true
}

func (c *Compiled) followsFrom(given *Compiled) bool {
	return c.Name == given.Name &&
		(c.Type == given.Type && c.Value == given.Value || given.Type == labels.MatchEqual && c.Matches(given.Value))
}

// Steps returns the most work that c does for each byte of a value, or 0 if it only compares texts.
func (c *Compiled) Steps() int {
	switch {
	case c.nfa != nil:
		return len(c.nfa.Inst)
	case c.dfa != nil:
		return 1
	default:
		return 0
	}
}

// Matches reports whether c accepts a label's value. The answer for the empty value is always exact.
func (c *Compiled) Matches(value string) bool {
	switch {
	case value == "":
		return c.matchesEmpty
	case c.ctx.Err() != nil:
		return false
	case !c.spend(readSteps + c.Steps()*len(value)):
		return true
	default:
		return c.fits(value) != c.isNegated() && (c.nfa == nil || c.ctx.Err() == nil)
	}
}

// fits reports whether value equals c's text, or matches its regular expression.
func (c *Compiled) fits(value string) bool {
	switch {
	case c.list != nil:
		_, found := slices.BinarySearch(c.list, value)
		return found
	case c.dfa != nil:
		return c.dfa.matches(value)
	case c.nfa != nil:
		return !c.lacksLiterals(value) && c.nfa.matches(value, func() bool {
			c.working()
			return c.ctx.Err() == nil
		})
	default:
		return value == c.Value
	}
}

// lacksLiterals reports whether value has none of the texts that a match needs. That is far
// quicker than running the program, but cannot be interrupted, and so is not tried for a long match.
func (c *Compiled) lacksLiterals(value string) bool {
	isInValue := func(text string) bool { return strings.Contains(value, text) }
	return c.literals != nil && c.Steps()*len(value) < longMatch && !slices.ContainsFunc(c.literals, isInValue)
}

// MayRead is for a store that looks c's values up in an index. It calls MayRead before
// each entry that it reads. On false it stops, and picks every series that is in question.
func (c *Compiled) MayRead() bool { return c.spend(readSteps) }

func (c *Compiled) spend(steps int) bool { return c.prefilter == nil || c.prefilter.spend(steps) }
