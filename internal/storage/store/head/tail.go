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
	if *tail == 0 || isHalf(*tail) {
		a.addToHalf(tail, t, v)
	} else {
		a.addToLines(tail, t, v)
	}
}

// addToHalf is add for a tail that is empty, or lies in a half.
func (a *arena) addToHalf(tail *uint32, t int64, v value.Scaled) {
	var l line
	if *tail == 0 {
		l.start(t, v)
	} else if a.view(*tail, &l); t <= l.time() || !l.extend(t, v) {
		a.moveToLine(tail, &l)
		if a.addToLines(tail, t, v); a.at(*tail).previous != 0 || !a.fitsHalf(a.at(*tail)) {
			return
		}
		l = *a.at(*tail)
		*tail = a.release(*tail)
	}
	a.keep(tail, &l)
}

// addToLines is add for any other tail.
func (a *arena) addToLines(tail *uint32, t int64, v value.Scaled) {
	if t > a.at(*tail).time() {
		a.append(tail, t, v)
		return
	}
	ref := a.find(tail, t)
	l := a.at(*ref)
	var timeRoom, integerRoom [maxLineSamples + 1]int64
	times, integers := timeRoom[:l.len()], integerRoom[:l.len()]
	l.unpack(times, integers)
	a.moved += int64(len(times))
	if t < times[0] && a.addBefore(l, times[0], t, v) {
		l.before++
		a.countLate(*tail, *ref)
		return
	}
	places := value.Unite(integers, l.places, v)
	integer, _ := v.With(places)
	if i, found := slices.BinarySearch(times, t); found {
		integers[i] = integer
	} else {
		times, integers = slices.Insert(times, i, t), slices.Insert(integers, i, integer)
		a.countLate(*tail, *ref)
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

// addBefore adds a sample that comes before first, the oldest time in l, and leaves l's cells as they are.
// It fails if the sample would better join l. One that is hours late would widen all cells, and split the line into several.
func (a *arena) addBefore(l *line, first, t int64, v value.Scaled) bool {
	if l.previous != 0 && a.at(l.previous).extend(t, v) {
		return true
	}
	if l.cells == 0 || (first-t)/2 < int64(l.step) {
		return false
	}
	ref := a.allocate()
	own := a.at(ref)
	own.start(t, v)
	own.previous, own.before, l.previous = l.previous, l.before, ref
	return true
}

// countLate tells the lines of a tail that follow ref that there is one more sample before them.
func (a *arena) countLate(tail, ref uint32) {
	for later := tail; later != ref; later = a.at(later).previous {
		a.at(later).before++
	}
}

// find returns where a tail refers to its first line that ends at t or later, or else to its last.
func (a *arena) find(tail *uint32, t int64) *uint32 {
	if isHalf(*tail) {
		return tail
	}
	for l := a.at(*tail); l.previous != 0 && a.at(l.previous).time() >= t; l = a.at(*tail) {
		tail = &l.previous
	}
	return tail
}

// append is addToLines for a sample that is later than all others.
func (a *arena) append(tail *uint32, t int64, v value.Scaled) {
	last := *tail
	if a.at(last).extend(t, v) {
		return
	}
	*tail = a.allocate()
	l := a.at(*tail)
	l.start(t, v)
	l.follow(a.at(last), last)
}

// extend adds a later sample to a tail's last line or half, if that has room, and the tail stays shorter than limit.
// It changes nothing else, so goroutines may extend different tails at once.
func (a *arena) extend(tail uint32, t int64, v value.Scaled, limit int) bool {
	var space line
	l := a.view(tail, &space)
	if t <= l.time() || l.tailLen()+1 >= limit || !l.extend(t, v) {
		return false
	}
	if isHalf(tail) {
		if !a.fitsHalf(l) {
			return false
		}
		a.setHalf(tail, l)
	}
	return true
}

// length returns the number of a tail's samples.
func (a *arena) length(tail uint32) int {
	if isHalf(tail) {
		return int(a.half(tail).cells) + 1
	}
	return a.at(tail).tailLen()
}

// newest returns the time of a tail's last sample.
func (a *arena) newest(tail uint32) int64 {
	if isHalf(tail) {
		return a.epoch + int64(a.half(tail).time)
	}
	return a.at(tail).time()
}

// read sets dst to a tail's samples, with their times listed.
func (a *arena) read(tail uint32, dst *chunk.Scaled) {
	var space line
	last := a.view(tail, &space)
	n, alike := last.tailLen(), true
	dst.Times, dst.Integers = slices.Grow(dst.Times[:0], n)[:n], slices.Grow(dst.Integers[:0], n)[:n]
	dst.Scale = last.places.Scale()
	last.unpack(dst.Times[last.before:], dst.Integers[last.before:])
	for i := last.previous; i != 0; {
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
	if tail == 0 || t > a.newest(tail) {
		return v, false
	}
	var times, integers [maxLineSamples]int64
	l := a.view(*a.find(&tail, t), new(line))
	l.unpack(times[:], integers[:])
	i, found := slices.BinarySearch(times[:l.len()], t)
	return value.Scaled{Integer: integers[i], Places: l.places}, found
}
