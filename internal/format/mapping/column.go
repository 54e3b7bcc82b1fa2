package mapping

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A content is what most of a column's cells look like.
type content int

const (
	empty content = iota
	text
	integer
	fraction
	quantity // a number with a unit, such as $0.12 or 45%
	boolean
	offset // from UTC, such as +02:00
	clock
	date
	dateTime
	unreadable
)

// A column is what the first rows show of one column of a table.
type column struct {
	index int
	// name is made up, as column3, if the table has none.
	name      string
	unnamed   bool
	renamed   bool // since another column has its name
	partition bool
	// word is the name in lower case, with an underscore between words, for looking it up.
	word string

	cells   []string // of all the first rows
	sample  []string // some of them, none absent
	content content
	// ranges says that the cells end like 08:00-09:00, where the second time is no offset.
	ranges bool
	// placeholder is set if its times of day follow a date that means nothing. It is what cutPlaceholder makes of that.
	placeholder int
	// counts says that its numbers only look like times, as those of a counter of seconds may.
	counts bool
	taken  bool // whether it has a role yet
}

// sampleCells is how many cells decide a column's content.
const sampleCells = 300

func newColumn(index int, name string, head []*table.Batch, o Options) *column {
	c := &column{index: index, name: name, unnamed: name == ""}
	if c.unnamed {
		c.name = "column" + strconv.Itoa(index+1)
	} else if strings.EqualFold(name, metricName) {
		c.name = metricName
	}
	c.word = wordOf(name)

	kind := table.Text
	for _, batch := range head {
		vector := &batch.Columns[index]
		kind = vector.Kind
		for row := range batch.Lines {
			if batch.Faults[row] == nil {
				c.cells = append(c.cells, vector.Text(row))
			}
		}
	}
	present := slices.DeleteFunc(slices.Clone(c.cells), o.isAbsent)
	// The stride is prime, so that it does not meet the same hour of every day.
	for i := range min(len(present), sampleCells) {
		c.sample = append(c.sample, present[i*1_000_003%len(present)])
	}
	c.ranges = holdsRanges(c.sample)
	c.content = c.classify(kind)
	return c
}

func wordOf(name string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(name), isWordBreak), "_")
}

func (o Options) isAbsent(text string) bool {
	return cell.IsAbsent(text) || slices.Contains(o.Absent, text)
}

func (c *column) classify(kind table.Kind) content {
	if kind == table.Unreadable {
		return unreadable
	}
	var counts [unreadable]int
	for _, cellText := range c.sample {
		counts[contentOf(c.timeText(cellText))]++
	}
	// A few odd cells must not turn readings into labels: they will be errors instead.
	most := func(a, b content) bool { return 2*(counts[a]+counts[b]) >= len(c.sample) }
	switch {
	case len(c.sample) == 0:
		return empty
	case kind == table.Float || most(integer, fraction) && counts[fraction] > 0:
		return fraction
	case most(date, dateTime) && counts[dateTime] > 0:
		return dateTime
	}
	for _, candidate := range []content{date, clock, integer, offset, quantity, boolean} {
		if most(candidate, empty) {
			return candidate
		}
	}
	return text
}

type patterns struct{ offset, quantity, dayTime, midnight, timeRange, camelID, camelBreak *regexp.Regexp }

var spellings = sync.OnceValue(func() (s patterns) {
	s.offset = regexp.MustCompile(`^(UTC|GMT)?[-+]\d\d:\d\d$`)
	s.quantity = regexp.MustCompile(`^-?\p{Sc} ?-?[\d.,]+$|^-?\d+([.,]\d+ ?| )[\pL\p{Sc}°/²³]{1,5}$|^-?[\d.,]+ ?%$`)
	s.dayTime = regexp.MustCompile(`(?i)[T _](\d\d?:\d\d|\d\d?\.\d\d\b[^.]*$|\d{2}$|\d{6}Z?$)`)
	s.midnight = regexp.MustCompile(`(?i)[T _](?:0?0:00(?::00(?:[.,]0+)?)?(?: ?AM)?|12:00(?::00(?:[.,]0+)?)? ?A\.?M\.?)` +
		` ?(?:Z|UTC|GMT|[-+]00(?::?00)?|([-+]\d\d(?::?\d\d)?))?$`)
	s.timeRange = regexp.MustCompile(`(?:^| )(\d\d?:\d\d(?::\d\d)?)-(\d\d?:\d\d(?::\d\d)?)(?: ?\(?[A-Za-z]{1,5}\)?)?$`)
	s.camelID = regexp.MustCompile(`[a-z]I[dD]$`)
	s.camelBreak = regexp.MustCompile(`(\p{Ll})(\p{Lu})`)
	return s
})

func contentOf(cellText string) content {
	switch {
	case cell.IsNumber(cellText):
		if strings.ContainsAny(cellText, ".,nN") || strings.ContainsAny(cellText[1:], "+-") {
			return fraction
		}
		return integer
	case cell.IsClock(cellText):
		return clock
	case cell.IsTime(cellText):
		if spellings().dayTime.MatchString(cellText) && !isMidnight(cellText) {
			return dateTime
		}
		return date
	case spellings().offset.MatchString(cellText):
		return offset
	case spellings().quantity.MatchString(cellText):
		return quantity
	case strings.EqualFold(cellText, "true") || strings.EqualFold(cellText, "false"):
		return boolean
	}
	return text
}

