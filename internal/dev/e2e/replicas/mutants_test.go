package replicas_test

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

func TestDifferingReplicasCatchMutants(t *testing.T) {
	for _, test := range []string{
		"TestReplicasThatMissedWritesGiveOneAnswer", "TestMissedWritesAreExportedThroughSmallServers",
	} {
		t.Run(test, func(t *testing.T) {
			// The leaf reads the witness's samples, and then keeps only those of the replica that sends data.
			planted := mutant.New(t, "../../../query/quorum.go", "		return q.settle(a, b)\n",
				"if b != nil && b.Kind() == stream.Piece { q.second().pop(); continue }\nreturn q.settle(a, b)\n")
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Setenv("SLUICE_TEST_PROGRAM", "") // so that the test builds its own
			t.Logf("%.300s", planted.Failures(t, test, "ends with {")[0])
		})
	}
}
