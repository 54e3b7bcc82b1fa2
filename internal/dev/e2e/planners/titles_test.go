package planners_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestATitleNeverMergesSeries(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	for i, table := range []string{
		"%s Substation|time,kw|%s,%d.5", "%s|time,kw|%s,%d.5", "Scenario: %s|time,meter,kw|%s,m,%d.5", "Standort %s|time,kw,kvar|%s,%d.5,",
		"%s Substation, Transformer 1|time,kw|%s,%d.5", "%s Substation|time,transformer,kw|%s,a,%d.5",
		"Time zone: UTC|%s Substation|time,kw|%s,%d.5", "Load in %s|time,feeder,value|%s,1,%d.5",
	} {
		user := importer{t, c.URL, fmt.Sprint("s", i)}
		command := fmt.Sprintf("import --server %s --label case=%s ", c.URL, user.label)
		first := sheet(t, fmt.Sprintf(table, "May", "T1", 1))
		for _, other := range []string{fmt.Sprintf(table, "June", "T2", 2), fmt.Sprintf(table[strings.Index(table, "|time")+1:], "T2", 2)} {
			if out, ok := user.run(command + first + " " + sheet(t, other)); ok || !strings.Contains(out, "their titles differ") {
				t.Errorf("%s is joined with another file of its run: %s", other, out)
			}
		}
		user.must(command + first)
		user.must(command + first) // running it again is harmless
		// The others have the same times, another time of the day, another year, and the same times as a correction.
		for name, other := range map[string]struct{ at, flags string }{
			"June": {"T1", ""}, "Mill": {"T2", ""}, "2030": {"2030-01-03 10:00", ""}, "Quay": {"T1", "--replace "},
		} {
			out, ok := user.run(command + other.flags + sheet(t, fmt.Sprintf(table, name, other.at, 2)))
			if ok {
				t.Fatalf("a second table like %s is saved unasked", table)
			}
			user.must(user.choose(out, "title="))
		}
		out := c.Sluice("export", "--match", fmt.Sprintf("{case=%q}", user.label), "--all-time", "--format", "ndjson").Succeeded()
		if strings.Count(out.Stdout, `"values":[2.5]`) != 4 || strings.Count(out.Stdout, `"values":[1.5]`) != 1 {
			t.Errorf("five tables like %s leave %s", table, out.Stdout)
		}
	}
}

func TestAFooterNeverMergesSeries(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	command := fmt.Sprintf("import --server %s --skip-untimed ", c.URL)
	first := sheet(t, "time,kw|T1,1.5|Meter A")
	user.must(command + first)
	user.must(command + first)
	out, ok := user.run(command + sheet(t, "time,kw|T2,2.5|Meter B"))
	if ok {
		t.Fatal("another meter's table is saved unasked")
	}
	user.must(user.choose(out, "title="))
	user.must(command + sheet(t, "time,kvar|T1,3.5|Total,3.5"))
	user.must(command + sheet(t, "time,kvar|T2,4.5|Total,4.5"))
	got := c.Sluice("export", "--match", "*", "--all-time", "--format", "ndjson").Succeeded().Stdout
	if !strings.Contains(got, "[1.5]") || !strings.Contains(got, "[2.5]") || !strings.Contains(got, "[3.5,4.5]") {
		t.Errorf("the cluster holds %s", got)
	}
}

