package planners_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestATitleNeedsNoKnownWordToKeepItsTableApart(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	for i, table := range []string{
		"%s Substation|time,kw|T1,%d.5", "Umspannwerk %s|time,P,Q|T1,%d.5,", "%s|time,kw|T1,%d.5", "Scenario: %s|time,kw|T1,%d.5",
		"%s Substation, Transformer 1|time,kw|T1,%d.5", "%s Substation|time,transformer,kw|T1,a,%d.5",
		"Time zone: UTC|%s Substation|time,kw|T1,%d.5", "%s Substation|time,Feeder 1,Feeder 2|T1,%d.5,",
	} {
		user := importer{t, c.URL, fmt.Sprint("s", i)}
		for value, name := range []string{"Harbour", "Mill", "Quay"} {
			command := fmt.Sprintf("import --server %s --label case=%s --replace %s", c.URL, user.label, sheet(t, fmt.Sprintf(table, name, value)))
			if out, ok := user.run(command); !ok {
				user.must(user.choose(out, name))
			}
		}
		out := c.Sluice("export", "--match", fmt.Sprintf("{case=%q}", user.label), "--day", "2027-01-03", "--format", "ndjson").Succeeded()
		if strings.Count(out.Stdout, `"values"`) != 3 {
			t.Errorf("three tables like %s leave %s", table, out.Stdout)
		}
	}
}

func TestThePrintedLabelDiffersWhereTitlesDo(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	user := importer{T: t}
	titles := []string{
		"Load forecast 2030", "Load forecast 2035", "Load forecast 2040", "Bay Q2", "Bay Q3", "Quay (MW)", "Quay (MVAr)",
		"Peak load forecast 2035", "Peak load forecast 2040",
	}
	for i, title := range titles {
		if out, ok := user.run("import --replace --server " + c.URL + " " + sheet(t, fmt.Sprintf("%s|time,kw|T1,%d.5", title, i))); !ok {
			user.must(user.choose(out, "title="))
		}
	}
	out := c.Sluice("export", "--match", "kw", "--day", "2027-01-03", "--format", "ndjson").Succeeded()
	if strings.Count(out.Stdout, `"values"`) != len(titles) {
		t.Errorf("%d tables leave %s", len(titles), out.Stdout)
	}
}

func TestATitledSecondFileIsOfferedTheLikelyCommandFirst(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	for i, test := range []struct{ first, second, flags, offered string }{
		{"Turbine 1|time,plant,kw|T1,Harbour,1.5", "Turbine 2|time,plant,kw|T2,Harbour,2.5", "", "--label turbine=2"},
		{"Phase A|time,kw|T1,1.5", "Phase B|time,kw|T2,2.5", "", "--label phase=B"},
		{"Substation 2|time,feeder,kw|T1,1,1.5|T1,2,1.5", "Substation 1|time,feeder,kw|T1,1,2.5|T1,2,2.5", "--replace", "title=Substation 1"},
		{"Acme Energy|time,feeder,kw|T1,F1,1.5", "Acme Energy|time,feeder,kw|T1,F1,2.5", "--replace", "--drop-label title"},
	} {
		command := fmt.Sprintf("import --server %s --label case=s%d %s ", c.URL, i, test.flags)
		user.must(command + sheet(t, test.first))
		if out, ok := user.run(command + sheet(t, test.second)); ok || !strings.Contains(user.working(out, 1)[0], test.offered) {
			t.Errorf("%s is not offered %s first: %s", test.second, test.offered, out)
		}
	}
}

func TestADailyFileUnderAPlainTitleNeedsNoFlag(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	for i, table := range []string{
		"Active power|time,kw|%s,1.5", "Half-hourly demand|time,kw|%s,1.5", "Load forecast|time,kw|%s,1.5",
		"Channel: 1|time,site,kw|%s,north,1.5", "Acme Smart Meter Web|time,site,kw|%s,north,1.5",
	} {
		for _, at := range []string{"T1", "T2"} {
			c.Sluice("import", fmt.Sprint("--label=case=s", i), sheet(t, fmt.Sprintf(table, at))).Succeeded()
		}
	}
}

func TestPassingATitleOverKeepsTheColumnOfItsKind(t *testing.T) {
	t.Parallel()
	c, user := up(t, 1), importer{T: t}
	out, _ := user.run(fmt.Sprintf("import --server %s %s %s", c.URL,
		sheet(t, "Site load report|Exported by kari|time,site,kw|T1,North,1.5"), sheet(t, "Site load report|Exported by ola|time,site,kw|T2,North,2.5")))
	user.must(user.choose(out, "--drop-label"))
	if got := c.Sluice("export", "--match", "kw", "--all-time", "--format", "ndjson").Succeeded().Stdout; !strings.Contains(got, "North") {
		t.Errorf("the site is gone from %s", got)
	}
}

func TestASavedDayShowsWhatItsPartIs(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", "--label=__name__=kwh", "--period=8h", sheet(t, "date,meter,SP1,SP2,SP3|2027-01-04,m,1.5,1.5,1.5")).Succeeded()
	c.Sluice("import", "--label=__name__=kwh", "--replace", sheet(t, "date,meter,SP2|2027-01-04,m,9.5")).Exited(1, "may be some times of day")

	c.Sluice("import", sheet(t, "time,mw|2027-01-04T00:00-08:00,1.5|2027-01-04T08:00-20:00,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "time,mw|2027-01-04 20:00,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "time,mw|2027-01-05T00:00-08:00,4.5")).Exited(1, "--after-dash end")
}
