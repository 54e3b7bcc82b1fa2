package backup

import (
	"flag"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/mutant"
	"kestrelgrid.example/sluice/internal/dev/s3test"
)

var mutants = flag.Bool("mutants", false, "run tests on broken copies of the code, and require that they fail")

// TestBackupsCatchMutants takes out each rule that keeps a backup whole, or a deleted sample away.
func TestBackupsCatchMutants(t *testing.T) {
	const (
		here, tasks, whole = "transfer/backup", "transfer/daytask", "dev/e2e/bucket"
		folders            = "dev/e2e/backup"
		gaps               = "TestKeepSparesWhatATakeOverCouldNotRestore"
		patches            = "TestEachSeriesIsAsItWasAtSomeTimeOfTheTask"
	)
	t.Setenv("SLUICE_TEST_STORE", s3test.MinIO)
	// Paths are below internal.
	for name, m := range map[string]struct{ pkg, test, file, old, broken string }{
		"a patch keeps a deleted series": {tasks, patches, tasks + "/earlier.go", "; e.row != nil && (", "; false && ("},
		"a doubted series is unchanged":  {tasks, patches, tasks + "/patch.go", "was != now {", "was != now && now != doubted {"},
		"a patch hides deleted samples":  {tasks, "TestAPatchFetchesLittleAndHidesNoDeletedSample", tasks + "/earlier.go", "known.hasLost || was.Samples > now.Samples", "false"},
		"counts show every deletion":     {tasks, "TestNoNewSamplesHideADeletion", tasks + "/earlier.go", "known.hasLost || ", ""},
		"a new value is a correction":    {folders, "TestValuesThatWereDeletedAndWrittenOverLeaveTheBackups", here + "/deletions.go", "len(patch.Replaced) == 0", "true"},
		"any earlier shard will do":      {here, "TestPlans", here + "/plan.go", "p.Contains(cluster.Residue(shard))", "true"},
		"other clusters hold nothing":    {here, "TestWhatKeepRemoves", here + "/prune.go", "runs{through: h.Through}", "runs{}"},
		"the server's clock is right":    {here, "TestWhatKeepRemoves", here + "/prune.go", "own.Finished, time.Now()}", "own.Finished}"},
		"a gap keeps no file":            {folders, gaps, here + "/prune.go", "gap.Start == start", "false"},
		"a gap keeps no backup":          {folders, gaps, here + "/retire.go", "day.Samples > 0 &&", "false &&"},
		"a restore notes no loss":        {folders, gaps, here + "/gaps.go", "restore.Incomplete", "[]int64{}"},
		"a frozen patch is lost":         {folders, "TestARestoreSavesNothingOutdatedPastAnUnreadablePatch", tasks + "/losses.go", " || !catalog.IsLost(err)", ""},
		"a bad manifest needs nothing":   {folders, "TestKeepGoesOnPastAnUnusableManifest", here + "/prune.go", "append(s.spared, since)", "nil"},
		"a backup ages from its own end": {here, "TestWhatKeepRemoves", here + "/retire.go", "head.Backups[i+1].Finished.After(oldest)", "false"},
		"a successor is not read":        {folders, "TestKeepRemovesNoBackupWhoseSuccessorIsDamaged", here + "/retire.go", "damage == nil || err != nil", "true || damage == nil"},
		"a doubtful backup has no age":   {here, "TestKeepGoesByTheAgeOfDoubtfulBackups", here + "/retire.go", "head.Backups[next].Finished.After(oldest)", "false"},
		"a restore never asks":           {"transfer/restore", "TestWhichBackupARestoreTakes", "transfer/restore/choose.go", "len(rivals) > 0", "false"},
		"an unchanged day has its files": {folders, "TestABackupWritesAnewWhatTheLastOneHasLost", here + "/day.go", " && len(f.missing) == 0", ""},
		"outdated values replace others": {folders, "TestOneBadFileCostsARestoreOnlyThatFile", tasks + "/losses.go", "l.Action == task.Replace || ", ""},
		"any backup permits a take-over": {folders, "TestATakeOverNeedsAllThatIsLeftOfTheLatestBackup", "format/catalog/reader.go", "b.Run <= run", "true"},
		"a sweep takes a later run's files": {
			whole, "TestABackupThatIsOvertakenNeitherPublishesNorRemovesTheNextOnesFiles", here + "/prune.go", "run <= s.claim.run", "run > 0",
		},
		"a loss is a deletion": {whole, "TestAfterAnOverrideBackupsWaitForTheOperator", here + "/admit.go", "len(head.Backups) == 0", "true"},
		"a parent's file has both halves": {
			whole, "TestASplitUploadsNothingAndAParentsFileRevivesNothing", "format/catalog/catalog.go", "p.Holds(placement.Hash(key))", "placement.Hash(key) > 0",
		},
		"a frozen worker may go on": {
			"transfer/driver", "TestALongTaskGetsNewSourcesAndAFrozenOneIsWithdrawn", "transfer/driver/pool.go", "p.unanswered[day.Attempt] = true", "",
		},
	} {
		t.Run(name, func(t *testing.T) {
			planted := mutant.New(t, "../../"+m.file, m.old, m.broken).In("../../" + m.pkg)
			if !*mutants {
				t.Skip("it applies; -mutants runs it")
			}
			t.Logf("%.300s", planted.Failures(t, m.test, "_test.go", "-failfast")[0])
		})
	}
}
