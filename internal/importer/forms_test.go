package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	arrowgo "github.com/apache/arrow-go/v18/arrow"
)

// A grid is a table's header and rows.
type grid [][]string

// readings returns a row for each meter and quarter of an hour.
func readings(header string, meters, times int, row func(meter, quarter int, at string) string) grid {
	g := grid{strings.Split(header, ",")}
	for meter := range meters {
		for quarter := range times {
			at := time.UnixMilli(midnight).UTC().Add(time.Duration(quarter) * 15 * time.Minute).Format(time.DateTime)
			g = append(g, strings.Split(row(meter, quarter, at), ","))
		}
	}
	return g
}

func (g grid) csv() string {
	var text strings.Builder
	for _, row := range g {
		text.WriteString(strings.Join(row, ",") + "\n")
	}
	return text.String()
}

func (g grid) arrow(t *testing.T) string {
	var fields []arrowgo.Field
	var rows []string
	for _, name := range g[0] {
		fields = append(fields, arrowgo.Field{Name: name, Type: arrowgo.BinaryTypes.String})
	}
	for _, row := range g[1:] {
		var cells []string
		for i, text := range row {
			cells = append(cells, fmt.Sprintf("%q:%q", g[0][i], text))
		}
		rows = append(rows, "{"+strings.Join(cells, ",")+"}")
	}
	return arrowTable(t, false, fields, "["+strings.Join(rows, ",")+"]")
}

func (g grid) shuffled(random *rand.Rand) (out grid) {
	columns := random.Perm(len(g[0]))
	for _, row := range g {
		var cells []string
		for _, column := range columns {
			cells = append(cells, row[column])
		}
		out = append(out, cells)
	}
	rows := out[1:]
	random.Shuffle(len(rows), func(i, j int) { rows[i], rows[j] = rows[j], rows[i] })
	return out
}

// long moves all rows but the first beyond those that decide the columns' roles.
func (g grid) long() string {
	return g[:2].csv() + strings.Repeat(strings.Repeat(" ", 1<<10)+"\n", 3<<10) + g[2:].csv()
}

// folder cuts the table into files of so many rows.
func (g grid) folder(t *testing.T, rows int) Config {
	texts := make(map[string]string)
	for part := range slices.Chunk(g[1:], rows) {
		texts[fmt.Sprint(len(texts), ".csv")] = slices.Concat(g[:1], part).csv()
	}
	return Config{Paths: []string{write(t, texts)}}
}

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}

