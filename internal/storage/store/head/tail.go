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

// add puts a sample into the tail whose last line is *tail, in the place of any for the same time.
// A late one changes only the line that it falls into, which may become several.
func (a *arena) add(tail *uint32, t int64, v value.Scaled) {
	if *tail == 0 || t > a.at(*tail).time() {
		a.append(tail, t, v)
		return
	}
	ref := a.find(tail, t)
	l := a.at(*ref)
	var timeRoom, integerRoom [maxLineSamples + 1]int64
	times, integers := timeRoom[:l.len()], integerRoom[:l.len()]
	l.unpack(times, integers)
	a.moved += int64(len(times))
	places := value.Unite(integers, l.places, v)
	integer, _ := v.With(places)
	if i, found := slices.BinarySearch(times, t); found {
		integers[i] = integer
	} else {
		times, integers = slices.Insert(times, i, t), slices.Insert(integers, i, integer)
		for later := *tail; later != *ref; later = a.at(later).previous {
			a.at(later).before++
		}
	}
	for {
		n := len(times)
		for !l.pack(times[:n], integers[:n], places) {
			n = (n + 1) / 2
		}
		if times, integers = times[n:], integers[n:]; len(times) == 0 {
			return
		}
		next := a.allocate()
		*a.at(next) = line{previous: *ref, before: uint8(l.tailLen())}
		*ref, l = next, a.at(next)
	}
}

// find returns where a tail refers to its first line that ends at t or later, or else to its last.
func (a *arena) find(tail *uint32, t int64) *uint32 {
	for l := a.at(*tail); l.previous != 0 && a.at(l.previous).time() >= t; l = a.at(*tail) {
		tail = &l.previous
	}
	return tail
}

// append is add for a sample that is later than all others.
func (a *arena) append(tail *uint32, t int64, v value.Scaled) {
	last := *tail
	if last != 0 && a.at(last).extend(t, v) {
		return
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
	if tail == 0 || t > a.at(tail).time() {
		return v, false
	}
	var times, integers [maxLineSamples]int64
	l := a.at(*a.find(&tail, t))
	l.unpack(times[:], integers[:])
	i, found := slices.BinarySearch(times[:l.len()], t)
	return value.Scaled{Integer: integers[i], Places: l.places}, found
}
