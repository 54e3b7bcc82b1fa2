package mapping

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// An emptyTime is cell.ErrNoTime, in the words for an empty cell.
type emptyTime struct{}

func (emptyTime) Error() string { return "the time is empty" }
func (emptyTime) Unwrap() error { return cell.ErrNoTime }

// rowTime returns the time that a row's columns give, in no zone yet.
func (m *mapper) rowTime(row int) (t cell.Time, err error) {
	columns := &m.times
	if columns.main != nil {
		t, err = m.mainTime(row)
	} else {
		t, err = m.calendarDay(row)
	}
	isLocalDate := columns.isStated() && (columns.clock != nil || m.slots != nil) && m.isMidnightInZone(t)
	if isLocalDate {
		t.Offset = m.offsetAt(t)
	}
	switch {
	case err != nil:
		return t, err
	case columns.clock != nil:
		t, err = m.addClock(t, row)
	case m.slots != nil && !isLocalDate && sinceMidnight(t.Millis) != 0:
		err = fmt.Errorf("%s has a time of day, so the columns %s can't be times of day too; name them with --value-column "+
			"to make each a series, or give --tz the zone in which it holds midnights", list(columns.main), list(m.values...))
	case m.slots != nil:
		t, err = m.startOfDay(t)
	case columns.hasTimeOfDay && m.batch.Columns[columns.main.index].Kind == table.Instant:
		t, err = m.placeInstant(t)
	case columns.hasTimeOfDay:
		day := t.Written() - sinceMidnight(t.Written())
		t.Millis -= day
		t, err = m.placeInDay(t, row)
		t.Millis += day
	}
	if err == nil && columns.millisecond != nil {
		t, err = m.addMilliseconds(t, row)
	}
	if t = columns.inNamedZone(t); err != nil || !t.Local {
		return t, err
	}
	return m.inRowsZone(t, row)
}

// addMilliseconds allows for a column that only repeats those of the time.
func (m *mapper) addMilliseconds(t cell.Time, row int) (cell.Time, error) {
	c := m.times.millisecond
	n, err := m.partOfTime(c, row, 0, 999)
	switch own := sinceMidnight(t.Millis) % 1000; {
	case own == 0:
		t.Millis += int64(n)
	case err == nil && own != int64(n):
		err = fmt.Errorf("the time has other milliseconds than %s", list(c))
	}
	return t, err
}

func sinceMidnight(millis int64) int64 {
	return (millis%cell.DayMillis + cell.DayMillis) % cell.DayMillis
}

// placeInDay applies to a time of day the row's AM or PM, and the start of the day.
func (m *mapper) placeInDay(clock cell.Time, row int) (cell.Time, error) {
	if c := m.times.half; c != nil && clock.Local {
		const halfDay = cell.DayMillis / 2
		switch half, hour := halfOfDay(m.text(c, row)), clock.Millis/hourMillis; {
		case half == "am" && hour <= 12:
			clock.Millis %= halfDay
		case half == "pm" && hour > 0 && hour < 24:
			clock.Millis = clock.Millis%halfDay + halfDay
		default:
			return clock, fmt.Errorf("%s has %.40q, which does not fit the hour %d", list(c), m.text(c, row), hour)
		}
	}
	switch {
	case clock.Local || m.inDay(0) == 0:
	case m.times.isUnix:
		return clock, errors.New("the time is a Unix time, and --day-start is for dates with times of day")
	case m.times.clock == nil && strings.HasSuffix(m.lastTimeText, "Z"):
		// Programs write such times with their true dates, so the flag is likely meant for another file.
		return clock, errors.New("the time ends in Z, and --day-start is for local times")
	}
	clock.Millis = m.inDay(clock.Written()) - clock.Offset
	return clock, nil
}

// placeInstant is placeInDay for a typed instant. That is not written by any clock, so Options.Zone gives its date.
func (m *mapper) placeInstant(t cell.Time) (cell.Time, error) {
	if m.Zone == nil && m.inDay(0) != 0 {
		return t, errors.New("the time is an instant, so --day-start needs --tz to say in which zone its days begin")
	}
	t.Offset = m.offsetAt(t)
	if clock := sinceMidnight(t.Written()); m.inDay(clock) != clock {
		return cell.Time{Millis: t.Written() + cell.DayMillis, Local: true}, nil
	}
	return t, nil
}

