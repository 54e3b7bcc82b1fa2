package mapping

import (
	"cmp"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// zoneInName matches UTC in a column's name, and the sign, hours, mark and minutes of an offset, and any unit after it.
// The letters must begin a word or follow one for a time, since Dutch and mgmt have them too.
var zoneInName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?:^|\PL|time|date|stamp|hour|start|end|begin|ts|dt|zeit)(?:utc|gmt)` +
		`(?:[ _(]*([-+±\p{Pd}−]|plus|minus)?[ _]*(\d\d??)(?:([:_.,h]?)(\d\d)|([.,])(\d))?([ _-](?:min|sec)|\pL*)\pL*(?:\D|$))?`)
})

// zoneWords suggest a zone wherever they stand in a name, and lastZoneWords only at its end.
const (
	zoneWords = "est edt ept cst cdt cpt mst mdt pst pdt ppt akst akdt hst " +
		"cet cest mez mesz eet eest bst msk jst kst sgt hkt sast brt aest aedt acst acdt awst nzst nzdt " +
		"nst ndt ast adt wib wita pkt ict npt irst awdt " + regionWords
	regionWords   = "eastern central mountain pacific africa america asia australia europe"
	lastZoneWords = "et ct mt pt ist"
)

// capitalsInName matches what is spelt like a zone at the end of a name, as in "Time (WAT)".
// lookalikeInName matches the words for estimated and, in German, actual.
var capitalsInName, lookalikeInName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?:\p{Ll}[ _]|[(\[])([A-Z]{2,3}T)[)\]]?$`)
}), sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\b[Ee]st\.|^[Ee]st|\bIst\b|(?i:zeit|datum)\PL*[Ii]st`)
})

// hasZoneWord reports whether the name seems to have a zone other than UTC in it.
func (c *column) hasZoneWord() bool {
	if m := capitalsInName().FindStringSubmatch(c.name); m != nil && !isAmong("GMT DST LAST NEXT TEST OUT INT", m[1]) {
		return true
	}
	words := nameOf(lookalikeInName().ReplaceAllString(c.name, " "))
	return words.has(zoneWords) || words.endsIn(lastZoneWords)
}

// offsetInName returns the offset from UTC, in milliseconds, that a name like HourUTC or "Time (GMT+1)" gives, or nil.
// A name like "Time (EST)", "Time (GMT/BST)" or time_gmt_05_00 gives a zone, but leaves its offset unclear.
func (c *column) offsetInName() (_ *int64, unclear bool) {
	hasWord := c.hasZoneWord()
	name := spaced(c.name)
	if c.renamed {
		name = name[:strings.LastIndexByte(name, '.')]
	}
	m := zoneInName().FindStringSubmatch(strings.ToLower(name))
	if m == nil {
		return nil, hasWord
	}
	sign, mark, digits, unit := m[1], m[3]+m[5], m[4]+m[6], m[7]
	hours, _ := strconv.ParseInt(m[2], 10, 64) // digits, or nothing
	minutes, _ := strconv.ParseInt(digits, 10, 64)
	if fraction, ok := map[string]int64{"5": 30, "50": 30, "75": 45}[digits]; ok && (mark == "." || mark == ",") {
		minutes = fraction
	}
	millis := hours*hourMillis + minutes*minuteMillis
	if sign != "+" && sign != "plus" {
		millis = -millis
	}
	isLength := unit != "" && (sign == "" || sign != "+" && !isAmong("h hr hrs hours", unit)) // as in time_utc_15min
	isYear := sign == "" && hours > 14
	switch isUTC := millis == 0 || isLength || isYear; {
	case isUTC && !hasWord:
		return new(int64), false
	case isUTC || sign == "" || sign == "±" || !isZoneOffset(millis):
		return nil, true
	}
	return &millis, false
}

func (c *column) isUTC() bool {
	offset, _ := c.offsetInName()
	return offset != nil && *offset == 0
}

// isZoneOffset reports whether some zone may be so many milliseconds ahead of UTC.
func isZoneOffset(millis int64) bool {
	size := max(millis, -millis)
	return size <= 14*hourMillis && (size%hourMillis == 0 || size > 2*hourMillis && size%(15*minuteMillis) == 0)
}

// parseZone reads an offset or an abbreviation, as midnight in that zone.
func parseZone(text string) (_ cell.Time, ok bool) {
	zone, err := cell.Clock("00:00:00 " + text)
	return zone, err == nil && text != "" && isZoneOffset(zone.Millis)
}

// takeZone notes the zone in the name of a column of times.
func (a *assigner) takeZone(c *column) {
	switch offset, unclear := c.offsetInName(); {
	case unclear:
		a.times.namesZone = c
	case offset != nil && (*offset == 0 || a.Zone == nil):
		// Files that say UTC+1 often follow summer time all the same, so --tz overrules that.
		a.times.namedOffset = offset
	}
}

// findZone looks for the times' zone in the names of their columns, in a row of units under those, and in other columns.
func (a *assigner) findZone() error {
	t := &a.times
	for _, c := range t.all() {
		a.takeZone(c)
		for _, text := range c.cells[:a.firstTimedRow()] {
			if err := a.takeZoneAbove(text); err != nil {
				return err
			}
		}
	}
	isZone := func(text string) bool { _, ok := parseZone(text); return ok }
	holdsOffsets := func(c *column) bool { return c.content == offset && c.all(isZone) }
	if t.zone == nil {
		t.zone = a.take(func(c *column) bool {
			saysZone := c.word.is(zoneNames+" zone offset") || c.all(func(text string) bool { return text[0] == 'U' || text[0] == 'G' })
			return holdsOffsets(c) && saysZone || c.content == text && c.word.is(zoneNames) && isZone(c.sample[0]) ||
				c.word.is(offsetNames) && c.content != empty && (!c.isNumeric() || isZone(c.sample[0]))
		})
	}
	if others := a.find(holdsOffsets); t.zone == nil && !t.hasZone && len(others) > 0 {
		c := others[0]
		return &Question{
			Reason:  fmt.Sprintf("the column %s has cells like %q, which may be the times' offsets from UTC, or delays", list(c), c.sample[0]),
			Choices: []Choice{{list(c) + " as the offset", flagWords(timeFlag, c)}, {list(c) + " left out", flagWords(dropFlag, c)}},
		}
	}
	namesZones := func(c *column) bool {
		return c.content != empty && c.word.is(zoneNames+" "+offsetNames) || c.content == text && zoneNamed(c.sample[0]) != nil
	}
	if names := a.find(namesZones); len(names) > 0 {
		t.zoneName = names[0]
	}
	return nil
}

// zoneNamed returns nil unless text is a name like Europe/Oslo.
func zoneNamed(text string) *time.Location {
	if !strings.Contains(text, "/") {
		return nil
	}
	location, _ := time.LoadLocation(text)
	return location
}

// inNamedZone turns a time that names no zone into an instant, if a column's name gives the zone.
func (t *timeColumns) inNamedZone(local cell.Time) cell.Time {
	if t.namedOffset == nil || !local.Local || local.Abbreviation != "" {
		return local
	}
	return cell.Time{Millis: local.Millis - *t.namedOffset, Offset: *t.namedOffset}
}

// inRowsZone gives a local time the zone that another cell of its row has.
func (m *mapper) inRowsZone(t cell.Time, row int) (cell.Time, error) {
	if c := m.times.zone; c != nil {
		zone, ok := parseZone(m.text(c, row))
		if !ok {
			return t, fmt.Errorf("%s has %.40q, which is no offset like +02:00; %s leaves the column out",
				list(c), m.text(c, row), dropping(c))
		}
		return t.At(zone), nil
	}
	isDate := m.times.clock == nil && m.slots == nil && !m.times.hasTimeOfDay
	switch c := m.times.namesZone; {
	case isDate:
		return t, nil
	case c != nil && m.Zone == nil:
		return t, fmt.Errorf("the name of the column %s seems to give a zone, but not plainly; name it with --tz, "+
			"as in --tz America/New_York, --tz Etc/GMT+5 for UTC-5 all year, or --tz UTC", list(c))
	case m.times.zoneName == nil || m.Zone == time.UTC:
		return t, nil
	}
	return t, m.checkZoneName(m.times.zoneName, t, row)
}

// checkPeriodsZone fails unless the zone that a row gives agrees with Options.Zone. A row's own offset
// cannot place its period, which counts from midnight, and the clocks may have changed since.
func (m *mapper) checkPeriodsZone(start cell.Time, row int) error {
	c := m.times.zone
	local := cell.Time{Millis: start.Millis + m.offsetAt(start), Local: true}
	if c != nil && m.Zone != nil {
		if _, ok := parseZone(m.text(c, row)); !ok {
			return m.checkZoneName(c, local, row)
		}
	}
	zoned, err := m.inRowsZone(local, row)
	if err != nil || c == nil {
		return err
	}
	if zoned.Abbreviation != "" {
		return m.checkAbbreviation(zoned, c)
	} else if zoned.Offset != m.offsetAt(start) && zoned.Offset != start.Offset {
		err = fmt.Errorf("%s has %.40q, and the periods are not counted in that zone; name it as in --tz Europe/Oslo, "+
			"or --tz Etc/GMT-1 for UTC+1 all year", list(c), m.text(c, row))
	}
	return err
}

// checkAbbreviation fails unless Options.Zone has t's abbreviation in some season. Markets write CET all year.
func (m *mapper) checkAbbreviation(t cell.Time, c *column) (err error) {
	for _, days := range []int64{-120, 120, 0} {
		other := t
		other.Millis += days * cell.DayMillis
		if _, _, err = m.zone.Instant(other); err == nil {
			return nil
		}
	}
	return fmt.Errorf("%w; %s leaves the zone's column out", err, dropping(c))
}

// offsetAt returns how many milliseconds Options.Zone is ahead of UTC at an instant.
func (o Options) offsetAt(t cell.Time) int64 {
	_, seconds := time.UnixMilli(t.Millis).In(cmp.Or(o.Zone, time.UTC)).Zone()
	return int64(seconds) * 1000
}

// checkZoneName fails if a row names a zone whose clocks may differ, near t, from those that t is read by.
func (m *mapper) checkZoneName(c *column, t cell.Time, row int) error {
	name := m.text(c, row)
	location, ok := m.zones[name]
	if !ok {
		location = zoneNamed(name)
		m.zones[name] = location
	}
	offset := func(location *time.Location) int {
		_, seconds := time.UnixMilli(t.Millis).In(location).Zone()
		return seconds
	}
	advice := "name the zone as in --tz Europe/Oslo"
	switch {
	case c.isNumeric() && m.Zone != nil && m.contradictsZone(name, t):
		advice = dropping(c) + " leaves the column out, if it holds no offsets; else name its zone with --tz"
	case location == nil && (m.Zone != nil || cell.IsAbsent(name) || strings.Trim(name, "+-0.,") == ""):
		return nil
	case location != nil && offset(location) == offset(cmp.Or(m.Zone, time.UTC)):
		return nil
	case location != nil:
		advice = "add --tz " + name
	}
	return fmt.Errorf("%s has %.40q, and the time is not read in that zone; %s, or --tz UTC if the times "+
		"are in UTC all the same; a table with local times of several zones must be split by zone", list(c), name, advice)
}

// contradictsZone reports whether a number is no offset of Options.Zone in t's year. Programs write hours, minutes,
// seconds or 0530, with either sign, and some give the offset of winter all year, or 0 if they know none.
func (m *mapper) contradictsZone(text string, t cell.Time) bool {
	number, err := strconv.ParseFloat(strings.Replace(text, ",", ".", 1), 64)
	if err != nil || number == 0 || math.IsNaN(number) {
		return false
	}
	for _, months := range []int{0, -4, 4} {
		_, offset := time.UnixMilli(t.Millis).AddDate(0, months, 0).In(m.Zone).Zone()
		seconds := max(offset, -offset)
		size, packed := float64(seconds), float64(seconds/3600*100+seconds%3600/60)
		if slices.Contains([]float64{size / 3600, size / 60, size, 1000 * size, packed, packed / 100}, math.Abs(number)) {
			return false
		}
	}
	return true
}
