package series

import (
	"bytes"
	"encoding/binary"
	"math"
	"strconv"

	"github.com/cespare/xxhash/v2"
)

// NaNs with a meaning, as IEEE 754 bits.
const (
	// PlainNaN is Prometheus's ordinary NaN. Every NaN counts as this one in a checksum.
	PlainNaN uint64 = 0x7FF8000000000001
	// StaleNaN is Prometheus's staleness marker.
	StaleNaN uint64 = 0x7FF0000000000002
	// ContestedNaN stands for a value that was lost in a store of format 1, where the
	// other replicas disagreed on it. It cannot be written and is never exported.
	ContestedNaN uint64 = 0x7FF000C0_47E57ED0
)

// IsContested reports whether v is ContestedNaN.
func IsContested(v float64) bool { return math.Float64bits(v) == ContestedNaN }

// IsStale reports whether v is a staleness marker.
func IsStale(v float64) bool { return math.Float64bits(v) == StaleNaN }

const golden = 0x9E3779B97F4A7C15

// Mix scrambles x. It is SplitMix64's finaliser.
func Mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xBF58476D1CE4E5B9
	x = (x ^ x>>27) * 0x94D049BB133111EB
	return x ^ x>>31
}

// Term is what the value with the given bits, at time t, adds to its series' sum.
func Term(t int64, bits uint64) uint64 { return Mix(bits ^ Salt(t)) }

// Salt is a time's part in a Term. The salt of a sum is the sum of the salts.
func Salt(t int64) uint64 { return uint64(t) * golden }

// Bits returns the bits with which v enters a checksum.
func Bits(v float64) uint64 {
	if math.IsNaN(v) {
		return PlainNaN
	}
	return math.Float64bits(v)
}

// Hash is the series' stable identifier, and its name in a checksum: the XXH64
// of each name and value followed by 0xFF.
func (k Key) Hash() uint64 {
	var scratch [256]byte
	if len(k) < wordBytes || len(k) > len(scratch) || bytes.IndexByte(k, escape) >= 0 {
		text := scratch[:0]
		for name, value := range k.All() {
			text = append(append(append(append(text, name...), 0xFF), value...), 0xFF)
		}
		return xxhash.Sum64(text)
	}
	// Every key of an export is hashed several times, so the terminators are replaced a word at a time.
	replace := func(at int) {
		w := binary.LittleEndian.Uint64(k[at : at+wordBytes])
		binary.LittleEndian.PutUint64(scratch[at:at+wordBytes], w|zeroBytes(w)>>7*0xFF)
	}
	replace(len(k) - wordBytes)
	for at := 0; at+wordBytes <= len(k); at += wordBytes {
		replace(at)
	}
	return xxhash.Sum64(scratch[:len(k)])
}

const wordBytes = 8

// zeroBytes returns the high bit of each byte of w that is zero.
func zeroBytes(w uint64) uint64 {
	const lowBits = 0x7F7F7F7F7F7F7F7F
	return ^((w&lowBits + lowBits) | w | lowBits)
}

// Totals are the counts and the checksum of a run of whole series.
type Totals struct {
	Series, Samples int64
	Checksum        uint64
}

// Add appends a series, given its Hash, its number of samples and their sum.
func (t *Totals) Add(name uint64, samples int64, sum uint64) {
	t.Series++
	t.Samples += samples
	t.Checksum = t.Checksum*golden + Mix(name^Mix(sum+uint64(samples)))
}

// Join appends the run of series that follows t.
func (t *Totals) Join(next Totals) {
	for n, power := next.Series, uint64(golden); n > 0; n, power = n>>1, power*power {
		if n&1 == 1 {
			t.Checksum *= power
		}
	}
	t.Series += next.Series
	t.Samples += next.Samples
	t.Checksum += next.Checksum
}

// Since returns the run of series that follows first in t.
func (t Totals) Since(first Totals) Totals {
	rest := Totals{Series: t.Series - first.Series, Samples: t.Samples - first.Samples}
	first.Join(rest)
	rest.Checksum = t.Checksum - first.Checksum
	return rest
}

// A Tally computes Totals from pieces of series, given in order. Its fields are
// its whole state, so it can be saved and taken up again inside a series.
type Tally struct {
	Closed Totals // the series before Key
	Key    Key    // the last series seen, which may go on
	Count  int64
	Sum    uint64
}

// Add counts the next piece: count samples of key, whose terms add up to sum.
func (t *Tally) Add(key Key, count int, sum uint64) {
	if !bytes.Equal(key, t.Key) {
		t.Closed = t.Totals()
		t.Key, t.Count, t.Sum = append(t.Key[:0], key...), 0, 0
	}
	t.Count += int64(count)
	t.Sum += sum
}

// Totals returns the totals as if no more pieces followed.
func (t *Tally) Totals() Totals {
	totals := t.Closed
	if t.Count > 0 {
		totals.Add(t.Key.Hash(), t.Count, t.Sum)
	}
	return totals
}

// DescribeBits returns the value with the given bits as an operator reads and types it.
func DescribeBits(bits uint64) string {
	switch bits {
	case ContestedNaN:
		return "contested"
	case StaleNaN:
		return "stale"
	}
	return strconv.FormatFloat(math.Float64frombits(bits), 'g', -1, 64)
}
