package mapping

import (
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/format/table"
)

// isNamedAsClocks reports whether the user has said that the columns of f are times of day.
func (o Options) isNamedAsClocks(f *family) bool {
	return slices.ContainsFunc(o.ClockColumns, func(header string) bool { return slices.ContainsFunc(f.columns, called(header)) })
}

// checkPartOfDay asks about a few columns that are more likely times of day than series. The others get a Rival.
func (a *assigner) checkPartOfDay(all []*family) error {
	const fewThings = 4
	readings := a.find(func(c *column) bool {
		return c.isNumeric() && !c.namesID() && !c.namesThing() && !c.word.has(statistics)
	})
	for _, f := range all {
		// With nothing beside them, columns 1, 2, 3 or 11, 12, 14 number the things.
		numbersThings := f.stem == "" && len(f.numbers) == len(a.free) &&
			(slices.Contains(f.numbers, 1) || len(f.numbers) <= fewThings && !f.padded && !f.hasFractions())
		others := len(without(readings, f.columns...))
		isLikely := f.clocks != nil && f.stem == "" || a.mayHoldDays() && (others == 0 || f.isSpeltAsHours())
		if f.mayBePartOfDay() && !numbersThings && others < len(readings) && isLikely {
			return a.askAboutPart("", f, readings)
		}
	}
	return nil
}

// mayHoldDays reports whether each row may stand for a day.
func (a *assigner) mayHoldDays() bool {
	t := &a.times
	return !t.hasTimeOfDay || t.areMidnights && !t.main.word.is(timeNames)
}

// rivalTimesOfDay is for numbered columns, which may be cut from a table with a row for each day.
// The one series that such a table has made shows it.
func (a *assigner) rivalTimesOfDay() {
	if a.slots != nil || !a.times.mayTakeClock() || a.ValueColumns != nil {
		return
	}
	var statuses []string
	for _, c := range a.labels {
		if !c.given && c.mayBeStatus() {
			statuses = append(statuses, c.name)
		}
	}
	for _, f := range families(a.values) {
		// Any stem will do if the table has nothing else to correct a day with.
		mayBeCut := f.mayBeCutFromDay() || a.Replaces && !a.times.hasTimeOfDay && len(f.columns) == len(a.values)
		if f.stem.has(things+" "+measuredThings+" "+parts+" "+gauges) || !mayBeCut || !f.isHourly() && !a.mayHoldDays() {
			continue
		}
		a.addRival(Rival{
			id: "times of day " + string(f.stem), Reach: NearbyMillis, Fits: a.fitsWholeDay, move: a.moveToWholeDay,
			Ignored: statuses, MayHaveMore: f.stem.is(hourStems + " h"), Overwrites: f.mayBeCutFromDay(),
			ask: func() *Question { return a.askAboutPart(" that the cluster has", f, a.values) },
		}, f.columns...)
	}
}

// moveToWholeDay removes the name of a column from the labels of its series.
func (a *assigner) moveToWholeDay(labels map[string]string) {
	if a.Labels[a.nameLabel] == "" {
		delete(labels, a.nameLabel)
	}
	if len(labels) == 0 {
		labels[metricName] = table.Value
	}
}

// fitsWholeDay tells the series of whole days from the table's own, which may have the same labels and a sample a day.
func (a *assigner) fitsWholeDay(at, next int64) bool {
	return a.nameLabel == metricName || next-at < 23*hourMillis && (a.mayHoldDays() || a.times.main.given || a.times.main.word.is("date"))
}

func (a *assigner) askAboutPart(which string, f *family, readings []*column) *Question {
	q := &Question{Reason: fmt.Sprintf("the columns %s may be some times of day of one series%s", list(f.columns...), which)}
	flags := []string{clockFlag, f.columns[0].name}
	if !a.holdsPlainDates() {
		flags = append(flags, flagWords(timeFlag, a.times.main)...)
	}
	switch {
	case a.Period != 0 && f.clocks == nil:
		q.Choices = []Choice{{periodsFromOne, flags}}
	case f.givesTimesAlone():
		q.Choices = []Choice{{"times of day on their rows' dates, with the --tz or --period that the whole day had", flags}}
	default:
		q.Reason += "; if so, " + wholeDayAdvice
	}
	if len(readings) == 1 && a.hasMetricName() {
		// Such a command would put the reading at midnight of the whole day's series.
		q.Reason += "; for a reading of the whole day, name its column with " + valueFlag
	} else {
		q.Choices = append(q.Choices, Choice{"a series each", flagWords(valueFlag, readings...)})
	}
	return q
}

const (
	wholeDayAdvice = "keep the day's other columns too, and leave their cells empty"
	periodsFromOne = "periods of a day that has no period 0"
)

// checkFirstPeriod asks before some of a day's periods replace others, unless they show whether the day counts from 0 or 1.
func (a *assigner) checkFirstPeriod(f *family, numbers []int) error {
	least, greatest := slices.Min(numbers), slices.Max(numbers)
	end := time.Duration(greatest) * a.Period
	isShortDay := a.Zone != nil && len(numbers) == greatest && end == 23*time.Hour
	if !a.Replaces || least == 0 || end >= 24*time.Hour || isShortDay || f.stem.is("he hourending") || a.isNamedAsClocks(f) {
		return nil
	}
	return &Question{
		Reason:  fmt.Sprintf("the columns %s do not show whether the day's periods count from 0 or 1; if from 0, %s", list(f.columns...), wholeDayAdvice),
		Choices: []Choice{{periodsFromOne, []string{clockFlag, f.columns[0].name}}},
	}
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

// checkClockColumns fails if one of the ClockColumns has not become a time of day.
func (a *assigner) checkClockColumns() error {
	for _, header := range a.ClockColumns {
		isRead := a.slots != nil && slices.ContainsFunc(a.values, called(header))
		if !isRead && (!a.AmongOthers || slices.ContainsFunc(a.columns, called(header))) {
			return fmt.Errorf("%s %q: that must be a column like 12:00 or H17 beside plain dates, without %s; the columns are %s",
				clockFlag, header, valueFlag, list(a.columns...))
		}
	}
	return nil
}
