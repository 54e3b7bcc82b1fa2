package priority_test

import (
	"flag"
	"runtime"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

func TestTheProbesCatchMutants(t *testing.T) {
	for name, m := range map[string]struct{ file, passage, replacement, export string }{
		"bulk work never yields":      {"yield.go", "case !IsYielding():", "case true:", "an_aggregate"},
		"workers keep their priority": {"lower_linux.go", "sessionNice = 15", "sessionNice = 0", "many_workers"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			planted := mutant.New(t, "../../../base/priority/"+m.file, m.passage, m.replacement)
			if !*mutants || runtime.GOOS != "linux" {
				t.Skip("it applies; -mutants runs it on Linux")
			}
			const test = "TestWritesComeFirstFromAnExportsStart"
			t.Log(planted.Failures(t, test, "that is over", "-run", test+"/large_writes_beside_"+m.export)[0])
		})
	}
}
