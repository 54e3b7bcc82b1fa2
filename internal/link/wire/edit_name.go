package wire

// An override gives indexes out again, so an index does not name an edit. The number that query servers are told,
// and repeat in their calls, also has the era, and a hash of the leap that began it: two overrides that did not
// know of each other begin the same era. Before any override, the number is the index.
//
// The hash is 0 from a replica that has passed the leap under an earlier release.
// So one edit can have two names, and only the functions here may order them.
const (
	editIndexBits = 44
	leapHashBits  = 12
	// LeapHashes is how many values the hash can take, 0 included.
	LeapHashes   = 1 << leapHashBits
	leapHashMask = (LeapHashes - 1) << editIndexBits
)

// EditName returns the number by which query servers know an edit.
func EditName(era, leapHash, index uint64) uint64 {
	return (era<<leapHashBits|leapHash)<<editIndexBits | index
}

// EditIndex returns the index of a named edit.
func EditIndex(name uint64) uint64 { return name % (1 << editIndexBits) }

// IsSameEra reports whether no override is known to part two named edits.
func IsSameEra(a, b uint64) bool {
	if a&leapHashMask == 0 || b&leapHashMask == 0 {
		a, b = a&^leapHashMask, b&^leapHashMask
	}
	return a>>editIndexBits == b>>editIndexBits
}

// MayFollow reports whether an edit may have come after another. An override can lower the name.
func MayFollow(edit, other uint64) bool {
	return !IsSameEra(edit, other) || EditIndex(edit) > EditIndex(other)
}
