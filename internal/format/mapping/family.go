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
	// stem is what else the names have.
	stem    name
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
	type key struct {
		stem     name
		isNumber bool
	}
	byName := make(map[key]*family)
	join := func(c *column, stem string, isNumber bool) *family {
		k := key{nameOf(strings.ToLower(stem)), isNumber}
		if byName[k] == nil {
			byName[k] = &family{stem: k.stem}
			all = append(all, byName[k])
		}
		byName[k].columns = append(byName[k].columns, c)
		return byName[k]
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
	hourStems   = "he hr hour hourending hourbeginning stunde uhr heure hora uur"
	periodStems = hourStems + " h hh p period"
)

// mayHoldTimesOfDay tells the times or periods of a day from other numbered columns, such as meters.
func (f *family) mayHoldTimesOfDay(toldPeriod bool) bool {
	const fewestHours = 23
	switch n := len(f.columns); {
	case f.stem.has(things + " " + measuredThings + " " + parts):
		return false
	case !slices.ContainsFunc(f.columns, func(c *column) bool { return c.content != text }): // a flag for each reading
		return false
	case n < 2:
		return toldPeriod && f.clocks == nil && f.stem.is(periodStems)
	case f.clocks != nil:
		return f.stem == "" || n >= fewestHours
	case !f.hasFractions() && len(slices.Compact(slices.Sorted(slices.Values(f.numbers)))) < n: // as in 1-1 and 1-2
		return false
	case toldPeriod || f.timesOfDay() != nil || f.holdsHours():
		return true
	case f.hasFractions():
		return n >= fewestHours && slices.Max(f.numbers) <= 24
	}
	return !f.stem.has(gauges) && f.countsPeriods() // temp1 and V1 are sensors
}

// mayBePartOfDay reports whether the names would be times of day if the rest of the day stood beside them.
func (f *family) mayBePartOfDay() bool {
	if f.clocks != nil {
		return !f.stem.has(things + " " + measuredThings + " " + parts)
	}
	for i, n := range f.numbers {
		minute, err := strconv.Atoi(f.fractions[i])
		isHour := n <= 24 && (err != nil || len(f.fractions[i]) == 2 && minute%5 == 0)
		isPacked := n <= 2400 && n%100 < 60 && n%5 == 0 && (n >= 1000 || f.padded)
		if !isHour && !isPacked {
			return false
		}
	}
	// H1 to H20 may be houses, and any few like P3 are tariffs.
	return f.stem == "" || f.stem.is(hourStems) || f.stem.is("h hh period") && !slices.Contains(f.numbers, 1) && !f.isCommonName()
}

// isCommonName recognises a lone H2 for hydrogen, H0 for a profile, HE2 for a heat exchanger, and 24h for a total.
func (f *family) isCommonName() bool {
	return len(f.numbers) == 1 && f.stem.is("h he") && (f.numbers[0] <= 2 || f.columns[0].word == "24h")
}

// isSpeltAsHours reports whether the names suggest hours even beside other readings. HE1 and HE2 may be heat exchangers.
func (f *family) isSpeltAsHours() bool {
	return f.stem.is(hourStems) && !f.isCommonName() && !slices.Contains(f.numbers, 1) && !hasDigit(f.columns[0].name[:1])
}

// mayBeCutFromDay reports whether tables have such names for the times of a day, as P24, T0030 and kwh_17, but not m3 or L1.
func (f *family) mayBeCutFromDay() bool {
	return f.isHourly() || f.stem.has(units) || f.padded || f.hasFractions() || slices.Max(f.numbers) >= 10
}

func (f *family) isHourly() bool { return f.clocks != nil || f.stem == "" || f.stem.is(periodStems) }

// givesTimesAlone reports whether each name is a clock or an hour. Only the whole day shows what 0015 is.
func (f *family) givesTimesAlone() bool {
	isPacked := func(c *column) bool { return len(numberInName().FindStringSubmatch(c.name)[2]) > 2 }
	return f.clocks != nil || !f.hasFractions() && (f.stem == "" || f.stem.is(hourStems+" h p")) && slices.Max(f.numbers) <= 24 &&
		!slices.ContainsFunc(f.columns, isPacked)
}

func (f *family) hasFractions() bool { return strings.Join(f.fractions, "") != "" }

// holdsHours reports whether the numbers are plainly the hours of a day.
func (f *family) holdsHours() bool {
	n := len(f.numbers)
	return !f.hasFractions() && slices.Max(f.numbers) <= 24 &&
		(n == 24 && (f.stem == "" || f.stem.is(periodStems)) || n > 12 && n < 24 && f.stem.is(hourStems))
}

// countsPeriods reports whether a day has as many usual periods as there are numbers. An hour's worth may be
// missing or extra, as when the clocks change.
func (f *family) countsPeriods() bool {
	return slices.ContainsFunc(usualPeriods(), func(minutes int) bool {
		periods, hour := dayMinutes/minutes, 60/minutes
		return len(f.numbers) >= periods-hour && slices.Max(f.numbers) <= periods+hour
	})
}

// hasMarked reports whether c has a name like f's with a mark added, as 3B and "HE03 DST" have
// for the hour that repeats in autumn.
func (f *family) hasMarked(c *column) bool {
	own := families([]*column{c})
	return len(own) == 1 && !c.renamed && slices.ContainsFunc([]string{"a", "b", "x", "dst"}, func(mark string) bool {
		return own[0].stem == nameOf(string(f.stem)+" "+mark) && strings.HasSuffix(string(c.word), mark)
	})
}

// timesOfDay returns the names' times. Numbers such as 0030 or 00.30 are times if they are spread evenly
// over a day, which those of meters are not. For other numbers it returns nil.
func (f *family) timesOfDay() (clocks []cell.Time) {
	if f.clocks != nil {
		return f.clocks
	}
	if !f.hasFractions() && !f.padded && f.stem != "" && !f.stem.is(periodStems+" hrs t time kwh") { // as in 100m and 200m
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
