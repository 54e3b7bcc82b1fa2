package cli

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"
)

// A sheet is a CSV file that is generated from known samples, with all that is true of it.
type sheet struct {
	*rand.Rand
	zone *time.Location
	// days has the midnight of each, in UTC, as dates are written. The clocks may change on the middle one.
	days       []time.Time
	step       time.Duration
	dateLayout string
	meters     []string
	// isFlat makes all readings equal, as they often are at night. Then no lost reading shows as a conflict.
	isFlat bool

	header []string
	rows   []sheetRow
	// title has the pattern for a mapping file, if the title has a label. labels has that label.
	title, labels string
	text          string

	// needed are the flags for what no cell can show, and stated those for what the manual says to state.
	needed, stated []string
	// spelling has the flags that leave a draft nothing to guess about dates, numbers and the title.
	spelling []string
	// truths has every flag, with its value, that is true of the sheet.
	truths map[string]bool
	// mayAsk says that the stated flags leave a doubt, and mayStop that no flag can settle it.
	mayAsk, mayStop bool
}

// A sheetRow has the cells of a time and a meter, and then readings.
type sheetRow struct {
	times    []string
	meter    string
	readings []reading
}

// A reading without a name is an empty cell.
type reading struct {
	name  string
	at    time.Time
	value float64
}

func oneOf[T any](s *sheet, choices ...T) T { return choices[s.IntN(len(choices))] }

func (s *sheet) holds(flags ...string) {
	for _, flag := range flags {
		s.truths[flag] = true
	}
}

func (s *sheet) state(flag string) { s.holds(flag); s.stated = append(s.stated, flag) }
func (s *sheet) need(flag string)  { s.holds(flag); s.needed = append(s.needed, flag) }

func newSheet(seed uint64) *sheet {
	s := &sheet{Rand: rand.New(rand.NewPCG(seed, 0)), truths: make(map[string]bool)}
	place := oneOf(s, [3]string{"Europe/Oslo", "2026-03-29", "2026-10-25"}, [3]string{"Europe/London", "2026-03-29", "2026-10-25"},
		[3]string{"America/New_York", "2026-03-08", "2026-11-01"}, [3]string{"Australia/Sydney", "2026-10-04", "2026-04-05"})
	s.zone, _ = time.LoadLocation(place[0]) // or the first date panics
	s.need("--tz " + place[0])
	middle, _ := time.Parse(time.DateOnly, oneOf(s, place[1], place[2], place[2], place[2], "1999-12-31"))
	s.days = []time.Time{middle.AddDate(0, 0, -1), middle, middle.AddDate(0, 0, 1)}
	s.step, s.isFlat = oneOf(s, 15*time.Minute, 30*time.Minute, time.Hour), s.IntN(2) == 0
	s.meters = []string{"m1", "m2"}[:1+s.IntN(2)]
	switch s.dateLayout = oneOf(s, time.DateOnly, "02.01.2006", "1/2/2006", "02.01.06"); s.dateLayout {
	case "1/2/2006":
		s.state("--date-order mdy")
	case "02.01.06":
		s.state("--date-order dmy")
	}
	order := map[bool]string{true: "mdy", false: "dmy"}[s.dateLayout == "1/2/2006"]
	s.spelling = []string{"--drop-label title", "--date-order " + order}
	s.holds("--skip-untimed", "--drop-label title", "--repeated-hour rows", "--repeated-hour unbroken", "--after-dash end")
	s.stated = append(s.stated, "--repeated-hour rows")
	oneOf(s, s.starts, s.starts, s.ranges, s.ends, s.gasDays, s.periods, s.columns)()
	s.write()
	return s
}

func (s *sheet) reading(name string, at time.Time, meter int) reading {
	if s.isFlat {
		return reading{name, at, float64(len(name)) + 0.25}
	}
	return reading{name, at, float64(at.Unix()/900%1000*10+int64(5*meter+len(name))) + 0.25}
}

// localTime returns the instant at which the clocks show a time of a day.
func (s *sheet) localTime(day time.Time, hour int) time.Time {
	return time.Date(day.Year(), day.Month(), day.Day(), hour, 0, 0, 0, s.zone)
}

// addRows adds a row for each meter and step of the days, which begin at some hour. spell returns the instant of a step's
// readings and its cells of time, or no cells to leave it out.
func (s *sheet) addRows(hour int, names []string, spell func(day, start time.Time) (time.Time, []string)) {
	s.header = slices.Concat(names, []string{"meter", "kw", "kvar"})
	for _, day := range s.days {
		for start := s.localTime(day, hour); start.Before(s.localTime(day.AddDate(0, 0, 1), hour)); start = start.Add(s.step) {
			for i, meter := range s.meters {
				if at, cells := spell(day, start); cells != nil {
					s.rows = append(s.rows, sheetRow{cells, meter, []reading{s.reading("kw", at, i), s.reading("kvar", at, i)}})
				}
			}
		}
	}
}

