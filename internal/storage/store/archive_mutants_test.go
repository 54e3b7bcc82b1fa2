package store

import (
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestTheArchivesModelCatchesMutants shows that the tests would notice a stub that loses or revives a sample.
//
//	go test ./internal/storage/store -run ArchivesModelCatchesMutants -v -mutants
func TestTheArchivesModelCatchesMutants(t *testing.T) {
	// Each is a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"any backup of a series will do":            {"archive.go", "own != archived", "own.Count == 0"},
		"a backup with other values will do":        {"archive.go", "own != archived", "own.Count != archived.Count"},
		"a purge keeps a row that it cuts":          {"stub.go", "own == p.Summary", "own.MinTime == p.MinTime"},
		"deleted rows are joined":                   {"stub_merge.go", "l.removals.hide(f) || ", ""},
		"replaced rows are joined":                  {"stub_merge.go", "len(l.replacers(f)) > 0 || ", ""},
		"a day that is in use is attached":          {"attach.go", "case own.Count > 0:", "case own.Count < 0:"},
		"an attachment outlasts a write":            {"verdict/attachment.go", "c.day == at.day", "c.day == at.day+1"},
		"a damaged chunk takes a sound one's place": {"archive.go", "err == nil && !isPresent", "err == nil && isPresent"},
		"any backup mends a stub":                   {"mend_stub.go", " && r.found.Summarize() == want", ""},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[0], m[1:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			test := "TestModelWithAnArchive"
			switch { // the model seldom joins stubs, and its archive loses nothing
			case m[0] == "stub_merge.go":
				test = "TestADayThatIsAttachedInPartsBecomesOneStub"
			case m[0] == "mend_stub.go":
				test = "TestABackupWithOtherSamplesMendsNoStub"
			case strings.Contains(m[1], "isPresent"):
				test = "TestADayStaysIfAChunkOfItsBackupIsDamaged"
			}
			t.Logf("%.300s", planted.Failures(t, test, "_test.go", "-failfast")[0])
		})
	}
}
