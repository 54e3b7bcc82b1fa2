package importer

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// write puts files into a new folder, and returns it.
func write(t *testing.T, texts map[string]string) string {
	dir := t.TempDir()
	for name, text := range texts {
		path := filepath.Join(dir, name)
		if err := cmp.Or(os.MkdirAll(filepath.Dir(path), 0o777), os.WriteFile(path, []byte(text), 0o666)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// delivered returns what an import would send, as "{key} 01:30=5 02:00=6", or its error after "!".
func delivered(t *testing.T, cfg Config) (string, Report) {
	if cfg.Note == nil {
		cfg.Note = func(string) {}
	}
	j := &importJob{Config: cfg, spool: newSpool()}
	defer j.close()
	var words []string
	var last series.Key
	err := j.check(t.Context())
	if err == nil {
		err = j.deliver(t.Context(), func(key series.Key, samples chunk.Samples) error {
			if !bytes.Equal(key, last) {
				words, last = append(words, key.String()), bytes.Clone(key)
			}
			for i, when := range samples.Times {
				words = append(words, fmt.Sprint(time.UnixMilli(when).UTC().Format("15:04="), samples.Values[i]))
			}
			return nil
		})
	}
	if q, ok := errors.AsType[*mapping.Question](err); ok {
		for _, choice := range q.Choices {
			err = fmt.Errorf("%w [%s]", err, mapping.ShellLine(choice.Flags...))
		}
	}
	if err != nil {
		return "!" + err.Error(), j.report
	}
	return strings.Join(words, " "), j.report
}

func piped(text string) Config { return Config{Paths: []string{Stdin}, Stdin: strings.NewReader(text)} }

func require(t *testing.T, got, want string) {
	t.Helper()
	cause, mustFail := strings.CutPrefix(want, "!")
	failsRightly := mustFail && strings.HasPrefix(got, "!") && strings.Contains(got, cause)
	if got != want && !failsRightly {
		t.Errorf("got %s\nwant %s", got, want)
	}
}

func TestDuplicates(t *testing.T) {
	const text = "time,kw\n2027-05-14 06:00,1\n2027-05-14 07:00,5\n2027-05-14 06:00,2\n2027-05-14 07:00,5\n"
	for choice, want := range map[string]string{
		Fail: "!line 2 and line 4", mapping.First: `{__name__="kw"} 06:00=1 07:00=5`, mapping.Last: `{__name__="kw"} 06:00=2 07:00=5`,
	} {
		cfg := piped(text)
		cfg.Mapping.Duplicates = choice
		got, report := delivered(t, cfg)
		require(t, got, want)
		if choice != Fail && report.Duplicates != 2 {
			t.Errorf("%s counts %d duplicates", choice, report.Duplicates)
		}
	}
	dir := write(t, map[string]string{"a.csv": "time,kw\n2027-05-14,1\n", "b.csv": "time,kw\n\n2027-05-14,2\n"})
	got, _ := delivered(t, Config{Paths: []string{filepath.Join(dir, "a.csv"), filepath.Join(dir, "b.csv")}})
	require(t, got, "!a.csv, line 2 and "+filepath.Join(dir, "b.csv")+", line 3")
}

func TestEachFileSettlesTheRepeatedHourByItsOwnRows(t *testing.T) {
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	const night, whole = "02:00,2 02:00,1 01:00,0", `{__name__="kw"} 23:00=0 00:00=1 01:00=2`
	for _, c := range []struct{ a, b, want string }{
		{"03:00,3 " + night, "03:00,3 " + night, whole + " 02:00=3"},
		{"01:00,0", night, whole},
		{night, "01:00,0", whole},
		{"03:00,3 " + night, "03:00,3 02:00,2 02:00,1", whole + " 02:00=3"},
	} {
		text := func(rows string) string { return "time,kw" + strings.ReplaceAll(" "+rows, " ", "\n2027-10-31 ") }
		cfg := Config{Paths: []string{write(t, map[string]string{"a.csv": text(c.a), "b.csv": text(c.b)})}}
		cfg.Mapping.Zone, cfg.Mapping.RepeatedHour = oslo, mapping.ByRows
		got, _ := delivered(t, cfg)
		require(t, got, c.want)
	}
}

// In Oslo, the clocks show 02:00 at 00:00 UTC and again at 01:00.
func TestTheOrderOfRowsSettlesTheRepeatedHour(t *testing.T) {
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	const whole = "23:30=0 00:00=1 00:30=2 01:00=3 01:30=4 02:00=5"
	for _, c := range []struct{ rows, choice, want string }{
		{"01:30,0 02:00,1 02:30,2 02:00,3 02:30,4 03:00,5", "", whole},
		{"03:00,5 02:30,4 02:00,3 02:30,2 02:00,1 01:30,0", "", whole},
		{"01:30,0 02:00,1 02:00,3 02:30,2 02:30,4 03:00,5", "", "!--repeated-hour"},
		{"01:30,0 02:00,1 02:00,3 02:30,2 02:30,4 03:00,5", mapping.First, whole},
		{"03:00,5 02:30,2 02:30,4 02:00,1 02:00,3 01:30,0", "", "!--repeated-hour"},
		{"03:00,5 02:30,2 02:30,4 02:00,1 02:00,3 01:30,0", mapping.First, whole},
		{"01:30,0 02:00,3 02:00,1 02:30,4 02:30,2 03:00,5", mapping.Last, whole},
		{"02:00,1 02:00,2", "", "!--repeated-hour"},
		{"02:00,1 02:00,2", mapping.ByRows, "!--repeated-hour first"},
		{"01:00,0 02:00,1 02:00,2 03:00,3", "", "![--repeated-hour rows]"},
		{"03:00,3 02:00,2 02:00,1 01:00,0", mapping.ByRows, "23:00=0 00:00=1 01:00=2 02:00=3"},
		{"01:00,0 02:00, 02:00,2 03:00,3", mapping.ByRows, "23:00=0 01:00=2 02:00=3"},
		{"01:30,0 02:00,1", "", "![--repeated-hour unbroken]"},
		{"01:30,0 02:00,1", mapping.ByRows, "![--repeated-hour unbroken]"},
		{"01:30,0 02:00,1", mapping.Last, "!the other one"},
		{"02:15,4 03:00,5", mapping.First, "!the other one"},
		{"01:30,0 02:00,1", mapping.Unbroken, "23:30=0 00:00=1"},
		{"02:30,4 03:00,5", mapping.Unbroken, "01:30=4 02:00=5"},
		{"01:00,0 02:00,1 03:00,3", "", "!--repeated-hour"},
		{"01:00,0 02:00,1 03:00,3", mapping.Last, "23:00=0 01:00=1 02:00=3"},
		{"01:00,0 02:00,1 03:00,3", mapping.First, "23:00=0 00:00=1 02:00=3"},
		{"01:30,0 02:00,1 02:30,2 03:00,3", mapping.First, "23:30=0 00:00=1 00:30=2 02:00=3"},
		{"02:00,1 05:00,3", mapping.First, "00:00=1 04:00=3"},
		{"02:00,1 01:00,0 02:00,2 03:00,3", "", "!--repeated-hour"},
		{"02:00,1 02:00,2 02:00,3", "", "!--repeated-hour"},
	} {
		cfg := piped("time,kw" + strings.ReplaceAll(" "+c.rows, " ", "\n2027-10-31 "))
		cfg.Mapping.Zone, cfg.Mapping.RepeatedHour = oslo, c.choice
		got, _ := delivered(t, cfg)
		require(t, strings.TrimPrefix(got, `{__name__="kw"} `), c.want)
	}
}

func TestTimesThatEndTheirIntervals(t *testing.T) {
	newYork, err := time.LoadLocation("America/New_York")
	if err != nil {
		t.Fatal(err)
	}
	for rows, want := range map[string]string{
		"2027-11-07 01:00,1\n2027-11-07 02:00,2\n2027-11-07 02:00,3\n2027-11-07 03:00,4": "05:00=1 06:00=2 07:00=3 08:00=4",
		"2027-03-14 01:00,1\n2027-03-14 02:00,2\n2027-03-14 04:00,3":                     "06:00=1 07:00=2 08:00=3",
	} {
		for told, want := range map[bool]string{true: `{__name__="kw"} ` + want, false: "!--interval-end"} {
			cfg := piped("time,kw\n" + rows)
			cfg.Mapping.Zone, cfg.Mapping.IntervalEnd, cfg.Mapping.RepeatedHour = newYork, told, mapping.Unbroken
			got, _ := delivered(t, cfg)
			require(t, got, want)
		}
	}
}

func TestCSVFromAPipeGetsANotice(t *testing.T) {
	const text = "meter,timestamp,value\na,2027-05-14T06:00:00Z,1\n"
	file := Config{Paths: []string{filepath.Join(write(t, map[string]string{"a.csv": text}), "a.csv")}}
	for i, cfg := range []Config{piped(text), file} {
		var notes string
		cfg.Note = func(note string) { notes += note }
		delivered(t, cfg)
		if strings.Contains(notes, "cut short") != (i == 0) {
			t.Errorf("%v gets the notes %q", cfg.Paths, notes)
		}
	}
}

func TestFoldersAddColumns(t *testing.T) {
	texts := map[string]string{
		"site=a%2Fb/year=2027/0.csv": "time,kw\n2027-05-14 06:00,1\n",
		"site=c/year=2027/0.csv":     "time,kw\n2027-05-14 06:00,2\n",
		"_temporary/1.csv":           "time,kw\n2027-05-14 07:00,9\n",
	}
	got, _ := delivered(t, Config{Paths: []string{write(t, texts)}})
	require(t, got, `{__name__="kw",site="a/b"} 06:00=1 {__name__="kw",site="c"} 06:00=2`)
	texts["site=d/year=2027/0.csv"] = "kw,time\n3,2027-05-14 06:00\n"
	got, _ = delivered(t, Config{Paths: []string{write(t, texts)}})
	require(t, got, `{__name__="kw",site="a/b"} 06:00=1 {__name__="kw",site="c"} 06:00=2 {__name__="kw",site="d"} 06:00=3`)
	got, _ = delivered(t, Config{Paths: []string{t.TempDir()}, Unchecked: true})
	require(t, got, "!nothing to read")
}

func TestSkippingEveryRowIsAnError(t *testing.T) {
	cfg := piped("period,kw\nearly,1.5\nlate,2.5\n")
	cfg.Mapping.State(mapping.Time, "period")
	cfg.Mapping.SkipUntimed = true
	got, _ := delivered(t, cfg)
	require(t, got, `!no row has a time: line 2 (data row 1): time "early"`)
}

func TestJSONLinesOfAnotherStore(t *testing.T) {
	const text = `{"metric":{"a":"b"},"values":[2,null,1],"timestamps":[120000,180000,60000]}`
	got, _ := delivered(t, piped(`{"metric":{"a":"b"},"values":[1],"timestamps":[60000]}`))
	require(t, got, "!--unchecked")
	cfg := piped(text)
	cfg.Unchecked = true
	got, report := delivered(t, cfg)
	require(t, fmt.Sprint(got, " ", report.Absent), `{a="b"} 00:01=1 00:02=2 1`)
}

func TestSpoolSortsAcrossRuns(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	s := newSpool()
	defer s.close()
	s.maxSamples = 1500
	want := make(map[string][]mapping.Sample)
	for line := range int64(20_000) {
		key := fmt.Sprint(random.IntN(1 + random.IntN(30)))
		sample := mapping.Sample{
			Time: random.Int64N(3000) - 1000, Value: random.NormFloat64(), Line: line, Kind: mapping.TimeKind(line % 3), Absent: line%5 == 0,
		}
		want[key] = append(want[key], sample)
		if err := s.add([]series.Key{series.Key(key)}, []mapping.Sample{sample}, 0); err != nil {
			t.Fatal(err)
		}
	}
	var keys []string
	got := make(map[string][]mapping.Sample)
	err := cmp.Or(s.endInput(), s.each(t.Context(), func(key series.Key, samples []mapping.Sample) error {
		keys, got[string(key)] = append(keys, string(key)), append(got[string(key)], samples...)
		return nil
	}))
	for _, samples := range want {
		slices.SortStableFunc(samples, func(a, b mapping.Sample) int { return cmp.Compare(a.Time, b.Time) })
	}
	if err != nil || len(s.runs) < 10 || !slices.IsSorted(keys) || !maps.EqualFunc(got, want, slices.Equal) {
		t.Errorf("%d runs don't merge into the sorted input: %v", len(s.runs), err)
	}
}

func TestHourEndingAsGridOperatorsWriteIt(t *testing.T) {
	chicago, err := time.LoadLocation("America/Chicago")
	if err != nil {
		t.Fatal(err)
	}
	for rows, want := range map[string]string{
		"2026-11-01 01:00,1\n2026-11-01 02:00,2\n2026-11-01 02:00 DST,3\n2026-11-01 03:00,4":     "06:00=1 07:00=2 08:00=3 09:00=4",
		"2026-11-01 01:00 DST,1\n2026-11-01 02:00 DST,2\n2026-11-01 02:00,3\n2026-11-01 03:00,4": "06:00=1 07:00=2 08:00=3 09:00=4",
		"2026-03-08 01:00,1\n2026-03-08 03:00,2\n2026-03-08 04:00,3":                             "07:00=1 08:00=2 09:00=3",
		"2026-03-08 01:00,1\n2026-03-08 02:00,2\n2026-03-08 03:00,3":                             "!would be one instant",
		"2026-03-08 02:30,1":     "!02:30:00 does not exist in America/Chicago, where the clocks skip it; if the file",
		"2026-07-01 02:00 EET,1": "!02:00:00 EET does not exist",
	} {
		cfg := piped("Hour Ending,kw\n" + rows)
		cfg.Mapping.Zone, cfg.Mapping.IntervalEnd, cfg.Mapping.RepeatedHour = chicago, true, mapping.ByRows
		got, _ := delivered(t, cfg)
		require(t, strings.TrimPrefix(got, `{__name__="kw"} `), want)
	}
}
