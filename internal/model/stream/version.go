package stream

// A Version names the state of some days in one open store.
type Version struct {
	// ID is another one after any change to a sample of those days, and in any other store.
	ID uint64
	// Changed is the last entry of the log that may have changed them, and Applied the last that the store has applied.
	Changed, Applied uint64
}

// Beside returns the version of two replicas together, which has only an ID.
// It is confirmed if each has all that the other has of those days. Any two of the three then have that between them.
func (v Version) Beside(other Version) (both Version, isConfirmed bool) {
	return Version{ID: v.ID + other.ID}, max(v.Changed, other.Changed) <= min(v.Applied, other.Applied)
}
