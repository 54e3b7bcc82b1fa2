package promql

import "strings"

// Edition rises with every release in which a query may give other values for the same samples.
// An export's manifest records it, so that a result of another edition is computed again before it counts as fresh.
// Roots state it for the whole tree, and so are upgraded after the other query servers.
func Edition(query string) int {
	if strings.Contains(query, "@") { // release cbf88cf3 misplaced a range that lay centuries from its step
		return 2
	}
	return 1
}
