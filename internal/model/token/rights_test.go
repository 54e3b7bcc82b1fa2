package token

import (
	"slices"
	"strings"
	"testing"
)

func TestLimitedRightsAllowNothingWhereTheyAreUnknown(t *testing.T) {
	rights := Rights{Read, Correct}.LimitedTo([]string{`{region="north"}`, `kw{site!="x"}`})
	for right, want := range map[Right]bool{Read: true, Correct: true, Write: false, Admin: false} {
		if rights.Allow(right) != want {
			t.Errorf("%s is allowed: %v", right, !want)
		}
		if slices.Contains(rights, right) {
			t.Errorf("code that overlooks the limit would allow %s", right)
		}
	}
	scope, err := rights.Scope()
	if want := `{region="north"} or {site!="x",__name__="kw"}`; err != nil || scope.String() != want || rights.validate() != nil {
		t.Errorf("the scope is %v, with the error %v; want %s", scope, err, want)
	}
}

func TestRightsThatCouldBeMisreadAreRefused(t *testing.T) {
	for want, rights := range map[string]Rights{
		"all limited":     {"match:kw", Read},
		"all unlimited":   {"matched:read"},
		"the right admin": Rights{Admin}.LimitedTo([]string{"kw"}),
		"no matcher":      Rights{Read}.LimitedTo([]string{"{}"}),
		`selector "*"`:    Rights{Read}.LimitedTo([]string{"*"}),
		"16 selectors":    Rights{Read}.LimitedTo(slices.Repeat([]string{"kw"}, 17)),
		"the rights are":  {"match:kw"},
	} {
		if err := rights.validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gets %v, want %q", []Right(rights), err, want)
		}
	}
}