// isSecondPass reports whether the clocks have shown an instant's time an hour before.
func isSecondPass(at time.Time) bool { return at.Add(-time.Hour).Hour() == at.Hour() }

// starts has each step's start as a local time. It may lack rows of the repeated hour, and repeat some.
func (s *sheet) starts() {
	hasOnePass, hasGap := s.step < time.Hour && s.IntN(3) == 0, s.step < 30*time.Minute && s.IntN(3) == 0
	s.addRows(0, []string{"Date", "Time"}, func(day, start time.Time) (time.Time, []string) {
		if isSecondPass(start) && (hasOnePass || hasGap && start.Minute() == 0) {
			return start, nil
		}
		return start, []string{day.Format(s.dateLayout), start.Format("15:04")}
	})
	if s.mayAsk = hasOnePass || hasGap && s.isFlat; !hasOnePass {
		return
	}
	s.holds("--repeated-hour first", "--duplicates first", "--duplicates last")
	s.truths["--repeated-hour unbroken"] = false
	// Two downloads overlap by the first pass's last row, or by the one before it too.
	end := slices.IndexFunc(s.rows, func(row sheetRow) bool { return isSecondPass(row.readings[0].at.Add(s.step)) }) + len(s.meters)
	if overlap := s.IntN(min(3, int(time.Hour/s.step))) * len(s.meters); end > overlap+len(s.meters) {
		s.rows = slices.Insert(s.rows, end, s.rows[end-overlap:end]...)
	}
}

func (s *sheet) ranges() {
	layouts := oneOf(s, [2]string{" 15:04", " - 15:04"}, [2]string{" 15:04", " - 15:04 -0700"}, [2]string{" 15:04", " - " + s.dateLayout + " 15:04-07:00"},
		[2]string{" 15:04 -0700", " - 15:04 -0700"})
	s.addRows(0, []string{"time"}, func(_, start time.Time) (time.Time, []string) {
		return start, []string{start.Format(s.dateLayout+layouts[0]) + start.Add(s.step).Format(layouts[1])}
	})
}

// ends spells the instant at which the clocks change by the offset before it, or by the one after it.
func (s *sheet) ends() {
	s.state("--interval-end")
	s.mayAsk = s.isFlat && s.step == time.Hour
	before := oneOf(s, 0, time.Second)
	s.addRows(0, []string{"timestamp"}, func(_, start time.Time) (time.Time, []string) {
		end := start.Add(s.step)
		return end, []string{end.In(time.FixedZone(end.Add(-before).Zone())).Format(s.dateLayout + " 15:04")}
	})
}

// gasDays has days from 06:00 to 06:00 under one date, by the starts or the ends of their steps.
func (s *sheet) gasDays() {
	if s.state("--day-start 06:00"); s.days[1].Year() > 2000 { // a change of the clocks on the wrong date hides the order of the rows
		s.need("--day-start 06:00")
	}
	shift := oneOf(s, 0, s.step)
	if s.mayAsk = shift != 0; shift != 0 {
		s.state("--interval-end")
		s.holds("--day-start 06:01", "--day-start "+time.Time{}.Add(6*time.Hour+shift).Format("15:04"))
	}
	s.addRows(6, []string{"date", "time"}, func(day, start time.Time) (time.Time, []string) {
		return start.Add(shift), []string{day.Format(s.dateLayout), start.Add(shift).Format("15:04")}
	})
}

// periods are numbered by the elapsed time, or by the clock. Then the repeated hour may come only once.
func (s *sheet) periods() {
	s.need(fmt.Sprintf("--period %vm", s.step.Minutes()))
	byClock := s.IntN(2) == 0
	hasOnePass := byClock && s.IntN(2) == 0
	if byClock {
		s.state("--periods-by-clock")
		s.truths["--repeated-hour first"], s.truths["--repeated-hour unbroken"], s.mayAsk = hasOnePass, false, hasOnePass
	}
	s.addRows(0, []string{"date", "period"}, func(day, start time.Time) (time.Time, []string) {
		since := start.Sub(s.localTime(day, 0))
		if hasOnePass && isSecondPass(start) {
			return start, nil
		} else if byClock {
			since = time.Duration(60*start.Hour()+start.Minute()) * time.Minute
		}
		return start, []string{day.Format(s.dateLayout), fmt.Sprint(int(since/s.step) + 1)}
	})
}

