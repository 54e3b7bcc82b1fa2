package planners_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// sheet writes a table that has bars for line feeds, and T1 and T2 for times.
func sheet(t *testing.T, table string) (path string) {
	path = filepath.Join(t.TempDir(), "t.csv")
	table = strings.NewReplacer("|", "\n", "T1", "2027-01-03T10:00:00Z", "T2", "2027-01-03T11:00:00Z").Replace(table)
	check(t, os.WriteFile(path, []byte(table), 0o666))
	return path
}

func TestNoPrintedCorrectionMovesOtherSeries(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	c.Sluice("import", sheet(t, "time,meter,kw,status|T1,a,10,estimated|T1,b,10,actual")).Succeeded()
	c.Sluice("import", "--label=__name__=load", sheet(t, "time,meter,kw,kvar|T1,a,10,2|T2,a,10,2")).Succeeded()
	c.Sluice("import", sheet(t, "time,meter,feeder,amps|T1,a,f1,1.5|T2,b,f2,50.5")).Succeeded()
	for hint, args := range map[string][]string{
		"No flag takes every row":   {sheet(t, "time,meter,amps|T1,a,2.5|T1,b,50.5")},
		"no --label that they lack": {"--label=site=north", sheet(t, "time,meter,feeder,amps|T1,a,f1,2.5")},
		"apart from the others":     {sheet(t, "time,meter,kw,status|T1,a,12,actual|T1,b,10,actual")},
		"each table by itself":      {"--label=__name__=load", sheet(t, "time,meter,kw|T1,a,12"), sheet(t, "time,meter,kvar|T2,a,3")},
	} {
		if out := c.Sluice("import", append(args, "--replace")...).Exited(1, hint); strings.Contains(out.Stderr, "into the saved series") {
			t.Errorf("a command is offered that spoils other series:\n%s", out.Stderr)
		}
	}
	c.Sluice("import", "--replace", "--label=status=estimated", sheet(t, "time,meter,kw,status|T1,b,10,actual")).Exited(1, "count twice")
}

func TestTheClusterRefusesAConflictThatIsNotCompared(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	const header, labels = "timestamp,value,labels", `,"{""__name__"":""kw""}"`
	c.Sluice("import", sheet(t, header+"|T1,10"+labels)).Succeeded()
	c.Sluice("import", sheet(t, header+"|T1,12"+labels+"|T2,13"+labels)).
		Exited(1, "the cluster has refused", "another value is already saved", `__name__="kw"`, "--replace", "\n1 sample saved")
	if out := c.Sluice("export", "--match", "kw", "--day", "2027-01-03", "--format", "ndjson").Succeeded(); !strings.Contains(out.Stdout, "[10,13]") {
		t.Errorf("the cluster holds %s", out.Stdout)
	}
}

