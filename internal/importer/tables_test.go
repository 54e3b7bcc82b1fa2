package importer

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A madeUpTable is a CSV file, with the samples that it stands for.
type madeUpTable struct {
	text string
	// stated gives every column its role.
	stated  mapping.Options
	samples map[string]float64
	// isPlain says that all its names and cells are the usual ones.
	isPlain bool
	random  *rand.Rand
}

// pick returns one of the plain choices, or less often one of the odd ones.
func pick[T any](m *madeUpTable, plain []T, odd ...T) T {
	if len(odd) == 0 || m.random.IntN(4) > 0 {
		return plain[m.random.IntN(len(plain))]
	}
	m.isPlain = false
	return odd[m.random.IntN(len(odd))]
}

// A numbering spells a column's numbers, from its first on.
type numbering struct {
	format string
	first  int
}

// A timeSpelling is some columns' names and the layout of their cells. END stands for the next hour.
type timeSpelling struct{ names, layout string }

func makeUpTable(seed uint64, zone *time.Location) *madeUpTable {
	m := &madeUpTable{random: rand.New(rand.NewPCG(seed, 0)), isPlain: true, samples: make(map[string]float64)}
	times := pick(m, []timeSpelling{{"timestamp", time.RFC3339}, {"time", time.DateTime}, {"Date,Time", "02.01.2006,15:04"}},
		timeSpelling{"time", "02.01.2006 - 15:04"}, timeSpelling{"Start", "2006-01-02 15-END"}, timeSpelling{"date,time", "20060102,150405"},
		timeSpelling{"time", "02-Jan-2006 15:04-END:00"}, timeSpelling{"time", "2006-01-02T15:04-END:00"}, timeSpelling{"date,hour", "2006-01-02,15-END"},
		timeSpelling{"date,hour", "2006-01-02,15"}, timeSpelling{"year,month,day,hour", "2006,1,2,15"})
	label := pick(m, []string{"meter", "feeder", "sensor_id"}, "Abgang", "pump", "main meter")
	ids := pick(m, []numbering{{"m%d", 1}, {"%d", 7}, {"2104-%02d", 1}, {"12-03-%d", 14}}, numbering{"%06d", 10400}, numbering{"99000000000000000%d", 1})
	var readings []string
	var numbers []numbering
	for range 1 + m.random.IntN(3) {
		name := pick(m, []string{"kw", "kvar", "volts"}, "T1", "U_T", "day_ahead", "min", "sec", "Amps A phase", "run_time", "second", "reading")
		if !slices.Contains(readings, name) {
			readings = append(readings, name)
			numbers = append(numbers, pick(m, []numbering{{"%d.5", 10}, {"%d", 10}, {"%d.0", 10}, {"%d.5", 31_000}, {"%d.0", 1_241_000_000}, {"%06d", 10_400}}))
		}
	}
	m.stated = mapping.Options{Zone: zone, RepeatedHour: mapping.ByRows}
	m.stated.State(mapping.Time, strings.Split(times.names, ",")...)
	m.stated.State(mapping.Label, label)
	m.stated.State(mapping.Reading, readings...)
	if strings.Contains(times.layout, "END") {
		m.stated.AfterDash = "end"
	}
	header, shown := fmt.Sprintf("%s,%s,%s", times.names, label, strings.Join(readings, ",")), zone
	if times.layout == time.DateTime && pick(m, []bool{false}, true) {
		header, shown, m.stated.SkipUntimed = header+"\nUTC,"+strings.Repeat(",kW", len(readings)), time.UTC, true
		m.stated.Zone = time.UTC
	}

	// The clocks go back three hours after the odd start.
	start := pick(m, []time.Time{time.Date(2027, pick(m, []time.Month{time.May, time.October}), 14, m.random.IntN(24), 0, 0, 0, zone)}, time.Date(2027, 10, 31, 0, 0, 0, 0, zone))
	things, hours := 1+m.random.IntN(3), 5+m.random.IntN(8)
	if start.Day() == 14 {
		hours = pick(m, []int{hours}, 1, 2) // as in a correction
	}
	var rows []string
	for i, amount := range m.random.Perm(things * hours) {
		at, id := start.Add(time.Duration(i/things)*time.Hour), fmt.Sprintf(ids.format, ids.first+i%things)
		cells := []string{strings.Replace(strings.ToUpper(at.In(shown).Format(times.layout)), "END", fmt.Sprintf("%02d", at.Hour()+1), 1), id}
		for j, name := range readings {
			cells = append(cells, fmt.Sprintf(numbers[j].format, numbers[j].first+amount))
			key, _ := series.KeyFromMap(map[string]string{"__name__": name, label: id})
			m.samples[fmt.Sprint(key, at.UnixMilli())], _ = strconv.ParseFloat(cells[len(cells)-1], 64)
		}
		rows = append(rows, strings.Join(cells, ","))
	}
	if m.random.IntN(2) == 0 {
		slices.Reverse(rows)
	}
	m.text = fmt.Sprintf("%s\n%s\n", header, strings.Join(rows, "\n"))
	return m
}

// read imports the table with some options, and then the flags that a question has offered.
func (m *madeUpTable) read(t *testing.T, options mapping.Options, flags ...string) (map[string]float64, error) {
	j := &importJob{Config: piped(m.text), spool: newSpool()}
	defer j.close()
	j.Mapping = options
	applyFlags(t, &j.Config, flags)
	if err := j.check(t.Context()); err != nil {
		return nil, err
	}
	got := make(map[string]float64)
	return got, j.deliver(t.Context(), func(key series.Key, samples chunk.Samples) error {
		for i, at := range samples.Times {
			got[fmt.Sprint(key, at)] = samples.Values[i]
		}
		return nil
	})
}

