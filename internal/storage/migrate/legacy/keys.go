package legacy

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	// heldKeyBytes is what a key in memory takes beyond its length.
	heldKeyBytes = 48
	// sizeBits hold the length of any key in a record.
	sizeBits = 24
)

// A keyList has the keys of a log, by number. The node that wrote the log may have had more memory than this one,
// so those that don't fit are read from the log again.
type keyList struct {
	log    *disk.File
	room   int64
	held   []series.Key
	places []uint64 // of the later keys: the offset in the log, and then sizeBits
}

// add appends a key that lies at an offset of the log.
func (l *keyList) add(key []byte, at int64) {
	if l.room -= int64(len(key)) + heldKeyBytes; l.room >= 0 {
		l.held = append(l.held, bytes.Clone(key))
	} else {
		l.places = append(l.places, uint64(at)<<sizeBits|uint64(len(key)))
	}
}

// get returns a key, and how much memory that has newly taken.
func (l *keyList) get(number uint64) (_ series.Key, taken int, _ error) {
	if number < uint64(len(l.held)) {
		return l.held[number], 0, nil
	}
	if number -= uint64(len(l.held)); number >= uint64(len(l.places)) {
		return nil, 0, errMalformed
	}
	place := l.places[number]
	key, err := l.log.Fetch(nil, int64(place>>sizeBits), int(place&(1<<sizeBits-1)))
	return key, cap(key), err
}
