package result

import (
	"slices"
	"strings"
	"unicode"
)

// WithWarnings returns known with more in it, and does not change known. Warnings that agree up to their
// first figure are about the same thing, and the later one stands for both.
func WithWarnings(known []string, more ...string) []string {
	for _, warning := range more {
		if slices.Contains(known, warning) {
			continue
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
