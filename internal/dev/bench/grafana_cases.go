package bench

import (
	"math/rand/v2"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/model/stream"
)

// A grafanaCase is one kind of view: the questions that a user sends together.
type grafanaCase struct {
	name string
	view func(*viewer) []question
}

var grafanaCases = []grafanaCase{
	{"devices", valuesOf("device")},
	{"feeders", valuesOf("feeder")},
	{"metrics", valuesOf("__name__")},
	{"chained", func(v *viewer) []question { // a variable that depends on another
		match := `grid_active_power_kilowatts{region="` + v.label(v.device().from, "region") + `"}`
		return v.list(question{content: stream.LabelValues, label: "feeder", text: match, devices: v.data.allDevices()})
	}},
	{"series", func(v *viewer) []question {
		device := v.device()
		return v.list(question{content: stream.Keys, text: `{device="` + v.label(device.from, "device") + `"}`, devices: device})
	}},
	{"instant", func(v *viewer) []question {
		device := v.device()
		return []question{{text: `grid_voltage_volts{device="` + v.label(device.from, "device") + `"}`, end: v.now(), devices: device}}
	}},
	{"overview", func(v *viewer) []question {
		return []question{{text: `sum by (region) (grid_active_power_kilowatts)`, end: v.now(), devices: v.data.allDevices(), dialect: 0.01}}
	}},
	{"panels", (*viewer).dashboard},
}

// GrafanaCases returns the names that Grafana.Cases may have.
func GrafanaCases() (names []string) {
	for _, c := range grafanaCases {
		names = append(names, c.name)
	}
	return names
}

func grafanaCaseNamed(name string) grafanaCase {
	return grafanaCases[slices.Index(GrafanaCases(), name)]
}

func valuesOf(label string) func(*viewer) []question {
	return func(v *viewer) []question {
		return v.list(question{content: stream.LabelValues, label: label, devices: v.data.allDevices()})
	}
}

// panels are about a device, its feeder and its substation.
var panels = []string{
	`grid_voltage_volts{$device}`,
	`grid_current_amperes{$device}`,
	`grid_temperature_celsius{$device}`,
	`rate(grid_energy_watthours_total{$device}[5m])`,
	`grid_active_power_kilowatts{$feeder}`,
	`grid_power_factor{$feeder}`,
	`grid_tap_position{$feeder}`,
	`avg by (phase) (grid_voltage_volts{$feeder})`,
	`sum by (phase) (grid_current_amperes{$feeder})`,
	`grid_reactive_power_kilovars{$feeder} / on (device) grid_active_power_kilowatts{$feeder}`,
	`sum(grid_active_power_kilowatts{$substation})`,
	`sum by (feeder) (grid_active_power_kilowatts{$substation})`,
	`sum by (feeder) (grid_reactive_power_kilovars{$substation})`,
	`min(grid_voltage_volts{$substation})`,
	`max by (feeder) (max_over_time(grid_current_amperes{$substation}[5m]))`,
	`sum by (feeder) (rate(grid_energy_watthours_total{$substation}[5m]))`,
	`topk(5, grid_active_power_kilowatts{$substation})`,
	`quantile(0.95, grid_harmonic_distortion_ratio{$substation})`,
	`count(grid_alarm_state{$substation} > 0)`,
	`avg(grid_frequency_hertz{$substation})`,
}

const (
	// viewMinutes is the range of a dashboard, and of its variables.
	viewMinutes = 6 * 60
	// A substation is so many consecutive devices, which makes eight whole feeders.
	substationDevices = 64
)

// A viewer makes one user's choices.
type viewer struct {
	data    *dataset
	isLive  bool
	random  *rand.Rand
	popular *rand.Zipf
	ranking scatter
}

func newViewer(data *dataset, isLive bool, random *rand.Rand) *viewer {
	devices := data.fleet.Devices()
	return &viewer{data, isLive, random, rand.NewZipf(random, 1.1, 1, uint64(devices-1)), newScatter(devices)}
}

// device picks one. The most wanted of 25,000 gets a seventh of the views, and the first hundred over half.
func (v *viewer) device() deviceRange {
	device := v.ranking.numberAt(int64(v.popular.Uint64()))
	return deviceRange{device, device + 1}
}

func (v *viewer) label(device int64, name string) string {
	for _, key := range v.data.fleet.Keys(device, device+1, v.data.source) {
		return string(key.Get(name))
	}
	return ""
}

// now picks the end of a view: in the newest minutes beside live writes, and otherwise at any time that has a whole view before it.
func (v *viewer) now() int64 {
	if v.isLive {
		return v.data.end - v.random.Int64N(leadMinutes*minute)
	}
	return v.data.end - v.random.Int64N(v.data.end-v.data.start-viewMinutes*minute)
}

// list gives q a range. Beside live writes, that also covers all that is being written.
func (v *viewer) list(q question) []question {
	q.end = v.now()
	q.start = q.end - viewMinutes*minute
	if v.isLive {
		q.end += viewMinutes * minute
	}
	return []question{q}
}

func (v *viewer) dashboard() (questions []question) {
	device := v.device().from
	first := device / substationDevices * substationDevices
	substation := deviceRange{first, min(first+substationDevices, v.data.fleet.Devices())}
	var feeders []string
	for d := substation.from; d < substation.to; d++ {
		feeders = append(feeders, v.label(d, "feeder"))
	}
	variables := strings.NewReplacer(
		"$device", `device="`+v.label(device, "device")+`"`,
		"$feeder", `feeder="`+v.label(device, "feeder")+`"`,
		"$substation", `feeder=~"`+strings.Join(slices.Compact(feeders), "|")+`"`,
	)
	end := v.now() / minute * minute
	for _, panel := range panels {
		q := question{text: variables.Replace(panel), start: end - viewMinutes*minute, end: end, step: minute, devices: substation}
		if strings.Contains(panel, "rate(") {
			q.dialect = 0.1
		}
		questions = append(questions, q)
	}
	return questions
}
