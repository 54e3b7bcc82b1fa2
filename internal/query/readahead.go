package query

// A readAhead pulls a frame into the processor's cache before the merge needs it.
// A frame has waited in its window, and the merge takes turns among many, so each
// record would otherwise wait for memory several times. Loads in a row wait together.
type readAhead struct {
	cold int  // bytes at the frame's end that have not been loaded
	sink byte // keeps the loads from being optimised away
}

// cover loads the start of a frame's unread part, unless most of that is loaded.
func (r *readAhead) cover(unread []byte) {
	const cacheLine, least, most = 64, 3 << 10, 8 << 10
	warm := max(0, len(unread)-r.cold)
	if warm >= least {
		return
	}
	next := unread[:min(len(unread), most)]
	sink := r.sink
	for i := warm; i < len(next); i += cacheLine {
		sink += next[i]
	}
	r.cold, r.sink = len(unread)-len(next), sink
}
