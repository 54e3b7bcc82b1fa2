package planners_test

import (
	"fmt"
	"strings"
	"testing"
)

// TestNoPrintedCorrectionMovesOtherSeries runs each command that a stopped correction prints, on a copy of its own of the
// saved series. All readings below 50 belong to other series than the correction's, or to other times.
func TestNoPrintedCorrectionMovesOtherSeries(t *testing.T) {
	t.Parallel()
	c := up(t, 1)
	for i, test := range []struct{ first, second, flags string }{
		{"time,meter,kw|T1,a,50|T1,b,11", "time,meter,kw,status|T1,a,60,actual", "--replace"},
		{"time,meter,feeder,amps|T1,a,f1,50|T2,b,f2,11", "time,meter,amps|T1,a,60|T1,b,61", "--replace"},
		{"time,meter,kw,kvar|T1,a,50,11|T2,a,12,13", "time,meter,kw|T1,a,60", "--replace --label __name__=load"},
		{"time,meter,kw|T1,a,50|T1,b,11", "North|time,meter,kw|T1,a,60", "--replace"},
		{"time,meter,kw|T1,a,50|T1,b,11", "time,meter,kw|T1,a,60|T1,a,61", "--replace"},
	} {
		for n, commands := 0, 1; n < commands; n++ {
			user := importer{t, c.URL, fmt.Sprint(i, "-", n)}
			command := fmt.Sprintf("import --server %s --label case=%s %s ", c.URL, user.label, test.flags)
			user.must(strings.Replace(command, "--replace", "", 1) + sheet(t, test.first))
			want := user.saved()
			out, ok := user.run(command + sheet(t, test.second))
			if user.expect(want); ok {
				t.Fatalf("%s does not stop: %s", test.second, out)
			}
			printed := user.working(out, 1)
			commands = len(printed)
			user.must(printed[n])
			got := user.saved()
			for sample, value := range want {
				if value < 50 && got[sample] != value {
					t.Errorf("%s changes %s from %v to %v", printed[n], sample, value, got[sample])
				}
			}
		}
	}
}
