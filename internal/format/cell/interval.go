package cell

import "strings"

// cutInterval cuts "from - to" at a dash that can't be the sign of an offset. Any other cell has no end.
// It also makes every space a plain one, since web pages and spreadsheets put in those that don't break.
func cutInterval(cell string) (start, end string) {
	cell = strings.Join(strings.Fields(cell), " ")
	for _, dash := range []string{" - ", "–", " to ", " bis "} {
		if start, end, ok := strings.Cut(cell, dash); ok {
			return strings.TrimSpace(start), strings.TrimSpace(end)
		}
	}
	return cell, ""
}

// parseStart reads the time of day at which an interval starts. A zone, AM or PM that stands
// only after the end, as in "10:00 - 11:00 UTC", is meant for both.
func parseStart(start, end string) (Time, error) {
	t, err := parseClock(start)
	if err != nil || end == "" || !t.Local || t.Abbreviation != "" {
		return t, err
	}
	if date := dateSpelling().FindStringSubmatch(end); date != nil {
		end = date[atClock]
	}
	until, err := parseClock(end)
	if err != nil {
		return t, nil // the end says nothing of the start
	}
	from, to := clockSpelling().FindStringSubmatch(start), clockSpelling().FindStringSubmatch(end)
	offset, _ := offsetOf(to)
	if hour := atoi(from[atHour]); from[atHalfDay] == "" && to[atHalfDay] != "" && hour >= 1 && hour <= 12 {
		// Of the two readings, the start is the one that comes last before the end.
		const halfDay = DayMillis / 2
		endsAt := until.Millis + offset + 2*DayMillis
		t.Millis = (endsAt - 1 - (endsAt-1-t.Millis)%halfDay) % DayMillis
	}
	return Time{Millis: t.Millis - offset, Offset: offset, Local: until.Local, Abbreviation: until.Abbreviation, ofEnd: true}, nil
}
