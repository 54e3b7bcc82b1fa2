package selector

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"kestrelgrid.example/sluice/internal/dev/long"
)

func TestASplitFilterPicksTheSameSeries(t *testing.T) {
	long.Only(t)
	t.Parallel()
	random, split := rand.New(rand.NewPCG(5, 6)), 0
	for range 60_000 {
		pattern := randomText(random, 9, "a", "b", "A", "|", "|", "|", "(", ")", ")", "(?:", "(?i:", "(?P<n>", "(a|b)", "(b|.a|)", "(?i)",
			"(?-i)", "[|(]", "[]|]", `\|`, `\(`, `\Q|\E`, `\Q\E`, "[", "]", "[^", "-", "[:alpha:]", `\\`, ".", ".*", "+", "?", "*", "{2}", "{", "^", "$", `\b`)
		if _, err := regexp.Compile(pattern); err != nil {
			continue
		}
		whole := Filter{{withoutTable(t, Matcher{labels.MatchRegexp + labels.MatchType(random.IntN(2)), "id", pattern})}}
		selectors := whole.Split(1 << 20)
		if len(slices.Concat(selectors...)) > 1 {
			split++
		}
		parts, err := Compile(selectors)
		if err != nil {
			t.Fatalf("%s becomes %v: %v", pattern, selectors, err)
		}
		for range 30 {
			if key := keyOf(t, randomText(random, 4, "a", "b", "A", "B", "|", "(", "{")); parts.Matches(key) != whole.Matches(key) {
				t.Fatalf("%s becomes %v, which differ on %s", pattern, selectors, key)
			}
		}
	}
	if split < 500 {
		t.Errorf("only %d patterns were split", split)
	}
}

func TestSplitCopiesOtherMatchersWithinItsLimit(t *testing.T) {
	t.Parallel()
	site := Matcher{labels.MatchEqual, "site", strings.Repeat("x", 1000)}
	id := func(pattern string) Matcher { return Matcher{labels.MatchRegexp, "id", pattern} }
	f := Filter{{withoutTable(t, site), withoutTable(t, id("(?i).*(a.|b)c"))}}
	if got := f.Split(4000); !slices.EqualFunc(got, []Selector{{site, id("(?i).*(a.)c")}, {site, id("(?i).*(b)c")}}, slices.Equal) {
		t.Errorf("got %v", got)
	}
	if got := f.Split(2000); len(got) != 1 || got[0][1] != f[0][1].Matcher {
		t.Errorf("over the limit, got %v", got)
	}
}

func TestSplitOpensAGroupThatIsAnAlternative(t *testing.T) {
	id := func(pattern string) Matcher { return Matcher{labels.MatchRegexp, "id", pattern} }
	got := Filter{{withoutTable(t, id("(?i:a.*b|c.*d)|Z"))}}.Split(1 << 20)
	if !slices.EqualFunc(got, []Selector{{id("(?i:a.*b)")}, {id("(?i:c.*d)")}, {id("Z")}}, slices.Equal) {
		t.Errorf("it becomes %v", got)
	}
}
