package selector

import "testing"

func TestOnlyFiltersWithoutACommonSeriesExcludeEachOther(t *testing.T) {
	filterOf := func(texts ...string) Filter {
		selectors, err := Unlimited().Parse(texts...)
		if err != nil {
			t.Fatal(err)
		}
		filter, err := Compile(selectors)
		if err != nil {
			t.Fatal(err)
		}
		return filter
	}
	f := filterOf(`kw{meter=~"a|b"}`, `amps{meter="a"}`)
	for text, want := range map[string]bool{
		`volts`: true, `{meter=~"c.*"}`: true, `amps{meter!="a"}`: true,
		`amps`: false, `{meter=~"b.*"}`: false, `{feeder="f"}`: false, `kw{meter!="a"}`: false, `kw{meter!~"c|d"}`: false, `*`: false,
	} {
		if other := filterOf(text); f.Excludes(other) != want || other.Excludes(f) != want {
			t.Errorf("%s is excluded: %t", text, !want)
		}
	}
}
