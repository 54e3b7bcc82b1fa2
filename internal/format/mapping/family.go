package mapping

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/cell"
)

const dayMinutes = 24 * 60

// A family is the columns whose names differ only in a time of day, as [00:30] and [01:00] do, or only in a number.
type family struct {
	// stem is what else the names have, in the manner of column.word.
	stem    string
	columns []*column
	// Either clocks has an entry for each column, or the other two have. A fraction is what follows a point.
	clocks    []cell.Time
	numbers   []int
	fractions []string
	// padded says that one of the numbers has a leading zero.
	padded bool
}

var clockInName, numberInName = sync.OnceValue(func() *regexp.Regexp {
	const clock = `\d\d?:\d\d(?::\d\d)?(?: ?[ap]m\b)?`
	return regexp.MustCompile(`(?i)^(\D*)(` + clock + `(?: ?[-–] ?` + clock + `)?)(\D*)$`)
}), sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(\D*)(\d{1,4})(?:[.,_h](\d\d?))?(?: ?[-–] ?\d{1,4})?(\D*)$`)
})

// families groups columns by their names, and keeps their order.
func families(columns []*column) (all []*family) {
	type name struct {
		stem     string
		isNumber bool
	}
	byName := make(map[name]*family)
	join := func(c *column, stem string, isNumber bool) *family {
		key := name{wordOf(stem), isNumber}
		if byName[key] == nil {
			byName[key] = &family{stem: key.stem}
			all = append(all, byName[key])
		}
		byName[key].columns = append(byName[key].columns, c)
		return byName[key]
	}
	for _, c := range columns {
		stem, clock := "", strings.Replace(c.name, "-", " - ", 1) // in a name, no offset follows a dash
		if m := clockInName().FindStringSubmatch(c.name); m != nil && !cell.IsClock(clock) {
			stem, clock = m[1]+" "+m[3], strings.Replace(m[2], "-", " - ", 1)
		}
		if cell.IsClock(clock) {
			at, _ := cell.Clock(clock) // IsClock has read it
			f := join(c, stem, false)
			f.clocks = append(f.clocks, at)
		} else if m := numberInName().FindStringSubmatch(c.name); m != nil && !c.unnamed {
			number, _ := strconv.Atoi(m[2]) // digits only
			f := join(c, m[1]+" "+m[4], true)
			f.numbers, f.fractions = append(f.numbers, number), append(f.fractions, m[3])
			f.padded = f.padded || len(m[2]) > 1 && m[2][0] == '0'
		}
	}
	return all
}

// These stems say that a number is an hour, and that it is an hour or a period.
const (
	hourStems   = "he hr hour hour_ending hour_beginning stunde uhr heure hora uur"
	periodStems = hourStems + " h hh p period"
)

// holdsTimesOfDay tells the times or periods of a day from other numbered columns, such as meters.
func (f *family) holdsTimesOfDay(toldPeriod bool) bool {
	const fewestHours = 23
	stem, n := &column{name: f.stem, word: f.stem}, len(f.columns)
	switch {
	case n < 2 || stem.mentions(things) || stem.mentions(seriesNames+" "+partNames) || stem.named(loneNames):
		return false
	case !slices.ContainsFunc(f.columns, func(c *column) bool { return c.content != text }): // a flag for each reading
		return false
	case f.clocks != nil:
		return f.stem == "" || n >= fewestHours
	case !f.hasFractions() && len(slices.Compact(slices.Sorted(slices.Values(f.numbers)))) < n: // as in 1-1 and 1-2
		return false
	case toldPeriod || f.timesOfDay() != nil || f.holdsHours():
		return true
	case f.hasFractions():
		return n >= fewestHours && slices.Max(f.numbers) <= 24
	case stem.mentions(gauges): // temp1 and V1 are sensors
		return false
	case !slices.ContainsFunc(strings.Split(f.stem, "_"), saysWhose):
		return f.periodsInDay() != 0
	}
	return len(f.stem) > 3 && (n == 48 || n == 96) && f.periodsInDay() == n
}

// saysWhose is false for a word of a stem that says only what is measured, or when.
func saysWhose(word string) bool {
	const plain = "value val reading interval int slot q qh sp usage consumption"
	return word != "" && !isAmong(periodStems+" "+units+" "+plain, word)
}

func (f *family) hasFractions() bool { return strings.Join(f.fractions, "") != "" }

// holdsHours reports whether the numbers are plainly the hours of a day.
func (f *family) holdsHours() bool {
	n := len(f.numbers)
	return !f.hasFractions() && slices.Max(f.numbers) <= 24 &&
		(n == 24 && (f.stem == "" || isAmong(periodStems, f.stem)) || n > 12 && n < 24 && isAmong(hourStems, f.stem))
}

// periodsInDay returns how many usual periods a day has, if the numbers count them. An hour's worth may be
// missing or extra, as when the clocks change. Otherwise it returns 0.
func (f *family) periodsInDay() int {
	for _, minutes := range usualPeriods() {
		periods, hour := dayMinutes/minutes, 60/minutes
		if len(f.numbers) >= periods-hour && slices.Max(f.numbers) <= periods+hour {
			return periods
		}
	}
	return 0
}

// isLettered reports whether other is a name like f's with a letter added, as 3A and 3B have
// for the hour that repeats in autumn.
func (f *family) isLettered(other *family) bool {
	return len(other.columns) == 1 && slices.ContainsFunc([]string{"a", "b", "x"}, func(letter string) bool {
		return other.stem == wordOf(f.stem+" "+letter) && strings.HasSuffix(other.columns[0].word, letter)
	})
}

// timesOfDay returns the names' times. Numbers such as 0030 or 00.30 are times if they are spread evenly
// over a day, which those of meters are not. For other numbers it returns nil.
func (f *family) timesOfDay() (clocks []cell.Time) {
	if f.clocks != nil {
		return f.clocks
	}
	if !f.hasFractions() && !f.padded && f.stem != "" && !isAmong(periodStems+" hrs t time kwh", f.stem) { // as in 100m and 200m
		return nil
	}
	var minutes []int
	for i, packed := range f.numbers {
		if fraction := f.fractions[i]; len(fraction) == 2 {
			minute, _ := strconv.Atoi(fraction) // digits only
			packed = 100*packed + minute
		} else if fraction != "" {
			return nil
		}
		if packed > 2400 || packed%100 >= 60 {
			return nil
		}
		minutes = append(minutes, packed/100*60+packed%100)
		clocks = append(clocks, cell.Time{Millis: int64(minutes[i]) * minuteMillis, Local: true})
	}
	beginsPadded := f.hasFractions() || slices.ContainsFunc(f.columns, func(c *column) bool { return c.name[0] == '0' })
	for _, step := range usualPeriods() {
		onSteps := !slices.ContainsFunc(minutes, func(minute int) bool { return minute%step != 0 })
		if span := len(minutes) * step; onSteps && (span >= dayMinutes-60 || beginsPadded && 2*span > dayMinutes) {
			return clocks
		}
	}
	return nil
}
