package mapping

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// findZone settles what a time without a zone means. A header like time_utc says so itself. Otherwise it is
// Options.Zone. That defaults to UTC only where neither the header nor the title can be naming another zone.
func (l *layout) findZone() {
	t := &l.times
	for _, c := range t.all() {
		offset, unclear := offsetInName(c.header)
		isReserved := c.words.isTime() || c.words.timeRole() != Time || c.unnamed || c.isIndex()
		switch {
		case l.FromFile && !c.words.isTime(), c == t.zone: // utc_offset says nothing about the times
		case offset != nil && (*offset == 0 || l.Zone == nil):
			// Files that say UTC+1 often follow summer time all the same, so a stated zone overrules that.
			t.namedOffset = offset
		case l.Zone == nil && (unclear || !isReserved && (len(c.words) > 1 || namesOtherZone(c.header)) && (c == t.clock || c == t.main && t.hasTimeOfDay)):
			t.needsZone = askForZone(fmt.Sprintf("the times name no zone, and the header %s may name one", list(c)), c.header)
		}
	}
	if l.Zone == nil && l.slots != nil && namesOtherZone(l.values[0].header) {
		t.needsZone = askForZone(fmt.Sprintf("the times name no zone, and the header %s seems to name one", list(l.values[0])), l.values[0].header)
	}
	if l.Zone == nil && t.needsZone == nil && namesOtherZone(l.title.text) {
		t.needsZone = askForZone(fmt.Sprintf("the times name no zone, and the title %.80q seems to name one", l.title.text), l.title.text)
	}
}

// zoneInText matches a name like Europe/Oslo, and zoneCaption the words that announce a zone, or an offset by itself.
var zoneInText, zoneCaption = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\b[A-Z][a-z]+(/[A-Z][-\w+]+)+`)
}), sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i:time ?zone|\btz\b|zeitzone|ortszeit|local|(standard|daylight|summer|winter) time)|` +
		`[(\[][A-Z]{2,4}T[)\]]|(^|[ (\[])[-+]\d\d:?\d\d\b`)
})

// namesOtherZone reports whether a line that is passed over may say that the times are not in UTC.
func namesOtherZone(text string) bool {
	offset, unclear := offsetInName(text)
	if offset != nil && *offset == 0 {
		return strings.Contains(strings.ToLower(text), "local")
	}
	return offset != nil || unclear || zoneCaption().MatchString(text) || zoneNamed(zoneInText().FindString(text)) != nil
}

// askForZone offers the zone that a text seems to name, and UTC.
func askForZone(reason, text string) *Question {
	q := &Question{Reason: reason, Hint: "For another zone, give its name, as in --tz Europe/Oslo, or --tz Etc/GMT-1 for UTC+1 all year."}
	if zone := likelyZone(text); zone != "" {
		q.Choices = append(q.Choices, inZone(zone))
	}
	q.Choices = append(q.Choices, inZone("UTC"))
	return q
}

const offsetLayout = "-07:00"

// ParseZone reads a value for Options.Zone: a name like Europe/Oslo, or an offset like +05:30 that holds all year.
func ParseZone(name string) (*time.Location, error) {
	if t, err := time.Parse(offsetLayout, name); err == nil {
		_, offset := t.Zone()
		return time.FixedZone(name, offset), nil
	}
	return time.LoadLocation(name)
}

// likelyZone returns the name of a zone that fits a text, or "".
func likelyZone(text string) string {
	if zone := zoneNamed(zoneInText().FindString(text)); zone != nil {
		return zone.String()
	}
	if strings.IndexAny(text, "+-") == 0 {
		text = "UTC" + text
	}
	if offset, _ := offsetInName(text); offset != nil && *offset != 0 && *offset%hourMillis == 0 {
		return fmt.Sprintf("Etc/GMT%+d", -*offset/hourMillis)
	} else if offset != nil && *offset != 0 {
		return formatOffset(*offset)
	}
	for _, word := range nameOf(text) {
		if zone, ok := cell.ZoneWith(strings.ToUpper(word)); ok && slices.Contains(zoneWords, word) {
			return zone
		}
	}
	return ""
}

