package selector

import (
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

var clearsFlags = regexp.MustCompile(`\(\?[imsU]*-`)

// MixesCase reports whether a well-formed pattern has alternatives, and may ignore case in only a part, as [aA]|b does.
// Prometheus's matcher, which earlier releases use, gets some of those wrong. It takes the memory of PatternCost.
func MixesCase(pattern string) bool {
	ignoresAll := strings.HasPrefix(pattern, "(?i)") && !clearsFlags.MatchString(pattern)
	if ignoresAll || !strings.Contains(pattern, "|") || isList(pattern) {
		return false
	}
	tree, err := parsePattern(pattern)
	return err != nil || foldsCase(tree)
}

// foldsCase also finds [aA], which the parser turns into a letter that ignores case.
func foldsCase(re *syntax.Regexp) bool {
	return re.Flags&syntax.FoldCase != 0 || slices.ContainsFunc(re.Sub, foldsCase)
}
