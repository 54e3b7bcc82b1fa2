package selector

import (
	"reflect"
	"testing"
)

// A scope goes to workers as text, and its text is the key of remembered results.
func FuzzScopeAsText(f *testing.F) {
	f.Add(`kw{"a b"=~"x\"|\xff",c!=""}`, `{region!~'a|b'}`)
	f.Fuzz(func(t *testing.T, first, second string) {
		scope, err := ParseScope(first, second)
		if err != nil {
			return
		}
		scope = scope.Within(scope)
		again, err := ParseScope(scope.Texts()...)
		if err != nil || !reflect.DeepEqual(again, scope) {
			t.Fatalf("%v comes back as %v, with the error %v", scope, again, err)
		}
		if got, want := scope.NarrowedSize(scope.anyOf), SizeOf(scope.Narrow(scope.anyOf)); got != want {
			t.Fatalf("the size is %+v, want %+v", got, want)
		}
	})
}
