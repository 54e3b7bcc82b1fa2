package promql

// Edition rises with every release in which some query gives other values for the same samples.
// An export's manifest records it, so that a result of another edition is computed again before it counts as fresh.
// Roots state it for the whole tree, so such a release must have them upgraded after the other query servers.
const Edition = 1
