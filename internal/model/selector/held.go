package selector

import "strings"

// listedValueBytes is what each value of a list such as a|b|c takes in the set that it compiles to.
const listedValueBytes = 64

// HeldBytes bounds what Compile's result holds, more closely than Cost does for lists of values.
// It fails as Expand does. Once the bound is known to be over limit, it expands nothing.
func HeldBytes(selectors []Selector, limit int64) (int64, error) {
	bytes, patterns := Cost(selectors), Patterns(selectors)
	for _, pattern := range patterns {
		if isList(pattern) {
			bytes += int64(listedValueBytes*strings.Count(pattern, "|") - patternByteCost*len(pattern))
		}
	}
	if bytes > limit {
		return bytes, nil
	}
	grown, err := Expand(patterns)
	return bytes + grown.Bytes, err
}