// zoneInName matches UTC in a column's name, and the sign, hours, mark and minutes of an offset, and any unit after it.
// The letters must begin a word or follow one for a time, since Dutch and mgmt have them too.
var zoneInName = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?:^|\PL|time|date|stamp|hour|start|end|begin|ts|dt|zeit)(?:utc|gmt)` +
		`(?:[ _(]*([-+±\p{Pd}−]|plus|minus)?[ _]*(\d\d??)(?:([:_.,h]?)(\d\d)|([.,])(\d))?([ _-](?:min|sec)|\pL*)\pL*(?:\D|$))?`)
})

// zoneWords suggest a zone wherever they stand in a name, and lastZoneWords only at its end.
// They only ever make import ask for --tz.
var (
	zoneWords = strings.Fields("est edt ept cst cdt cpt mst mdt pst pdt ppt akst akdt hst " +
		"cet cest mez mesz eet eest bst msk jst kst sgt hkt sast brt aest aedt acst acdt awst nzst nzdt " +
		"nst ndt ast adt wib wita pkt ict npt irst awdt eastern central mountain pacific africa america asia australia europe")
	lastZoneWords = strings.Fields("et ct mt pt ist")
)

// hasZoneWord reports whether a text seems to name a zone other than UTC.
func hasZoneWord(text string) bool {
	words := nameOf(text)
	return slices.ContainsFunc(words, func(word string) bool { return slices.Contains(zoneWords, word) }) || words.endsIn(lastZoneWords)
}

// offsetInName returns the offset from UTC, in milliseconds, that a name like HourUTC or "Time (GMT+1)" gives, or nil.
// A name like "Time (EST)", "Time (GMT/BST)" or time_gmt_05_00 gives a zone, but leaves its offset unclear.
func offsetInName(name string) (_ *int64, unclear bool) {
	hasWord := hasZoneWord(name)
	m := zoneInName().FindStringSubmatch(strings.ToLower(spaced(name)))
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
	isLength := unit != "" && (sign == "" || sign != "+" && !strings.HasPrefix(unit, "h")) // as in time_utc_15min
	isYear := sign == "" && hours > 14
	switch isUTC := millis == 0 || isLength || isYear; {
	case isUTC && !hasWord:
		return new(int64), false
	case isUTC || sign == "" || sign == "±" || !isZoneOffset(millis):
		return nil, true
	case strings.Contains(strings.ToLower(name), "etc/gmt"): // whose sign is the reverse, which not every writer knows
		return nil, true
	}
	return &millis, false
}

// isZoneOffset reports whether some zone may be so many milliseconds ahead of UTC.
func isZoneOffset(millis int64) bool {
	size := max(millis, -millis)
	return size <= 14*hourMillis && (size%hourMillis == 0 || size > 2*hourMillis && size%(15*minuteMillis) == 0)
}

// parseRowZone reads an offset or an abbreviation, as midnight in that zone.
func parseRowZone(text string) (_ cell.Time, ok bool) {
	zone, err := cell.Clock("00:00:00 " + text)
	return zone, err == nil && text != "" && isZoneOffset(zone.Millis)
}

// isZone recognises an offset, or an abbreviation that is known to be a zone's.
func isZone(text string) bool {
	zone, ok := parseRowZone(text)
	return ok && (!zone.Local || slices.Contains(zoneWords, strings.ToLower(text)))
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
	c := m.times.zone
	if c == nil {
		return t, m.times.needsZone
	}
	zone, ok := parseRowZone(m.text(c, row))
	if !ok {
		return t, fmt.Errorf("%s has %.40q, which is no offset like +02:00", list(c), m.text(c, row))
	}
	return t.At(zone), nil
}

// checkPeriodsZone fails unless the zone that a row gives agrees with Options.Zone. A row's own offset
// cannot place its period, which counts from midnight, and the clocks may have changed since.
func (m *mapper) checkPeriodsZone(start cell.Time, row int) error {
	zoned, err := m.inRowsZone(cell.Time{Millis: start.Millis + m.offsetAt(start), Local: true}, row)
	c := m.times.zone
	switch {
	case err != nil || c == nil:
		return err
	case zoned.Abbreviation != "": // markets write CET all year, so it need only fit some season
		for _, days := range []int64{-120, 120, 0} {
			other := zoned
			other.Millis += days * cell.DayMillis
			if _, _, err = m.zone.Instant(other); err == nil {
				break
			}
		}
	case zoned.Offset != m.offsetAt(start) && zoned.Offset != start.Offset:
		err = fmt.Errorf("%s has %.40q, and the periods are not counted in that zone; name it as in --tz Europe/Oslo, "+
			"or --tz Etc/GMT-1 for UTC+1 all year", list(c), m.text(c, row))
	}
	return err
}

// askAboutInstant adds to the error for a time that has no instant the flags that may give it one.
func (m *mapper) askAboutInstant(t cell.Time, cause error) error {
	if doubt, ok := errors.AsType[cell.RangeError](cause); ok {
		return &Question{
			Reason:  cause.Error(),
			Choices: []Choice{inZone(doubt.Zone.String()), inFixedZone(t.Offset)},
			Hint:    "For another zone, give its name to --tz.",
		}
	}
	q := &Question{Reason: cause.Error()}
	if zone, ok := cell.ZoneWith(t.Abbreviation); ok && m.Zone == nil {
		q.Choices = []Choice{inZone(zone)}
	} else if m.Zone != nil && t.Abbreviation == "" { // the clocks skip it
		if !m.IntervalEnd {
			q.Choices = []Choice{{"each time marks the end of an interval", []string{"--interval-end"}}}
		}
		if m.hasBareHours() {
			q.Choices = append(q.Choices, periodChoices(1, 24)...)
		}
		q.Choices = append(q.Choices, inFixedZone(m.offsetAt(cell.Time{Millis: t.Millis - cell.DayMillis})))
	}
	return q
}

// askAboutFixedOffset is for a table whose offsets do not follow a zone's clocks, which then can't say when a range starts.
func askAboutFixedOffset(zone *time.Location, offset int64) error {
	return &Question{
		Reason: fmt.Sprintf("the clocks of %v change to %s within a range that has an offset only after its end, "+
			"and other rows have offsets that do not follow those clocks", zone, formatOffset(offset)),
		Choices:  []Choice{inFixedZone(offset)},
		MayMerge: true,
	}
}

func inZone(name string) Choice { return Choice{"times in " + name, []string{zoneFlag, name}} }

func inFixedZone(offset int64) Choice {
	name := formatOffset(offset)
	return Choice{"times in UTC" + name + " all year", []string{zoneFlag, name}}
}

func formatOffset(millis int64) string {
	return time.Time{}.In(time.FixedZone("", int(millis/1000))).Format(offsetLayout)
}
