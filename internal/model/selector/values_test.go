package selector

import (
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestOnlySpeltOutValuesPinALabel(t *testing.T) {
	for text, want := range map[string][]string{
		`m{d="a"}`: {"a"}, `m{d=~"a|b"}`: {"a", "b"}, `m{d=~"(a\\.1|b\\|c)"}`: {"a.1", "b|c"}, `m{d=~"^(?:é|b)$"}`: {"é", "b"},
		`m{d=~"a|b",d="b"}`: {"b"}, `m{d="",d="a"}`: {"a"},
		`m`: nil, `m{e="a"}`: nil, `m{d=""}`: nil, `m{d!="a"}`: nil, `m{d!=""}`: nil, `m{d!~"a"}`: nil, `m{d=~"a|"}`: nil,
		`m{d=~"a.b"}`: nil, `m{d=~"(?i)a"}`: nil, `m{d=~"(?i:a)"}`: nil, `m{d=~"(a)|(b)"}`: nil, `m{d=~"a\\d"}`: nil,
	} {
		parsed, err := Unlimited().Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if got := parsed[0].Values("d"); !slices.Equal(got, want) {
			t.Errorf("%s gives %q, want %q", text, got, want)
		}
	}
}

func TestAlternativesAreAllThatAPatternMatches(t *testing.T) {
	random, lists := rand.New(rand.NewPCG(1, 2)), 0
	spell := func(parts string, most int) (text string) {
		for choices, n := strings.Fields(parts), random.IntN(most+1); n > 0; n-- {
			text += choices[random.IntN(len(choices))]
		}
		return text
	}
	for range 20_000 {
		pattern := spell(`a a A | | ( ) (?: (?i) ^ $ \ . ? -`, 6)
		texts := alternatives(pattern)
		if _, err := regexp.Compile(pattern); err != nil || texts == nil {
			continue
		}
		lists++
		compiled := regexp.MustCompile("^(?s:" + pattern + ")$")
		for i := range 50 + len(texts) {
			value := spell(`a A | ( ) $ \ . -`, 2)
			if i < len(texts) {
				value = texts[i]
			}
			if compiled.MatchString(value) != slices.Contains(texts, value) {
				t.Fatalf("%s gives %q, which is wrong about %q", pattern, texts, value)
			}
		}
	}
	if lists < 1000 {
		t.Errorf("only %d patterns were lists", lists)
	}
}
