package csv

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"

	"kestrelgrid.example/sluice/internal/format/cell"
)

// unitSpelling matches what stands under the name of a column of readings, and timeUnitSpelling what stands under that of times.
var unitSpelling, timeUnitSpelling = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(|[(\[].*[)\]]|[kmg]?(w|va|var)h?|[km]?[va]|amps?|volts?|hz|pu|%|-|°?[cf]|deg ?[cf]?|m[3³](/h)?|bar)$`)
}), sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^[(\[]?(|-|units?|einheit|local|(utc|gmt)[-+\d:]*|[a-z]{1,2}[esd]t|.*(yy|hh).*)[)\]]?$`)
})

// chooseOfTwo is for a header under another line that names every column of numbers too. It returns the upper
// line if the lower holds units, and the lower if the upper is a title. Otherwise it fails.
func chooseOfTwo(lines []header, lower header, row []string) (header, error) {
	above := slices.DeleteFunc(slices.Clone(lines[:lower.line-1]), func(h header) bool { return blank(h.names) })
	if len(above) == 0 {
		return lower, nil
	}
	upper := above[len(above)-1]
	timeAt := slices.IndexFunc(row, cell.IsTime)
	var uppers, lowers []string
	for i, text := range row {
		if i != timeAt && cell.IsNumber(text) {
			uppers, lowers = append(uppers, upper.name(i)), append(lowers, lower.name(i))
		}
	}
	hasTwins := len(slices.Compact(slices.Sorted(slices.Values(lowers)))) < len(lowers)
	named := len(slices.DeleteFunc(uppers, func(name string) bool { return name == "" }))
	namesAll := named == len(lowers)
	// Merged cells leave a name over only the first of its columns.
	if named == 0 || !namesAll && (!hasTwins || named < 2) || isAnnotation(upper.names) || isData(upper.names) {
		return lower, nil
	}
	areUnits := !slices.ContainsFunc(lowers, func(name string) bool { return !unitSpelling().MatchString(name) })
	lowerNamesTime, upperNamesTime := namesTimes(lower.name(timeAt)), namesTimes(upper.name(timeAt))
	isUnderName := upperNamesTime || timeUnitSpelling().MatchString(lower.name(timeAt))
	mayBeTitle := len(row) == 2 // a word and its value, as in Site,Harbour
	switch {
	case namesAll && areUnits && !lowerNamesTime && (upperNamesTime || isUnderName && !mayBeTitle):
		return chooseOfTwo(lines, upper, row)
	case hasTwins:
	case lowerNamesTime && (!upperNamesTime || mayBeTitle || upper.isTitle(len(row))), mayBeTitle && !isUnderName, upper.line < lower.line-1:
		return lower, nil
	}
	two := &TwoHeadersError{upperLine: upper.line, lowerLine: lower.line}
	for i := range row {
		two.Joined = append(two.Joined, strings.TrimSpace(upper.name(i)+" "+lower.name(i)))
		if lowerNamesTime && !hasTwins {
			two.Lower = append(two.Lower, lower.name(i))
		}
	}
	return lower, two
}

// A TwoHeadersError says that either of two lines may name the columns.
type TwoHeadersError struct {
	// Joined has the names of both lines. Lower has those of the lower, if the upper may be a title.
	Joined, Lower        []string
	upperLine, lowerLine int
}

func (e *TwoHeadersError) Error() string {
	return fmt.Sprintf("lines %d and %d both seem to name the columns; make them one line, or add --skip-untimed "+
		"and give --header names like %.200q, or the lower names if the upper line is a title", e.upperLine, e.lowerLine, strings.Join(e.Joined, ","))
}

// titleSpelling matches what titles have, and the names of columns do not: a word for the file, a month, or a setting with its value.
var titleSpelling = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?i)^[^,]*\b(export|report|\pL+ data),|` +
		`^(interval|period|resolution),(\d+ ?(s|sec|min|minutes?|h|hours?)|(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)\pL* \d{4})(,|$)|` +
		`^time ?zone,(utc|gmt)(,|$)`)
})

// isTitle tells a title from a line that names so many columns.
func (h header) isTitle(columns int) bool {
	hasDate := slices.ContainsFunc(h.names, func(name string) bool { return cell.IsTime(name) && !cell.IsNumber(name) })
	return hasDate || !blank(h.names[min(columns, len(h.names)):]) || titleSpelling().MatchString(strings.Join(h.names, ","))
}

// namesTimes reports whether the cell above a column of times is its name, and not its zone or its format.
func namesTimes(name string) bool {
	isTimeWord := func(word string) bool {
		return slices.Contains([]string{"start", "end", "from", "hour", "period", "interval", "month", "von", "beginn"}, word)
	}
	return !timeUnitSpelling().MatchString(name) && (cell.NamesTime(name) || slices.ContainsFunc(strings.Fields(strings.ToLower(name)), isTimeWord))
}

// name returns the cell of a column, which a short line lacks.
func (h header) name(column int) string {
	if column >= len(h.names) {
		return ""
	}
	return h.names[column]
}
