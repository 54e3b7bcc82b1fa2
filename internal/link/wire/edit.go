package wire

// An Edit names a saved deletion or replacement. An override gives indexes out again, so an index alone would not.
type Edit struct {
	// History is the id of the one that the shard's last override began, or 0. See also OldHistory.
	History uint64
	Index   uint64
}

// MayFollow reports whether e may have come after another edit. Those of two histories have no order.
func (e Edit) MayFollow(other Edit) bool { return e.History != other.History || e.Index > other.Index }

// An edit travels as one number if its History fits the bits above its index, as 0 and every OldHistory do.
// Any other History follows the header of the message.
const (
	indexBits, hashBits = 44, 12
	historyBytes        = 8
)

// OldHistory returns the History of edits after an override by fd531f7c or earlier. hash is 0 if none was recorded.
func OldHistory(era, hash uint64) uint64 {
	if hash > 0 {
		hash = 1 + hash%(1<<hashBits-1)
	}
	return era<<hashBits | hash
}

// IsLong reports whether the History is too large to share one number with the Index.
func (e Edit) IsLong() bool { return e.History>>(64-indexBits) != 0 }

func (e Edit) number() uint64 {
	if e.IsLong() {
		return e.Index
	}
	return e.History<<indexBits | e.Index
}

func (e Edit) appendHistory(dst []byte) []byte {
	if e.IsLong() {
		return le.AppendUint64(dst, e.History)
	}
	return dst
}

// parseEdit reads a number, and takes the history of a long edit off src.
func parseEdit(number uint64, isLong bool, src []byte) (_ Edit, rest []byte, ok bool) {
	switch {
	case !isLong:
		return Edit{number >> indexBits, number % (1 << indexBits)}, src, true
	case len(src) < historyBytes:
		return Edit{}, nil, false
	}
	e := Edit{le.Uint64(src), number}
	return e, src[historyBytes:], e.IsLong()
}
