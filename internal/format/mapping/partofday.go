package mapping

import (
	"fmt"
	"slices"
)

// partOfDay is for a few columns that may be times of day, as in a correction. It returns them if the user
// has said that they are, and otherwise asks. It returns nil if there are none.
func (a *assigner) partOfDay(all []*family) (part *family, err error) {
	readings := a.find(func(c *column) bool {
		return c.isNumeric() && !c.namesID() && !c.namesThing() && !c.word.has(statistics)
	})
	at := slices.IndexFunc(all, func(f *family) bool {
		// Columns 1, 2, 3 with nothing beside them number the things.
		numbersThings := f.stem == "" && slices.Contains(f.numbers, 1) && len(f.columns) == len(a.free)
		others := len(without(readings, f.columns...))
		return f.mayBePartOfDay() && !numbersThings && others < len(readings) && (others == 0 && a.mayHoldDays() || f.isSpeltAsTime())
	})
	if at >= 0 && a.isToldPart(all[at]) {
		part = all[at]
	} else if at >= 0 {
		err = a.askAboutPart(all[at], readings)
	}
	return part, err
}

// mayHoldDays reports whether each row may stand for a day.
func (a *assigner) mayHoldDays() bool {
	t := &a.times
	return !t.hasTimeOfDay || t.areMidnights && !t.main.word.is(timeNames)
}

// isToldPart reports whether DayStart says that f has times of day, though too few to show it.
// Among several tables, that flag may be meant for another.
func (a *assigner) isToldPart(f *family) bool {
	return a.DayStart != nil && !a.AmongOthers && f.givesTimesAlone() && !f.mayHoldTimesOfDay(false)
}

func (a *assigner) askAboutPart(f *family, readings []*column) error {
	q := &Question{Reason: fmt.Sprintf("the columns %s may be some times of day of one series", list(f.columns...))}
	if f.givesTimesAlone() && a.Period == 0 && !a.AmongOthers {
		flags := []string{dayStartFlag, "00:00"}
		if !a.holdsPlainDates() {
			flags = append(flags, flagWords(timeFlag, a.times.main)...)
		}
		q.Choices = []Choice{{"times of day on their rows' dates, in the zone of --tz", flags}}
	} else {
		q.Reason += "; if so, keep the day's other columns too, and leave their cells empty"
	}
	if len(readings) == 1 && a.hasMetricName() {
		// Such a command would put the reading at midnight of the whole day's series.
		q.Reason += "; for a reading of the whole day, name its column with " + valueFlag
	} else {
		q.Choices = append(q.Choices, Choice{"a series each", flagWords(valueFlag, readings...)})
	}
	return q
}

// checkNamedSlot fails if one of a day's times is named as the reading, and so would replace that of midnight.
func (a *assigner) checkNamedSlot() error {
	if !a.Replaces || len(a.values) > 1 || !a.hasMetricName() {
		return nil
	}
	for _, f := range families(a.columns) {
		if slices.Contains(f.columns, a.values[0]) && f.mayHoldTimesOfDay(false) {
			return fmt.Errorf("the column %s is a time of day, but with %s it would replace the reading of midnight; "+
				"leave that flag out, or delete the day's other columns if midnight is meant", list(a.values[0]), valueFlag)
		}
	}
	return nil
}

func (a *assigner) hasMetricName() bool {
	return a.Labels[metricName] != "" || slices.ContainsFunc(a.columns, called(metricName))
}
