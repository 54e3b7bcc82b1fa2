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

func TestASavedDayShowsWhatItsPartIs(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", "--label=__name__=kwh", "--period=8h", sheet(t, "date,meter,SP1,SP2,SP3|2027-01-04,m,1.5,1.5,1.5")).Succeeded()
	c.Sluice("import", "--label=__name__=kwh", "--replace", sheet(t, "date,meter,SP2|2027-01-04,m,9.5")).Exited(1, "may be some times of day")

	c.Sluice("import", sheet(t, "time,mw|2027-01-04T00:00-08:00,1.5|2027-01-04T08:00-20:00,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "time,mw|2027-01-04 20:00,1.5")).Succeeded()
	c.Sluice("import", sheet(t, "time,mw|2027-01-05T00:00-08:00,4.5")).Exited(1, "--after-dash end")
}
