package head

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// maxTail bounds the length of a tail. Every scan encodes the tail anew.
const maxTail = 128

// foldLength returns the length at which a series' tail is folded. Live series grow in step, and folding all of
// them in one minute would stall the writes. So each has its own, though no less than a full node has when it seals.
func foldLength(number uint64) int { return maxTail - int(number%(maxTail/2)) }

// A sample is one that waits to be put into a tail again.
type sample struct {
	time  int64
	value value.Scaled
}

// add puts a sample into the tail whose last line is *tail, in the place of any for the same time.
func (a *arena) add(tail *uint32, t int64, v value.Scaled, w *Scratch) {
	if *tail == 0 || t > a.at(*tail).time() {
		a.append(tail, t, v)
		return
	}
	// Late samples are mostly a little late, so few lines are taken apart.
	w.moved = w.moved[:0]
	for ; *tail != 0 && a.at(*tail).time() >= t; *tail = a.release(*tail) {
		var times, integers [maxLineSamples]int64
		l := a.at(*tail)
		l.unpack(times[:], integers[:])
		for i, time := range slices.Backward(times[:l.len()]) {
			w.moved = append(w.moved, sample{time, value.Scaled{Integer: integers[i], Places: l.places}})
		}
	}
	a.moved += int64(len(w.moved))
	placed := false
	for _, s := range slices.Backward(w.moved) {
		if !placed && s.time >= t {
			a.append(tail, t, v)
			placed = true
		}
		if s.time != t {
			a.append(tail, s.time, s.value)
		}
	}
}

// append is add for a sample that is later than all others.
func (a *arena) append(tail *uint32, t int64, v value.Scaled) {
	last := *tail
	if last != 0 {
		l := a.at(last)
		if integer, ok := v.With(l.places); ok && l.push(t, integer) || l.repack(t, v) {
			return
		}
	}
	*tail = a.allocate()
	l := a.at(*tail)
	l.start(t, v)
	if last != 0 {
		l.follow(a.at(last), last)
	}
}

// read sets dst to a tail's samples, with their times listed.
func (a *arena) read(tail uint32, dst *chunk.Scaled) {
	last := a.at(tail)
	n, alike := last.tailLen(), true
	dst.Times, dst.Integers = slices.Grow(dst.Times[:0], n)[:n], slices.Grow(dst.Integers[:0], n)[:n]
	dst.Scale = last.places.Scale()
	for i := tail; i != 0; {
		l := a.at(i)
		l.unpack(dst.Times[l.before:], dst.Integers[l.before:])
		i, alike = l.previous, alike && l.places == last.places
	}
	if alike {
		return
	}
	dst.Scale = chunk.FloatBits
	for i := tail; i != 0; i = a.at(i).previous {
		l := a.at(i)
		l.places.Scale().Floats(dst.Integers[l.before:l.tailLen()])
	}
}

// valueAt returns the value that a tail has for t.
func (a *arena) valueAt(tail uint32, t int64) (v value.Scaled, found bool) {
	var l *line
	for ; tail != 0 && a.at(tail).time() >= t; tail = l.previous {
		var times, integers [maxLineSamples]int64
		l = a.at(tail)
		l.unpack(times[:], integers[:])
		if times[0] <= t {
			i, found := slices.BinarySearch(times[:l.len()], t)
			return value.Scaled{Integer: integers[i], Places: l.places}, found
		}
	}
	return v, false
}
