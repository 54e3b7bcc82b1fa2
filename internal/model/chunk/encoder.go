package chunk

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/model/vector"
)

const (
	// Version is the newest version of the format, which the package comment specifies.
	// A chunk's first byte is the oldest version that has all that it uses.
	Version = 2
	// MaxBytes bounds the size of a chunk that an Encoder makes.
	MaxBytes = 30 << 10
)

// An Encoder turns samples into chunks. The zero value is ready. It grows to
// about 45 KiB, or 90 if it tries tables, and then allocates nothing.
type Encoder struct {
	columns columnWriter
	values  conversion
	table   *tableWriter
	trials  []byte // the values without a table, and then with one
}

// Append appends the chunk for s, which holds 1 to MaxSamples samples, to dst.
func (e *Encoder) Append(dst []byte, s Samples) []byte {
	start := len(dst)
	dst = e.appendTimes(dst, &Scaled{Times: s.Times}, s.Len(), Version)
	e.values.convert(s.Values, true)
	e.trials = e.values.append(e.trials[:0], &e.columns)
	size, scaleByte, usedRice := len(e.trials), e.values.scaleByte(), e.columns.usedRice
	if e.collectTable(s, &e.values, size) {
		e.trials = e.table.append(e.trials, &e.values, &e.columns)
		if tabled := e.trials[size:]; len(tabled) < size {
			return e.finish(append(dst, tabled...), start, tableScale)
		}
		e.columns.usedRice = usedRice
	}
	return e.finish(append(dst, e.trials[:size]...), start, scaleByte)
}

// AppendVersion1 is Append for a reader that knows only version 1.
func (e *Encoder) AppendVersion1(dst []byte, s Samples) []byte {
	start := len(dst)
	dst = e.appendTimes(dst, &Scaled{Times: s.Times}, s.Len(), 1)
	e.values.convert(s.Values, false)
	return e.finish(e.values.append(dst, &e.columns), start, e.values.scaleByte())
}

// AppendScaled is Append for a caller that has the values as integers already. It tries no table.
func (e *Encoder) AppendScaled(dst []byte, s *Scaled) []byte {
	dst, _ = e.appendScaled(dst, s)
	return dst
}

func (e *Encoder) appendScaled(dst []byte, s *Scaled) (_ []byte, valueBytes int) {
	timed := e.appendTimes(dst, s, s.Len(), Version)
	values := conversion{scale: s.Scale, integers: s.Integers}
	whole := values.append(timed, &e.columns)
	return e.finish(whole, len(dst), values.scaleByte()), len(whole) - len(timed)
}

// appendTimes begins a chunk that may use a version. It leaves the first two bytes to finish.
func (e *Encoder) appendTimes(dst []byte, s *Scaled, count, version int) []byte {
	e.columns.allowRice, e.columns.usedRice = version > 1, false
	dst = binary.AppendUvarint(append(dst, 0, 0), uint64(count))
	if s.Times == nil {
		return appendRun(append(dst, noUnit), s.First-s.Step, s.Step, count)
	}
	return e.columns.append(dst, s.Times, interval(s.Times))
}

// finish sets the version and the scale byte of the chunk that begins at dst[start].
func (e *Encoder) finish(dst []byte, start int, scaleByte byte) []byte {
	dst[start], dst[start+1] = Version, scaleByte
	if isVersion1(scaleByte) && !e.columns.usedRice {
		dst[start] = 1
	}
	return dst
}

// collectTable reports whether the values of s, which take size bytes as c has them, are worth trying with a table.
func (e *Encoder) collectTable(s Samples, c *conversion, size int) bool {
	most := uint64(mostEntries(s.Len(), s.Times[s.Len()-1]-s.Times[0]))
	if most == 0 || 8*size < minTabledBits*s.Len() {
		return false
	}
	if len(c.corrections) == 0 {
		if isDense(c.integers, e.columns.unit) {
			return false
		}
		// Nor does a table save a bit if its entries take over half the places in their range, but for some exceptions.
		low, high := vector.LineRange(c.integers, c.integers[0], 0)
		most = min(most, uint64(high-low)/uint64(e.columns.unit)/2+8)
	}
	if e.table == nil {
		e.table = new(tableWriter)
	}
	return e.table.collect(s.Values, int(most))
}

// interval estimates the time between samples, as the median of three spans so
// that a gap doesn't count. Near a whole second it is taken to be one.
func interval(times []int64) int64 {
	n := len(times)
	span := min(8, n/3)
	if span == 0 {
		return 0
	}
	mean := func(i int) int64 { return (times[i+span] - times[i]) / int64(span) }
	a, b, c := mean(0), mean((n-span)/2), mean(n-1-span)
	median := max(min(a, b), min(max(a, b), c))
	if second := (median + 500) / 1000 * 1000; max(second-median, median-second) < second/200 {
		return second
	}
	return median
}
