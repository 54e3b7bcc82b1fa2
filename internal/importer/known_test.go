package importer

import (
	"strings"
	"testing"
	"time"

	arrowgo "github.com/apache/arrow-go/v18/arrow"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// readTables is delivered for the files of one run, which have bars for line feeds.
func readTables(t *testing.T, o mapping.Options, tables ...string) string {
	texts := make(map[string]string)
	for i, table := range tables {
		texts[string(rune('a'+i))] = strings.ReplaceAll(table, "|", "\n")
	}
	got, _ := delivered(t, Config{Paths: []string{write(t, texts)}, Mapping: o})
	return got
}

func TestACorrectionIsSpeltAsItsTableWas(t *testing.T) {
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		// Both tables give the sample.
		whole, part, sample string
		options             mapping.Options
	}{
		"a point between thousands": {whole: `time,kw|2027-05-14 06:00,"987,5"|2027-05-14 07:00,1.250`, part: "time,kw|2027-05-14 07:00,1.250", sample: "07:00=1250"},
		"a night after a date": {
			whole: "time,kw|2027-05-14 08:00-18:00,1|2027-05-14 18:00-08:00,9", part: "time,kw|2027-05-14 18:00-08:00,9", sample: "18:00=9",
		},
		"the repeated hour": {
			whole:  "time,kw|2027-10-31 02:15,9|2027-10-31 02:45,2|2027-10-31 02:15,3|2027-10-31 03:00,4",
			part:   "time,kw|2027-10-31 02:15,9|2027-10-31 03:00,4",
			sample: "00:15=9", options: mapping.Options{Zone: oslo, RepeatedHour: mapping.ByRows},
		},
		// Only times of day are compared, so this case needs a day on which the clocks change.
		"the end of a day in Access": {
			whole:  "date,time,kw|2027-10-31,1899-12-30 23:00,1|2027-10-31,1899-12-31 00:00,9",
			part:   "date,time,kw|2027-10-31,1899-12-31 00:00,9",
			sample: "23:00=9", options: mapping.Options{Zone: oslo},
		},
	} {
		t.Run(name, func(t *testing.T) {
			if whole := readTables(t, test.options, test.whole); !strings.Contains(whole, test.sample) {
				t.Fatalf("the whole table gives %s", whole)
			}
			knownbug.Expect(t, "the part is misread", func(t *testing.T) {
				if part := readTables(t, test.options, test.part); part[0] != '!' && !strings.Contains(part, test.sample) {
					t.Errorf("the part is misread as %s", part)
				}
			})
		})
	}
}

func TestNothingThatTellsTablesApartIsLeftOut(t *testing.T) {
	named := mapping.Options{Labels: map[string]string{"__name__": "load"}}
	named.State(mapping.Reading, "north", "south")
	tagged := func(date, meter string) string {
		fields := []arrowgo.Field{
			{Name: "date", Type: arrowgo.FixedWidthTypes.Date32}, {Name: "kw", Type: arrowgo.PrimitiveTypes.Float64},
			{Name: "tags", Type: arrowgo.StructOf(arrowgo.Field{Name: "meter", Type: arrowgo.BinaryTypes.String})},
		}
		return arrowTable(t, false, fields, `[{"date": "`+date+`", "kw": 1, "tags": {"meter": "`+meter+`"}}]`)
	}
	structs, _ := delivered(t, Config{Paths: []string{write(t, map[string]string{"a": tagged("2027-05-14", "a"), "b": tagged("2027-05-15", "b")})}})
	for name, got := range map[string]string{
		"a footer":        readTables(t, mapping.Options{SkipUntimed: true}, "time,kw|2027-05-14 06:00,1|Meter A", "time,kw|2027-05-14 07:00,2|Meter B"),
		"a column's name": readTables(t, named, "time,north|2027-05-14 06:00,1", "time,south|2027-05-14 07:00,2"),
		"a struct":        structs,
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the tables merge", func(t *testing.T) {
				if got[0] != '!' && strings.Count(got, "{") == 1 {
					t.Errorf("the tables merge into %s", got)
				}
			})
		})
	}
}
