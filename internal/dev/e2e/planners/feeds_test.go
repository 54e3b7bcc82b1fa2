package planners_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// A feed is the made-up files that one source sends, one import each.
type feed struct {
	*rand.Rand
	files []*feedFile
}

// A feedFile is a table, with the samples that it stands for.
type feedFile struct {
	text, flags string
	samples     map[string]float64
	// answer is a part of the command that reads it rightly. If it is empty, import may not ask.
	answer string
}

// noCommand is the answer for a file that only has to stop.
const noCommand = "no command"

var feedDay = time.Date(2027, 1, 3, 0, 0, 0, 0, time.UTC)

func oneOf[T any](f *feed, choices ...T) T { return choices[f.IntN(len(choices))] }

func (f *feed) add(header, flags, answer string) *feedFile {
	f.files = append(f.files, &feedFile{text: header, flags: flags, answer: answer, samples: make(map[string]float64)})
	return f.files[len(f.files)-1]
}

func (file *feedFile) row(cells ...string) { file.text += "\n" + strings.Join(cells, ",") }

// reading appends a cell to the last row. It stands for a sample so many hours into the feedDay, with names and values of labels.
func (f *feed) reading(hour int, labels ...string) {
	file, value := f.files[len(f.files)-1], float64(1000*len(f.files)+f.IntN(1000))+.5
	set := make(map[string]string)
	for i := 0; i < len(labels); i += 2 {
		if labels[i+1] != "" {
			set[labels[i]] = labels[i+1]
		}
	}
	file.text += fmt.Sprint(",", value)
	file.samples[fmt.Sprint(set, feedTime(hour).UnixMilli())] = value
}

func feedTime(hour int) time.Time { return feedDay.Add(time.Duration(hour) * time.Hour) }
func feedDate(day int) string     { return feedTime(24 * day).Format(time.DateOnly) }
func feedClock(hour int) string   { return feedTime(hour).Format(time.DateTime) }

// metricName returns no name, or one with the flag that sets it.
func (f *feed) metricName() (name, flags string) {
	if f.IntN(2) == 0 {
		return "", ""
	}
	return "kwh", "--label __name__=kwh "
}

// hourColumns has a column for each hour, and then corrects a few, or sends them for the next day.
func (f *feed) hourColumns() {
	format := oneOf(f, "P%d", "H%d", "h%02d", "%dh", "HE%02d", "Hour %d", "%d", "%02d:00")
	name, flags := f.metricName()
	send := func(day, from, to int, flags, answer string) {
		file := f.add("date,meter", flags, answer)
		for hour := from; hour <= to; hour++ {
			file.text += "," + fmt.Sprintf(format, hour)
		}
		file.row(feedDate(day), "m")
		for hour := from; hour <= to; hour++ {
			f.reading(24*day+hour, "__name__", name, "meter", "m")
		}
	}
	send(0, 1, 24, flags, "")
	from := oneOf(f, 1, 24, 1+f.IntN(24))
	send(f.IntN(2), from, min(from+f.IntN(3), 24), flags+"--replace", "--clock-column")
	if part := f.files[1]; f.IntN(4) == 0 {
		part.text, part.answer = strings.Replace(part.text, "\n", ",was\n", 1)+",1.5", "--drop-label was"
	}
}

// periodColumns numbers the periods of a day from 0 or 1, and then corrects two in the middle.
func (f *feed) periodColumns() {
	first := f.IntN(2)
	send := func(from, to int, flags, answer string) {
		file := f.add("date,meter", "--period 4h "+flags, answer)
		for n := from; n <= to; n++ {
			file.text += fmt.Sprint(",kwh_", first+n)
		}
		file.row(feedDate(0), "m")
		for n := from; n <= to; n++ {
			f.reading(4*n, "meter", "m")
		}
	}
	send(0, 5, oneOf(f, "", "--replace"), "")
	from := 1 + f.IntN(3)
	send(from, from+1, "--replace", []string{noCommand, "--clock-column"}[first])
}

