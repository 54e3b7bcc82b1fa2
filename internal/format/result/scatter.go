package result

// leastExcess is what a disk reads in a moment.
const leastExcess = 64 << 20

// ScatterWarnings returns the advice for an export of so many bytes, given the stream.Scattered excess of its scans.
// It has no figures, so that a client which gets it for each range of keys can tell that it is the same.
func ScatterWarnings(size, excess int64) []string {
	if excess < max(leastExcess, size) {
		return nil
	}
	return []string{"storage reads many times the size of this export, because its series lie scattered among others; " +
		`if it recurs, give its selector to --colocate ("colocate" in the topology)`}
}
