package cli

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// An oddSheet has plain times, and one thing that a reader may take for another. Its lines have semicolons and decimal commas.
type oddSheet struct {
	*sheet
	lines []string
}

var oddForms = []func(*oddSheet){
	(*oddSheet).markers, (*oddSheet).fixedOffset, (*oddSheet).emptyIDs, (*oddSheet).statistics,
	(*oddSheet).lostTimes, (*oddSheet).subtotals, (*oddSheet).numberedMeters,
}

func newOddSheet(seed uint64) *sheet {
	s := &oddSheet{sheet: &sheet{Rand: rand.New(rand.NewPCG(seed, 1)), truths: make(map[string]bool)}}
	s.spelling = []string{"--drop-label title", "--decimal ,"}
	s.holds("--skip-untimed", "--drop-label title")
	oddForms[seed%uint64(len(oddForms))](s)
	s.text = strings.Join(s.lines, "\n") + "\n"
	return s.sheet
}

func (s *oddSheet) line(cells ...string) { s.lines = append(s.lines, strings.Join(cells, ";")) }

// hour returns an instant of a day on which no clocks change, and its cell.
func (s *oddSheet) hour(n int) (time.Time, string) {
	at := time.Date(2026, time.November, 16, n, 0, 0, 0, time.UTC)
	return at, at.Format(time.DateTime)
}

// cell adds a reading to the known samples, and spells it.
func (s *oddSheet) cell(name, meter string, at time.Time) string {
	r := s.reading(name, at, len(s.rows)%2)
	s.rows = append(s.rows, sheetRow{meter: meter, readings: []reading{r}})
	return r.cell(";")
}

// markers are stated with a point, which the table may take for a mark between thousands.
func (s *oddSheet) markers() {
	marker := oneOf(s.sheet, "-999.999", "9.999", "-99.99")
	spelt := strings.Replace(marker, ".", ",", 1)
	s.need("--absent " + marker)
	s.holds("--absent " + spelt)
	s.mayAsk, s.spelling = true, nil
	s.line("time", "meter", "kw")
	for n := range 6 {
		at, text := s.hour(n)
		s.line(text, "m1", s.cell("kw", "m1", at))
		s.line(text, "m2", spelt)
	}
}

// fixedOffset has ranges in winter time all year, and the zone of the place.
func (s *oddSheet) fixedOffset() {
	ahead, step := s.IntN(2), oneOf(s.sheet, 4*time.Hour, 6*time.Hour, 12*time.Hour)
	s.need("--tz " + []string{"Europe/London", "Europe/Oslo"}[ahead])
	s.holds(fmt.Sprintf("--tz +%02d:00", ahead))
	s.mayAsk = true
	s.line("time", "meter", "kw")
	for at := time.Date(2026, time.October, 24, 0, 0, 0, 0, time.FixedZone("", ahead*3600)); at.Day() < 27; at = at.Add(step) {
		s.line(at.Format("2006-01-02 15:04")+at.Add(step).Format(" - 15:04 -07:00"), "m1", s.cell("kw", "m1", at))
	}
}

func (s *oddSheet) emptyIDs() {
	id := oneOf(s.sheet, "", "NULL", "-")
	s.line("time", "id", "kw")
	for n := range 6 {
		at, text := s.hour(n)
		s.line(text, id, s.cell("kw", "", at))
	}
}

// statistics has the names of some under a merged date.
func (s *oddSheet) statistics() {
	names := oneOf(s.sheet, []string{"min", "mean", "max"}, []string{"last", "max"}, []string{"m1", "Site Total"})
	s.mayStop = true
	s.line("date", "meter", "kw")
	for day := range 3 {
		at, _ := s.hour(24 * day)
		date := at.Format(time.DateOnly)
		for _, name := range names {
			s.line(date, name, s.cell("kw", name, at))
			date = ""
		}
	}
}

// lostTimes has nothing or a word for some times, in the first rows or further down.
func (s *oddSheet) lostTimes() {
	word, from, count := oneOf(s.sheet, "", "", "Invalid Date", "noon"), oneOf(s.sheet, 0, 0, 3), 1+s.IntN(3)
	s.mayStop = true
	s.line("time", "kw")
	for n := range 8 {
		at, text := s.hour(n)
		if from <= n && n < from+count {
			text = word
		}
		s.line(text, s.cell("kw", "", at))
	}
}

// subtotals has a rounded sum and a mean below each meter's rows.
func (s *oddSheet) subtotals() {
	caption := oneOf(s.sheet, "", "METER Total", "Total for METER")
	s.stated = []string{"--skip-untimed", "--drop-label title"}
	s.line("time", "meter", "kw", "volts")
	for _, meter := range []string{"m1", "m2"} {
		var kw, volts float64
		for n := range 4 {
			at, text := s.hour(n)
			s.line(text, meter, s.cell("kw", meter, at), s.cell("volts", meter, at))
			kw, volts = kw+s.rows[len(s.rows)-2].readings[0].value, volts+s.rows[len(s.rows)-1].readings[0].value
		}
		s.line("", strings.Replace(caption, "METER", meter, 1), fmt.Sprintf("%.0f", kw), fmt.Sprintf("%.0f", volts/4))
	}
}

// numberedMeters joins two tables whose columns are named by numbers, but for the last.
func (s *oddSheet) numberedMeters() {
	s.mayStop = true
	for table, header := range []string{"Time", oneOf(s.sheet, "Timestamp", "Zeit", "")} {
		name := fmt.Sprint(101 + table)
		s.line(header, name, "Total")
		for n := range 4 {
			at, text := s.hour(4*table + n)
			s.line(text, s.cell(name, "", at), s.cell("Total", "", at))
		}
	}
}
