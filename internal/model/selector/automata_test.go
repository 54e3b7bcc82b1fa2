package selector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func withoutTable(t *testing.T, m Matcher) *Compiled {
	t.Helper()
	c, err := compile(context.Background(), m, new(0))
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func randomText(random *rand.Rand, most int, parts ...string) string {
	var text strings.Builder
	for range 1 + random.IntN(most) {
		text.WriteString(parts[random.IntN(len(parts))])
	}
	return text.String()
}

func randomPattern(random *rand.Rand) string {
	return randomText(random, 9, "a", "b", "ab", "k", "é", "|", "|", "|.*", "(", ")", "(a|b.)", "(?i)", "(?m)", "(?-s)", "[ab]",
		"[^a]", ".", ".*", ".*", ".+", ".*?", "+", "?", "*", "{2}", "{0,2}", "^", "$", `\b`, `\B`, `\n`, `\.`, `\|`, `\W`, "()")
}

func TestEveryKindOfMatcherAgreesWithPackageRegexp(t *testing.T) {
	long.Only(t)
	t.Parallel()
	random, kinds := rand.New(rand.NewPCG(1, 2)), make(map[string]int)
	for range 20_000 {
		pattern := randomPattern(random)
		m := Matcher{labels.MatchRegexp, "id", pattern}
		c, err := compile(context.Background(), m, new(maxTableWork))
		if _, want := syntax.Parse(pattern, patternFlags); (err != nil) != (want != nil) {
			t.Fatalf("%s gives %v, not %v", pattern, err, want)
		} else if err != nil {
			continue
		}
		slow, reference := withoutTable(t, m), regexp.MustCompile("^(?s:"+pattern+")$")
		if got, _ := m.acceptsEmpty(); got != reference.MatchString("") {
			t.Fatalf("%s accepts the empty value: %t", pattern, got)
		}
		for _, value := range c.SetMatches() {
			if !reference.MatchString(value) {
				t.Fatalf("%s lists %q", pattern, value)
			}
		}
		for range 30 {
			value := randomText(random, 4, "a", "b", "ab", "A", "K", "\u212a", "é", "É", "\n", ".", "|", "\xff", "")
			want := reference.MatchString(value)
			if c.Matches(value) != want || slow.Matches(value) != want {
				t.Fatalf("%s on %q gives %t, and %t without a table", pattern, value, c.Matches(value), slow.Matches(value))
			}
			if !want {
				continue
			}
			kinds[fmt.Sprint(c.list != nil, c.dfa != nil, slow.nfa != nil)]++
			if set := c.SetMatches(); len(set) > 0 && !slices.Contains(set, value) || !strings.HasPrefix(value, c.Prefix()) {
				t.Fatalf("%s matches %q, but has the set %q and the prefix %q", pattern, value, set, c.Prefix())
			}
		}
	}
	if kinds["true false false"] < 100 || kinds["false true true"] < 10_000 {
		t.Errorf("too few values matched: %v", kinds)
	}
}

// words joins count random words of the given letters, each in the given format.
func words(format, letters string, length, count int) string {
	random, runes, list := rand.New(rand.NewPCG(3, 4)), []rune(letters), make([]string, count)
	for i := range list {
		word := make([]rune, length)
		for j := range word {
			word[j] = runes[random.IntN(len(runes))]
		}
		list[i] = fmt.Sprintf(format, string(word))
	}
	return strings.Join(list, "|")
}

const latin = "abcdefghijklmnopqrstuvwxyz"

func chinese() (letters string) {
	for r := range rune(1000) {
		letters += string(0x4e00 + 7*r)
	}
	return letters
}

func TestWhatUsersBringTakesOneStepForEachCharacter(t *testing.T) {
	long.Only(t)
	t.Parallel()
	for _, pattern := range []string{
		".*", ".+", "m.*", `\d+`, `\pL+`, `.*-[0-9a-f]{8}`, `.*7.{3}`, `\w{1,64}`, `(?i).*north.*side.*|.*south.*side.*`,
		`[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12}`,
		"(?i)" + words(".*%s.*", latin, 7, 500), "(?i)" + words(".*%s.*", latin, 7, 2000), words("^.*%s.*$", latin, 7, 500),
		"(?i)" + words("(.*%s.*)", latin, 20, 500), "(?i).*(" + words("%s", latin, 12, 500) + ").*",
		"(?i)" + words(`.*\b%s\b.*`, latin, 7, 500), words(".+%s.+", latin, 7, 500), words(".*%s", latin, 7, 500),
		"(?i)" + words("%s", latin+"0123456789", 12, 10_000), words("%s.*", "0123456789abcdef", 8, 10_000),
		words(`m%s-\d{3}`, "0123456789", 6, 5000), words(".*%s.*", chinese(), 3, 500),
		// These take a matcher that backtracks for ever, or one that follows threads for minutes.
		strings.Repeat(".*0(", 20) + ".*z" + strings.Repeat(")", 20), strings.Repeat(`\d*`, 40_000) + "[yz]",
		"[a-p][a-p]" + strings.Repeat("(x)", 14_000),
	} {
		if _, err := Expand([]string{pattern}); err != nil {
			t.Errorf("%.40s is refused: %v", pattern, err)
		} else if steps := filterOf(t, labels.MatchRegexp, pattern)[0][0].Steps(); steps != 1 {
			t.Errorf("%.40s, of %d bytes, takes %d steps", pattern, len(pattern), steps)
		}
	}
}

func TestNestedWildcardsEnd(t *testing.T) {
	t.Parallel()
	m := Matcher{labels.MatchRegexp, "id", strings.Repeat(".*0(", 20) + ".*z" + strings.Repeat(")", 20)}
	for _, c := range []*Compiled{filterOf(t, m.Type, m.Value)[0][0], withoutTable(t, m)} {
		if zeros := strings.Repeat("0", 48); c.Matches("z"+zeros) || !c.Matches(zeros+"z") {
			t.Errorf("with %d steps, it gives the wrong answer", c.Steps())
		}
	}
}

func TestACancelledCompilationBuildsNoTableAndStillMatches(t *testing.T) {
	selectors, err := Unlimited().Parse(`{id=~".*a.*b[0-9]+"}`)
	if err != nil {
		t.Fatal(err)
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for ctx, wantsTable := range map[context.Context]bool{t.Context(): true, ended: false} {
		filter, err := CompileContext(ctx, selectors)
		if err != nil {
			t.Fatal(err)
		}
		if c := filter[0][0]; (c.dfa != nil) != wantsTable || !c.Matches("xaxb12") || c.Matches("xbxa12") {
			t.Errorf("with the context's error %v, it has a table: %t, or matches wrongly", ctx.Err(), c.dfa != nil)
		}
	}
}
