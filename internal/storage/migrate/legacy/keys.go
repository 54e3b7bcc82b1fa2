package legacy

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
)

// heldKeyBytes is what a key in memory takes beyond its length.
const heldKeyBytes = 48

// A keyWindow holds the keys of a log's series from one number on, as many as fit its room.
type keyWindow struct {
	first uint64
	room  int64
	held  []series.Key
	// count is how many series the log has named so far.
	count uint64
}

// add takes the key of the log's next series.
func (w *keyWindow) add(key []byte) {
	if w.count >= w.first && w.room >= 0 {
		w.held, w.room = append(w.held, bytes.Clone(key)), w.room-int64(len(key))-heldKeyBytes
	}
	w.count++
}

// end returns the number after the last one that it holds.
func (w *keyWindow) end() uint64 { return w.first + uint64(len(w.held)) }

func (w *keyWindow) get(number uint64) (_ series.Key, ok bool) {
	if number < w.first || number >= w.end() {
		return nil, false
	}
	return w.held[number-w.first], true
}
