package calendar

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"sort"
	"time"
)

// The Gregorian calendar repeats every 400 years, weekdays included. So does a zone from 2100 on, since
// tzdata lists no single change after 2087. One cycle of changes therefore stands for all later ones.
const (
	cycleStart = 4_102_444_800_000 // the year 2100
	cycle      = 146_097 * Day
	cycleEnd   = cycleStart + cycle
	// listStart is the year 1000, which lies before any zone's first change.
	listStart = -30_610_224_000_000
)

const (
	// maxChanges is above what any zone has up to cycleEnd, which is under 1,200.
	maxChanges = 2000
	// maxOffset is above any zone's distance from UTC.
	maxOffset = Day * 2 / 3
	// maxRulesText is what maxChanges can take as text.
	maxRulesText = 24 * maxChanges
)

// A change sets the clocks to an offset from UTC.
type change struct{ at, offset int64 }

// rules are all the changes of a zone's clocks, in order.
type rules struct {
	// listed begins with the offset from the beginning of time, at listStart.
	listed []change
	// repeated is how many of the last ones come again in every cycle.
	repeated int
}

func newRules(listed []change) (rules, error) {
	r := rules{listed: listed}
	r.repeated = len(listed) - sort.Search(len(listed), func(i int) bool { return listed[i].at >= cycleStart })
	// The arithmetic of days counts on these bounds, which every zone has kept.
	for i := range len(listed) + min(r.repeated, 1) {
		c, before := r.change(i), r.change(max(i-1, 0))
		if abs(c.offset) > maxOffset || abs(c.offset-before.offset) > Day || i > 0 && c.at < before.at+2*Day {
			return rules{}, errors.New("the zone's clocks change too much or too often")
		}
	}
	return r, nil
}

func abs(n int64) int64 { return max(n, -n) }

// rulesOf lists the changes of a location.
func rulesOf(location *time.Location) (rules, error) {
	var listed []change
	for t := int64(listStart); t < cycleEnd; {
		local := time.UnixMilli(t).In(location)
		if _, seconds := local.Zone(); len(listed) == 0 || listed[len(listed)-1].offset != int64(seconds)*1000 {
			listed = append(listed, change{t, int64(seconds) * 1000})
		}
		switch _, end := local.ZoneBounds(); {
		case end.IsZero():
			t = cycleEnd
		case end.UnixMilli() <= t: // where it follows a yearly rule, Go takes each year to end after 365 days
			t += Day
		default:
			t = end.UnixMilli()
		}
	}
	return newRules(listed)
}

// change returns the i-th change, or one at the end of time if there are fewer.
func (r *rules) change(i int) change {
	beyond := i - len(r.listed)
	switch {
	case beyond < 0:
		return r.listed[i]
	case r.repeated == 0:
		return change{at: math.MaxInt64}
	}
	c := r.listed[len(r.listed)-r.repeated+beyond%r.repeated]
	c.at += int64(beyond/r.repeated+1) * cycle
	return c
}

// inForce returns the number of the last change up to t.
func (r *rules) inForce(t int64) int {
	cycles := (max(t, cycleStart) - cycleStart) / cycle
	t -= cycles * cycle
	later := sort.Search(len(r.listed), func(i int) bool { return r.listed[i].at > t })
	return max(later-1, 0) + int(cycles)*r.repeated
}

// offset returns how far the zone's clocks are ahead of UTC at t.
func (r *rules) offset(t int64) int64 { return r.change(r.inForce(t)).offset }

// A move is the seconds since the change before, and the new offset in seconds. Most moves recur.
type move [2]int64

// text is base64 of varints. Each change is the number of its move, and the move itself if that is new.
func (r *rules) text() string {
	var known []move
	var encoded []byte
	before := int64(listStart)
	for _, c := range r.listed {
		m := move{(c.at - before) / 1000, c.offset / 1000}
		if i := slices.Index(known, m); i >= 0 {
			encoded = binary.AppendVarint(encoded, int64(i))
		} else {
			encoded = binary.AppendVarint(encoded, int64(len(known)))
			encoded = binary.AppendVarint(binary.AppendVarint(encoded, m[0]), m[1])
			known = append(known, m)
		}
		before = c.at
	}
	return base64.RawURLEncoding.EncodeToString(encoded)
}

var errRules = errors.New("the zone's rules are not as Sluice writes them")

// parseRules undoes rules.text.
func parseRules(text string) (rules, error) {
	if len(text) > maxRulesText {
		return rules{}, errRules
	}
	encoded, err := base64.RawURLEncoding.DecodeString(text)
	// next returns a number between two bounds, or else sets err.
	next := func(least, most int64) int64 {
		number, n := binary.Varint(encoded)
		if n <= 0 || number < least || number > most {
			err = errRules
			return 0
		}
		encoded = encoded[n:]
		return number
	}
	var known []move
	listed := make([]change, 0, min(len(encoded), maxChanges))
	for at := int64(listStart); len(encoded) > 0 && len(listed) < maxChanges && err == nil; {
		i := int(next(0, int64(len(known))))
		if i == len(known) {
			known = append(known, move{next(0, (cycleEnd-listStart)/1000), next(-Day/1000, Day/1000)})
		}
		at += known[i][0] * 1000
		listed = append(listed, change{at, known[i][1] * 1000})
	}
	if err != nil || len(encoded) > 0 || len(listed) == 0 || listed[0].at != listStart || listed[len(listed)-1].at >= cycleEnd {
		return rules{}, errRules
	}
	return newRules(listed)
}
