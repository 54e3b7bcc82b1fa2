package mapping

import (
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"

	"kestrelgrid.example/sluice/internal/format/csv"
)

// The reserved names. They are the only words to which import gives a meaning, and docs/importing.md lists them all.
var (
	// timeNames may be followed by utc or gmt, and an offset. Which part of the time such a column has follows from its spelling.
	timeNames = strings.Fields("timestamp datetime time date")
	// numericTimeNames let numbers be the time of a table that has no other.
	numericTimeNames = strings.Fields("t ts dt ds epoch unix")
	// labelNames may be followed by id or name.
	labelNames = strings.Fields("meter feeder substation site station region location customer device sensor phase " +
		"host hostname instance job")
	// textLabelNames are like labelNames, but by themselves they also head readings, such as a transformer's temperature.
	// A number under one of them is refused.
	textLabelNames = strings.Fields("transformer inverter turbine circuit channel plant building room unit metric tag")
	// unitNames are the names of readings, or their last words.
	unitNames = strings.Fields("w kw mw gw watts wh kwh mwh gwh var kvar mvar kvarh va kva mva v kv volt volts voltage " +
		"amp amps current hz frequency pf power energy load demand consumption temp temperature humidity pressure count bytes")
	// remarkNames are left out.
	remarkNames = strings.Fields("note notes comment comments remark remarks")
	// indexNames are left out if they number the rows. pandas writes the last two.
	indexNames = strings.Fields("index idx row unnamed0 indexlevel0")
	// folderDateNames are those of folders like dt=20270113. They give the date to a table that has none.
	folderDateNames = strings.Fields("dt ds")
	// folderTimeNames are those of other folders that say when. They are left out.
	folderTimeNames = strings.Fields("yy ym ymd yyyymm yyyymmdd hh hr")
)

// These names never get the role of a reading unasked, since their numbers say when or whose a row is.
var (
	calendarNames = strings.Fields("year quarter month week weekday dayofweek dayofyear day hour minute second " +
		"millisecond ms period")
	partOfDayNames = strings.Fields("hour hh hr minute period")
	// zoneNames are a part of the time if they hold offsets or abbreviations.
	zoneNames  = strings.Fields("tz timezone offset utcoffset")
	idSuffixes = strings.Fields("id no nr num number code key")
)

// A name is a column's header as a list of words in lower case. "Meter ID", meterId and meter_id have the same name.
type name []string

var camelBreak = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(\p{Ll}\p{Ll})(\p{Lu})`) })

// spaced parts the words of meterId, and not those of kWh.
func spaced(text string) string { return camelBreak().ReplaceAllString(text, "$1 $2") }

func nameOf(header string) name {
	isBreak := func(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	return strings.FieldsFunc(strings.ToLower(spaced(header)), isBreak)
}

func (n name) joined() string { return strings.Join(n, "") }

// is reports whether the whole name is in a list, by itself or before one of the suffixes.
func (n name) is(list []string, suffixes ...string) bool {
	whole := n.joined()
	return slices.Contains(list, whole) || slices.ContainsFunc(suffixes, func(suffix string) bool {
		stem, ok := strings.CutSuffix(whole, suffix)
		return ok && slices.Contains(list, stem)
	})
}

func (n name) endsIn(list []string) bool { return len(n) > 0 && slices.Contains(list, n[len(n)-1]) }

func (n name) isTime() bool { return n.isZoned(timeNames...) }

// isZoned is like is, for names that may end like time_utc or "Time (GMT+1)".
func (n name) isZoned(list ...string) bool {
	return n.is(list) || slices.ContainsFunc([]string{"utc", "gmt"}, func(zone string) bool {
		stem, offset, ok := strings.Cut(n.joined(), zone)
		return ok && slices.Contains(list, stem) && strings.Trim(offset, "0123456789") == ""
	})
}

func (n name) isLabel() bool {
	return n.is(labelNames, "id", "name") || n.is(textLabelNames, "id", "name")
}
func (n name) isID() bool    { return n.joined() == "id" }
func (n name) isValue() bool { return n.joined() == "value" }

// timeRole returns the part of a time that a name like year or min stands for, or else Time.
func (n name) timeRole() Role {
	switch strings.TrimSuffix(n.joined(), "utc") {
	case "year", "yr", "yyyy":
		return Year
	case "month", "mo", "mm":
		return Month
	case "day", "dy", "dd":
		return Day
	case "hour":
		return Hour
	case "minute", "minutes", "min", "mins":
		return Minute
	case "second", "seconds", "sec", "secs":
		return Second
	case "millisecond", "milliseconds", "millis", "millitm", "msec", "ms":
		return Millisecond
	}
	return Time
}

// CSVOptions returns the options for a table in CSV. Its header is the line with the most names that the user has stated,
// or that are reserved for the time.
func (o Options) CSVOptions() csv.Options {
	stated := make(map[string]bool)
	for _, s := range o.Columns {
		stated[strings.ToLower(s.Header)] = s.Header != "" && s.Role != Drop
	}
	statesTime := o.states(Role.isTime)
	o.CSV.KnownNames = func(cells []string) (count int) {
		for _, text := range cells {
			if stated[strings.ToLower(text)] || !statesTime && (nameOf(text).isTime() || strings.EqualFold(text, string(Year))) {
				count++
			}
		}
		return count
	}
	return o.CSV
}

func hasDigit(text string) bool { return strings.ContainsAny(text, "0123456789") }
