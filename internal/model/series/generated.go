package series

import "bytes"

// The label that marks a generated series.
const (
	GeneratedLabel = "source"
	GeneratedValue = "synthetic"
)

// Generated reports whether k is marked as a generated series, which cannot be written.
func (k Key) Generated() bool {
	// Every written series is asked, and a search is far quicker than a walk over its labels.
	// It leaves out the first letter, since it stops at each one, and "y" is much rarer than "s".
	return bytes.Contains(k, []byte(GeneratedValue[1:])) && string(k.Get(GeneratedLabel)) == GeneratedValue
}
