package selector

import (
	"reflect"
	"testing"
)

// A scope goes to workers as text, and its text is the key of remembered results.
func FuzzScopeAsText(f *testing.F) {
	f.Add(`kw{"a b"=~"x\"|\xff",c!=""}`, `{region!~'a|b'}`)
	f.Add(`{"a} or {b"="} or {c=\"\\"}`, `{a="{"}`)
	f.Fuzz(func(t *testing.T, first, second string) {
		scope, err := ParseScope(first, second)
		if err != nil {
			return
		}
		scope = scope.Within(scope)
		again, err := ScopeFromString(scope.String())
		if err != nil || !reflect.DeepEqual(again, scope) {
			t.Fatalf("%v comes back as %v, with the error %v", scope, again, err)
		}
		if got, want := scope.NarrowedSize(SizeOf(scope.anyOf)), SizeOf(scope.Narrow(scope.anyOf)); got != want {
			t.Fatalf("the size is %+v, want %+v", got, want)
		}
	})
}

func TestAScopeHoldsOnlySelectorsThatItHasNarrowed(t *testing.T) {
	scope, _ := ParseScope(`{region="north",plan="a"}`, `{region="east"}`)
	narrowed, _ := scope.Parse("kw", Everything)
	if !scope.Holds(Written(narrowed)) {
		t.Errorf("%v does not hold %v", scope, narrowed)
	}
	for _, text := range []string{"kw", Everything, `kw{region="north"}`} {
		if bare, _ := Unlimited().Parse(text); scope.Holds(append(bare, narrowed...)) {
			t.Errorf("%v holds %s", scope, text)
		}
	}
}
