package selector

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
)

func TestClues(t *testing.T) {
	long := strings.Repeat("x", MaxClueBytes)
	for pattern, want := range map[string]string{
		`a|b\.c`:            `[[{a 0} {b.c 0}]]`,
		`m-12.*`:            `[[{m-12 1}] [{m-12 2}]]`,
		`m-1.*|m-2.*`:       `[[{m-1 1} {m-2 1}] [{m- 2}] [{1 2} {2 2}]]`,
		`m-[12]7|n.+`:       `[[{m-17 0} {m-27 0} {n 1}] [{m- 2} {n 2}]]`,
		`m-.*42`:            `[[{m- 1}] [{m- 2}] [{42 2}]]`,
		`m[0-9][0-9][0-9]x`: `[[{m0 1} {m1 1} {m2 1} {m3 1} {m4 1} {m5 1} {m6 1} {m7 1} {m8 1} {m9 1}] [{m 2}] [{x 2}]]`,
		long + `y.*`:        `[[{` + long + ` 1}] [{` + long + ` 2}]]`,
		`(?i)m-1`:           `[]`,
		`\d+`:               `[]`,
		`a|`:                `[]`,
		"\uFFFD.*":          `[]`,
	} {
		c, err := compile(context.Background(), Matcher{labels.MatchRegexp, "id", pattern}, new(maxTableWork))
		if got := fmt.Sprint(c.Clues()); err != nil || got != want {
			t.Errorf("%s gives %s, %v", pattern, got, err)
		}
	}
}

func (c Clue) fits(value string) bool {
	return value == c.Text || c.Place == Start && strings.HasPrefix(value, c.Text) ||
		c.Place == Anywhere && strings.Contains(value, c.Text)
}

func TestEachAcceptedValueFitsAClueOfEveryList(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	join := func(most int, parts ...string) (text string) {
		for range 1 + random.IntN(most) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	checked := 0
	for range 5000 {
		pattern := join(6, "a", "b", "ab", "é", "\uFFFD", "|", "(", ")", "(a|b.)", "(?i)", "[ab]", "[^a]", ".", ".*", "+", "?", "{2}", "^", "$")
		c, err := compile(context.Background(), Matcher{labels.MatchType(random.IntN(4)), "id", pattern}, new(maxTableWork))
		if err != nil {
			continue
		}
		for _, list := range c.Clues() {
			for range 50 {
				value := join(4, "a", "b", "A", "é", "\xff", "")
				if !c.Matches(value) {
					continue
				}
				if checked++; !slices.ContainsFunc(list, func(c Clue) bool { return c.fits(value) }) {
					t.Fatalf("%v accepts %q, but its clues are %v", c.Matcher, value, list)
				}
			}
		}
	}
	if checked < 1000 {
		t.Errorf("only %d values were accepted", checked)
	}
}