func applyFlags(t *testing.T, cfg *Config, words []string) {
	flags, o := pflag.NewFlagSet("import", pflag.ContinueOnError), &cfg.Mapping
	for name, role := range map[string]mapping.Role{
		"time-column": mapping.Time, "value-column": mapping.Reading, "label-column": mapping.OptionalLabel, "clock-column": mapping.Clock,
	} {
		flags.Func(name, "", func(header string) error { o.State(role, header); return nil })
	}
	flags.StringArrayVar(&o.Absent, "absent", nil, "")
	flags.BoolVar(&o.PeriodsFromZero, "periods-from-zero", false, "")
	flags.IntVar(&o.ClockDigits, "clock-digits", 0, "")
	flags.BoolVar(&o.IntervalEnd, "interval-end", false, "")
	flags.Func("tz", "", func(name string) (err error) { o.Zone, err = time.LoadLocation(name); return err })
	for name, text := range map[string]*string{
		"after-dash": &o.AfterDash, "repeated-hour": &o.RepeatedHour, "duplicates": &o.Duplicates,
		"time-unit": &o.Dialect.TimeUnit, "date-order": &o.Dialect.DateOrder,
	} {
		flags.StringVar(text, name, *text, "")
	}
	flags.DurationVar(&o.Period, "period", 0, "")
	flags.Func("day-start", "", func(clock string) (err error) { o.DayStart, err = mapping.ParseDayStart(clock); return err })
	dropped := flags.StringArray("drop-label", nil, "")
	if err := flags.Parse(words); err != nil {
		t.Fatal(err)
	}
	o.Labels = make(map[string]string)
	for _, name := range *dropped {
		o.Labels[name] = ""
	}
}

// follow tries each answer to each question, and reports whether some read the table exactly.
// One may fail, since the command tries each before it prints it.
func (m *madeUpTable) follow(t *testing.T, options mapping.Options, flags ...string) (isExact bool) {
	got, err := m.read(t, options, flags...)
	question, _ := errors.AsType[*mapping.Question](err)
	switch {
	case err == nil:
		return maps.Equal(got, m.samples)
	case question == nil || question.Choices == nil || len(flags) > 40:
		return false
	}
	for _, choice := range question.Choices {
		isExact = isExact || m.follow(t, options, slices.Concat(flags, choice.Flags)...)
	}
	return isExact
}

func TestAMadeUpTableIsReadExactlyOrAskedAbout(t *testing.T) {
	long.Only(t)
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	const tables = 1000
	plain, asked := 0, 0
	for seed := range uint64(tables) {
		m := makeUpTable(seed, oslo)
		if m.isPlain {
			plain++
		}
		unstated := mapping.Options{Zone: oslo, SkipUntimed: m.stated.SkipUntimed}
		got, err := m.read(t, unstated)
		switch question, _ := errors.AsType[*mapping.Question](err); {
		case err == nil && !maps.Equal(got, m.samples):
			t.Errorf("seed %d is misread:\n%s", seed, m.text)
		case err != nil && (m.isPlain || question == nil || question.Choices == nil):
			t.Errorf("seed %d is refused: %v\n%s", seed, err, m.text)
		case err != nil && !m.follow(t, unstated):
			t.Errorf("seed %d has no right answer: %v\n%s", seed, err, m.text)
		case err != nil:
			asked++
		}
		if got, err := m.read(t, m.stated); err != nil || !maps.Equal(got, m.samples) {
			t.Errorf("seed %d is not read by its flags: %v\n%s", seed, err, m.text)
		}
	}
	t.Logf("of %d tables, %d are plain, and %d others got a question", tables, plain, asked)
}

func TestSomeColumnsOfADayAreReadAsAllAreOrAskedAbout(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, format := range []string{"%02d:00", "%02d00", "%02d.00", "HE%02d", "Hour %d", "%d", "kWh %d:00"} {
		read := func(from, to int, flags ...string) (map[string]float64, error) {
			header, row := "date,meter", "2027-05-14,m"
			for hour := from; hour <= to; hour++ {
				header, row = header+","+fmt.Sprintf(format, hour), fmt.Sprintf("%s,%d.5", row, hour)
			}
			return (&madeUpTable{text: header + "\n" + row}).read(t, mapping.Options{}, flags...)
		}
		day, err := read(1, 24, "--clock-column", fmt.Sprintf(format, 1))
		if err != nil {
			t.Fatal(format, err)
		}
		for range 20 {
			from := 1 + random.IntN(24)
			to := from + random.IntN(25-from)
			got, err := read(from, to)
			maps.DeleteFunc(got, func(sample string, value float64) bool { return day[sample] == value })
			if _, asks := errors.AsType[*mapping.Question](err); len(got) > 0 || err != nil && !asks {
				t.Errorf("%s from %d to %d gives %v, %v", format, from, to, got, err)
			}
			got, err = read(from, to, "--clock-column", fmt.Sprintf(format, from))
			maps.DeleteFunc(got, func(sample string, value float64) bool { return day[sample] == value })
			if len(got) > 0 || err != nil {
				t.Errorf("%s from %d to %d gives %v, %v with the flag", format, from, to, got, err)
			}
		}
	}
}