// ranges cuts two days into ranges, and then corrects one of them, on one day or both.
func (f *feed) ranges() {
	starts := oneOf(f, []int{0, 2, 6, 10, 17, 24}, []int{0, 4, 8, 12, 16, 20, 24}, []int{0, 6, 9, 12, 24})
	format := oneOf(f, "%sT%02d:00-%02d:00", "%sT%02d:00-%02d:00", "%s %02d:00-%02d:00")
	send := func(days int, starts []int, flags, answer string) {
		file := f.add("time,meter,kw", flags, answer)
		for day := range days {
			for i, end := range starts[1:] {
				file.row(fmt.Sprintf(format, feedDate(day), starts[i], end%24), "m")
				f.reading(24*day+starts[i], "__name__", "kw", "meter", "m")
			}
		}
	}
	send(2, starts, "", "")
	at := f.IntN(3)
	send(1+f.IntN(2), starts[at:at+2], "--replace", "--after-dash end")
}

// offsets sends a file for each midnight, or for each of some hours, in a zone west of UTC.
func (f *feed) offsets() {
	offset, hours := oneOf(f, 3, 4, 5, 6, 8), oneOf(f, []int{0, 24, 48, 24}, []int{13, 14, 15, 16, 17, 18, 19, 20, 21, 22})
	for _, hour := range hours {
		f.add("time,meter,kw", "--replace", "").row(fmt.Sprintf("%s-%02d:00", feedTime(hour).Format("2006-01-02T15:04"), offset), "m")
		f.reading(hour+offset, "__name__", "kw", "meter", "m")
	}
}

// numberedReadings has daily series under names that might be hours. It corrects the first day at last.
func (f *feed) numberedReadings() {
	header := oneOf(f, "site,H2", "site,24h", "site,H0", "site,P1,P2", "site,HE2,boiler_kwh", "11,12,14", "site,co2")
	names, hasSite := strings.CutPrefix(header, "site,")
	flags := oneOf(f, "", "--day-start 06:00 ")
	for _, day := range []int{0, 1, 0} {
		file, site := f.add("date,"+header, flags+"--replace", ""), ""
		if file.row(feedDate(day)); hasSite {
			file.text, site = file.text+",x", "x"
		}
		for name := range strings.SplitSeq(names, ",") {
			f.reading(24*day, "__name__", name, "site", site)
		}
	}
}

// outage has a column for each place, and on the second day a word in place of some readings.
func (f *feed) outage() {
	names, word := []string{"Harbour", "Mill", "Old town"}, oneOf(f, "Shutdown", "Stillstand", "under repair")
	dead := oneOf(f, "Harbour", "Mill", "Mill --value-column 'Old town'")
	for day, answer := range []string{"", "--value-column " + dead} {
		file := f.add("time,"+strings.Join(names, ","), "", answer)
		file.row(feedClock(24*day + 6))
		for _, name := range names {
			if day > 0 && strings.Contains(dead, name) {
				file.text += "," + word
			} else {
				f.reading(24*day+6, "__name__", name)
			}
		}
	}
}

// titledThings names another thing in the title of each file.
func (f *feed) titledThings() {
	title := oneOf(f, [4]string{"Meter,%s", "meter", "12", "13"}, [4]string{"Load of feeder %s", "feeder", "MAR 1101", "MAR 1102"},
		[4]string{"Site: %s", "site", "North", "South"}, [4]string{"Readings of meter no. %s in January 2027", "meter", "4711-01", "4711-02"},
		[4]string{"Feeder %s", "feeder", "12 Phase L1", "12 Phase L2"}, [4]string{"MPAN,%s,,", "mpan", "12 3456 7890 121", "12 3456 7890 122"})
	f.add(fmt.Sprintf(title[0], title[2])+"\ntime,kw", "", "").row(feedClock(6))
	f.reading(6, "__name__", "kw")
	hour := oneOf(f, 6, 7, -24*90)
	f.add(fmt.Sprintf(title[0], title[3])+"\ntime,kw", oneOf(f, "", "--replace"), title[1]+"="+title[3]).row(feedClock(hour))
	f.reading(hour, "__name__", "kw", title[1], title[3])
}

