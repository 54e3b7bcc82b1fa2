package store

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
)

// TestTheArchivesModelCatchesMutants shows that the tests would notice a stub that loses or revives a sample.
//
//	go test ./internal/storage/store -run ArchivesModelCatchesMutants -v -mutants
func TestTheArchivesModelCatchesMutants(t *testing.T) {
	// Each is a scripted test, since the model may miss a mutant by chance, then a file, and pairs of its text and what replaces it.
	for name, m := range map[string][]string{
		"any backup of a series will do": {"TestAChangeSinceTheBackupOutlivesArchiving",
			"stub/archiving.go", "own != archived", "own.Count == 0"},
		"a backup with other values will do": {"TestAChangeSinceTheBackupOutlivesArchiving",
			"stub/archiving.go", "own != archived", "own.Count != archived.Count"},
		"a purge keeps a row that it cuts": {"TestAPurgeKeepsNoRowWhoseEndWasDeleted",
			"output/kept.go", "own == p.Summary", "own.MinTime == p.MinTime"},
		"deleted rows are joined": {"TestADayThatIsAttachedInPartsBecomesOneStub",
			"compact/stub_merge.go", "l.Removals.Hide(f) || ", ""},
		"replaced rows are joined": {"TestADayThatIsAttachedInPartsBecomesOneStub",
			"compact/stub_merge.go", "len(l.Replacers(f)) > 0 || ", ""},
		"a day that is in use is attached": {"TestASeriesWithASampleInTheDayIsNotAttached",
			"attach.go", "case own.Count > 0,", "case own.Count < 0,"},
		"days are attached without limit": {"TestAStoreTakesNoMoreStubsThanItsMemoryBears", "attach.go", ", !hasRoom:", ":"},
		"an attachment outlasts a write": {"TestAWriteInItsDayMakesAnAttachmentStale",
			"verdict/attachment.go", "c.day == at.day", "c.day == at.day+1"},
		"a damaged chunk takes a sound one's place": {"TestADayStaysIfAChunkOfItsBackupIsDamaged",
			"stub/archiving.go", "err == nil && !isPresent", "err == nil && isPresent"},
		"no room is kept for a stub": {"TestADayLeavesAFullDiskForTheArchive",
			"version/room.go", " + s.Current().archivingRoom", ""},
		"a day that comes back takes the last room": {"TestNoDayComesBackToAFullDisk",
			"compact/archive.go", "j.freesADay = day.Source != \"\"", "j.freesADay = true"},
		"every chunk is checked again": {"TestANewBackupTakesLateSamplesWithoutAFetch",
			"stub/archiving.go", "err == nil && !isPresent", "err == nil || isPresent"},
		"any backup mends a stub": {"TestABackupWithOtherSamplesMendsNoStub",
			"repair/stub.go", " && r.found.Summarize() == want", ""},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, m[1], m[2:]...)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Parallel()
			t.Logf("%.300s", planted.Failures(t, m[0], "_test.go", "-failfast")[0])
		})
	}
}