func (m *mapper) mainTime(row int) (cell.Time, error) {
	vector := &m.batch.Columns[m.times.main.index]
	switch {
	case vector.IsNull(row):
		return cell.Time{}, emptyTime{}
	case vector.Kind == table.Instant || vector.Kind == table.LocalTime || vector.Kind == table.Date:
		t := cell.Time{Millis: vector.Integers[row], Local: vector.Kind != table.Instant}
		if t.Millis < series.MinTime || t.Millis > series.MaxTime {
			return t, errors.New("the time is not within the years 1 to 9999")
		}
		return t, nil
	}
	if text := vector.Text(row); text == m.ambiguousTimeText && text != "" {
		return cell.Time{}, m.doubt // only the first is shown, and the block is mapped again once that is settled
	} else if text != m.lastTimeText {
		if err := m.checkRange(m.times.main, text); err != nil {
			return cell.Time{}, err
		}
		t, err := m.parser.Time(m.times.main.timeText(text))
		switch {
		case err == nil:
		case errors.Is(err, cell.ErrNoTime) && !hasDigit(text):
			return t, err
		case m.doubt != nil && cell.IsAmbiguity(err):
			m.ambiguousTimeText = text
			return t, err
		default:
			return t, m.askAboutTime(m.times.main.timeText(text), err)
		}
		m.lastTimeText, m.lastTime = text, t
	}
	return m.lastTime, nil
}

func (m *mapper) calendarDay(row int) (cell.Time, error) {
	year, yearErr := m.partOfTime(m.times.year, row, 1000, 9999)
	month, monthErr := m.partOfTime(m.times.month, row, 1, 12)
	day, dayErr := m.partOfTime(m.times.day, row, 1, 31)
	if err := cmp.Or(yearErr, monthErr, dayErr); err != nil {
		return cell.Time{}, err
	}
	return cell.Date(year, month, day)
}

// partOfTime reads one part of a time. For a column that the table lacks, it returns the least.
func (m *mapper) partOfTime(c *column, row, least, greatest int) (int, error) {
	if c == nil {
		return least, nil
	}
	text := m.text(c, row)
	if text == "" {
		return 0, emptyTime{}
	}
	n, err := wholeNumber(text)
	if err != nil {
		return 0, fmt.Errorf("%s %.40q %w", list(c), text, cell.ErrNoTime)
	} else if n < least || n > greatest {
		return 0, fmt.Errorf("%s has %d, which is not from %d to %d", list(c), n, least, greatest)
	}
	return n, nil
}

func (m *mapper) addClock(day cell.Time, row int) (cell.Time, error) {
	columns := &m.times
	if m.Period != 0 {
		day, err := m.startOfDay(day)
		if err != nil {
			return day, err
		}
		n, err := m.partOfTime(columns.clock, row, 0, int(25*time.Hour/m.Period))
		if err != nil {
			return day, err
		} else if n < m.firstPeriod() {
			return day, askAboutPeriodZero(columns.clock)
		}
		if m.PeriodsByClock {
			return day.At(m.clockOfPeriod(n + 1 - m.firstPeriod())), nil
		}
		start, err := m.startOfPeriod(day, n+1-m.firstPeriod())
		if err == nil && m.times.inNamedZone(day).Local {
			err = m.checkPeriodsZone(start, row)
		}
		return start, err
	}
	text := columns.clock.timeText(m.text(columns.clock, row))
	switch {
	case text == "":
		return day, emptyTime{}
	case text == endOfDay && columns.clock.placeholder != 0 && m.DayStart != nil && *m.DayStart == 0:
		return day, fmt.Errorf("%s has %.40q for 24:00, which by itself %s 00:00 would make 00:00; leave that flag out",
			list(columns.clock), m.text(columns.clock, row), dayStartFlag)
	case len(text) < columns.packedDigits && m.ClockDigits == 0 && cell.IsNumber(text) && (len(text) != 3 || columns.packedDigits > 4):
		return day, askAboutClockDigits(columns.clock, text, columns.packedDigits)
	case len(text) < columns.packedDigits && cell.IsNumber(text):
		text = strings.Repeat("0", columns.packedDigits-len(text)) + text
	case len(text) > max(columns.packedDigits, 2) && strings.Trim(text, "0123456789") == "" && !columns.clock.ranges:
		return day, fmt.Errorf("%s has %.40q, which is spelt unlike its other times; write them all like 14:30", list(columns.clock), text)
	case columns.clock.content() == fraction:
		text = strings.TrimSuffix(text, ".0")
	}
	if text != m.lastClockText {
		clock, err := cell.Clock(text)
		if err != nil && text == "25" {
			return day, &Question{Reason: err.Error(), Choices: periodChoices(1, 25)}
		} else if err != nil {
			return day, err
		}
		m.lastClockText, m.lastClock = text, clock
	}
	minute, minuteErr := m.partOfTime(columns.minute, row, 0, 59)
	second, secondErr := m.partOfTime(columns.second, row, 0, 59)
	clock := m.lastClock
	if columns.minute != nil && clock.Written()%hourMillis != 0 || columns.second != nil && clock.Written()%minuteMillis != 0 {
		return day, fmt.Errorf("%s has %.40q, to which %s cannot be added", list(columns.clock), text, list(present(columns.minute, columns.second)...))
	}
	clock.Millis += int64(minute*minuteMillis + second*1000)
	clock, err := m.placeInDay(clock, row)
	if err := cmp.Or(minuteErr, secondErr, err); err != nil {
		return day, err
	}
	return m.joinClock(day, clock)
}