// titledFeeders has a label for the substation, and its feeders only in the titles.
func (f *feed) titledFeeders() {
	for i, label := range []string{"", "2"} {
		f.add(fmt.Sprintf("Feeder %d\ntime,substation,kw", i+1), "--replace", strings.Repeat("feeder=2", i)).row(feedClock(6), "North")
		f.reading(6, "__name__", "kw", "substation", "North", "feeder", label)
	}
}

// reports has a column for each place, under a title that begins with a word for a thing.
func (f *feed) reports() {
	title := oneOf(f, "Transformer Loading Report", "Feeder Load Forecast", "Substation SCADA Export", "Line Losses")
	for day := range 2 {
		f.add(title+"\ntime,Harbour,Mill", "", "").row(feedClock(24 * day))
		f.reading(24*day, "__name__", "Harbour")
		f.reading(24*day, "__name__", "Mill")
	}
}

// steadyOffsets sends a file every six hours from Chicago, whose times also look like the starts of ranges.
func (f *feed) steadyOffsets() {
	for hour := 0; hour < 60; hour += 6 {
		f.add("time,meter,kw", "", "").row(feedTime(hour).Format("2006-01-02T15:04")+"-06:00", "m")
		f.reading(hour+6, "__name__", "kw", "meter", "m")
	}
}

// plainTitles has titles that name no thing, or none that the table does not.
func (f *feed) plainTitles() {
	title := oneOf(f, "Meter readings week 4#", "Meter readings 202#", "Meter readings Q# 2027", "Substation North, week #", "Site overview",
		"Interval,15 min,Unit,kWh", "Period,January 2027,Site,North", "Time series export,North,v#", "Acme Smart Meter Web", "User: kari",
		"Transformer loading 132/33 kV", "Channel: 1", "Interval Data,Acme Energy,15 min", "Time zone,GMT,kW")
	for day := range 2 {
		f.add(strings.Replace(title, "#", fmt.Sprint(day+1), 1)+"\ntime,site,kw", "", "").row(feedClock(24*day), "north")
		f.reading(24*day, "__name__", "kw", "site", "north")
	}
}

// twoTexts sends one time twice, with another text in a column that holds a status, or else names things.
func (f *feed) twoTexts() {
	column, isStatus := oneOf(f, [3]string{"Art", "E", "W"}, [3]string{"state", "E", "A"}, [3]string{"Herkunft", "Ersatzwert", "Messwert"}), f.IntN(2) == 0
	if !isStatus {
		column = oneOf(f, [3]string{"pump", "A", "B"}, [3]string{"state", "CA", "NV"}, [3]string{"fuel", "Wind", "Solar"}, [3]string{"Strang", "S1", "S2"})
	}
	leads := f.IntN(2) == 0
	for i, text := range column[1:] {
		label, answer := text, ""
		if isStatus && i > 0 {
			label, answer = column[1], column[0]+"="+column[1]
		} else if !leads && column[0] == "Strang" { // after the readings, S2 may as well be a second settlement
			answer = "--new-series"
		}
		if leads {
			f.add("time,site,"+column[0]+",kw", "", answer).row(feedClock(6), "x", text)
		} else {
			f.add("time,site,kw,"+column[0], "", answer).row(feedClock(6), "x")
		}
		if f.reading(6, "__name__", "kw", "site", "x", column[0], label); !leads {
			f.files[i].text += "," + text
		}
	}
}

// rangeOfHours has one range under a name that does not say so.
func (f *feed) rangeOfHours() {
	name, hour := oneOf(f, "interval", "Zeitraum", "period", "slot"), f.IntN(24)
	f.add("date,"+name+",kw", "", "--time-column "+name).row(feedDate(0), fmt.Sprintf(oneOf(f, "%02d-%02d", "%02d00-%02d00"), hour, hour+1))
	f.reading(hour, "__name__", "kw")
}

// floatedDevice sends a file for each device, with its number as a float.
func (f *feed) floatedDevice() {
	name := oneOf(f, "pump", "store")
	for _, id := range []string{"2.0", "3.0"} {
		file := f.add("time,"+name+",kw", "", "--label-column "+name)
		for hour := range 2 {
			file.row(feedClock(hour), id)
			f.reading(hour, "__name__", "kw", name, id)
		}
	}
}