func TestTheFormOfATableChangesNoSample(t *testing.T) {
	status := func(meter, quarter int) string { return either(quarter/4 == 2+meter, "estimated", "measured") }
	ownMoment := func(meter int, at string) string { return fmt.Sprint(at[:len(at)-1], meter) }
	for name, c := range map[string]struct {
		grid
		// want is the number of series, or after "!" a part of the refusal of the table as it stands.
		want string
		// sound says that no form may be refused.
		sound bool
	}{
		"a status beside value": {readings("time,meter,value,status", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,m%d,%d.5,%s", at, m, q, status(m, q))
		}), "!--drop-label status", false},
		"a status and its code": {readings("time,Anlage,value,x,status_code", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,a%d,%d.5,%s,%.1[4]s", at, m, q, status(m, q))
		}), "!--drop-label", false},
		"a status in a few rows": {readings("time,kw,x", 1, 12, func(m, q int, at string) string {
			return fmt.Sprintf("%s,%d.5,%s", at, q, status(m, q))
		}), "!--drop-label x", false},
		"a remark for each row": {readings("time,Anlage,value,x", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,a%d,%d.5,%c%c", at, m, q, 'a'+m, 'a'+q)
		}), "!--drop-label x", false},
		"readings that begin late": {readings("time,kw,pv", 1, 48, func(_, q int, at string) string {
			return fmt.Sprintf("%s,%d.5,%s", at, q, either(q < 40, "No Data", fmt.Sprint(q, ".5")))
		}), "!pv", false},
		"readings with the name of a thing": {readings("time,ambient,transformer", 1, 96, func(_, q int, at string) string {
			return fmt.Sprintf("%s,%d.5,%d", at, q, 55+q*7%5)
		}), "!--value-column ambient --value-column transformer", false},
		"what is known of each meter": {readings("time,meter,site,unit,value", 4, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,%c,o%d,%s,%d.5", at, 'a'+m, m, either(m < 2, "sun", "wind"), q)
		}), "4", true},
		"meters at their own moments": {readings("time,meter,customer,kw", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,m%d,%s,%d.5", ownMoment(m, at), m+1, either(m < 2, "home", "farm"), q)
		}), "3", true},
		"series that are spelled out": {readings("time,__name__,firmware,value", 1, 24, func(_, q int, at string) string {
			return fmt.Sprintf("%s,info,%s,1.0", at, either(q < 12, "old", "new"))
		}), "2", false},
		"a status of a meter with gaps": {readings("time,meter,value,x", 2, 96, func(m, q int, at string) string {
			return fmt.Sprintf("%s,m%d,%s,%s", at, m, either(q%5 == 0, "", "1.5"), either(q < 48, "read", "guessed"))
		}), "!--drop-label x", false},
		"a name for each stretch of readings": {readings("time,meter,value,x", 1, 240, func(_, q int, at string) string {
			return fmt.Sprintf("%s,m,%s,%c", at, either(q%16 < 4, "", "1.5"), 'a'+q/16)
		}), "!--drop-label x", false},
		"a historian's tags": {readings("time,tag,value", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,%c,%d.5", ownMoment(m, at), 'a'+m, q)
		}), "3", true},
		"an interval and its receipt": {readings("interval_start,interval_end,meter,kw", 3, 24, func(m, q int, at string) string {
			return fmt.Sprintf("%s,%s,m%d,%d.5", at, ownMoment(9, at), m, q)
		}), "![--time-column interval_start]", false},
	} {
		t.Run(name, func(t *testing.T) {
			want, _ := delivered(t, piped(c.csv()))
			if c.want[0] == '!' {
				require(t, want, c.want)
			} else {
				require(t, fmt.Sprint(strings.Count(want, "{")), c.want)
			}
			random := rand.New(rand.NewPCG(1, 2))
			forms := map[string]Config{"long": piped(c.long()), "Arrow": piped(c.arrow(t)), "folder": c.folder(t, 4)}
			for i := range 5 {
				forms[fmt.Sprint("shuffled ", i)] = piped(c.shuffled(random).csv())
				forms[fmt.Sprint("shuffled folder ", i)] = c.shuffled(random).folder(t, 30)
			}
			for form, cfg := range forms {
				if got, _ := delivered(t, cfg); got != want && (c.sound || got[0] != '!') {
					t.Errorf("%s gives %.400s\nwant %.400s", form, got, want)
				}
			}
		})
	}
}

func TestAMidnightBelowItsDaysLastRowRaisesADoubt(t *testing.T) {
	day := func(header, format string, hours ...int) (text string) {
		for _, hour := range hours {
			text += fmt.Sprintf(format, hour%24, hour)
		}
		return header + text
	}
	for header, format := range map[string]string{"date,time,kw\n": "2027-05-14,%02d:00,%d\n", "time,kw\n": "2027-05-14 %02d:00,%d\n"} {
		ending := day(header, format, 6, 12, 18, 24)
		got, _ := delivered(t, piped(ending))
		require(t, got, "!line 5: the time 00:00 follows the last time of its own date")
		for start, want := range map[time.Duration]string{
			time.Minute: "06:00=6 12:00=12 18:00=18 00:00=24", 0: "00:00=24 06:00=6 12:00=12 18:00=18",
		} {
			cfg := piped(ending)
			cfg.Mapping.DayStart = &start
			got, _ = delivered(t, cfg)
			require(t, got, `{__name__="kw"} `+want)
		}
		for _, hours := range [][]int{{0, 6, 12, 18}, {18, 12, 6, 0}} {
			got, _ = delivered(t, piped(day(header, format, hours...)))
			require(t, got, `{__name__="kw"} 00:00=0 06:00=6 12:00=12 18:00=18`)
		}
	}
}

func TestAFolderThatContradictsTheJSONRaisesADoubt(t *testing.T) {
	dir := write(t, map[string]string{"feeder=f7/a.csv": "labels;time;value\n{\"feeder\":\"f1\"};2027-05-14;1\n"})
	requireOfFolder(t, dir, "![--label-column feeder] [--label-column labels]")
}

func TestCommasInTimesAndNumbersPartNoCells(t *testing.T) {
	for header, name := range map[string]string{"Zeit;Leistung": "Leistung", "Date, Time;Power, kW": "Power, kW", "time;kw": "kw"} {
		cfg := piped(header + "\n13.11.2026, 10:30;41,5\n13.11.2026, 10:45;42,7\n")
		cfg.Mapping.Zone = time.UTC
		got, _ := delivered(t, cfg)
		require(t, got, fmt.Sprintf("{__name__=%q} 10:30=41.5 10:45=42.7", name))
	}
}