// columns has a row for each day, and a column for each hour of the clock.
func (s *sheet) columns() {
	format := oneOf(s, "%02[1]d:00", "%02d:00-%02d:00", "%02d-%02d", "%02d00-%02d00")
	if !strings.Contains(format, ":") {
		s.need("--period 1h")
	}
	s.holds("--repeated-hour first")
	s.truths["--repeated-hour unbroken"], s.mayAsk = false, true
	s.header = []string{"date", "meter"}
	for hour := range 24 {
		s.header = append(s.header, fmt.Sprintf(format, hour, hour+1))
	}
	for _, day := range s.days {
		for i, meter := range s.meters {
			row := sheetRow{[]string{day.Format(s.dateLayout)}, meter, make([]reading, 24)}
			for at := s.localTime(day, 0); at.Day() == day.Day(); at = at.Add(time.Hour) {
				if !isSecondPass(at) {
					row.readings[at.Hour()] = s.reading("-", at, i)
				}
			}
			s.rows = append(s.rows, row)
		}
	}
}

// write saves the rows as some spreadsheet would, in one file or in two that were then joined.
func (s *sheet) write() {
	delimiter, newline := oneOf(s, ",", ";", "\t", "|"), oneOf(s, "\n", "\r\n")
	code := oneOf[encoding.Encoding](s, unicode.UTF8, unicode.UTF8BOM, unicode.UTF16(unicode.LittleEndian, unicode.UseBOM), charmap.Windows1252)
	if code == charmap.Windows1252 {
		s.state("--encoding windows-1252")
	}
	s.spelling = append(s.spelling, "--decimal "+map[bool]string{true: ",", false: "."}[delimiter == ";"])
	if s.IntN(4) == 0 {
		slices.Reverse(s.rows)
	}
	const plain, mergedDates, joined, joinedAndSwapped, totals = 0, 1, 2, 3, 4
	flaw := oneOf(s, plain, plain, plain, plain, mergedDates, joined, joinedAndSwapped, totals)
	s.mayStop = flaw == mergedDates || flaw == joinedAndSwapped
	lines := append(s.titleLines(), strings.Join(s.header, delimiter))
	save := func() {
		text, _ := code.NewEncoder().String(strings.Join(lines, newline) + newline) // each encoding has all the letters
		s.text, lines = s.text+text, nil
	}
	isSwapped, dateAbove := false, ""
	swap := func(cells []string) []string {
		if n := len(cells); isSwapped {
			cells[n-2], cells[n-1] = cells[n-1], cells[n-2]
		}
		return cells
	}
	for i, row := range s.rows {
		if i == len(s.rows)/3 && (flaw == joined || flaw == joinedAndSwapped) {
			save()
			header := slices.Clone(s.header)
			if isSwapped = flaw == joinedAndSwapped; isSwapped {
				header[0] = oneOf(s, header[0], "Zeit", "")
			}
			lines = append(lines, strings.Join(swap(header), delimiter))
		}
		cells := append(slices.Clone(row.times), row.meter)
		if flaw == mergedDates && cells[0] == dateAbove {
			cells[0] = ""
		}
		for _, r := range row.readings {
			cells = append(cells, r.cell(delimiter))
		}
		if lines, dateAbove = append(lines, strings.Join(swap(cells), delimiter)), row.times[0]; s.IntN(100) == 0 {
			lines = append(lines, strings.Repeat(delimiter, len(cells)-1))
		}
	}
	if flaw == totals {
		s.stated = append(s.stated, "--skip-untimed")
		lines = append(lines, "Total"+strings.Repeat(delimiter, len(s.header)-1)+"4711")
	}
	save()
}

// titleLines may return a title, from which a pattern may take a label, in one way or in several.
func (s *sheet) titleLines() []string {
	const title = "Substation Høvik Nord January"
	switch s.IntN(4) {
	case 0:
		return []string{title, ""}
	case 1:
		name := oneOf(s, "Høvik Nord", "Høvik")
		s.title, s.labels = oneOf(s, strings.Replace(title, name, "{substation}", 1), "Substation {substation} *"), fmt.Sprintf(",substation=%q", name)
		s.mayAsk = s.mayAsk || strings.HasSuffix(s.title, "*")
		s.holds("--label substation=" + name)
		return []string{title}
	}
	return nil
}

func (r reading) cell(delimiter string) string {
	switch {
	case r.name == "":
		return ""
	case delimiter == ";":
		return strings.Replace(fmt.Sprint(r.value), ".", ",", 1)
	}
	return fmt.Sprint(r.value)
}

// samples returns them as emptyCluster.take does.
func (s *sheet) samples(labels string) string {
	var lines []string
	for _, row := range s.rows {
		for _, r := range row.readings {
			name := strings.TrimPrefix(fmt.Sprintf("__name__=%q,", r.name), `__name__="-",`)
			series := strings.TrimSuffix(fmt.Sprintf("%smeter=%q", name, row.meter), `,meter=""`)
			if r.name != "" {
				lines = append(lines, fmt.Sprintf("{%s%s} %s %v\n", series, labels, r.at.UTC().Format(time.RFC3339), r.value))
			}
		}
	}
	slices.Sort(lines)
	return strings.Join(slices.Compact(lines), "")
}