// isMidnight recognises a date that a program wrote as a time, without a zone or in UTC.
func isMidnight(text string) bool {
	match := spellings().midnight.FindStringSubmatch(text)
	return match != nil && match[1] == ""
}

// isAmong reports whether word is one of some words, which spaces part.
func isAmong(words, word string) bool { return slices.Contains(strings.Fields(words), word) }

// named reports whether the column's name is one of some words.
func (c *column) named(words string) bool { return isAmong(words, c.word) }

// mentions reports whether a word of the column's name is one of some.
func (c *column) mentions(words string) bool {
	return slices.ContainsFunc(strings.Split(c.word, "_"), func(word string) bool { return isAmong(words, word) })
}

// says is mentions for names like lastModified too.
func (c *column) says(words string) bool { return c.spaced().mentions(words) }

// spaced returns a column that has only c's name, with lastModified as two words.
func (c *column) spaced() *column {
	return &column{word: wordOf(spellings().camelBreak.ReplaceAllString(c.name, "$1 $2"))}
}

func (c *column) lastWord() string { return c.word[strings.LastIndexByte(c.word, '_')+1:] }

func (c *column) isNumeric() bool { return c.content == integer || c.content == fraction }

// all reports whether every cell of the sample is of some sort.
func (c *column) all(is func(text string) bool) bool {
	return !slices.ContainsFunc(c.sample, func(text string) bool { return !is(text) })
}

func (c *column) distinct() int {
	return len(slices.Compact(slices.Sorted(slices.Values(c.cells))))
}

// lookalikes returns two cells that differ only in case, accents' encoding or a final point, or nil.
func (c *column) lookalikes() []string {
	seen := make(map[string]string)
	for _, text := range c.sample {
		plain := strings.ToLower(strings.TrimSuffix(norm.NFKC.String(text), "."))
		if other, ok := seen[plain]; ok && other != text {
			return []string{other, text}
		}
		seen[plain] = text
	}
	return nil
}

// bounds returns the least and the greatest of the cells that are whole numbers.
func (c *column) bounds() (least, greatest int) {
	seen := false
	for _, text := range c.cells {
		if n, err := strconv.Atoi(text); err == nil && seen {
			least, greatest = min(least, n), max(greatest, n)
		} else if err == nil {
			least, greatest, seen = n, n, true
		}
	}
	return least, greatest
}

// digits returns the length of the shortest cell.
func (c *column) digits() int {
	return len(slices.MinFunc(c.sample, func(a, b string) int { return len(a) - len(b) }))
}

// countsRows reports whether each cell is one more than the last.
func (c *column) countsRows() bool {
	least, greatest := c.bounds()
	return c.content == integer && greatest-least == len(c.cells)-1 && c.distinct() == len(c.cells)
}

// things are the words for what has readings. Those in measuredThings also serve as names for the readings
// themselves, as in a table of the temperatures "ambient" and "transformer".
const (
	measuredThings = "transformer line bus unit phase feeder circuit channel sensor plant building house household " +
		"zone area substation node source"
	things = measuredThings + " meter station site region device customer account client user serial mpan mprn " +
		"nmi ean gsrn pod cups esiid ptid dataid zip postcode location name type"
)

// isIdentifier reports whether the name, or a leading zero, shows that numbers in this column name things.
func (c *column) isIdentifier() bool {
	return c.named(things) || isAmong("id no nr num number code key name", c.lastWord()) ||
		spellings().camelID.MatchString(c.name) || c.namesThingsID() || c.hasLeadingZero()
}

// namesThingsID recognises a name like meterid.
func (c *column) namesThingsID() bool {
	thing, ok := strings.CutSuffix(c.lastWord(), "id")
	return ok && isAmong(things, thing)
}

func (c *column) hasLeadingZero() bool {
	isPadded := func(text string) bool { return len(text) > 1 && text[0] == '0' }
	return c.content == integer && slices.ContainsFunc(c.sample, isPadded)
}

// mayBeFloatedID recognises ids that pandas or a spreadsheet has made floats of, such as 100234.0 and 9.9E+17.
func (c *column) mayBeFloatedID() bool {
	least := math.Pow10(floatDigits)
	if c.isIdentifier() {
		least = 0
	}
	isOther := func(text string) bool {
		number, err := new(cell.Parser).Number(text)
		return err != nil || number < least || number > math.Floor(number) // NaN is neither
	}
	return c.content == fraction && !c.isMeasured() && !slices.ContainsFunc(c.sample, isOther) &&
		slices.ContainsFunc(c.sample, func(text string) bool { return strings.ContainsAny(text, "0123456789") })
}

// isAboutRecord reports whether the name says that a time is when the row was written or changed.
func (c *column) isAboutRecord() bool {
	return c.says("corrected correction created creation updated update modified changed edited revised revision " +
		"inserted loaded imported exported extracted ingested received processed published")
}

// isAboutThing reports whether the name says that a time belongs to the meter, and not to its reading.
func (c *column) isAboutThing() bool {
	return c.says("install installed installation commissioned commissioning decommissioned manufactured " +
		"calibrated calibration warranty expiry expires due boot")
}

func isWordBreak(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// units name what is measured. Meters don't add up the gauges among them over a period.
const (
	gauges = "v volt volts amp amps hz temp"
	units  = gauges + " w kw mw wh kwh mwh var kvar mvar kvarh va kva power energy load"
)

// isMeasured reports whether the name has a unit or a quantity in it.
func (c *column) isMeasured() bool { return c.mentions(units) }
