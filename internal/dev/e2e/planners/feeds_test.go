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
	send(0, 1, 24, flags, "--clock-column")
	from, day := oneOf(f, 1, 24, 1+f.IntN(24)), f.IntN(2)
	send(day, from, min(from+f.IntN(3), 24), flags+[]string{"--replace --tz UTC", ""}[day], "--clock-column")
	if part := f.files[1]; f.IntN(4) == 0 {
		part.text, part.answer = strings.Replace(part.text, "\n", ",was\n", 1)+",1.5", "--drop-label was"
	}
}

// periodColumns numbers the periods of a day from 0 or 1, and then corrects two in the middle.
// The series do not record that they hold kwh, so the correction must say that it has the same quantity.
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
	counting := []string{"--periods-from-zero", ""}[first]
	send(0, 5, "", counting)
	from := 1 + f.IntN(3)
	send(from, from+1, "--replace --tz UTC "+counting, "--drop-label column")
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
	send(1+f.IntN(2), starts[at:at+2], "--replace --tz UTC", "--after-dash end")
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
