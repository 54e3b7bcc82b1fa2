package bench

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// yearQuestions are about one device, or about a substation of up to fifty. Those without a step export raw samples.
var yearQuestions = []struct {
	name, text        string
	stepMinutes, days int64 // no days mean all
	isRepeated        bool
}{
	{name: "one_raw", text: `grid_active_power_kilowatts{$device}`},
	{name: "one_hourly", text: `avg_over_time(grid_active_power_kilowatts{$device}[1h])`, stepMinutes: 60},
	{name: "hourly_peaks", text: `max(max_over_time(grid_current_amperes{$substation}[1h]))`, stepMinutes: 60},
	{name: "daily_peaks", text: `max(max_over_time(grid_current_amperes{$substation}[1d]))`, stepMinutes: dayMinutes},
	{name: "peaks_of_sum", text: `max_over_time(sum(grid_active_power_kilowatts{$substation})[1d:1m])`, stepMinutes: dayMinutes},
	{name: "feeders_month", text: `sum by (feeder) (avg_over_time(grid_current_amperes{}[1h]))`, stepMinutes: 60, days: 31},
	{name: "again", text: `max(max_over_time(grid_current_amperes{$substation}[1h]))`, stepMinutes: 60, isRepeated: true},
	{name: "all_raw", text: `{source="` + storedSource + `"}`},
}

// YearCases returns the names that Years.Cases may have.
func YearCases() (names []string) {
	for _, q := range yearQuestions {
		names = append(names, q.name)
	}
	return names
}

// A yearCase is one of yearQuestions, about devices that were picked at random.
type yearCase struct {
	question
	data *dataset // all stored days
	// isRepeated lets the systems answer from their caches of results.
	isRepeated bool
}

func newYearCase(name string, data *dataset, random *rand.Rand) yearCase {
	v, count := newViewer(data, false, random), min(50, data.fleet.Devices())
	first := random.Int64N(data.fleet.Devices() - count + 1)
	var devices []string
	for device := first; device < first+count; device++ {
		devices = append(devices, v.label(device, "device"))
	}
	variables := strings.NewReplacer("$device", `device="`+devices[0]+`"`, "$substation", `device=~"`+strings.Join(devices, "|")+`"`)
	asked := yearQuestions[slices.Index(YearCases(), name)]
	q := question{text: variables.Replace(asked.text), step: asked.stepMinutes * minute, devices: data.allDevices()}
	q.start, q.end = data.start+q.step, data.end+1
	if asked.days > 0 {
		q.end = min(q.end, data.start+asked.days*dayMinutes*minute)
	}
	if strings.Contains(q.text, ":1m]") { // a peer bridges a series' gaps otherwise
		q.dialect = 0.05
	}
	return yearCase{q, data, asked.isRepeated}
}