// clockOfPeriod returns the time of day at which a period starts, if they are numbered by the clock, from 1.
func (o Options) clockOfPeriod(n int) cell.Time {
	return cell.Time{Millis: int64(n-1) * o.Period.Milliseconds(), Local: true}
}

// startOfPeriod counts the time that has passed since midnight, so a day on which
// the clocks change has more periods or fewer.
func (m *mapper) startOfPeriod(day cell.Time, n int) (cell.Time, error) {
	day = m.times.inNamedZone(day)
	midnight, _, err := m.firstInstant(day)
	offset := day.Written() - midnight
	day.Millis += cell.DayMillis
	next, _, nextErr := m.firstInstant(day)
	start := midnight + int64(n-1)*m.Period.Milliseconds()
	if err == nil && nextErr == nil && start >= next {
		q := &Question{Reason: fmt.Sprintf("the day has no period %d; if the clocks go back on it, name the zone as in --tz Europe/London", n)}
		if err = q; start < midnight+cell.DayMillis { // they go forward
			q.Choices = []Choice{periodsByClock}
		}
	}
	if next-midnight > cell.DayMillis && start < midnight+cell.DayMillis {
		m.out.longDays.add(day.Written()-cell.DayMillis, periodRange{n, n})
	} else if next-midnight > cell.DayMillis {
		m.extra = extraPeriod{day.Written() - cell.DayMillis, start, n}
	}
	return cell.Time{Millis: start, Offset: offset}, cmp.Or(err, nextErr)
}

// joinClock puts a time of day on a day. One that only repeats the day's own time changes nothing.
func (m *mapper) joinClock(day, clock cell.Time) (_ cell.Time, err error) {
	if own := sinceMidnight(day.Written()); clock.Local && clock.Millis == own && !m.takesDateAlone(day) {
		day.Millis -= own
		return day.At(clock), nil
	}
	if !clock.Local && day.Written()%cell.DayMillis == 0 { // the clock's own offset counts
		day.Millis, day.Offset, day.Local = day.Written(), 0, true
	}
	day, err = m.startOfDay(day)
	return day.At(clock), err
}

// isMidnightInZone reports whether an instant is midnight by Zone, however it is written.
func (o Options) isMidnightInZone(t cell.Time) bool {
	return !t.Local && o.Zone != nil && sinceMidnight(t.Millis+o.offsetAt(t)) == 0
}

// takesDateAlone reports whether the user has said that day is a date, and its times are those of Options.Zone.
// A warehouse writes a date as midnight in UTC, and an offset of midnight need not hold all day.
func (m *mapper) takesDateAlone(day cell.Time) bool {
	return !day.Local && m.times.isStated() && m.Zone != nil && (day.Offset == 0 || day.Offset == m.offsetAt(day))
}

// startOfDay returns the midnight from which a row's times of day count, or fails if day is a whole time.
func (m *mapper) startOfDay(day cell.Time) (cell.Time, error) {
	switch t, isMidnight := &m.times, day.Written()%cell.DayMillis == 0; {
	case !isMidnight && day.Millis%cell.DayMillis != 0:
		return day, fmt.Errorf("%s has a time of day, and so can't be the date of %s; if it holds dates, "+
			"--tz names the zone in which they are midnights", list(t.main), list(append(present(t.clock), m.values[0])[0]))
	case isMidnight && m.takesDateAlone(day):
		return cell.Time{Millis: day.Written(), Local: true}, nil
	}
	return day, nil
}
