package selector

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/series"
)

func hashesOf(key series.Key) func(uint64) bool {
	hashes := map[uint64]bool{}
	for label, rest := key.CutLabel(); len(label) > 0; label, rest = rest.CutLabel() {
		hashes[HashLabel(label)] = true
	}
	return func(hash uint64) bool { return hashes[hash] }
}

func TestTermsRuleOutOnlyWhatASelectorCannotPick(t *testing.T) {
	key, _ := series.KeyFromMap(map[string]string{"__name__": "kw", "device": "a.\x01", "phase": "1"})
	var all Terms
	var want []bool
	for text, mayMatch := range map[string]bool{
		`kw{device="a.\x01"}`: true, `{device=~"b|a\\.\x01"}`: true, `kw{phase!="1"}`: true, `kw{zone=~"|x"}`: true,
		`kw{device="b"}`: false, `volts{phase="1"}`: false, `{device=~"b|c"}`: false, `kw{device="1"}`: false, `kw{zone="x"}`: false,
	} {
		parsed, err := Unlimited().Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		terms, _ := parsed[0].Terms()
		all, want = append(all, terms...), append(want, mayMatch)
	}
	matches := NewMatches(len(want))
	if err := all.Match(matches, hashesOf(key)); err != nil {
		t.Fatal(err)
	}
	for i := range want {
		if matches.Has(i) != want[i] {
			t.Errorf("got %08b, want %v", matches, want)
		}
	}
	if err := all.Match(NewMatches(8), hashesOf(key)); err == nil {
		t.Error("nine selectors fit eight bits")
	}
	if got := HashLabel(series.AppendField(series.AppendField(nil, "a"), "b")); got != 0x2b4d0fc9e4bf29e2 {
		t.Errorf("the hash has changed to %#x, which other releases do not know", got)
	}
}

// FuzzTerms takes its input as terms from another node, and as a selector, whose terms must pass each series that it picks.
func FuzzTerms(f *testing.F) {
	f.Add(`{a=~"x|(y)", b!="z"}`, "x")
	f.Add(`{a=~"^(?:x\\.1|y)$"}`, "x.1")
	f.Add("\x01\x01abcdefgh", "")
	f.Fuzz(func(t *testing.T, text, value string) {
		_ = Terms(text).Match(NewMatches(3), func(hash uint64) bool { return hash%2 == 0 })
		parsed, err := Unlimited().Parse(text)
		key, errKey := series.KeyFromMap(map[string]string{"a": value})
		if err != nil || errKey != nil || len(parsed) != 1 {
			return
		}
		filter, err := Compile(parsed)
		terms, _ := parsed[0].Terms()
		if matches := NewMatches(1); err == nil && terms != nil && filter.Matches(key) && (terms.Match(matches, hashesOf(key)) != nil || !matches.Has(0)) {
			t.Errorf("%s picks %v, which its terms rule out", text, key)
		}
	})
}