func TestACorrectionReplacesWhatItCorrectsOrStops(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	const named = "--label __name__=load"
	for i, test := range []struct {
		// The second table is imported with flags as well as with both.
		first, second, both, flags string
		// answer is the flags that the stopped import offers, and want the values in the cluster after them.
		answer, want string
	}{
		{"time,meter,kw,status|T1,m,10,estimated", "time,meter,kw,status|T1,m,12,actual", "", "--replace", "--label status=estimated", "[12]"},
		{"time,meter,kw,Art|T1,m,10,E", "time,meter,kw,Art|T1,m,12,W", "", "", "--label Art=E --replace", "[12]"},
		{"time,meter,kw,Art|T1,m,10,E", "time,meter,kw,Art|T1,m,12,W", "", "", "--new-series", "[10][12]"},
		{"time,meter,site,kw|T1,m,estimated,10", "time,meter,site,kw|T1,m,actual,12", "", "--replace", "--label site=estimated", "[12]"},
		{"time,meter,value,status|T1,m,10,E", "time,meter,value|T1,m,12", "", "", "--label status=E --replace", "[12]"},
		{"time,feeder,meter,kw|T1,f,m.1,10", "time,meter,kw|T1,m.1,12", "", "--replace", "--label feeder=f", "[12]"},
		{"time,meter,kw|T1,m,10", "time,feeder,meter,kw|T1,f,m,12", "", "--replace", "--drop-label feeder", "[12]"},
		{"time,meter,kw,kvar|T1,m,10,3", "time,meter,kw|T1,m,12", named, "--replace", "--label column=kw", "[3][12]"},
		{"time,meter,kw,kvar|T1,m,10,3", "time,meter,kw|T2,m,12", named, "", "--label column=kw", "[3][10,12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12|T2,m,13", "", "", "--replace", "[12,13]"},
		{"time,__name__,meter,status,value|T1,kw,m,E,10", "time,__name__,meter,status,value|T1,kw,m,A,12", "", "--replace", "--label status=E", "[12]"},
		{"time,meter,kw,Schätzung|T1,m,10,Y", "time,meter,kw,Schätzung|T1,m,12,", "", "", "--label Schätzung=Y --replace", "[12]"},
		{"time,kw,Art|T1,10,E", "time,kw,Art|T1,12,W", "", "", "--label Art=E --replace", "[12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12", "", "--replace --label feeder=f", "--new-series", "[12][10]"},
		{"time,site,state,kw|T1,s,E,10", "time,site,state,kw|T1,s,A,12", "", "", "--label state=E --replace", "[12]"},
		{"time,site,Art,kw|T1,s,E,10", "time,site,Art,kw|T1,s,W,12", "", "", "--label Art=E --replace", "[12]"},
		{"time,feeder,kw,scenario|T1,f,10,base", "time,feeder,kw|T1,f,12", "", "--replace", "--label scenario=base", "[12]"},
		{"time,meter,kw,forecast|T1,m,10,Y", "time,meter,kw,forecast|T1,m,12,N", "", "--replace", "--label forecast=Y", "[12]"},
		{"time,meter,kw,scenario|T1,m,10,provisional", "time,meter,kw,scenario|T1,m,12,final", "", "--replace", "--label scenario=provisional", "[12]"},
		{"time,meter,kw,state|T1,m,10,EST", "time,meter,kw,state|T1,m,12,ACT", "", "", "--label state=EST --replace", "[12]"},
		{"time,meter,kw,supplier|T1,m,10,EDF", "time,meter,kw,supplier|T1,m,12,Octopus", "", "", "--label supplier=EDF --replace", "[12]"},
		{"time,meter,kw,generator|T1,m,10,on", "time,meter,kw,generator|T1,m,12,off", "", "", "--label generator=on --replace", "[12]"},
		{"time,site,kw,generator|T1,s,10,on", "time,site,kw,generator|T1,s,12,off", "", "", "--label generator=on --replace", "[12]"},
		{"time,zone,kw,Lauf|T1,z,10,R1", "time,zone,kw,Lauf|T1,z,12,R2", "", "", "--label Lauf=R1 --replace", "[12]"},
		{"time,zone,version,kw|T1,z,v1,10", "time,zone,version,kw|T1,z,v2,12", "", "", "--label version=v1 --replace", "[12]"},
		{"time,site,type,kw|T1,s,Est,10", "time,site,type,kw|T1,s,Act,12", "", "", "--label type=Est --replace", "[12]"},
		{"time,feeder_id,feeder_name,kw|T1,7,Mill,10", "time,feeder_id,feeder_name,kw|T1,7,Quay,12", "", "--replace", "--label feeder_name=Mill", "[12]"},
		{"time,meter,value,unit|T1,m,10,kWh", "time,meter,value,unit|T1,m,12,KWH", "", "--replace", "--label unit=kWh", "[12]"},
		{"time,feeder,kw|T1,f1,10", "time,feeder,kw|T1,F1,12", "", "--replace", "--label feeder=f1", "[12]"},
		{"time,feeder,forecast,kw|T1,f,v1,10", "time,feeder,forecast,kw|T1,f,v2,12", "", "--replace", "--label forecast=v1", "[12]"},
		{"time,building,tenant,kw|T1,B1,Acme,10", "time,building,tenant,kw|T1,B1,Beta,12", "", "", "--label tenant=Acme --replace", "[12]"},
		// These correct nothing, and so need no answer.
		{"time,plant_id,generator_id,kw|T1,301,GT1,10", "time,plant_id,generator_id,kw|T1,301,GT2,12", "", "", "", "[10][12]"},
		{"time,country,fuel,kw|T1,DE,Solar,10", "time,country,fuel,kw|T1,DE,Wind,12", "", "", "", "[10][12]"},
		{"time,feeder,forecast,kw|T1,f,P50,10", "time,feeder,forecast,kw|T1,f,P90,12", "", "", "", "[10][12]"},
		{"time,state,kw|T1,Nevada,10", "time,state,kw|T1,Texas,12", "", "", "", "[10][12]"},
		{"time,resource,kw|T1,Coal,10", "time,resource,kw|T1,Gas,12", "", "", "", "[10][12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,12", "", "--replace --label scenario=high", "", "[10][12]"},
		{"time,meter,kw,tariff|T1,a,10,home", "time,meter,kw,tariff|T1,b,12,farm", "", "--replace", "", "[10][12]"},
		{"time,site,pump,kw|T1,s,a,10", "time,site,pump,kw|T1,s,b,12", "", "", "", "[10][12]"},
		{"time,store,kw|T1,a,10", "time,store,kw|T1,b,12", "", "", "", "[10][12]"},
		{"time,meter,kw|T1,m,10", "time,meter,kw|T1,m,10|T2,m,12", named, "", "", "[10,12]"},
	} {
		command := func(table string, flags ...string) []string {
			return append(strings.Fields(fmt.Sprintf("--label case=%d %s %s", i, test.both, strings.Join(flags, " "))), sheet(t, table))
		}
		saved := func() (values string) {
			out := c.Sluice("export", "--match", fmt.Sprintf(`{case="%d"}`, i), "--day", "2027-01-03", "--format", "ndjson").Succeeded()
			for line := range strings.Lines(out.Stdout) {
				_, list, _ := strings.Cut(line, `"values":`)
				values += strings.TrimSuffix(list, "}\n")
			}
			return values
		}
		c.Sluice("import", command(test.first)...).Succeeded()
		if before := saved(); test.answer != "" {
			c.Sluice("import", command(test.second, test.flags, "--dry-run", "--server", c.URL)...).Exited(1, test.answer)
			c.Sluice("import", command(test.second, test.flags)...).Exited(1, test.answer, "\n0 samples saved")
			if after := saved(); after != before {
				t.Errorf("%s has stopped, but changed %s to %s", test.second, before, after)
			}
		}
		for range 2 {
			c.Sluice("import", command(test.second, test.flags, test.answer)...).Succeeded()
		}
		if got := saved(); got != test.want {
			t.Errorf("%s after %s gives %s, not %s", test.second, test.first, got, test.want)
		}
	}
}
