package exportsim

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

var mutants = flag.Bool("mutants", false, "run the tests on broken copies of the code, and require that they fail")

// A mutation replaces some text in a file below internal/. Its test must then fail with symptom.
type mutation struct{ file, old, broken, test, symptom string }

const (
	commit   = "transfer/export/commit.go"
	bucket   = "transfer/export/bucket.go"
	schedule = "transfer/export/schedule.go"
	drivers  = "TestADriverStopsAtEveryStep"
	workers  = "TestAWorkerOrARootFailsAtEveryStep"
)

var mutations = map[string]mutation{
	"the old manifest stays during the commit": {commit, "b.setManifest(ctx, c, false)", "error(nil)", drivers, "mixed export"},
	"a manifest is deleted without a condition": {commit,
		"b.bucket.Delete(ctx, b.manifestKey, etag)", `b.bucket.Delete(ctx, b.manifestKey, "")`, drivers, "lost export"},
	"a manifest is changed without asking who owns it": {commit, "b.owner.confirm(ctx)", "error(nil)", drivers, "export"},
	"a successor drops a recorded commit":              {bucket, "if found.Commit != nil {", "if false {", drivers, "no schedule had"},
	"a successor aborts what it resumes":               {bucket, "without(open, saved.uploads())", "open", drivers, "fails"},
	"a lost commit removes the earlier export": {commit, "err == nil && !completed", "!completed && false",
		"TestUploadsThatALifecycleRuleHasRemovedCostOnlyWork", "export"},
	"an older run takes its record back": {"transfer/export/ownership.go", "case found.Owner != o.run:", "case false:",
		drivers, "fails"},
	"a part's signature leaves out its digest": {"base/s3/upload.go", ", ContentMD5: &part.MD5,", ",", workers, "SignatureDoesNotMatch"},
	"an error under status 200 is believed":    {"base/s3/part.go", ` || failure.Code != ""`, "", "TestRequestsThatGoWrongAreMadeAgain", "InvalidPart"},
	"a silent worker is waited for":            {schedule, "now.Sub(a.heard) >= silentAfter", "false", "TestAMachineThatVanishesCostsLittle", "held up"},
	"a slow worker is not raced":               {schedule, "a.rate(now) < least", "false && least > 0", "TestASlowWorkerIsRaced", "held up"},
}

// TestSimulationCatchesMutants shows that the tests can fail, and that each rule has one that needs it.
//
//	go test ./internal/dev/exportsim -run Mutants -v -mutants
func TestSimulationCatchesMutants(t *testing.T) {
	for name, m := range mutations {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%s fails with: %.200s", m.test, planted.Failures(t, m.test, m.symptom, "-failfast")[0])
		})
	}
}
