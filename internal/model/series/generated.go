package series

import "bytes"

// The label that marks a generated series.
const (
	GeneratedLabel = "source"
	GeneratedValue = "synthetic"
)

// generatedHint leaves out the first letter, since a search stops at each one, and "y" is much rarer than "s".
var generatedHint = []byte(GeneratedValue[1:])

// Generated reports whether k is marked as a generated series, which cannot be written.
func (k Key) Generated() bool {
	// Every written series is asked, and a search is far quicker than a walk over its labels.
	return bytes.Contains(k, generatedHint) && string(k.Get(GeneratedLabel)) == GeneratedValue
}
