package result

import (
	"slices"
	"strings"
	"unicode"
)

// WithWarnings returns known with more in it, and does not change known. Warnings that agree up to their
// first figure are about the same thing, and the later one stands for both. Those of overrides are joined.
func WithWarnings(known []string, more ...string) []string {
	for _, warning := range more {
		if slices.Contains(known, warning) {
			continue
		}
		if overrides, ok := parseOverrides(warning); ok {
			for _, old := range known {
				if earlier, ok := parseOverrides(old); ok {
					warning = overrideWarning(overrides.With(earlier))
				}
			}
		}
		known = slices.DeleteFunc(slices.Clone(known), func(old string) bool { return subject(old) == subject(warning) })
		known = append(known, warning)
	}
	return known
}

func subject(warning string) string {
	if i := strings.IndexFunc(warning, unicode.IsDigit); i >= 0 {
		return warning[:i]
	}
	return warning
}
