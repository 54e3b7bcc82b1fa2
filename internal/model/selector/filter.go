package selector

import (
	"context"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The work of a match is counted in steps: the expression's instructions times the
// value's bytes. A step takes up to about 10 ns, and most matches need far fewer.
const (
	// longMatch is the number of steps from which a single match can be interrupted.
	longMatch = 2 << 20
	// readSteps is what comparing a value, or reading it from an index, counts for.
	readSteps = 4
	// costlyProgram is the number of instructions from which a Filter is Costly.
	costlyProgram = 32
)

// A Filter is a compiled list of selectors. It picks the series that any of them
// picks. A selector with no matchers picks every series.
type Filter [][]*Compiled

// A Compiled is a matcher that is ready for use. Call its own Matches, since that of
// the embedded matcher cannot be interrupted.
type Compiled struct {
	*labels.Matcher
	matchesEmpty bool
	instructions int      // 0 unless a regular expression has to run
	literals     []string // if not nil, a value that matches contains one of these
	// interruptible is a second program, which is compiled only if a long match comes.
	interruptible func() *regexp.Regexp

	ctx       context.Context
	working   func()
	prefilter *Prefilter // if the matcher belongs to one
}

// Compile prepares selectors for matching. The result is safe for concurrent use.
func Compile(selectors []Selector) (Filter, error) {
	filter := make(Filter, len(selectors))
	for i, s := range selectors {
		for _, m := range s {
			compiled, err := compile(m)
			if err != nil {
				return nil, fault.New(fault.BadRequest, "matcher on %.64q: %v", m.Name, err)
			}
			filter[i] = append(filter[i], compiled)
		}
	}
	return filter, nil
}

func compile(m Matcher) (*Compiled, error) {
	matcher, err := labels.NewMatcher(m.Type, m.Name, m.Value)
	if err != nil {
		return nil, err
	}
	c := &Compiled{Matcher: matcher, matchesEmpty: matcher.Matches(""), ctx: context.Background(), working: func() {}}
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual || isList(m.Value) ||
		len(matcher.SetMatches()) > 0 {
		return c, nil
	}
	tree, err := parsePattern(m.Value)
	if err != nil {
		return nil, err
	}
	c.instructions = countInstructions(tree)
	if !matcher.IsRegexOptimized() {
		c.literals = requiredLiterals(tree)
	}
	c.interruptible = sync.OnceValue(func() *regexp.Regexp {
		tree, _ := parsePattern(m.Value) // it parsed above
		// The empty group keeps package regexp from building its large tables a second time.
		return regexp.MustCompile("()^(?s:" + tree.String() + ")$")
	})
	return c, nil
}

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
	instructions := 0
	for _, m := range slices.Concat(f...) {
		instructions += 1 + m.instructions
	}
	return instructions >= costlyProgram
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

// Instructions returns about how long c's program is, or 0 if it only compares texts.
func (c *Compiled) Instructions() int { return c.instructions }

// Matches reports whether c accepts a label's value. The answer for the empty value is always exact.
func (c *Compiled) Matches(value string) bool {
	steps := c.instructions * len(value)
	switch {
	case value == "":
		return c.matchesEmpty
	case c.ctx.Err() != nil:
		return false
	case !c.spend(readSteps + steps):
		return true
	case steps < longMatch && c.lacksLiterals(value):
		return c.Type == labels.MatchNotRegexp
	case steps < longMatch:
		return c.Matcher.Matches(value)
	default:
		matched := c.interruptible().MatchReader(&contextReader{c.ctx, c.working, strings.NewReader(value)})
		return matched == (c.Type == labels.MatchRegexp) && c.ctx.Err() == nil
	}
}

// MayRead is for a store that looks c's values up in an index. It calls MayRead before
// each entry that it reads. On false it stops, and picks every series that is in question.
func (c *Compiled) MayRead() bool { return c.spend(readSteps) }

func (c *Compiled) spend(steps int) bool { return c.prefilter == nil || c.prefilter.spend(steps) }

// A contextReader ends its text early when ctx ends.
type contextReader struct {
	ctx     context.Context
	working func()
	text    *strings.Reader
}

func (r *contextReader) ReadRune() (rune, int, error) {
	if r.ctx.Err() != nil {
		return 0, 0, io.EOF
	}
	if r.text.Len()%16 == 0 {
		r.working()
	}
	return r.text.ReadRune()
}
