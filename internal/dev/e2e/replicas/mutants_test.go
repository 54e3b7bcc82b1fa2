package replicas_test

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestFaultTestsCatchMutants takes out the rules by which query servers and clients bear faults of replicas.
func TestFaultTestsCatchMutants(t *testing.T) {
	const here = "dev/e2e/replicas"
	// The leaf reads the witness's samples, and then keeps only those of the replica that sends data.
	const reconcile = "if record, err := q.reconcile(a, b);"
	noUnion := []string{"query/quorum/reader.go", reconcile,
		"if b != nil && b.Kind() == stream.Piece { q.second().Pop(); continue }\n" + reconcile}
	for name, m := range map[string]struct {
		pkg, test, symptom string
		// edit is a file, and pairs of its text and what replaces it. Paths are below internal.
		edit []string
	}{
		"a leaf cannot unite a few samples": {here, "TestReplicasThatMissedWritesGiveOneAnswer", "ends with {", noUnion},
		"a leaf cannot unite a day":         {here, "TestMissedWritesAreExportedThroughSmallServers", "ends with {", noUnion},
		"an unanswered request is not withdrawn": {"dev/e2e/edits", "TestACommandThatSucceededHasNoLaterEffect", "_test.go",
			[]string{"transfer/fetch/change.go", "if err == nil && unanswered {", "if false {"}},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../../"+m.edit[0], m.edit[1:]...).In("../../../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Logf("%.300s", planted.Failures(t, m.test, m.symptom, "-failfast")[0])
		})
	}
}