func TestNothingInAHeaderThatTellsRunsApartIsLeftOut(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	for name, test := range map[string]struct{ table, first, second, flags string }{
		"readings": {"time,%s|%s,1.5", "kw", "kvar", "--label __name__=power"},
		"named":    {"date,%s_1|%s,1.5", "kWh", "kvarh", "--period 30m --clock-column FIRST_1 --label __name__=energy"},
		"periods":  {"date,%s_1|%s,1.5", "kWh", "kvarh", "--period 30m --clock-column FIRST_1"},
		"pq":       {"date,%s1|%s,1.5", "P", "Q", "--period 1h --clock-column FIRST1"},
		"signs":    {"date,kWh%s 1|%s,1.5", "+", "-", "--period 1h --clock-column 'kWhFIRST 1' --label unit=kwh"},
		"voltage":  {"time,kw,%s 22 kV|%s,1.5,", "Oslo", "Bergen", ""},
		"foreign":  {"time,Wirkleistung,%s|%s,1.5,", "Nord", "Süd", ""},
		"clocks":   {"date,%s 06:00|%s,1.5", "North", "South", "--clock-column 'FIRST 06:00'"},
		"corner":   {"%s,kw|%s,1.5", "North", "South", ""},
		"zoned":    {"%s time,kw|%s 00:00Z,1.5", "East", "West", ""},
		"apart":    {"time,kw,,Meter: %s|%s,1.5,,", "4711", "4712", ""},
		"remark":   {"time,Leistung,Zähler: %s|%s,1.5,", "4711", "4712", ""},
		"empty":    {"time,%s,kw|%s,,1.5", "North", "South", ""},
		"phase":    {"time,kw|,%s|%s,1.5", "A", "C", "--skip-untimed"},
		"unit":     {"time,power|,%s|%s,1.5", "kW", "MW", "--skip-untimed"},
	} {
		command := func(word, date string) string {
			flags := strings.Replace(test.flags, "FIRST", word, 1)
			return fmt.Sprintf("import --server %s --label case=%s %s %s", c.URL, name, flags, sheet(t, fmt.Sprintf(test.table, word, date)))
		}
		user.must(command(test.first, "2027-01-03"))
		user.must(command(test.first, "2027-01-03"))
		out, isSaved := user.run(command(test.second, "2027-01-04"))
		if isSaved {
			t.Errorf("%s: the tables merge", name)
			continue
		}
		user.must(user.choose(out, map[bool]string{true: "column=", false: "title="}[strings.Contains(test.flags, "--clock") || name == "readings"]))
		out, _ = user.run(command(test.first, "2027-01-05"))
		user.must(user.choose(out, "--drop-label"))
		got := c.Sluice("export", "--match", fmt.Sprintf("{case=%q}", name), "--all-time", "--format", "ndjson").Succeeded().Stdout
		if !strings.Contains(got, `"values":[1.5,1.5]`) || !strings.Contains(got, `"values":[1.5]`) {
			t.Errorf("%s: the cluster holds %s", name, got)
		}
	}
}

func TestARenamedColumnOverwritesNothingUnstated(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", "--label=__name__=power", sheet(t, "time,kw|T1,1.5")).Succeeded()
	c.Sluice("import", "--label=__name__=power", "--replace", sheet(t, "time,kvar|T1,9.5")).Exited(1, `"kvar"`, "--drop-label column", "\n0 samples saved")
	c.Sluice("import", "--label=__name__=power", "--replace", "--value-column=kw", sheet(t, "time,kw|T1,2.5")).Succeeded()
}

func TestAnOrdinaryFeedsNextFileNeedsNoFlag(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	for i, test := range []struct{ table, flags string }{
		{"ts,kw|%s,1.5", ""},
		{"Zeitstempel,kw|%s,1.5", ""},
		{"SETTLEMENTDATE,kw|%s,1.5", ""},
		{"interval_start_utc,kw|%s,1.5", ""},
		{",kw|%s,1.5", ""},
		{"Relevé,kw|%s,1.5", "--time-column Relevé"},
		{"time,kw,kvar,status,comment,|%s,1.5,,,,", ""},
		{"time,Oslo,Bergen,Bodø|%s,1.5,2.5,", ""},
		{"time,Active Power,Reactive Power,export_kw|%s,1.5,,", ""},
		{"time,kw|UTC,kW|%s,1.5", "--skip-untimed"},
		{"time,kw|%s,1.5", "--label __name__=power_kw"},
		{"time,kw|%s,1.5", "--label __name__=power --value-column kw"},
		{"time,reading|%s,1.5", "--label __name__=power"},
		{"date,HE01|%s,1.5", "--clock-column HE01"},
		{"date,kWh_1|%s,1.5", "--period 30m --label unit=kWh"},
	} {
		for _, date := range []string{"2027-01-03", "2027-01-04"} {
			user.must(fmt.Sprintf("import --server %s --label case=%d %s %s", c.URL, i, test.flags, sheet(t, fmt.Sprintf(test.table, date))))
		}
	}
}

func TestOneFlagSettlesAFeedsTitles(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	c.Sluice("import", sheet(t, "Line Losses|time,site,kw|T1,North,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "Acme Energy|time,site,kw|T1,South,1.5")).Succeeded() // other series need none
	out, _ := user.run(fmt.Sprintf("import --server %s %s", c.URL, sheet(t, "Line Losses|time,site,kw|T2,North,2.5")))
	user.must(user.choose(out, "--drop-label title"))
	c.Sluice("import", "--drop-label=title", "--replace", sheet(t, "Corrected|time,site,kw|T2,North,3.5")).Succeeded()
	if got := c.Sluice("export", "--match", `{site="North"}`, "--all-time", "--format", "ndjson").Succeeded().Stdout; !strings.Contains(got, "[1.5,3.5]") {
		t.Errorf("the cluster holds %s", got)
	}
}
