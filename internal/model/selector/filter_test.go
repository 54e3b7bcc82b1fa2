package selector

import (
	"context"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/model/series"
)

const costlyPattern = `(?:[a-z]?.?){600}[0-9]`

func filterOf(t *testing.T, kind labels.MatchType, pattern string) Filter {
	t.Helper()
	filter, err := Compile([]Selector{{{kind, "id", pattern}}})
	if err != nil {
		t.Fatal(err)
	}
	return filter
}

func keyOf(t *testing.T, value string) series.Key {
	t.Helper()
	key, err := series.KeyFromMap(map[string]string{"id": value})
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func TestLongMatchesAgreeWithPrometheus(t *testing.T) {
	long := strings.Repeat("aé\n", 600)
	for _, pattern := range []string{"x{0,999}.*7", "(?i)A.*|y{900}", `x{900}|.*\Q7`, "x{900}|a", "(?-s:.*)|x{900}"} {
		for _, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
			m := withoutTable(t, Matcher{kind, "id", pattern})
			for _, value := range []string{long, long + "7", long + "7\n", "b" + long} {
				if m.Steps()*len(value) < longMatch {
					t.Fatalf("%q makes no long match", pattern)
				}
				if got, want := m.Matches(value), labels.MustNewMatcher(kind, "id", pattern).Matches(value); got != want {
					t.Errorf("%v on %.5q...%q gives %t", m, value, value[len(value)-2:], got)
				}
			}
		}
	}
}

// expiring ends after it has been asked a number of times.
type expiring struct {
	context.Context
	asked, limit int
}

func (e *expiring) Err() error {
	if e.asked++; e.asked > e.limit {
		return context.Canceled
	}
	return nil
}

func TestCancellationEndsAMatchMidway(t *testing.T) {
	ctx := &expiring{Context: t.Context(), limit: 10}
	filter := filterOf(t, labels.MatchRegexp, "(?:[a-z]?.?){600}.*a").WithContext(ctx, func() {})
	if filter.Matches(keyOf(t, strings.Repeat("a", 30_000))) {
		t.Error("a cancelled match picked its series")
	}
	if ctx.asked > 2*ctx.limit {
		t.Errorf("the match read %d characters after it was cancelled", ctx.asked-ctx.limit)
	}
}

func TestPrefilterGuessesOnlyWhenSpentAndConfirmCorrectsIt(t *testing.T) {
	for _, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
		exact := filterOf(t, kind, costlyPattern)
		p := NewPrefilter(exact)
		guesses := 0
		for i := range 200 {
			key := keyOf(t, fmt.Sprintf("%s%x", strings.Repeat("a", 20), i))
			if i == 100 {
				p.nextClock, p.deadline = 0, time.Now().Add(-time.Second)
			} else if i < 100 || i >= 150 {
				p.Renew()
			}
			want, picked := exact.Matches(key), p.Filter.Matches(key)
			if got := picked && p.Confirm(key); got != want {
				t.Fatalf("%v: got %t", key, got)
			}
			if picked && !want {
				guesses++
				if i < 100 || i >= 150 {
					t.Fatalf("%v was picked untried, with a full allowance", key)
				}
			}
		}
		if guesses == 0 {
			t.Error("the prefilter went on matching after its allowance")
		}
	}
}

func FuzzMatchesAgreesWithPrometheus(f *testing.F) {
	for _, pattern := range []string{
		".*ab[0-9]+|.*cd[0-9]+", "[a-z]+(ab|c?)[0-9]+", "(?i:AB)[0-9]+|x+", "(ab)*[0-9]+|(cd)+x*", `\x{FFFD}+|x+`, "x+|",
		`\x{FFFD}`, `\pp`,
	} {
		for _, value := range []string{"ab1", "xcd22", "q1", "1", "cdcd", "x", "\xff"} {
			f.Add(pattern, value)
		}
	}
	f.Fuzz(func(t *testing.T, pattern, value string) {
		if _, err := Expand([]string{pattern}); err != nil {
			return
		}
		for _, kind := range []labels.MatchType{labels.MatchRegexp, labels.MatchNotRegexp} {
			m, err := compile(context.Background(), Matcher{kind, "id", pattern}, new(maxTableWork))
			if err == nil && m.Matches(value) != (prometheusMatches(pattern, value) == (kind == labels.MatchRegexp)) {
				t.Errorf("%v on %q gives %t", m, value, m.Matches(value))
			}
		}
	})
}

// prometheusMatches asks Go's regular expressions where Prometheus has no answer. Its older parser lacks names
// such as \pp. And on text that is not UTF-8, which no label has, its shortcuts contradict its own regular expressions.
func prometheusMatches(pattern, value string) bool {
	_, refusal := labels.NewMatcher(labels.MatchRegexp, "id", pattern)
	if tree, err := syntax.Parse(pattern, syntax.Perl|syntax.DotNL); err == nil && (refusal != nil || !utf8.ValidString(value)) {
		return regexp.MustCompile("^(?:" + tree.String() + ")$").MatchString(value) // printing it closes a \Q
	}
	return labels.MustNewMatcher(labels.MatchRegexp, "id", pattern).Matches(value)
}

func TestImplies(t *testing.T) {
	filter := func(texts string) Filter {
		selectors, err := Unlimited().Parse(strings.Split(texts, " or ")...)
		if err != nil {
			t.Fatal(err)
		}
		compiled, err := Compile(selectors)
		if err != nil {
			t.Fatal(err)
		}
		return compiled
	}
	for _, c := range []struct {
		given, other string
		want         bool
	}{
		{`{a="1"}`, `{a="1"}`, true},
		{`m{b!="2",a=~"1.*"}`, `{a=~"1.*"}`, true},
		{`{a="1"} or {b="2",c="3"}`, `{b="2"} or {a=~"[0-9]"}`, true},
		{`m{a=""}`, `m{a!="1"}`, true},
		{`{a="1"}`, Everything, true},
		{Everything, `{a="1"}`, false},
		{`{a="1"}`, `{a="1",b="2"}`, false},
		{`{a="1"}`, `{b="1"}`, false},
		{`{a="1"} or {a="2"}`, `{a="1"}`, false},
		{`{a=~"1."}`, `{a="1."}`, false},
		{`{a=~"1+"}`, `{a=~".\\+"}`, false},
		{`m{a!="1"}`, `m{a="1"}`, false},
		{`m{a="1"}`, `m{a!="1"}`, false},
	} {
		if got := filter(c.given).Implies(filter(c.other)); got != c.want {
			t.Errorf("%s implies %s: %t", c.given, c.other, got)
		}
	}
}
